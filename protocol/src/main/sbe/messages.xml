<?xml version="1.0" encoding="UTF-8"?>
<!-- Each message mirrors the record of the same name in io.fencelog.protocol, which documents its fields. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="io.fencelog.protocol.codec.sbe"
                   id="19526" version="3" byteOrder="littleEndian">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="groupSizeEncoding">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="numInGroup" primitiveType="uint32" maxValue="1073741824"/>
    </composite>
    <composite name="bytes">
      <type name="length" primitiveType="uint32" maxValue="1073741824"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
    <composite name="text">
      <type name="length" primitiveType="uint32" maxValue="1073741824"/>
      <type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/>
    </composite>
    <type name="flag" primitiveType="int8" description="0 is false; anything else is true"/>
    <type name="ordinal" primitiveType="int8" description="The position of a constant in its Java enum"/>
    <type name="optionalIndex" primitiveType="int64" presence="optional" nullValue="9223372036854775807"/>
    <type name="optionalGeneration" primitiveType="int64" presence="optional" nullValue="0"/>
    <type name="readerGeneration" primitiveType="int64" presence="optional" nullValue="-1"/>
    <type name="optionalSequence" primitiveType="int64" presence="optional" nullValue="0"/>
    <type name="optionalFlag" primitiveType="int8" presence="optional" nullValue="0"/>
    <type name="optionalVersion" primitiveType="int32" presence="optional" nullValue="1"/>
    <type name="optionalId" primitiveType="int64" presence="optional" nullValue="0"/>
    <type name="optionalSize" primitiveType="int32" presence="optional" nullValue="0"/>
    <type name="optionalChecksum" primitiveType="int32" presence="optional" nullValue="0"/>
    <type name="mask" primitiveType="int32" presence="optional" nullValue="0"/>
  </types>

  <!-- Connection and cluster -->
  <sbe:message name="Hello" id="1">
    <field name="minWireVersion" id="1" type="int32"/>
    <field name="nodeId" id="2" type="int32"/>
    <field name="trafficClass" id="3" type="ordinal"/>
    <field name="maxWireVersion" id="5" type="optionalVersion" sinceVersion="3"/>
    <field name="instanceId" id="6" type="optionalId" sinceVersion="3"/>
    <field name="foundingHash" id="7" type="optionalId" sinceVersion="3"/>
    <field name="shardCount" id="8" type="optionalSize" sinceVersion="3"/>
    <field name="replicaCount" id="9" type="optionalSize" sinceVersion="3"/>
    <field name="bootId" id="10" type="optionalId" sinceVersion="3"/>
    <field name="directoryId" id="11" type="optionalId" sinceVersion="3"/>
    <field name="startedEmpty" id="12" type="optionalFlag" sinceVersion="3"/>
    <field name="addressCheck" id="13" type="optionalFlag" sinceVersion="3"/>
    <data name="clusterId" id="4" type="text"/>
  </sbe:message>
  <sbe:message name="Call" id="2" description="Followed by one request">
    <field name="callId" id="1" type="int64"/>
    <field name="shard" id="2" type="int32"/>
  </sbe:message>
  <sbe:message name="CallReply" id="3" description="Followed by one reply">
    <field name="callId" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="Ping" id="4"/>
  <sbe:message name="Topology" id="5">
    <field name="metadataVersion" id="1" type="int64"/>
    <field name="shardCount" id="2" type="int32"/>
    <field name="replicaCount" id="3" type="int32"/>
    <group name="nodes" id="4">
      <field name="nodeId" id="5" type="int32"/>
      <field name="clientPort" id="6" type="int32"/>
      <field name="httpPort" id="7" type="int32"/>
      <field name="peerPort" id="8" type="int32"/>
      <field name="draining" id="9" type="flag"/>
      <data name="host" id="10" type="text"/>
      <data name="zone" id="11" type="text"/>
    </group>
    <group name="placement" id="12">
      <field name="shard" id="13" type="int32"/>
      <data name="nodeIds" id="14" type="bytes" description="One int32 per voter"/>
    </group>
    <group name="settings" id="15">
      <field name="value" id="16" type="int64"/>
      <data name="key" id="17" type="text"/>
    </group>
    <data name="clusterId" id="18" type="text"/>
    <data name="stateMachine" id="19" type="text"/>
  </sbe:message>
  <sbe:message name="Leaders" id="6">
    <group name="shards" id="1">
      <field name="shard" id="2" type="int32"/>
      <field name="term" id="3" type="int64"/>
      <field name="nodeId" id="4" type="int32"/>
    </group>
  </sbe:message>
  <sbe:message name="Heartbeat" id="7" description="Followed by Leaders and LoadReport">
    <field name="diskPosition" id="2" type="int64"/>
    <field name="observedDiskPosition" id="3" type="int64"/>
    <field name="metadataVersion" id="4" type="int64"/>
    <field name="machineVersion" id="6" type="int32"/>
    <field name="health" id="7" type="ordinal"/>
    <field name="refusedGrowthMask" id="8" type="mask"/>
    <field name="wallMillis" id="20" type="optionalIndex"/>
    <field name="sequence" id="21" type="optionalSequence"/>
    <field name="sequenceGapCount" id="22" type="optionalSize"/>
    <field name="sendMicros" id="23" type="optionalSequence"/>
    <field name="echoMicros" id="24" type="optionalSequence"/>
    <field name="delayMicros" id="25" type="optionalSize"/>
    <field name="lossCount" id="26" type="optionalSize"/>
  </sbe:message>
  <sbe:message name="LoadReport" id="84">
    <field name="queueWaitMicros" id="1" type="int32"/>
    <field name="serviceDelayMicros" id="2" type="int32"/>
    <field name="loopDelayMicros" id="7" type="int32"/>
    <field name="requestedShard" id="3" type="int32"/>
    <group name="rates" id="4">
      <field name="shard" id="5" type="int32"/>
      <field name="bytesPerSecond" id="6" type="int64"/>
    </group>
  </sbe:message>
  <sbe:message name="Readiness" id="40">
    <field name="ready" id="1" type="flag"/>
  </sbe:message>
  <sbe:message name="Window" id="41">
    <field name="callClass" id="1" type="ordinal"/>
    <field name="bytes" id="2" type="int32"/>
  </sbe:message>
  <sbe:message name="HashReport" id="80">
    <group name="digests" id="1">
      <field name="shard" id="2" type="int32"/>
      <field name="entryIndex" id="3" type="int64"/>
      <field name="term" id="4" type="int64"/>
      <field name="stateHash" id="5" type="int64"/>
      <field name="copied" id="6" type="flag"/>
      <field name="confirmed" id="7" type="flag"/>
      <field name="entryChecksum" id="8" type="int32"/>
      <field name="replayMismatch" id="9" type="flag"/>
      <field name="outvoted" id="10" type="flag"/>
    </group>
  </sbe:message>
  <sbe:message name="TopologyPoll" id="8">
    <field name="knownVersion" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="Revocations" id="20">
    <field name="digest" id="2" type="int64"/>
    <field name="unsentCount" id="3" type="int32"/>
    <data name="lines" id="1" type="text"/>
  </sbe:message>
  <sbe:message name="RevocationFetch" id="21"/>
  <sbe:message name="Deliveries" id="32">
    <field name="shard" id="1" type="int32"/>
    <field name="originId" id="2" type="int32"/>
    <group name="probes" id="3">
      <field name="sourceShard" id="4" type="int32"/>
    </group>
    <group name="blockedTrims" id="6">
      <field name="sourceShard" id="7" type="int32"/>
    </group>
    <data name="commands" id="5" type="bytes"/>
  </sbe:message>
  <sbe:message name="Receipts" id="33">
    <field name="targetId" id="1" type="int32"/>
    <field name="relayed" id="2" type="flag"/>
    <group name="pairs" id="3">
      <field name="sourceShard" id="4" type="int32"/>
      <field name="destinationShard" id="5" type="int32"/>
      <field name="destinationGeneration" id="6" type="int64"/>
      <field name="generation" id="7" type="int64"/>
      <field name="receivedCount" id="8" type="int64"/>
      <field name="receivedHash" id="9" type="int64"/>
      <field name="kind" id="10" type="ordinal"/>
      <field name="stateFull" id="11" type="flag"/>
      <field name="windowBytes" id="12" type="int32"/>
    </group>
  </sbe:message>

  <!-- Requests -->
  <sbe:message name="Append" id="100">
    <data name="batch" id="1" type="bytes" description="A RecordBatch"/>
  </sbe:message>
  <sbe:message name="KeyedAppends" id="170" description="Followed by that many Append messages">
    <field name="appendCount" id="1" type="int32"/>
  </sbe:message>
  <sbe:message name="Query" id="101">
    <data name="query" id="1" type="bytes"/>
  </sbe:message>
  <sbe:message name="Resolve" id="102">
    <field name="epoch" id="1" type="int64"/>
    <field name="firstSequence" id="2" type="int64"/>
    <field name="count" id="3" type="int32"/>
    <field name="hasKey" id="7" type="flag"/>
    <data name="clientId" id="4" type="text"/>
    <data name="recordKey" id="5" type="bytes"/>
    <data name="idempotencyKey" id="6" type="text"/>
  </sbe:message>
  <sbe:message name="Read" id="103">
    <field name="fromOffset" id="1" type="int64"/>
    <field name="maxRecords" id="2" type="int32"/>
    <field name="maxBytes" id="3" type="int32"/>
    <field name="waitMillis" id="4" type="int32"/>
    <field name="generation" id="21" type="readerGeneration"/>
  </sbe:message>
  <sbe:message name="ReadRecords" id="188">
    <field name="chainId" id="1" type="int64"/>
    <field name="maxRecords" id="2" type="int32"/>
    <field name="maxPayloadBytes" id="3" type="int32"/>
    <data name="offsets" id="4" type="bytes"/>
  </sbe:message>
  <sbe:message name="GrantEpoch" id="104">
    <field name="expectedEpoch" id="1" type="int64"/>
    <data name="clientId" id="2" type="text"/>
    <data name="nonce" id="3" type="text"/>
  </sbe:message>
  <sbe:message name="Open" id="105">
    <field name="epoch" id="1" type="int64"/>
    <data name="clientId" id="2" type="text"/>
  </sbe:message>
  <sbe:message name="Close" id="106">
    <field name="epoch" id="1" type="int64"/>
    <data name="clientId" id="2" type="text"/>
  </sbe:message>
  <sbe:message name="Trim" id="107">
    <field name="beforeOffset" id="1" type="int64"/>
    <field name="generation" id="21" type="readerGeneration"/>
  </sbe:message>
  <sbe:message name="ResumeMessages" id="190">
    <field name="trimBeforeOffset" id="1" type="int64"/>
    <field name="generation" id="21" type="readerGeneration"/>
  </sbe:message>
  <sbe:message name="SetCheckpoint" id="108">
    <field name="checkpointOffset" id="1" type="int64"/>
    <field name="readIndex" id="3" type="optionalIndex"/>
    <field name="generation" id="21" type="readerGeneration"/>
    <data name="consumer" id="2" type="text"/>
  </sbe:message>
  <sbe:message name="Administer" id="109">
    <data name="change" id="1" type="bytes"/>
  </sbe:message>
  <sbe:message name="GetEpoch" id="112">
    <data name="clientId" id="1" type="text"/>
  </sbe:message>
  <sbe:message name="Describe" id="113"/>
  <sbe:message name="TransferLeader" id="114">
    <field name="nodeId" id="1" type="int32"/>
  </sbe:message>
  <sbe:message name="GetMembership" id="115"/>
  <sbe:message name="ForceRecovery" id="120">
    <field name="nodeId" id="1" type="int32"/>
    <field name="generation" id="2" type="int64"/>
    <field name="lastTerm" id="3" type="int64"/>
    <field name="lastIndex" id="4" type="int64"/>
    <field name="keptIndex" id="6" type="int64"/>
    <field name="wholeCopy" id="5" type="flag"/>
    <field name="deadlineMillis" id="7" type="int64"/>
  </sbe:message>
  <sbe:message name="DescribeMessages" id="132"/>
  <sbe:message name="AwaitDelivery" id="133">
    <field name="destinationShard" id="1" type="int32"/>
    <field name="pairNumber" id="2" type="int64"/>
    <field name="generation" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="AwaitReceipt" id="175">
    <field name="streamEpoch" id="1" type="int64"/>
    <field name="pairNumber" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="CheckGrowth" id="134">
    <data name="batch" id="1" type="bytes"/>
  </sbe:message>
  <sbe:message name="DescribePair" id="136">
    <field name="otherShard" id="1" type="int32"/>
  </sbe:message>
  <sbe:message name="EncodedBackupRequest" id="160" description="A BackupRequest in the layout of BackupLayouts">
    <data name="body" id="1" type="bytes"/>
  </sbe:message>
  <sbe:message name="LookUpKey" id="177">
    <field name="epoch" id="1" type="int64"/>
    <field name="sequence" id="2" type="int64"/>
    <field name="hasKey" id="7" type="flag"/>
    <data name="clientId" id="3" type="text"/>
    <data name="recordKey" id="5" type="bytes"/>
    <data name="idempotencyKey" id="6" type="text"/>
  </sbe:message>
  <sbe:message name="KeyTime" id="197" description="Followed by a Resolve or a LookUpKey that has a key">
    <field name="createdAtMillis" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="Replay" id="162" description="Followed by one request"/>
  <sbe:message name="Relay" id="137" description="Followed by one request">
    <field name="relayCount" id="1" type="int32"/>
  </sbe:message>
  <sbe:message name="CheckSession" id="164" description="Only after SessionRead"/>
  <sbe:message name="SessionRead" id="163" description="Followed by one Read, Query or CheckSession">
    <field name="epoch" id="1" type="int64"/>
    <data name="clientId" id="2" type="text"/>
  </sbe:message>
  <sbe:message name="EncodedCommand" id="199" description="A command without a message of its own, as the log stores it">
    <field name="commandType" id="1" type="int8"/>
    <data name="body" id="2" type="bytes"/>
  </sbe:message>

  <!-- Replies -->
  <sbe:message name="Applied" id="200">
    <field name="firstOffset" id="1" type="int64"/>
    <data name="results" id="2" type="bytes"/>
  </sbe:message>
  <sbe:message name="Parts" id="270" description="Followed by that many other replies">
    <field name="replyCount" id="1" type="int32"/>
  </sbe:message>
  <sbe:message name="Value" id="201">
    <data name="bytes" id="1" type="bytes"/>
  </sbe:message>
  <sbe:message name="Done" id="202"/>
  <sbe:message name="Failure" id="203">
    <field name="code" id="1" type="ordinal"/>
    <field name="detail" id="2" type="int64"/>
    <field name="stateFull" id="4" type="optionalFlag" sinceVersion="1"
           description="Refines the code INVALID_REQUEST to STATE_FULL, which version 0 lacks"/>
    <field name="detailType" id="20" type="optionalFlag" sinceVersion="3" description="See FailureCodec"/>
    <field name="generation" id="21" type="optionalGeneration" sinceVersion="3"/>
    <data name="message" id="3" type="text"/>
  </sbe:message>
  <sbe:message name="Epoch" id="204">
    <field name="granted" id="1" type="flag"/>
    <field name="epoch" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="Verdicts" id="205">
    <field name="sessionClosed" id="1" type="flag"/>
    <field name="neverThrough" id="6" type="optionalSequence"/>
    <group name="records" id="2">
      <field name="status" id="3" type="ordinal"/>
      <field name="recordOffset" id="4" type="int64"/>
      <data name="result" id="5" type="bytes"/>
    </group>
  </sbe:message>
  <sbe:message name="Entries" id="206">
    <field name="endOffset" id="1" type="int64"/>
    <field name="generation" id="21" type="optionalGeneration"/>
    <group name="applied" id="2">
      <field name="index" id="3" type="int64"/>
      <field name="term" id="4" type="int64"/>
      <field name="kind" id="5" type="ordinal"/>
      <field name="firstOffset" id="6" type="int64"/>
      <field name="recordCount" id="7" type="int32"/>
      <data name="data" id="8" type="bytes"/>
      <data name="results" id="9" type="bytes"/>
    </group>
  </sbe:message>
  <sbe:message name="ShardInfo" id="207">
    <field name="trimOffset" id="1" type="int64"/>
    <field name="endOffset" id="2" type="int64"/>
    <field name="readIndex" id="6" type="optionalIndex"/>
    <field name="generation" id="21" type="optionalGeneration"/>
    <group name="checkpoints" id="3">
      <field name="checkpointOffset" id="4" type="int64"/>
      <data name="consumer" id="5" type="text"/>
    </group>
  </sbe:message>

  <!-- Raft -->
  <sbe:message name="Bundle" id="300" description="Rows of AppendEntries and AppendReply, in the layout of BundleCodec">
    <data name="rows" id="1" type="bytes"/>
  </sbe:message>
  <sbe:message name="VoteRequest" id="302">
    <field name="shard" id="1" type="int32"/>
    <field name="term" id="2" type="int64"/>
    <field name="nonce" id="3" type="int64"/>
    <field name="preVote" id="4" type="flag"/>
    <field name="lastIndex" id="5" type="int64"/>
    <field name="lastTerm" id="6" type="int64"/>
  </sbe:message>
  <sbe:message name="VoteReply" id="303">
    <field name="shard" id="1" type="int32"/>
    <field name="term" id="2" type="int64"/>
    <field name="nonce" id="3" type="int64"/>
    <field name="granted" id="4" type="flag"/>
  </sbe:message>
  <sbe:message name="TimeoutNow" id="304">
    <field name="shard" id="1" type="int32"/>
    <field name="term" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="SnapshotRequired" id="305">
    <field name="shard" id="1" type="int32"/>
    <field name="term" id="2" type="int64"/>
    <field name="baseIndex" id="3" type="int64"/>
    <field name="baseTerm" id="4" type="int64"/>
    <field name="urgent" id="30" type="optionalFlag"/>
  </sbe:message>
  <sbe:message name="RejoinGranted" id="306">
    <field name="shard" id="1" type="int32"/>
    <field name="term" id="2" type="int64"/>
    <field name="bootId" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="Probe" id="307">
    <field name="shard" id="1" type="int32"/>
    <field name="term" id="2" type="int64"/>
    <field name="nonce" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="ProbeReply" id="308">
    <field name="shard" id="1" type="int32"/>
    <field name="term" id="2" type="int64"/>
    <field name="nonce" id="3" type="int64"/>
    <field name="lastIndex" id="4" type="int64"/>
    <field name="lastTerm" id="5" type="int64"/>
    <field name="commitIndex" id="6" type="int64"/>
    <field name="observedDiskPosition" id="7" type="int64"/>
    <field name="leaderKnown" id="8" type="flag"/>
    <field name="majorityComplete" id="10" type="flag"/>
    <field name="senderState" id="11" type="ordinal"/>
    <data name="committedMembership" id="9" type="bytes" description="As Membership.encode returns it"/>
  </sbe:message>
  <sbe:message name="LogFetch" id="309">
    <field name="shard" id="1" type="int32"/>
    <field name="term" id="2" type="int64"/>
    <field name="nonce" id="3" type="int64"/>
    <field name="previousIndex" id="4" type="int64"/>
    <field name="lastIndex" id="5" type="int64"/>
    <field name="lastTerm" id="6" type="int64"/>
    <field name="chunkCount" id="20" type="int32"/>
  </sbe:message>
  <sbe:message name="LogChunk" id="310" description="Followed by LogEntries">
    <field name="shard" id="1" type="int32"/>
    <field name="term" id="2" type="int64"/>
    <field name="nonce" id="3" type="int64"/>
    <field name="previousIndex" id="4" type="int64"/>
    <field name="previousTerm" id="5" type="int64"/>
    <field name="snapshotRequired" id="6" type="flag"/>
    <field name="previousChecksum" id="30" type="optionalChecksum"/>
    <field name="continued" id="20" type="flag"/>
  </sbe:message>
  <sbe:message name="LogEntries" id="311">
    <group name="entries" id="1">
      <field name="index" id="2" type="int64"/>
      <field name="term" id="3" type="int64"/>
      <field name="kind" id="4" type="ordinal"/>
      <data name="data" id="5" type="bytes"/>
    </group>
  </sbe:message>

  <!-- Catch-up -->
  <sbe:message name="ChunkFetch" id="400" description="Each ChunkRequest has the layout of BackupLayouts">
    <field name="shard" id="1" type="int32"/>
    <field name="nonce" id="2" type="int64"/>
    <field name="maxBytes" id="3" type="int32"/>
    <data name="request" id="4" type="bytes"/>
  </sbe:message>
  <sbe:message name="ChunkReply" id="401">
    <field name="shard" id="1" type="int32"/>
    <field name="nonce" id="2" type="int64"/>
    <field name="isLast" id="3" type="flag"/>
    <field name="term" id="4" type="int64"/>
    <field name="index" id="5" type="int64"/>
    <data name="request" id="6" type="bytes"/>
    <data name="nextRequest" id="7" type="bytes"/>
    <data name="bytes" id="8" type="bytes"/>
  </sbe:message>
  <sbe:message name="DigestFetch" id="410">
    <field name="shard" id="1" type="int32"/>
    <field name="nonce" id="2" type="int64"/>
    <field name="term" id="3" type="int64"/>
    <field name="index" id="4" type="int64"/>
    <field name="confirmationRequired" id="5" type="flag"/>
  </sbe:message>
  <sbe:message name="DigestReply" id="411">
    <field name="shard" id="1" type="int32"/>
    <field name="nonce" id="2" type="int64"/>
    <field name="lastTerm" id="3" type="int64"/>
    <field name="authoritative" id="4" type="flag"/>
    <field name="entryTerm" id="5" type="int64"/>
    <field name="entryChecksum" id="6" type="int32"/>
    <field name="lastIndex" id="24" type="int64"/>
    <field name="commitIndex" id="21" type="int64"/>
    <field name="gapToIndex" id="22" type="int64"/>
    <field name="gapEndOffset" id="23" type="int64"/>
    <field name="hasAllKeys" id="20" type="flag"/>
    <field name="hasAbandonedData" id="25" type="flag"/>
    <field name="committedTerm" id="26" type="int64"/>
  </sbe:message>
</sbe:messageSchema>
