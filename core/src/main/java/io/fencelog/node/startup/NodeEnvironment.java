package io.fencelog.node.startup;

import io.fencelog.api.StateMachine;
import io.fencelog.node.call.Archive;
import io.fencelog.node.enrollment.PeerAdmission;
import io.fencelog.node.flow.CallLimits;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.TimeSource;
import io.fencelog.replica.core.ApplyWorkers;
import io.fencelog.replica.core.PeerNetwork;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.storage.Storage;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Everything outside a node that the server provides and the simulator replaces.
 *
 * @param applyWorkers null if the node has no spare processor
 * @param loaderThreadCount how many replicas load in parallel at a start
 * @param random seeded differently on each boot
 * @param stateMachines creates the state machine of a data shard; called from any thread
 * @param archive null if the cluster keeps no trimmed records for its readers
 * @param metadataListener receives the node's metadata during construction and after each change
 * @param formatVersion the replicated format to which a leader raises its shard; a lower one produces an earlier release's log
 */
public record NodeEnvironment(
        Storage storage,
        @Nullable ApplyWorkers applyWorkers,
        int loaderThreadCount,
        PeerNetwork network,
        PeerAdmission admission,
        TimeSource time,
        RandomGenerator random,
        Supplier<StateMachine> stateMachines,
        ReplicaMetrics metrics,
        CallLimits.Reads readLimits,
        @Nullable Archive archive,
        Consumer<ClusterMetadata> metadataListener,
        int formatVersion) {}
