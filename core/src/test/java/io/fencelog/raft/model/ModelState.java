package io.fencelog.raft.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * One shard in the {@link RecoveryModel}.
 *
 * @param replicas the first is the one that is rolled back
 * @param leaderLogs by term, the log of each leader so far. Any prefix of one may still be in transit
 */
record ModelState(List<ModelReplica> replicas, Map<Integer, String> leaderLogs, Recovery recovery) {
    /** Where the first replica stands. */
    enum Phase {
        BEFORE_ROLLBACK,
        RECOVERING,
        RECOVERED
    }

    /**
     * @param bestLog the most up-to-date log among the answers
     * @param rejoinLog a leader's log through an entry that it appended after the rollback, or empty
     */
    record Recovery(Phase phase, int skippedTerm, String bestLog, String rejoinLog) {
        static Recovery of(Phase phase) {
            return new Recovery(phase, 0, "", "");
        }
    }

    boolean isRecovering(int index) {
        return index == 0 && recovery.phase() == Phase.RECOVERING;
    }

    long countReplicas(Predicate<ModelReplica> filter) {
        return replicas.stream().filter(filter).count();
    }

    boolean hasMajority(Predicate<ModelReplica> filter) {
        return 2 * countReplicas(filter) > replicas.size();
    }

    /** Returns whether a majority has ever acknowledged the last entry of {@code log}, so that its leader may commit it. */
    boolean isCommitted(String log) {
        return !log.isEmpty()
                && hasMajority(replica -> replica.getAcknowledgedIndex(ModelLog.getLastTerm(log)) >= log.length());
    }

    /** Returns whether a leader lacks an entry that was committed in an earlier term. */
    boolean hasLostWrite() {
        for (Map.Entry<Integer, String> leader : leaderLogs.entrySet()) {
            for (int length = 1; length <= leader.getValue().length(); length++) {
                String prefix = leader.getValue().substring(0, length);
                if (isCommitted(prefix)
                        && leaderLogs.entrySet().stream()
                                .anyMatch(later -> later.getKey() > leader.getKey()
                                        && !later.getValue().startsWith(prefix))) {
                    return true;
                }
            }
        }
        return false;
    }

    ModelState withReplica(int index, ModelReplica replica) {
        List<ModelReplica> changed = new ArrayList<>(replicas);
        changed.set(index, replica);
        return withReplicas(changed);
    }

    ModelState withReplicas(List<ModelReplica> newReplicas) {
        return new ModelState(newReplicas, leaderLogs, recovery);
    }

    ModelState withLeaderLog(int term, String log) {
        Map<Integer, String> changed = new HashMap<>(leaderLogs);
        changed.put(term, log);
        return new ModelState(replicas, changed, recovery);
    }

    ModelState withRecovery(Recovery newRecovery) {
        return new ModelState(replicas, leaderLogs, newRecovery);
    }

    ModelState discardAnswers() {
        return withReplicas(
                replicas.stream().map(replica -> replica.withAnswered(false)).toList());
    }

    /** Sorts the four interchangeable replicas. */
    ModelState normalize() {
        List<ModelReplica> sorted = new ArrayList<>(replicas);
        sorted.subList(1, sorted.size()).sort(ModelReplica.ORDER);
        return withReplicas(sorted);
    }
}
