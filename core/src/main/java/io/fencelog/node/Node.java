package io.fencelog.node;

import io.fencelog.node.call.ClientConnection;
import io.fencelog.node.core.Interval;
import io.fencelog.node.core.LoopClock;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.flow.TimeSlice;
import io.fencelog.node.metadata.MetadataMachine;
import io.fencelog.node.startup.NodeEnvironment;
import io.fencelog.node.startup.StartupMonitor;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Health;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.replica.Replica;
import io.fencelog.replica.core.Tuning;
import io.fencelog.storage.Storage;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;

/**
 * One node without I/O. Its event loop passes in messages and ticks, and calls {@link #flush} at the end of each
 * iteration. Only the constructor blocks.
 */
public final class Node {
    public static final int TICK_MILLIS = LoopClock.TICK_MILLIS;

    /** About one transfer. */
    private static final int APPLIED_BYTES_PER_MICRO = 100;

    private final NodeParts parts;
    private final PeerDispatcher peerDispatcher;
    private final Interval heartbeatInterval;
    private final Interval placementInterval = new Interval(100);
    private final Interval maintenanceInterval = new Interval(1000);
    private final TimeSlice applySlice;
    private boolean hasUnfinishedFlush;
    private boolean hasCallBacklog;

    /**
     * Recovers every stored replica, as tasks on {@code recoveryExecutor}, and waits for them.
     *
     * @param seedMetadata version 0, from the configuration file; used until the node has stored metadata
     */
    public Node(
            int nodeId,
            ClusterMetadata seedMetadata,
            Tuning tuning,
            NodeEnvironment environment,
            Executor recoveryExecutor) {
        parts = new NodeParts(nodeId, seedMetadata, tuning, environment);
        peerDispatcher = new PeerDispatcher(parts);
        heartbeatInterval = new Interval(tuning.heartbeatMillis());
        applySlice = new TimeSlice(environment.time(), TimeSlice.MAX_NANOS);
        parts.loadReplicas(recoveryExecutor);
    }

    /**
     * Queues the writes that make {@code nodeId} a founding member, with empty logs for the replicas that were not
     * restored. The caller flushes and closes {@code storage}.
     *
     * @param formatVersion the replicated format that every shard starts with, even if a founder never runs
     */
    public static void bootstrap(Storage storage, int nodeId, ClusterMetadata metadata, int formatVersion) {
        metadata.placement().forEach((shard, voters) -> {
            if (voters.contains(nodeId) && !storage.getShards().containsKey(shard)) {
                Replica.bootstrap(
                        storage.createShard(shard),
                        new Membership(metadata.version(), voters, List.of()),
                        formatVersion);
            }
        });
        MetadataStore.saveMetadata(
                storage,
                formatVersion == ReplicatedFormat.V1 ? metadata : ClusterIdentity.toFoundingMetadata(metadata));
    }

    /** Returns the copy of the metadata in a data directory. */
    public static Optional<ClusterMetadata> findStoredMetadata(Storage storage) {
        return MetadataStore.findStoredMetadata(storage);
    }

    /** Takes over from the {@code monitor} that ran during the construction. Precedes every other input. */
    public void finishStartup(StartupMonitor monitor) {
        parts.clock.skipElapsedTime();
        monitor.forEachProbes(parts.raftDispatcher::adoptProbes);
    }

    public void onPeerMessage(int senderId, PeerMessage message) {
        peerDispatcher.onPeerMessage(senderId, message);
    }

    /** Reports that a control or replication connection closed, which starts elections at once. */
    public void onPeerDisconnected(int nodeId) {
        peerDispatcher.onPeerDisconnected(nodeId);
    }

    /** Subscribes {@code connection} to topology and leader changes. */
    public void onClientConnected(ClientConnection connection) {
        parts.clients.onClientConnected(connection);
    }

    /** Handles a client's message. Every call gets exactly one reply. */
    public void onClientMessage(ClientConnection connection, ClientMessage message) {
        parts.clients.onClientMessage(connection, message);
    }

    public void onClientDisconnected(ClientConnection connection) {
        parts.clients.onClientDisconnected(connection);
    }

    /** Returns the time from the last tick until heartbeats are due. */
    public long getHeartbeatDelayMillis() {
        return heartbeatInterval.getRemainingMillis(parts.clock.getNowMillis());
    }

    /** Returns whether calls waited for their turn after the last flush. Their budgets adapt once per tick. */
    public boolean hasCallBacklog() {
        return hasCallBacklog;
    }

    /** Announces that the next tick is due in {@code delayMillis}, so that an idle interval does not count as a stall. */
    public void onTickScheduled(int delayMillis) {
        parts.loop.onTickScheduled(delayMillis);
    }

