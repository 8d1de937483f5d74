package io.fencelog.node;

import io.fencelog.node.delivery.DeliveryStatus;
import io.fencelog.replica.Replica;
import io.fencelog.storage.LostHistoryFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Builds the immutable status of a node. */
final class StatusCollector {
    private StatusCollector() {}

    static NodeStatus collect(NodeState node, DeliveryStatus messages, Set<Integer> peerIds) {
        List<String> problems = new ArrayList<>(node.stateLimit.findProblems());
        problems.addAll(node.environment.admission().findProblems(node.peers::isAlive));
        problems.addAll(node.enrollment.findProblems());
        problems.addAll(messages.findProblems());
        problems.addAll(node.divergence.getProblems());
        problems.addAll(node.clusterClock.findProblems());
        Optional.ofNullable(node.slowness.getProblem()).ifPresent(problems::add);
        String impairment = node.findImpairment();
        if (impairment != null) {
            problems.add(impairment);
        }
        if (node.getMetadata().version() == 0) {
            problems.add("the data directory is empty and no peer has answered; a new cluster needs `fencelog init`");
        }
        List<LostHistoryFile> lostFiles =
                node.environment.storage().getLostHistory().getFiles();
        for (LostHistoryFile file : lostFiles) {
            problems.add(
                    "shard %d has lost committed history, which %s holds; print it with `fencelog inspect`, then move it out of the data directory"
                            .formatted(file.shard(), file.getName()));
        }
        return new NodeStatus(
                node.nodeId,
                node.getMetadata(),
                messages,
                node.environment.storage().getLagMillis(),
                node.stateLimit.getStateBytes(),
                node.tuning.maxStateBytes(),
                lostFiles.size(),
                peerIds.stream().filter(peerId -> !node.peers.isAlive(peerId)).toList(),
                List.copyOf(problems),
                node.replicas.getAll().stream().map(Replica::getStatus).toList(),
                node.environment.storage().isFull());
    }
}
