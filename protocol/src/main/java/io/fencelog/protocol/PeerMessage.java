package io.fencelog.protocol;

import java.util.List;
import java.util.SortedMap;

/** A message between two nodes. It may be lost, duplicated, delayed or reordered. */
public sealed interface PeerMessage extends Message
        permits Message.Call,
                Message.CallReply,
                Message.Topology,
                Message.Leaders,
                PeerMessage.Bundle,
                PeerMessage.Heartbeat,
                PeerMessage.TopologyPoll,
                PeerMessage.Revocations,
                PeerMessage.RevocationFetch,
                PeerMessage.HashReport,
                PeerMessage.Deliveries,
                PeerMessage.Receipts,
                RaftMessage,
                CatchUpMessage {
    /**
     * Shows that the sender's event loop runs.
     *
     * @param diskPosition the sender's durable disk position
     * @param observedDiskPosition the highest disk position of the receiver that the sender ever saw
     * @param refusedGrowthMask one bit for each kind of new state that the sender has no heap for, and for each
     *     level of the disk reserve that it has no space for
     * @param wallMillis the sender's wall clock
     * @param leaders the shards that the sender leads
     */
    record Heartbeat(
            long diskPosition,
            long observedDiskPosition,
            long metadataVersion,

            int machineVersion,
            Health health,
            int refusedGrowthMask,
            long wallMillis,
            LinkTiming timing,
            List<ShardLeader> leaders,
            LoadReport load)
            implements PeerMessage {}

    /** The replication messages of one loop iteration, for any shards. Each row is accepted or rejected by itself. */
    record Bundle(List<RaftMessage.Row> rows) implements PeerMessage {}

    /** The latest state hash of each of the sender's replicas. */
    record HashReport(SortedMap<Integer, HashVote> votesByShard) implements PeerMessage {}

    /** Revoked certificates, one per line, and the digest of the sender's whole set. The transport handles this message. */
    record Revocations(long digest, int unsentCount, String lines) implements PeerMessage {}

    /** Requests the next of the unsent {@link Revocations}. The transport handles this message. */
    record RevocationFetch() implements PeerMessage {}

    /** Requests a {@link Message.Topology} if the receiver's metadata is newer than {@code knownVersion}. */
    record TopologyPoll(long knownVersion) implements PeerMessage {}

    /**
     * Messages for {@code shard} from the shards that {@code originId} leads. A follower passes them on to its leader.
     *
     * @param probedShards the sources that ask for a receipt
     * @param trimBlockedShards the sources with full disks, whose trims wait for this destination
     * @param commands message commands in the layout of {@link CommandCursor}
     */
    record Deliveries(
            int shard, int originId, List<Integer> probedShards, List<Integer> trimBlockedShards, byte[] commands)
            implements PeerMessage {}

    /** Answers the {@link Deliveries} of {@code targetId}. A node that passed those on passes this back as {@code relayed}. */
    record Receipts(int targetId, boolean relayed, List<MessageReceipt> receipts) implements PeerMessage {}
}
