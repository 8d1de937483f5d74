package io.fencelog.node;

import io.fencelog.api.StateMachine;
import io.fencelog.node.balance.CatchUpPacer;
import io.fencelog.node.balance.LeaderPolicy;
import io.fencelog.node.call.CallHandler;
import io.fencelog.node.call.CallRouter;
import io.fencelog.node.call.ClientConnection;
import io.fencelog.node.call.ClientRegistry;
import io.fencelog.node.call.Forwarder;
import io.fencelog.node.call.GrowthChecks;
import io.fencelog.node.call.LeaderDirectory;
import io.fencelog.node.call.ShardCalls;
import io.fencelog.node.core.Interval;
import io.fencelog.node.core.LoopClock;
import io.fencelog.node.core.MetadataReads;
import io.fencelog.node.core.MetadataStore;
import io.fencelog.node.core.NodeContext;
import io.fencelog.node.core.ReplicaSet;
import io.fencelog.node.delivery.MessageDelivery;
import io.fencelog.node.divergence.DivergenceDetector;
import io.fencelog.node.enrollment.Enrollment;
import io.fencelog.node.enrollment.MetadataSync;
import io.fencelog.node.flow.CallLimits;
import io.fencelog.node.flow.CallScheduler;
import io.fencelog.node.flow.TimeSlice;
import io.fencelog.node.generation.GenerationStarter;
import io.fencelog.node.health.HealthMonitor;
import io.fencelog.node.health.HeartbeatSender;
import io.fencelog.node.health.LoopMeter;
import io.fencelog.node.health.SlownessDetector;
import io.fencelog.node.maintenance.ShardMaintenance;
import io.fencelog.node.maintenance.SnapshotScheduler;
import io.fencelog.node.membership.MembershipReconciler;
import io.fencelog.node.metadata.MetadataMachine;
import io.fencelog.node.peer.ClusterClock;
import io.fencelog.node.peer.DiskLimit;
import io.fencelog.node.peer.DiskPositions;
import io.fencelog.node.peer.PeerTable;
import io.fencelog.node.peer.StateLimit;
import io.fencelog.node.startup.CommitMarks;
import io.fencelog.node.startup.NodeEnvironment;
import io.fencelog.node.startup.ReplicaLoader;
import io.fencelog.node.startup.StartupMonitor;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.ClientMessage;
import io.fencelog.protocol.ClusterIdentity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Health;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.ShardLeader;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.raft.RaftContext;
import io.fencelog.replica.Replica;
import io.fencelog.replica.ReplicaOwner;
import io.fencelog.replica.core.Admission;
import io.fencelog.replica.core.CopyQueue;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.core.ReplicaHost;
import io.fencelog.replica.core.StateGrowth;
import io.fencelog.replica.core.StateVerifier;
import io.fencelog.replica.core.TimestampSource;
import io.fencelog.replica.core.Tuning;
import io.fencelog.replica.transfer.LostKeyDonor;
import io.fencelog.storage.LostHistory;
import io.fencelog.storage.Storage;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node without I/O. Its event loop passes in messages and ticks, and calls {@link #flush} at the end of each
 * iteration. Only the constructor blocks.
 */
public final class Node {
    public static final int TICK_MILLIS = LoopClock.TICK_MILLIS;

    /** About one transfer. */
    private static final int APPLIED_BYTES_PER_MICRO = 100;

    private final int nodeId;
    private final Tuning tuning;
    private final NodeEnvironment environment;
    private final LoopClock clock;
    private final DiskPositions positions;
    private final PeerTable peers;
    private final LoopMeter loop;
    private final SlownessDetector slowness;
    private final ReplicaSet replicas = new ReplicaSet();
    private final FollowerApplyQueue followers;
    private final ReplicaTicker ticker;
    private final StateLimit stateLimit;
    private final ClusterClock clusterClock;
    private final DivergenceDetector divergence;
    private final DiskLimit diskLimit;
    private final Enrollment enrollment;
    private final MetadataStore metadataStore;
    private final ReplicaContext replicaContext;
    private final Map<Integer, LostKeyDonor> unplacedKeyDonors = new TreeMap<>();
    private final LeaderDirectory directory;
    private final Forwarder forwarder;
    private final CallRouter router;
    private final ShardCalls shardCalls;
    private final GenerationStarter generations;
    private final CallScheduler callScheduler;
    private final CallHandler callHandler;
    private final GrowthChecks growthChecks;
    private final MessageDelivery delivery;
    private final LeaderPolicy leaderPolicy;
    private final CatchUpPacer catchUpPacer;
    private final HealthMonitor health;
    private final MembershipReconciler reconciler;
    private final HeartbeatSender heartbeats;
    private final MetadataSync metadataSync;
    private final CopyQueue copyQueue = new CopyQueue();
    private final Host host = new Host();
    private final MetadataReads metadataReads = new MetadataReads(host);
    private final RaftDispatcher raftDispatcher;
    private final ShardMaintenance maintenance;
    private final SnapshotScheduler snapshots;
    private final StatusCollector statusCollector;
    private final CommitMarks commitMarks;
    private final ClientRegistry clients;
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
        this.nodeId = nodeId;
        this.tuning = tuning;
        this.environment = environment;
        followers = new FollowerApplyQueue(environment.applyWorkers(), environment.time());
        clock = new LoopClock(environment.time());
        metadataStore = new MetadataStore(environment.storage(), seedMetadata);
        NodeContext context = new NodeContext(
                nodeId,
                tuning,
                metadataStore,
                replicas,
                clock,
                environment.time(),
                environment.random(),
                environment.storage(),
                environment.network(),
                environment.metrics());
        positions = new DiskPositions(environment.storage(), environment.time());
        peers = new PeerTable(tuning, environment.network(), clock, positions);
        applySlice = new TimeSlice(environment.time(), TimeSlice.MAX_NANOS);
        loop = new LoopMeter(environment.time());
        slowness = new SlownessDetector(environment.time(), loop, tuning.heartbeatMillis(), peers::getHeartbeat);
        diskLimit = new DiskLimit(nodeId, environment.storage(), peers);
        ticker = new ReplicaTicker(replicas, peers);
        clusterClock = new ClusterClock(nodeId, environment.time(), clock);
        divergence = new DivergenceDetector(context);
        stateLimit = new StateLimit(nodeId, tuning.maxStateBytes(), replicas, peers);
        health = new HealthMonitor(context, peers, loop, slowness, divergence, environment.admission());
        enrollment = new Enrollment(context, environment.admission());
        heartbeatInterval = new Interval(tuning.heartbeatMillis());
        directory = new LeaderDirectory(context);
        forwarder = new Forwarder(context, peers, directory);
        router = new CallRouter(context, directory, forwarder, health);
        shardCalls = new ShardCalls(context, router, forwarder);
        generations = new GenerationStarter(
                context, peers, clusterClock, shardCalls, environment.storage().getLostHistory());
        Admission admission = new Admission(environment.storage(), tuning, diskLimit::findRefusal);
        CallLimits callLimits = new CallLimits(
                tuning.maxUncommittedBytes(),
                4 * tuning.maxUncommittedBytes(),
                tuning.maxWaitingCalls(),
                environment.readLimits());
        callScheduler = new CallScheduler(
                environment.time(),
                clock,
                callLimits,
                seedMetadata.shardCount(),
                admission::getMemoryUsage,
                environment.storage()::getWalBacklogBytes);
        leaderPolicy = new LeaderPolicy(context, peers, health, callScheduler, loop);
        catchUpPacer = new CatchUpPacer(context, peers);
        callHandler = new CallHandler(
                context, callScheduler, router, shardCalls, environment.archive(), generations::forceRecovery);
        clients = new ClientRegistry(metadataStore, environment.admission(), health, directory, callHandler);
        growthChecks = new GrowthChecks(replicas, stateLimit, shardCalls);
        delivery = new MessageDelivery(new NodeDeliveryHost(context, peers, stateLimit, directory));
        reconciler = new MembershipReconciler(context, peers, leaderPolicy);
        int machineVersion = environment.stateMachines().get().getSupportedVersion();
        heartbeats = new HeartbeatSender(context, peers, positions, slowness, stateLimit, diskLimit, machineVersion);
        metadataSync = new MetadataSync(context, seedMetadata.nodes());
        raftDispatcher = new RaftDispatcher(
                replicas, peers, positions, enrollment, directory, forwarder, reconciler, metadataSync);
        maintenance =
                new ShardMaintenance(context, metadataReads, peers, divergence, environment.archive(), machineVersion);
        snapshots = new SnapshotScheduler(context, environment.loaderThreadCount());
        statusCollector = new StatusCollector(
                context, peers, stateLimit, clusterClock, divergence, enrollment, health, environment.admission());
        RaftContext raftContext = new RaftContext(
                nodeId,
                clock,
                environment.random(),
                peers,
                tuning.failureTimeoutMillis(),
                tuning.quorumTimeoutMillis(),
                tuning.maxInFlightBytes(),
                tuning.chunkBytes(),
                tuning.logCacheBytes());
        replicaContext = new ReplicaContext(
                host,
                raftContext,
                tuning,
                environment.network(),
                environment.time(),
                environment.metrics(),
                admission,
                environment.storage().getScheduler(),
                environment.formatVersion());
        ReplicaLoader.loadAll(host, replicaContext, environment.storage(), recoveryExecutor)
                .forEach(replicas::add);
        divergence.onReplicasLoaded();
        commitMarks = new CommitMarks(environment.storage(), replicas);
        commitMarks.restoreCommitIndexes();
        applyMetadata();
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
        clock.skipElapsedTime();
        monitor.forEachProbes(raftDispatcher::adoptProbes);
    }

    public void onPeerMessage(int senderId, PeerMessage message) {
        if (MetadataSync.STARTUP_POLL.equals(message)) {
            // The peer is not alive yet: until it has loaded its replicas, it discards what it receives.
            replicas.getAll().forEach(replica -> replica.onPeerLoading(senderId));
        } else if (StartupMonitor.isFromRunningNode(message)) {
            peers.onMessage(senderId);
        }
        if (message instanceof PeerMessage.Bundle bundle) {
            for (RaftMessage row : bundle.rows()) {
                raftDispatcher.onRaftMessage(senderId, row);
            }
        } else if (message instanceof RaftMessage raftMessage) {
            raftDispatcher.onRaftMessage(senderId, raftMessage);
        } else if (message instanceof PeerMessage.Deliveries deliveries) {
            delivery.onDeliveries(senderId, deliveries);
        } else if (message instanceof PeerMessage.Receipts receipts) {
            delivery.onReceipts(senderId, receipts);
        } else if (message instanceof Message.Call call) {
            callHandler.onPeerCall(senderId, call);
        } else if (message instanceof Message.CallReply reply) {
            forwarder.onReply(reply);
        } else if (message instanceof PeerMessage.Heartbeat heartbeat) {
            clusterClock.onHeartbeat(senderId, heartbeat);
            slowness.onTiming(senderId, heartbeat.timing());
            peers.setRoundTripMillis(senderId, slowness.getRoundTripMillis(senderId));
            raftDispatcher.onHeartbeat(senderId, heartbeat);
        } else if (message instanceof PeerMessage.HashReport report) {
            divergence.onReport(senderId, report);
        } else if (message instanceof CatchUpMessage catchUp) {
            Replica replica = replicas.find(catchUp.shard());
            if (replica != null) {
                replica.onMessage(senderId, catchUp);
            } else if (catchUp instanceof CatchUpMessage.ChunkFetch fetch
                    && fetch.request() instanceof ChunkRequest.FetchLostKeys request) {
                unplacedKeyDonors
                        .computeIfAbsent(fetch.shard(), shard -> new LostKeyDonor(shard, null, replicaContext))
                        .onFetch(senderId, fetch.nonce(), request);
            }
        } else if (message instanceof Message.Leaders leaders) {
            leaders.leaders().forEach(directory::update);
        } else if (message instanceof Message.Topology topology) {
            adoptMetadata(topology.metadata());
        } else if (message instanceof PeerMessage.TopologyPoll poll) {
            metadataSync.onPoll(senderId, poll);
        }
    }

    /** Reports that a control or replication connection closed, which starts elections at once. */
    public void onPeerDisconnected(int nodeId) {
        peers.onDisconnected(nodeId);
        slowness.onPeerDisconnected(nodeId);
        divergence.onPeerDisconnected(nodeId);
        for (Replica replica : replicas.getAll()) {
            replica.onPeerDisconnected(nodeId);
        }
        forwarder.onPeerDisconnected(nodeId);
    }

    /** Subscribes {@code connection} to topology and leader changes. */
    public void onClientConnected(ClientConnection connection) {
        clients.onClientConnected(connection);
    }

    /** Handles a client's message. Every call gets exactly one reply. */
    public void onClientMessage(ClientConnection connection, ClientMessage message) {
        clients.onClientMessage(connection, message);
    }

    public void onClientDisconnected(ClientConnection connection) {
        clients.onClientDisconnected(connection);
    }

    /** Returns the time from the last tick until heartbeats are due. */
    public long getHeartbeatDelayMillis() {
        return heartbeatInterval.getRemainingMillis(clock.getNowMillis());
    }

    /** Returns whether calls waited for their turn after the last flush. Their budgets adapt once per tick. */
    public boolean hasCallBacklog() {
        return hasCallBacklog;
    }

    /** Announces that the next tick is due in {@code delayMillis}, so that an idle interval does not count as a stall. */
    public void onTickScheduled(int delayMillis) {
        loop.onTickScheduled(delayMillis);
    }

    /** Runs timeouts and periodic work. Called every {@link #TICK_MILLIS}, and less often while the node is idle. */
    public void tick() {
        clock.advance();
        loop.onTick();
        peers.tick(health.getHealth());
        if (health.updateHealth(heartbeats.getPeerIds())) {
            clients.broadcast(new Message.Readiness(health.getHealth() == Health.NORMAL));
        }
        long nowMillis = clock.getNowMillis();
        catchUpPacer.tick(heartbeats.getPeerIds());
        ticker.tick(nowMillis, heartbeats.getPeerIds(), this::tickReplica);
        callScheduler.tick(getQueueDelayMicros(), 1000 * environment.storage().getLagMillis());
        router.tick();
        shardCalls.tick();
        delivery.tick();
        leaderPolicy.tick(heartbeats.getPeerIds());
        if (placementInterval.tryRestart(nowMillis)) {
            generations.tick();
            reconciler.reconcile();
            leaderPolicy.balance();
            heartbeats.updatePeers();
            // A congested disk takes larger frames at the same cost, so the budget covers its wait like a round trip.
            callScheduler.setRoundTripMillis(peers.getMinRoundTripMillis(), peers.getMeanRoundTripMillis() + environment.storage().getScheduler().getCongestionMillis());
            forwarder.expireCalls();
            clusterClock.compareWithPeers(
                    heartbeats.getPeerIds().stream().filter(peers::isAlive).toList());
        }
        if (heartbeatInterval.tryRestart(nowMillis)) {
            stateLimit.update(heartbeats.getPeerIds());
            diskLimit.update(heartbeats.getPeerIds());
            heartbeats.send(health.getHealth(), leaderPolicy.getLoadReport(), callHandler.getWaitingPeers());
        }
        if (maintenanceInterval.tryRestart(nowMillis)) {
            maintenance.run();
            reconciler.probeUnplacedReplicas();
        }
        divergence.tick(nowMillis, heartbeats.getPeerIds());
        metadataSync.tick();
        metadataReads.tick();
        enrollment.tick(metadataSync);
        snapshots.tick();
        replicas.evictLogs(tuning.logCacheBytes(), replicaContext.admission().takeOversizedResults());

        positions.tick(nowMillis, this::isDiskVerified);
        commitMarks.tick(nowMillis, health.isStopping());
        environment.storage().tick();
        followers.tick();
    }

    /** Turns the inputs of this loop iteration into entries, messages, replies and one group of writes. */
    public void flush() {
        callScheduler.startCalls();
        hasCallBacklog = callScheduler.hasQueuedCalls();
        flushReplicas();
    }

    private void flushReplicas() {
        Storage storage = environment.storage();
        applySlice.start();
        do {
            replicas.flush(storage, applySlice::isOver);
        } while (delivery.flush(replicas.isFlushRequested()));
        followers.startAwaitedTasks();
        hasUnfinishedFlush = applySlice.isOver() || replicas.hasReadBacklog();
        peers.endIteration();
        Replica metadataReplica = replicas.find(ClusterMetadata.METADATA_SHARD);
        if (metadataReplica != null && metadataReplica.getMachine() instanceof MetadataMachine machine) {
            adoptMetadata(machine.getMetadata());
        }
        Message.Leaders changes = directory.takeChanges();
        if (changes != null) {
            changes.leaders().forEach(leader -> delivery.onLeaderChanged(leader.shard()));
            clients.broadcast(changes);
        }
        storage.flush();
    }

    /**
     * Does the work that no commit waits for, once the output of {@link #flush} is written. Returns whether any work
     * remains, so that the loop must not block.
     */
    public boolean runDeferredWork() {
        applySlice.start();
        boolean hasUnappliedEntries = followers.applyOnLoop(applySlice::isOver, leaderPolicy::isPreferredFollower);
        if (callScheduler.startPolls()) {
            flushReplicas();
        }
        return hasUnappliedEntries || hasUnfinishedFlush || callScheduler.hasRunnableCalls();
    }

    /** Starts to transfer every shard that this node leads, ahead of a graceful stop. */
    public void beginShutdown() {
        health.beginShutdown();
        commitMarks.saveIfChanged();
    }

    public boolean isLeadingAnyShard() {
        return replicas.getAll().stream().anyMatch(Replica::isLeading);
    }

    /** Returns the hosted replicas in shard order, for inspection on the event loop. */
    public List<Replica> getReplicas() {
        return replicas.getAll();
    }

    public NodeStatus getStatus() {
        return statusCollector.collectStatus(delivery.getStatus(), callScheduler.getStatus(), heartbeats.getPeerIds());
    }

    private long getQueueDelayMicros() {
        return Math.max(0, loop.getLastDelayMicros())
                + followers.getUnappliedBytes() / APPLIED_BYTES_PER_MICRO
                + 1000 * router.getLongestHoldMillis();
    }

    private void tickReplica(Replica replica) {
        if (enrollment.isPending(replica.getShard())) {
            replica.probePeers();
        } else {
            replica.tick();
        }
        leaderPolicy.tickReplica(replica);
        delivery.tickShard(replica.getShard());
    }

    private boolean isDiskVerified() {
        return replicas.getAll().stream().allMatch(Replica::isDiskVerified);
    }

    private void adoptMetadata(@Nullable ClusterMetadata metadata) {
        if (metadata != null
                && metadata.version() > metadataStore.getMetadata().version()
                && enrollment.prepareAdoption(metadata)) {
            metadataStore.setMetadata(metadata);
            applyMetadata();
            clients.broadcast(new Message.Topology(metadata));
        }
    }

    private void applyMetadata() {
        ClusterMetadata metadata = metadataStore.getMetadata();
        environment.metadataListener().accept(metadata);
        metadata.placement().forEach((shard, nodeIds) -> {
            if (nodeIds.contains(nodeId) && replicas.find(shard) == null) {
                replicas.add(new Replica(
                        shard,
                        environment.random().nextLong(),
                        host,
                        replicaContext,
                        environment.storage().createShard(shard),
                        false));
            }
        });
        replicas.getAll().forEach(replica -> replica.observeGeneration(metadata.getLostGeneration(replica.getShard())));
    }

    private final class Host implements ReplicaHost, ReplicaOwner {
        @Override
        public ClusterMetadata getMetadata() {
            return metadataStore.getMetadata();
        }

        @Override
        public void readMetadata(Consumer<@Nullable ClusterMetadata> callback) {
            metadataReads.readMetadata(callback);
        }

        @Override
        public StateMachine createMachine(int shard) {
            if (shard == ClusterMetadata.METADATA_SHARD) {
                return new MetadataMachine();
            }
            StateMachine machine = environment.stateMachines().get();
            machine.initialize(shard, getMetadata().shardCount());
            return machine;
        }

        @Override
        public void fetchGrantedEpoch(int openingShard, String clientId, Consumer<Reply> callback) {
            shardCalls.fetchGrantedEpoch(openingShard, clientId, callback);
        }

        @Override
        public @Nullable String findStateRefusal(ReplicaCore replica, StateGrowth growth) {
            return stateLimit.findRefusal(replica, growth);
        }

        @Override
        public boolean isAnyStateFull() {
            return stateLimit.isAnyFull();
        }

        @Override
        public boolean isStateFull(int shard) {
            return stateLimit.isReportedFull(shard)
                    || stateLimit.hasFullMember(getMetadata().getPlacement(shard));
        }

        @Override
        public void checkGrowth(int shard, Request.CheckGrowth request, Consumer<Reply> callback) {
            growthChecks.checkGrowth(shard, request, callback);
        }

        @Override
        public void callShard(int shard, Request request, Consumer<Reply> callback) {
            shardCalls.callShard(shard, request, callback);
        }

        @Override
        public int countFetchingReplicas() {
            return replicas.countFetchingReplicas();
        }

        @Override
        public CopyQueue getCopyQueue() {
            return copyQueue;
        }

        @Override
        public TimestampSource getTimestampSource() {
            return clusterClock;
        }

        @Override
        public long getClientIdQuota() {
            return stateLimit.getClientIdQuota();
        }

        @Override
        public List<Replica> getReplicas() {
            return replicas.getAll();
        }

        @Override
        public boolean usesTls() {
            return environment.network().usesTls();
        }

        @Override
        public void saveUnappliedEntries(int shard, List<LogEntry> entries, Consumer<Boolean> callback) {
            environment.storage().getLostHistory().saveUnappliedEntries(shard, entries, callback);
        }

        @Override
        public void saveLostHistory(int shard, long fromIndex, long toIndex, Consumer<Boolean> callback) {
            Storage storage = environment.storage();
            storage.getLostHistory()
                    .saveEntries(
                            shard,
                            Objects.requireNonNull(storage.getShards().get(shard)),
                            fromIndex,
                            toIndex,
                            callback);
        }

        @Override
        public LostHistory getLostHistory() {
            return environment.storage().getLostHistory();
        }

        @Override
        public StateVerifier getStateVerifier() {
            return divergence;
        }

        @Override
        public void resetReplica(Replica replica) {
            reconciler.deleteReplica(replica, "the replica held history that its shard has lost");
            commitMarks.saveIfChanged();
            applyMetadata();
        }

        @Override
        public void requestFlush(Replica replica) {
            replicas.requestFlush(replica);
            ticker.onFlushRequested(replica);
        }

        @Override
        public void requestTick(Replica replica) {
            ticker.add(replica);
        }

        @Override
        public void requestApply(Replica replica) {
            followers.add(replica);
        }

        @Override
        public void offerToWorkers(Replica replica, boolean isLoopBusy) {
            followers.offerToWorkers(replica, isLoopBusy);
        }

        @Override
        public long getUnappliedBytes() {
            return followers.getUnappliedBytes();
        }

        @Override
        public void onLeaderChanged(Replica replica) {
            int leaderId = replica.getLeaderId();
            if (leaderId != NodeInfo.NO_NODE) {
                directory.update(new ShardLeader(replica.getShard(), replica.getTerm(), leaderId));
            }
            if (replica.isServing()
                    && replica.getMachine() instanceof MetadataMachine machine
                    && machine.getMetadata() == null) {
                replica.propose(new Command.Administer(new MetadataChange.InitializeCluster(getMetadata()).encode()));
            }
            forwarder.onLeaderChanged(replica.getShard(), leaderId);
            router.releaseHeldCalls(replica.getShard());
        }

        @Override
        public long getElectionDelayMillis(int shard) {
            return leaderPolicy.getElectionDelayMillis(shard);
        }
    }
}
