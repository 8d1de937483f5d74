package io.fencelog.raft.model;

import io.fencelog.raft.model.ModelReplica.Role;
import io.fencelog.raft.model.ModelState.Phase;
import io.fencelog.raft.model.ModelState.Recovery;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;

/**
 * Searches every execution of one shard with five replicas, one of which is rolled back once and recovers. In each round
 * of its probes one peer may stay silent, which is the second tolerated fault. docs/simulator.md lists the abstractions.
 *
 * <p>Usage: {@code RecoveryModel RULE MAX_TERM MAX_ENTRY_COUNT}
 */
public final class RecoveryModel {
    private static final int REPLICA_COUNT = 5;
    private static final int REPLICA_ID_BITS = 15;

    private static final List<List<Integer>> MAJORITIES = IntStream.range(0, 1 << REPLICA_COUNT)
            .filter(mask -> Integer.bitCount(mask) == REPLICA_COUNT / 2 + 1)
            .mapToObj(mask -> IntStream.range(0, REPLICA_COUNT)
                    .filter(index -> ((mask >> index) & 1) == 1)
                    .boxed()
                    .toList())
            .toList();

    private final Rule rule;
    private final int maxTerm;
    private final int maxEntryCount;
    private final Deque<ModelState> unexplored = new ArrayDeque<>();
    private final Map<ModelReplica, Integer> replicaIds = new HashMap<>();

    /** The IDs of the four peers, by the rest of the state. */
    private final Map<ModelState, LongHashSet> visited = new HashMap<>();

    private Outcome outcome = Outcome.SAFE;
    private long stateCount;

    /** How recovery from peers ends. */
    enum Rule {
        CURRENT,
        /** Release 0.3.0: the answers from which the skipped term follows suffice. */
        ANSWERS_BEFORE_SKIP,
        /** The replica may vote in the skipped term. */
        NO_ABSTENTION
    }

    enum Outcome {
        SAFE,
        LOST_WRITE,
        TWO_LEADERS
    }

    record Result(Outcome outcome, long stateCount) {}

    RecoveryModel(Rule rule, int maxTerm, int maxEntryCount) {
        if (maxTerm < 1 || maxTerm > 9 || maxEntryCount < 0 || maxEntryCount > 3) {
            throw new IllegalArgumentException("expected maxTerm from 1 to 9 and maxEntryCount from 0 to 3; got "
                    + maxTerm + " and " + maxEntryCount);
        }
        this.rule = rule;
        this.maxTerm = maxTerm;
        this.maxEntryCount = maxEntryCount;
    }