    /** Runs timeouts and periodic work. Called every {@link #TICK_MILLIS}, and less often while the node is idle. */
    public void tick() {
        parts.clock.advance();
        parts.loop.onTick();
        parts.peers.tick(parts.health.getHealth());
        if (parts.health.updateHealth(parts.heartbeats.getPeerIds())) {
            parts.clients.broadcast(new Message.Readiness(parts.health.getHealth() == Health.NORMAL));
        }
        long nowMillis = parts.clock.getNowMillis();
        parts.catchUpPacer.tick(parts.heartbeats.getPeerIds());
        parts.ticker.tick(nowMillis, parts.heartbeats.getPeerIds(), this::tickReplica);
        parts.callScheduler.tick(
                getQueueDelayMicros(), 1000 * parts.environment.storage().getLagMillis());
        parts.router.tick();
        parts.shardCalls.tick();
        parts.delivery.tick();
        parts.leaderPolicy.tick(parts.heartbeats.getPeerIds());
        if (placementInterval.tryRestart(nowMillis)) {
            parts.generations.tick();
            parts.reconciler.reconcile();
            parts.leaderPolicy.balance();
            parts.heartbeats.updatePeers();
            // A congested disk takes larger frames at the same cost, so the budget covers its wait like a round trip.
            parts.callScheduler.setRoundTripMillis(
                    parts.peers.getMinRoundTripMillis(),
                    parts.peers.getMeanRoundTripMillis()
                            + parts.environment.storage().getScheduler().getCongestionMillis());
            parts.forwarder.expireCalls();
            parts.clusterClock.compareWithPeers(parts.heartbeats.getPeerIds().stream()
                    .filter(parts.peers::isAlive)
                    .toList());
        }
        if (heartbeatInterval.tryRestart(nowMillis)) {
            parts.stateLimit.update(parts.heartbeats.getPeerIds());
            parts.diskLimit.update(parts.heartbeats.getPeerIds());
            parts.heartbeats.send(
                    parts.health.getHealth(), parts.leaderPolicy.getLoadReport(), parts.callHandler.getWaitingPeers());
        }
        if (maintenanceInterval.tryRestart(nowMillis)) {
            parts.maintenance.run();
            parts.reconciler.probeUnplacedReplicas();
        }
        parts.divergence.tick(nowMillis, parts.heartbeats.getPeerIds());
        parts.metadataSync.tick();
        parts.metadataReads.tick();
        parts.enrollment.tick(parts.metadataSync);
        parts.snapshots.tick();
        parts.replicas.evictLogs(
                parts.tuning.logCacheBytes(), parts.replicaContext.admission().takeOversizedResults());

        parts.positions.tick(nowMillis, this::isDiskVerified);
        parts.commitMarks.tick(nowMillis, parts.health.isStopping());
        parts.environment.storage().tick();
        parts.followers.tick();
    }

    /** Turns the inputs of this loop iteration into entries, messages, replies and one group of writes. */
    public void flush() {
        parts.callScheduler.startCalls();
        hasCallBacklog = parts.callScheduler.hasQueuedCalls();
        flushReplicas();
    }

    private void flushReplicas() {
        Storage storage = parts.environment.storage();
        applySlice.start();
        do {
            parts.replicas.flush(storage, applySlice::isOver);
        } while (parts.delivery.flush(parts.replicas.isFlushRequested()));
        parts.followers.startAwaitedTasks();
        hasUnfinishedFlush = applySlice.isOver() || parts.replicas.hasReadBacklog();
        parts.peers.endIteration();
        Replica metadataReplica = parts.replicas.find(ClusterMetadata.METADATA_SHARD);
        if (metadataReplica != null && metadataReplica.getMachine() instanceof MetadataMachine machine) {
            parts.metadataAdopter.adoptMetadata(machine.getMetadata());
        }
        Message.Leaders changes = parts.directory.takeChanges();
        if (changes != null) {
            changes.leaders().forEach(leader -> parts.delivery.onLeaderChanged(leader.shard()));
            parts.clients.broadcast(changes);
        }
        storage.flush();
    }

    /**
     * Does the work that no commit waits for, once the output of {@link #flush} is written. Returns whether any work
     * remains, so that the loop must not block.
     */
    public boolean runDeferredWork() {
        applySlice.start();
        boolean hasUnappliedEntries =
                parts.followers.applyOnLoop(applySlice::isOver, parts.leaderPolicy::isPreferredFollower);
        if (parts.callScheduler.startPolls()) {
            flushReplicas();
        }
        return hasUnappliedEntries || hasUnfinishedFlush || parts.callScheduler.hasRunnableCalls();
    }

    /** Starts to transfer every shard that this node leads, ahead of a graceful stop. */
    public void beginShutdown() {
        parts.health.beginShutdown();
        parts.commitMarks.saveIfChanged();
    }

    public boolean isLeadingAnyShard() {
        return parts.replicas.getAll().stream().anyMatch(Replica::isLeading);
    }

    /** Returns the hosted replicas in shard order, for inspection on the event loop. */
    public List<Replica> getReplicas() {
        return parts.replicas.getAll();
    }

    public NodeStatus getStatus() {
        return parts.statusCollector.collectStatus(
                parts.delivery.getStatus(), parts.callScheduler.getStatus(), parts.heartbeats.getPeerIds());
    }

    private long getQueueDelayMicros() {
        return Math.max(0, parts.loop.getLastDelayMicros())
                + parts.followers.getUnappliedBytes() / APPLIED_BYTES_PER_MICRO
                + 1000 * parts.router.getLongestHoldMillis();
    }

    private void tickReplica(Replica replica) {
        if (parts.enrollment.isPending(replica.getShard())) {
            replica.probePeers();
        } else {
            replica.tick();
        }
        parts.leaderPolicy.tickReplica(replica);
        parts.delivery.tickShard(replica.getShard());
    }

    private boolean isDiskVerified() {
        return parts.replicas.getAll().stream().allMatch(Replica::isDiskVerified);
    }
}
