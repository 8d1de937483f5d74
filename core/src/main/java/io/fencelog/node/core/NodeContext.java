package io.fencelog.node.core;

import io.fencelog.protocol.TimeSource;
import io.fencelog.replica.core.PeerNetwork;
import io.fencelog.replica.core.ReplicaMetrics;
import io.fencelog.replica.core.Tuning;
import io.fencelog.storage.Storage;
import java.util.random.RandomGenerator;

/** The state and services that the parts of one node share. */
public record NodeContext(
        int nodeId,
        Tuning tuning,
        MetadataStore metadataStore,
        ReplicaSet replicas,
        LoopClock clock,
        TimeSource time,
        RandomGenerator random,
        Storage storage,
        PeerNetwork network,
        ReplicaMetrics metrics) {}
