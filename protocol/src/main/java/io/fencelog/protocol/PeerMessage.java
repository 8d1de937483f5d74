package io.fencelog.protocol;

import java.util.List;

/** A message between two nodes. It may be lost, duplicated, delayed or reordered. */
public sealed interface PeerMessage extends Message
        permits Message.Call,
                Message.CallReply,
                Message.Topology,
                Message.Leaders,
                PeerMessage.Heartbeat,
                PeerMessage.TopologyPoll,
                RaftMessage,
                CatchUpMessage {
    /**
     * Shows that the sender's event loop runs.
     *
     * @param diskPosition the sender's durable disk position
     * @param observedDiskPosition the highest disk position of the receiver that the sender ever saw
     * @param canLead false while the sender is warming up, stopping or has a stalled disk
     * @param refusedGrowthMask one bit for each kind of new state that the sender has no heap for
     * @param leaders the shards that the sender leads
     */
    record Heartbeat(
            long diskPosition,
            long observedDiskPosition,
            long metadataVersion,
            int formatVersion,
            int machineVersion,
            boolean canLead,
            int refusedGrowthMask,
            List<ShardLeader> leaders)
            implements PeerMessage {}

    /** Requests a {@link Message.Topology} if the receiver's metadata is newer than {@code knownVersion}. */
    record TopologyPoll(long knownVersion) implements PeerMessage {}
}
