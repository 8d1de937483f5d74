package io.fencelog.node;

import io.fencelog.node.balance.CatchUpPacer;
import io.fencelog.node.balance.LeaderPolicy;
import io.fencelog.node.call.CallHandler;
import io.fencelog.node.call.CallRouter;
import io.fencelog.node.call.ClientRegistry;
import io.fencelog.node.call.Forwarder;
import io.fencelog.node.call.GrowthChecks;
import io.fencelog.node.call.LeaderDirectory;
import io.fencelog.node.call.ShardCalls;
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
import io.fencelog.node.generation.GenerationStarter;
import io.fencelog.node.health.HealthMonitor;
import io.fencelog.node.health.HeartbeatSender;
import io.fencelog.node.health.LoopMeter;
import io.fencelog.node.health.SlownessDetector;
import io.fencelog.node.maintenance.ShardMaintenance;
import io.fencelog.node.maintenance.SnapshotScheduler;
import io.fencelog.node.membership.MembershipReconciler;
import io.fencelog.node.peer.ClusterClock;
import io.fencelog.node.peer.DiskLimit;
import io.fencelog.node.peer.DiskPositions;
import io.fencelog.node.peer.PeerTable;
import io.fencelog.node.peer.StateLimit;
import io.fencelog.node.startup.CommitMarks;
import io.fencelog.node.startup.NodeEnvironment;
import io.fencelog.node.startup.ReplicaLoader;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.raft.RaftContext;
import io.fencelog.replica.core.Admission;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.Tuning;
import java.util.concurrent.Executor;

/** Creates the parts of one node and connects them. Only the classes of this package, which drive the parts, hold it. */
final class NodeParts {
    final int nodeId;
    final Tuning tuning;
    final NodeEnvironment environment;
    final LoopClock clock;
    final DiskPositions positions;
    final PeerTable peers;
    final LoopMeter loop;
    final SlownessDetector slowness;
    final ReplicaSet replicas = new ReplicaSet();
    final FollowerApplyQueue followers;
    final ReplicaTicker ticker;
    final StateLimit stateLimit;
    final ClusterClock clusterClock;
    final DivergenceDetector divergence;
    final DiskLimit diskLimit;
    final Enrollment enrollment;
    final MetadataStore metadataStore;
    final ReplicaContext replicaContext;
    final LeaderDirectory directory;
    final Forwarder forwarder;
    final CallRouter router;
    final ShardCalls shardCalls;
    final GenerationStarter generations;
    final CallScheduler callScheduler;
    final CallHandler callHandler;
    final GrowthChecks growthChecks;
    final MessageDelivery delivery;
    final LeaderPolicy leaderPolicy;
    final CatchUpPacer catchUpPacer;
    final HealthMonitor health;
    final MembershipReconciler reconciler;
    final HeartbeatSender heartbeats;
    final MetadataSync metadataSync;
    final NodeReplicaHost host = new NodeReplicaHost(this);
    final MetadataReads metadataReads = new MetadataReads(host);
    final RaftDispatcher raftDispatcher;
    final ShardMaintenance maintenance;
    final SnapshotScheduler snapshots;
    final StatusCollector statusCollector;
    final CommitMarks commitMarks;
    final ClientRegistry clients;
    final MetadataAdopter metadataAdopter = new MetadataAdopter(this);

    NodeParts(int nodeId, ClusterMetadata seedMetadata, Tuning tuning, NodeEnvironment environment) {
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
        loop = new LoopMeter(environment.time());
        slowness = new SlownessDetector(environment.time(), loop, tuning.heartbeatMillis(), peers::getHeartbeat);
        diskLimit = new DiskLimit(nodeId, environment.storage(), peers);
        ticker = new ReplicaTicker(replicas, peers);
        clusterClock = new ClusterClock(nodeId, environment.time(), clock);
        divergence = new DivergenceDetector(context);
        stateLimit = new StateLimit(nodeId, tuning.maxStateBytes(), replicas, peers);
        health = new HealthMonitor(context, peers, loop, slowness, divergence, environment.admission());
        enrollment = new Enrollment(context, environment.admission());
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
        commitMarks = new CommitMarks(environment.storage(), replicas);
    }

    /** Recovers every stored replica, as tasks on {@code executor}, and creates those that the placement adds. Blocks. */
    void loadReplicas(Executor executor) {
        ReplicaLoader.loadAll(host, replicaContext, environment.storage(), executor)
                .forEach(replicas::add);
        divergence.onReplicasLoaded();
        commitMarks.restoreCommitIndexes();
        metadataAdopter.applyMetadata();
    }
}
