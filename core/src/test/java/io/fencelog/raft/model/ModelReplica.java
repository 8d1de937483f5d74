package io.fencelog.raft.model;

import java.util.Comparator;

/**
 * One replica of a {@link ModelState}. It names no other replica, so replicas can be sorted to remove symmetric states.
 *
 * @param abstainTerm it has voted or abstains through this term
 * @param answered whether the recovering replica has its answer
 * @param acknowledgements per term, two bits with the highest index that it acknowledged. A rollback does not recall them
 */
record ModelReplica(int term, int abstainTerm, Role role, String log, boolean answered, int acknowledgements) {
    static final Comparator<ModelReplica> ORDER = Comparator.comparingInt(ModelReplica::term)
            .thenComparingInt(ModelReplica::abstainTerm)
            .thenComparing(ModelReplica::role)
            .thenComparing(ModelReplica::log)
            .thenComparing(ModelReplica::answered)
            .thenComparingInt(ModelReplica::acknowledgements);

    enum Role {
        FOLLOWER,
        /** It holds a vote that the first replica gave before its rollback. */
        CANDIDATE,
        LEADER
    }

    int getAcknowledgedIndex(int leaderTerm) {
        return (acknowledgements >> (2 * leaderTerm)) & 3;
    }

    ModelReplica advanceTerm(int newTerm) {
        return newTerm <= term
                ? this
                : new ModelReplica(
                        newTerm, Math.max(abstainTerm, newTerm - 1), Role.FOLLOWER, log, answered, acknowledgements);
    }

    ModelReplica abstainThrough(int newTerm) {
        return new ModelReplica(term, Math.max(abstainTerm, newTerm), role, log, answered, acknowledgements);
    }

    ModelReplica withRole(Role newRole) {
        return new ModelReplica(term, abstainTerm, newRole, log, answered, acknowledgements);
    }

    ModelReplica withAnswered(boolean newAnswered) {
        return new ModelReplica(term, abstainTerm, role, log, newAnswered, acknowledgements);
    }

    ModelReplica mergeLog(String prefix) {
        return log.startsWith(prefix)
                ? this
                : new ModelReplica(term, abstainTerm, role, prefix, answered, acknowledgements);
    }

    /** Only an entry of the leader's own term commits by counting (Raft section 5.4.2). */
    ModelReplica acknowledgeLog() {
        int gain = ModelLog.getLastTerm(log) == term ? Math.max(0, log.length() - getAcknowledgedIndex(term)) : 0;
        return new ModelReplica(term, abstainTerm, role, log, answered, acknowledgements + (gain << (2 * term)));
    }

    /** Keeps {@code entryCount} entries, and forgets all votes and every term after that of the last one. */
    ModelReplica rollBack(int entryCount) {
        String prefix = log.substring(0, entryCount);
        int oldTerm = Math.max(1, ModelLog.getLastTerm(prefix));
        return new ModelReplica(oldTerm, oldTerm - 1, Role.FOLLOWER, prefix, answered, acknowledgements);
    }
}
