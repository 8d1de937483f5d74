package io.fencelog.replica.confirm;

import io.fencelog.raft.Leader;
import io.fencelog.raft.Peers;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Selects the followers that a leader asks to confirm its output: the first that complete a majority, in the order of their IDs from the
 * leader's on, except those that are late or have computed other output. It decides only latency; {@link ConfirmationQuorum} counts the votes.
 *
 * <p>It times one request per follower at a time, as TCP does. A follower that it passes over gets a request now and then, for which nothing
 * waits, so a fault costs one timeout however long it lasts. See journal/cheap-confirmation.md.
 */
final class VoterSelector {
    private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** With the round trip, bounds the delay that the timeout follows, so that an outage leaves no long one. */
    private static final long MAX_DELAY_MILLIS = 25;

    /** With two round trips, the age at which a timed request counts as lost. */
    private static final long LOSS_MILLIS = 100;

    /** From this shortest round trip of a majority on, a delegated commit is worth its rows. Busy loops alone do not reach it. */
    private static final long DISTANT_MILLIS = 3;

    private static final long DISTANCE_INTERVAL_MILLIS = 250;

    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final ConfirmationQuorum quorum;
    private List<Integer> voterIds = List.of();
    private List<Follower> followers = List.of();
    private long[] sortedDelays = new long[0];
    private long nextDistanceMillis = Long.MIN_VALUE;
    private long majorityRoundTripMillis;
    private boolean areFollowersDistant;
    private long timeoutNanos = MIN_TIMEOUT_NANOS;

    /** What a request asks about. The requests of each subject have increasing numbers. */
    enum Subject {
        RESULTS,
        QUERIES
    }

    private static final class Follower {
        final int nodeId;
        final Set<Subject> mismatchedSubjects = EnumSet.noneOf(Subject.class);

        /** Null unless a timed request is unanswered. */
        @Nullable
        Subject timedSubject;

        long timedNumber;
        long timedSinceNanos;

        /** That of the last timed request, or 0 before the first. */
        long delayNanos;

        boolean isSelected;
        boolean isNear;

        Follower(int nodeId, long nowNanos) {
            this.nodeId = nodeId;
            timedSinceNanos = nowNanos - PROBE_INTERVAL_NANOS;
        }
    }

    VoterSelector(ReplicaCore replica, ReplicaContext context, ConfirmationQuorum quorum) {
        this.replica = replica;
        this.context = context;
        this.quorum = quorum;
    }

    /** Orders the followers again. Those within half of a distant majority's round trip come first, since they share the leader's region. */
    void tick() {
        Leader leader = replica.getRaft().getLeader();
        if (leader != null && context.getNowMillis() >= nextDistanceMillis) {
            nextDistanceMillis = context.getNowMillis() + DISTANCE_INTERVAL_MILLIS;
            majorityRoundTripMillis = leader.getMajorityRoundTripMillis();
            areFollowersDistant = leader.isMajorityFartherThan(DISTANT_MILLIS);
            followers.forEach(follower -> follower.isNear =
                    areFollowersDistant && 2 * getRoundTripMillis(follower) < majorityRoundTripMillis);
            voterIds = List.of();
            updateFollowers();
        }
    }

    boolean areFollowersDistant() {
        return areFollowersDistant;
    }

    long getMajorityRoundTripMillis() {
        return majorityRoundTripMillis;
    }

    /** Returns whether every voter should get a request that has been open since {@code startNanos}. */
    boolean isLate(long startNanos) {
        return getNowNanos() - startNanos > timeoutNanos;
    }

    /** Sets {@link #isSelected} for the next request about {@code subject}. */
    void selectFollowers(Subject subject) {
        updateFollowers();
        long nowNanos = getNowNanos();
        int missingCount = countRequiredFollowers();
        for (Follower follower : followers) {
            if (isSuspect(follower, subject, nowNanos)) {
                follower.isSelected = nowNanos - follower.timedSinceNanos >= PROBE_INTERVAL_NANOS
                        && canTimeRequest(follower, nowNanos);
            } else {
                follower.isSelected = missingCount > 0 && isReachable(follower.nodeId);
                missingCount -= follower.isSelected ? 1 : 0;
            }
        }
        // Few events flush a former leader, and a copied state needs two independent ones.
        if (missingCount > 0 || !replica.isLeading() || replica.isStateCopied()) {
            followers.forEach(follower -> follower.isSelected = true);
        }
    }