    public static void main(String[] arguments) {
        Result result = new RecoveryModel(
                        Rule.valueOf(arguments[0]), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]))
                .searchStates();
        System.out.println(result);
        System.exit(result.outcome() == Outcome.SAFE ? 0 : 1);
    }

    /** Starts with empty logs and a leader in term 1, and stops at the first violation. */
    Result searchStates() {
        ModelReplica follower = new ModelReplica(1, 1, Role.FOLLOWER, "", false, 0);
        ModelState initial = new ModelState(
                Collections.nCopies(REPLICA_COUNT, follower), Map.of(1, ""), Recovery.of(Phase.BEFORE_ROLLBACK));
        addState(initial.withReplica(0, follower.withRole(Role.LEADER)));
        addState(initial.withReplica(1, follower.withRole(Role.LEADER)));
        while (outcome == Outcome.SAFE && !unexplored.isEmpty()) {
            addSuccessors(unexplored.pop());
        }
        return new Result(outcome, stateCount);
    }

    private void addSuccessors(ModelState state) {
        for (int index = 0; index < REPLICA_COUNT; index++) {
            ModelReplica replica = state.replicas().get(index);
            if (index > 1 && replica.equals(state.replicas().get(index - 1))) {
                continue;
            }
            addAppend(state, index, replica);
            for (int term = replica.term(); term <= maxTerm; term++) {
                addDeliveries(state, index, replica.advanceTerm(term));
                addCampaigns(state, index, replica.advanceTerm(term));
            }
            if (index > 0 && state.isRecovering(0)) {
                addAnswer(state, index, replica);
            }
        }
        if (state.recovery().phase() == Phase.BEFORE_ROLLBACK) {
            addRollbacks(state);
        } else if (state.isRecovering(0)) {
            addRecoveryFromPeers(state);
            addRejoin(state);
        }
    }

    private void addAppend(ModelState state, int index, ModelReplica replica) {
        if (replica.role() == Role.LEADER && replica.log().length() < maxEntryCount) {
            String log = replica.log() + replica.term();
            ModelState next = state.withReplica(index, replica.mergeLog(log).acknowledgeLog())
                    .withLeaderLog(replica.term(), log);
            Recovery recovery = state.recovery();
            boolean isRejoin = state.isRecovering(0) && ModelLog.getLastTerm(recovery.rejoinLog()) < replica.term();
            addState(
                    isRejoin
                            ? next.withRecovery(
                                    new Recovery(recovery.phase(), recovery.skippedTerm(), recovery.bestLog(), log))
                            : next);
        }
    }

    /** Delivers any prefix of the log of the leader of the replica's term. */
    private void addDeliveries(ModelState state, int index, ModelReplica replica) {
        String leaderLog = state.leaderLogs().getOrDefault(replica.term(), "");
        Recovery recovery = state.recovery();
        for (int length = 1; length <= leaderLog.length() && replica.role() != Role.LEADER; length++) {
            ModelReplica follower = replica.withRole(Role.FOLLOWER).mergeLog(leaderLog.substring(0, length));
            if (!state.isRecovering(index)) {
                addState(state.withReplica(index, follower.acknowledgeLog()));
            } else if (replica.term() < recovery.skippedTerm()) {
                addState(state.withReplica(index, follower));
            } else {
                addState(state.withReplica(index, follower)
                        .discardAnswers()
                        .withRecovery(new Recovery(Phase.RECOVERING, replica.term() + 1, "", recovery.rejoinLog())));
            }
        }
    }

    private void addCampaigns(ModelState state, int index, ModelReplica candidate) {
        if (candidate.role() == Role.CANDIDATE || canVote(state, index, candidate)) {
            for (List<Integer> majority : MAJORITIES) {
                if (majority.contains(index)) {
                    addElection(state, index, candidate, majority);
                    addUnfinishedElection(state, index, candidate, majority);
                }
            }
        }
    }

    private void addElection(ModelState state, int index, ModelReplica candidate, List<Integer> voterIndexes) {
        int term = candidate.term();
        ModelState next = state;
        for (int voterIndex : voterIndexes) {
            boolean hasVoted = candidate.role() == Role.CANDIDATE && (voterIndex == 0 || voterIndex == index);
            if (!hasVoted) {
                if (!canVote(state, voterIndex, candidate)) {
                    return;
                }
                next = castVote(next, voterIndex, term);
            }
        }
        if (state.leaderLogs().containsKey(term)) {
            outcome = Outcome.TWO_LEADERS;
        } else {
            addState(next.withReplica(index, next.replicas().get(index).withRole(Role.LEADER))
                    .withLeaderLog(term, candidate.log()));
        }
    }

    /** The candidate wins its PreVote and gets the vote of the first replica, which a rollback will forget. */
    private void addUnfinishedElection(
            ModelState state, int index, ModelReplica candidate, List<Integer> preVoterIndexes) {
        if (index > 0 && state.recovery().phase() == Phase.BEFORE_ROLLBACK && canVote(state, 0, candidate)) {
            ModelState next = state.withReplica(index, candidate.withRole(Role.CANDIDATE));
            for (int voterIndex : preVoterIndexes) {
                next = next.withReplica(
                        voterIndex, next.replicas().get(voterIndex).advanceTerm(candidate.term() - 1));
            }
            addState(castVote(castVote(next, index, candidate.term()), 0, candidate.term()));
        }
    }

    private static boolean canVote(ModelState state, int voterIndex, ModelReplica candidate) {
        ModelReplica voter = state.replicas().get(voterIndex);
        return !state.isRecovering(voterIndex)
                && candidate.term() > voter.abstainTerm()
                && !ModelLog.isAhead(voter.log(), candidate.log());
    }

    private static ModelState castVote(ModelState state, int voterIndex, int term) {
        return state.withReplica(
                voterIndex, state.replicas().get(voterIndex).advanceTerm(term).abstainThrough(term));
    }

    /** The skipped term is the lowest possible: the peers answer at once, and the one with the highest term is silent. */
    private void addRollbacks(ModelState state) {
        ModelReplica replica = state.replicas().get(0);
        int reportedTerm = state.replicas().get(REPLICA_COUNT - 2).term();
        for (int entryCount = 0; entryCount <= replica.log().length(); entryCount++) {
            ModelReplica restarted = replica.rollBack(entryCount);
            addState(state.withReplica(0, restarted)
                    .withRecovery(
                            new Recovery(Phase.RECOVERING, Math.max(reportedTerm, restarted.term()) + 1, "", "")));
        }
    }

    private void addAnswer(ModelState state, int index, ModelReplica peer) {
        Recovery recovery = state.recovery();
        if (!peer.answered() && recovery.skippedTerm() <= maxTerm) {
            ModelReplica answering = rule == Rule.ANSWERS_BEFORE_SKIP ? peer : peer.advanceTerm(recovery.skippedTerm());
            String bestLog = ModelLog.selectLatest(recovery.bestLog(), peer.log());
            addState(state.withReplica(index, answering.withAnswered(true))
                    .withReplica(0, state.replicas().get(0).advanceTerm(answering.term()))
                    .withRecovery(
                            new Recovery(recovery.phase(), recovery.skippedTerm(), bestLog, recovery.rejoinLog())));
        }
    }

    private void addRecoveryFromPeers(ModelState state) {
        Recovery recovery = state.recovery();
        if (state.countReplicas(ModelReplica::answered) >= REPLICA_COUNT - 2) {
            ModelReplica replica = state.replicas().get(0).advanceTerm(recovery.skippedTerm());
            addVoter(
                    state,
                    replica.mergeLog(ModelLog.selectLatest(replica.log(), recovery.bestLog()))
                            .abstainThrough(rule == Rule.NO_ABSTENTION ? 0 : recovery.skippedTerm()));
        }
    }

    private void addRejoin(ModelState state) {
        String rejoinLog = state.recovery().rejoinLog();
        ModelReplica replica = state.replicas().get(0);
        if (state.isCommitted(rejoinLog) && replica.log().startsWith(rejoinLog)) {
            addVoter(state, replica.abstainThrough(ModelLog.getLastTerm(rejoinLog)));
        }
    }

    private void addVoter(ModelState state, ModelReplica recovered) {
        addState(state.withReplica(0, recovered).discardAnswers().withRecovery(Recovery.of(Phase.RECOVERED)));
    }

    private void addState(ModelState successor) {
        ModelState state = successor.normalize();
        long peerIds = 0;
        for (ModelReplica peer : state.replicas().subList(1, REPLICA_COUNT)) {
            peerIds = peerIds << REPLICA_ID_BITS | replicaIds.computeIfAbsent(peer, key -> replicaIds.size());
        }
        if (replicaIds.size() > 1 << REPLICA_ID_BITS) {
            throw new IllegalStateException("the bounds produce more replica states than REPLICA_ID_BITS can number");
        }
        ModelState rest = state.withReplicas(List.of(state.replicas().get(0)));
        if (visited.computeIfAbsent(rest, key -> new LongHashSet()).add(peerIds)) {
            stateCount++;
            unexplored.add(state);
            if (state.hasLostWrite()) {
                outcome = Outcome.LOST_WRITE;
            }
        }
    }
}
