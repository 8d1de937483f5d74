package io.fencelog.node;

import io.fencelog.node.core.NodeContext;
import io.fencelog.node.delivery.DeliveryStatus;
import io.fencelog.node.divergence.DivergenceDetector;
import io.fencelog.node.enrollment.Enrollment;
import io.fencelog.node.enrollment.PeerAdmission;
import io.fencelog.node.flow.FlowStatus;
import io.fencelog.node.health.HealthMonitor;
import io.fencelog.node.membership.NodeCapacity;
import io.fencelog.node.peer.ClusterClock;
import io.fencelog.node.peer.PeerTable;
import io.fencelog.node.peer.StateLimit;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.Replica;
import io.fencelog.storage.LostHistoryFile;
import io.fencelog.storage.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Builds the immutable status of a node. */
final class StatusCollector {
    private final NodeContext context;
    private final PeerTable peers;
    private final StateLimit stateLimit;
    private final ClusterClock clusterClock;
    private final DivergenceDetector divergence;
    private final Enrollment enrollment;
    private final HealthMonitor health;
    private final PeerAdmission admission;

    StatusCollector(
            NodeContext context,
            PeerTable peers,
            StateLimit stateLimit,
            ClusterClock clusterClock,
            DivergenceDetector divergence,
            Enrollment enrollment,
            HealthMonitor health,
            PeerAdmission admission) {
        this.context = context;
        this.peers = peers;
        this.stateLimit = stateLimit;
        this.clusterClock = clusterClock;
        this.divergence = divergence;
        this.enrollment = enrollment;
        this.health = health;
        this.admission = admission;
    }

    NodeStatus collectStatus(DeliveryStatus messages, List<FlowStatus> flow, Set<Integer> peerIds) {
        Storage storage = context.storage();
        List<String> problems = new ArrayList<>(health.getProblems());
        problems.addAll(stateLimit.findProblems());
        problems.addAll(admission.findProblems(peers::isAlive));
        problems.addAll(enrollment.findProblems());
        problems.addAll(messages.findProblems());
        problems.addAll(divergence.getProblems());
        problems.addAll(clusterClock.findProblems());
        problems.addAll(findKeyLossProblems());
        if (context.metadataStore().getMetadata().version() == 0) {
            problems.add("the data directory is empty and no peer has answered; a new cluster needs `fencelog init`");
        }
        if (context.metadataStore().getMetadata().isRetired(context.nodeId())
                && !context.replicas().getAll().isEmpty()) {
            problems.add("this node was removed before it could delete "
                    + context.replicas().getAll().size() + " replicas; stop it, and move its data directory away");
        }
        List<LostHistoryFile> lostFiles = storage.getLostHistory().getFiles();
        for (LostHistoryFile file : lostFiles) {
            problems.add(
                    "shard %d has lost committed history, which %s holds; print it with `fencelog inspect`, then move it out of the data directory"
                            .formatted(file.shard(), file.getName()));
        }
        List<String> preservedFiles = storage.getPreservedFiles();
        if (!preservedFiles.isEmpty()) {
            problems.add(
                    "%d preserved files, such as %s, may hold the only copy of lost records or keys; move them out of the data directory, and keep them until the loss is reconciled"
                            .formatted(preservedFiles.size(), preservedFiles.get(0)));
        }
        return new NodeStatus(
                context.nodeId(),
                health.getHealth(),
                context.metadataStore().getMetadata(),
                messages,
                flow,
                storage.getLagMillis(),
                stateLimit.getStateBytes(),
                context.tuning().maxStateBytes(),
                lostFiles.size() + preservedFiles.size(),
                peerIds.stream().filter(peerId -> !peers.isAlive(peerId)).toList(),
                List.copyOf(problems),
                context.replicas().getAll().stream().map(Replica::getStatus).toList(),
                storage.isFull(),
                NodeCapacity.measure(
                        context.tuning().maxStateBytes(),
                        storage,
                        context.replicas().getAll()));
    }

    /** Not a problem of the replicas, which would also block restarts and changes of membership. */
    private List<String> findKeyLossProblems() {
        long acceptedMillis = context.metadataStore().getMetadata().getSetting(Setting.ACCEPTED_KEY_LOSS_MILLIS);
        List<String> problems = new ArrayList<>();
        for (Replica replica : context.replicas().getAll()) {
            long lossMillis = replica.getState().getLatestKeyLossMillis();
            if (lossMillis > acceptedMillis) {
                problems.add(
                        "shard %d has lost idempotency keys, and answers HISTORY_LOST for absent keys that may be among them; once no caller will repeat an earlier request, run `fencelog config set %s %d`"
                                .formatted(replica.getShard(), Setting.ACCEPTED_KEY_LOSS_MILLIS.getKey(), lossMillis));
            }
        }
        return problems;
    }
}
