package io.fencelog.server.metrics;

import io.fencelog.protocol.NodeInfo;
import io.fencelog.replica.ReplicaRole;
import io.fencelog.replica.ReplicaStatus;
import io.fencelog.replica.dataloss.OrphanStatus;
import io.fencelog.server.service.ServerStatus;
import io.fencelog.storage.ReserveLevel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;

/** Lists the problems of a node, shared by status, probes and metrics. */
public final class NodeHealth {
    /** Peers replace a leader that is silent for less than this, so a longer stall has affected clients. */
    private static final long MAX_LOOP_LAG_MILLIS = 1000;

    private NodeHealth() {}

    /** Returns why the node needs attention; empty if it is healthy. */
    public static List<String> findProblems(ServerStatus status) {
        List<String> problems = findProcessProblems(status);
        problems.addAll(status.node().problems());
        Optional.ofNullable(status.tlsProblem()).ifPresent(problems::add);
        // Not a problem of the replicas, which would also block restarts and changes of membership.
        List<Integer> closedShards = status.node().replicas().stream()
                .filter(replica -> replica.keys().refusesWrites())
                .map(ReplicaStatus::shard)
                .toList();
        if (!closedShards.isEmpty()) {
            problems.add(
                    "shards " + closedShards
                            + " may have lost history, and are closed; replay the lost requests, then run `fencelog keys reconcile`");
        }
        for (ReplicaStatus replica : status.node().replicas()) {
            OrphanStatus orphans = replica.keys().orphans();
            if (orphans != null) {
                problems.add("shard " + replica.shard() + ": " + orphans.describeProgress());
            }
            if (replica.problem() != null || !isServing(replica)) {
                problems.add(describeReplica(replica));
            }
        }
        // The health is that of the last tick, so it can outlast its cause by one report.
        if (problems.isEmpty() && !status.health().isReady()) {
            problems.add("the node is " + status.health());
        }
        return sortProblems(problems);
    }

    /** Moves full disks to the front, because they cause other problems. */
    public static List<String> sortProblems(List<String> problems) {
        return problems.stream()
                .sorted(Comparator.comparing(problem -> !problem.contains(ReserveLevel.APPENDS.describeShortage())))
                .toList();
    }

    private static List<String> findProcessProblems(ServerStatus status) {
        List<String> problems = new ArrayList<>();
        if (status.phase() != ServerStatus.Phase.RUNNING) {
            problems.add("the node is " + status.phase().name().toLowerCase(Locale.ROOT));
        }
        if (status.loopLagMillis() > MAX_LOOP_LAG_MILLIS) {
            problems.add("event loop lag of " + status.loopLagMillis() + " ms exceeds the limit of "
                    + MAX_LOOP_LAG_MILLIS + " ms");
        }
        return problems;
    }

    private static boolean isServing(ReplicaStatus replica) {
        return replica.leader() != NodeInfo.NO_NODE && replica.role() != ReplicaRole.RECOVERING;
    }

    private static String describeReplica(ReplicaStatus replica) {
        String state = replica.leader() == NodeInfo.NO_NODE
                ? "no leader"
                : replica.role().toString();
        return "shard " + replica.shard() + ": " + Objects.requireNonNullElse(replica.problem(), state);
    }
}
