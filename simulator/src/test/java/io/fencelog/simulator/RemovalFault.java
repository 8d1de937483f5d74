package io.fencelog.simulator;

import io.fencelog.protocol.ChunkRequest.FetchHistory;
import io.fencelog.protocol.ChunkRequest.FetchKeys;
import io.fencelog.protocol.RaftMessage;
import java.util.ArrayList;
import java.util.List;

/** Replaces a leader while a minority lacks records and keys, and lets only that minority succeed it. */
final class RemovalFault {
    /** Outlasts the backlog that a leader keeps for a silent follower, which then needs a snapshot. */
    private static final long LAG_MILLIS = 3500;

    private static final long STEP_TIMEOUT_MILLIS = 3000;

    private RemovalFault() {}

    /** Requires load, and a profile that tolerates a failure. The faults are healed on return. */
    static void replaceLeaderDuringCatchUp(Simulation simulation, int shard, int leaderId) {
        SimulatedNetwork network = simulation.cluster.network;
        EventQueue events = simulation.context.events();
        List<Integer> followerIds =
                new ArrayList<>(simulation.cluster.getMetadata().getPlacement(shard));
        followerIds.removeAll(List.of(leaderId));
        List<Integer> laggingIds =
                followerIds.subList(0, simulation.context.profile().getToleratedFailures());
        Trace.LOG.info("replacing leader={} of shard={} while nodes {} lag", leaderId, shard, laggingIds);

        ActiveFault lag = network.partitionNodes(laggingIds);
        events.runFor(LAG_MILLIS);
        ActiveFault stalledRepair = stallRepair(network, laggingIds);
        lag.heal();
        ActiveFault blockedTransfer = network.dropPackets(packet -> packet.message() instanceof RaftMessage.TimeoutNow);
        simulation.operator.replaceNode(leaderId);
        events.runUntil(
                () -> simulation.cluster.getLog(shard).getMembership().voters().size()
                        > simulation.context.profile().replicaCount(),
                STEP_TIMEOUT_MILLIS);

        ActiveFault isolation = network.partitionNodes(List.of(followerIds.get(laggingIds.size())));
        ActiveFault election = network.dropPackets(packet ->
                packet.message() instanceof RaftMessage.VoteRequest && !laggingIds.contains(packet.senderId()));
        simulation.cluster.getNode(leaderId).crash(SimulatedNode.CrashMode.KILL);
        simulation.cluster.getNode(leaderId).start();
        events.runFor(STEP_TIMEOUT_MILLIS);
        List.of(stalledRepair, blockedTransfer, isolation, election).forEach(ActiveFault::heal);
    }

    /** Drops the records and keys with which {@code nodeIds} would fill their gaps. */
    static ActiveFault stallRepair(SimulatedNetwork network, List<Integer> nodeIds) {
        return network.dropPackets(packet -> nodeIds.contains(packet.receiverId())
                && (ChunkMessages.isReply(packet.message(), FetchHistory.class)
                        || ChunkMessages.isReply(packet.message(), FetchKeys.class)));
    }
}