    boolean isSelected(int nodeId) {
        Follower follower = findFollower(nodeId);
        return follower != null && follower.isSelected;
    }

    boolean isReachable(int nodeId) {
        Peers peers = context.raft().peers();
        return peers.isAlive(nodeId) && !peers.isCongested(nodeId);
    }

    void onRequestSent(int nodeId, Subject subject, long number) {
        Follower follower = findFollower(nodeId);
        long nowNanos = getNowNanos();
        if (follower != null && canTimeRequest(follower, nowNanos)) {
            if (follower.timedSubject != null) {
                recordDelay(follower);
            }
            follower.timedSubject = subject;
            follower.timedNumber = number;
            follower.timedSinceNanos = nowNanos;
        }
    }

    /** Reports that {@code nodeId} has answered the requests about {@code subject} through {@code number}. */
    void onAnswer(int nodeId, Subject subject, long number) {
        Follower follower = findFollower(nodeId);
        if (follower != null && follower.timedSubject == subject && number >= follower.timedNumber) {
            follower.timedSubject = null;
            recordDelay(follower);
        }
    }

    /** Reports whether {@code nodeId} has computed the leader's output from the same entries. */
    void onComparison(int nodeId, Subject subject, boolean isMatch) {
        Follower follower = findFollower(nodeId);
        if (follower != null && isMatch) {
            follower.mismatchedSubjects.remove(subject);
        } else if (follower != null) {
            follower.mismatchedSubjects.add(subject);
        }
    }

    private boolean isSuspect(Follower follower, Subject subject, long nowNanos) {
        return follower.delayNanos > timeoutNanos
                || (follower.timedSubject != null && nowNanos - follower.timedSinceNanos > timeoutNanos)
                || follower.mismatchedSubjects.contains(subject)
                || quorum.isCopied(follower.nodeId);
    }

    private boolean canTimeRequest(Follower follower, long nowNanos) {
        return follower.timedSubject == null
                || nowNanos - follower.timedSinceNanos
                        >= TimeUnit.MILLISECONDS.toNanos(LOSS_MILLIS + 2 * getRoundTripMillis(follower));
    }

    /** The timeout follows twice the delay within which a majority has last answered. */
    private void recordDelay(Follower measured) {
        measured.delayNanos = getNowNanos() - measured.timedSinceNanos;
        for (int index = 0; index < followers.size(); index++) {
            Follower follower = followers.get(index);
            long maxNanos = TimeUnit.MILLISECONDS.toNanos(MAX_DELAY_MILLIS + getRoundTripMillis(follower));
            sortedDelays[index] = follower.delayNanos == 0 ? Long.MAX_VALUE : Math.min(follower.delayNanos, maxNanos);
        }
        Arrays.sort(sortedDelays);
        long majorityNanos = sortedDelays[Math.max(0, countRequiredFollowers() - 1)];
        timeoutNanos = MIN_TIMEOUT_NANOS + (majorityNanos == Long.MAX_VALUE ? 0 : 2 * majorityNanos);
    }

    private int countRequiredFollowers() {
        return voterIds.size() / 2 + 1 - (voterIds.size() - followers.size());
    }

    @SuppressWarnings("ReferenceEquality") // A membership keeps its list, and an equal one only costs a sort.
    private void updateFollowers() {
        if (voterIds != replica.getMembership().voters()) {
            voterIds = replica.getMembership().voters();
            int ownId = context.raft().nodeId();
            // Each node thus confirms for as many leaders as any other, and always for the same ones.
            followers = voterIds.stream()
                    .filter(nodeId -> nodeId != ownId)
                    .map(nodeId -> Objects.requireNonNullElseGet(
                            findFollower(nodeId), () -> new Follower(nodeId, getNowNanos())))
                    .sorted(Comparator.<Follower, Boolean>comparing(follower -> !follower.isNear)
                            .thenComparingLong(follower -> Integer.toUnsignedLong(follower.nodeId - ownId)))
                    .toList();
            sortedDelays = new long[followers.size()];
        }
    }

    private @Nullable Follower findFollower(int nodeId) {
        for (Follower follower : followers) {
            if (follower.nodeId == nodeId) {
                return follower;
            }
        }
        return null;
    }

    private long getRoundTripMillis(Follower follower) {
        return context.raft().peers().getRoundTripMillis(follower.nodeId);
    }

    private long getNowNanos() {
        return context.time().getMonotonicNanos();
    }
}
