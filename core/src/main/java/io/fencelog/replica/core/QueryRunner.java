package io.fencelog.replica.core;

import io.fencelog.api.Limits;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.replica.state.ShardState;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * Runs the checks of {@code UnconfirmedQueries} between two entries, on the thread that applies them, so that no apply pauses.
 * It drops what exceeds its memory or {@link #EXPIRY_MILLIS}, and the leader repeats that.
 *
 * <p>Invariant: the fields after {@link #maxBytes} are lent with the state, and the others belong to the event loop.
 */
public final class QueryRunner {
    private static final int OBJECT_BYTES = 128;
    private static final byte[] NO_ANSWER = new byte[0];
    private static final ThreadLocal<MessageDigest> DIGEST = ThreadLocal.withInitial(QueryRunner::createDigest);

    /** Counts from the receipt of a check. It also bounds how long a backlog of checks delays replication. */
    private static final long EXPIRY_MILLIS = 750;

    private final LongSupplier clockMillis;
    private final QueryBudget budget;
    private final List<ReceivedCheck> receivedChecks = new ArrayList<>();
    private List<Answer> collectedAnswers = new ArrayList<>();

    /** An upper bound of the size of the checks that have not run. */
    private long queuedBytes;

    private long term;
    private final long maxBytes;

    private final NavigableSet<ReceivedCheck> scheduledChecks = new TreeSet<>();
    private final List<Answer> answers = new ArrayList<>();
    private long scheduledBytes;
    private long scheduledTerm;
    private long answerBytes;

    /** The outcome of {@code check} after the entry at {@code index}. It has a value for each query, or none if one has failed. */
    public record Answer(RaftMessage.QueryCheck check, long index, long hash, List<byte[]> values) {
        /** Returns the {@code answer} of a {@link RaftMessage.QueryReport}. */
        public byte[] getReportedValue() {
            return hash != check.answerHash() && values.size() == 1 ? values.get(0) : NO_ANSWER;
        }
    }

    private record ReceivedCheck(RaftMessage.QueryCheck check, long expiryMillis) implements Comparable<ReceivedCheck> {
        @Override
        public int compareTo(ReceivedCheck other) {
            int order = Long.compare(check.index(), other.check.index());
            return order != 0 ? order : Long.compare(check.checkId(), other.check.checkId());
        }
    }

    /** Checks beyond {@code maxBytes} need room in {@code budget}. {@code clockMillis} is monotonic, and the thread that applies calls it too. */
    public QueryRunner(long maxBytes, QueryBudget budget, LongSupplier clockMillis) {
        this.budget = budget;
        this.clockMillis = clockMillis;
        this.maxBytes = maxBytes;
    }

    /** Returns the answer in an array of its own, because the machine may reuse its array. */
    public static byte[] runQuery(ShardState state, byte[] query) {
        byte[] answer = state.query(query);
        Limits.checkRange("query result length", answer.length, 0, Limits.MAX_PAYLOAD_BYTES);
        return answer.clone();
    }

    /** Never returns {@link RaftMessage.QueryReport#FAILED}. */
    public static long hashAnswers(List<byte[]> answers) {
        MessageDigest digest = DIGEST.get();
        for (byte[] answer : answers) {
            for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
                digest.update((byte) (answer.length >>> shift));
            }
            digest.update(answer);
        }
        return ByteBuffer.wrap(digest.digest()).getLong() >>> 1 | 1;
    }

    /** A CRC would be the same for all answers of one length that end with their own CRC. The native provider of TLS costs more for short inputs. */
    public static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256", "SUN");
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("the JVM has no SHA-256", exception);
        }
    }

    /** Forgets the checks of earlier terms, whose indexes a recovery may have discarded. */
    public void setTerm(long currentTerm) {
        if (currentTerm != term) {
            term = currentTerm;
            receivedChecks.clear();
            collectedAnswers.clear();
        }
    }

    public void addCheck(RaftMessage.QueryCheck check) {
        if (check.term() == term && (queuedBytes < maxBytes || budget.canQueueCheck(queuedBytes - maxBytes))) {
            receivedChecks.add(new ReceivedCheck(check, clockMillis.getAsLong() + EXPIRY_MILLIS));
            setQueuedBytes(queuedBytes + countBytes(check));
        }
    }

    /** Drops every check, and returns its memory to the node. Requires that the state is not lent. */
    public void dropChecks() {
        receivedChecks.clear();
        scheduledChecks.clear();
        answers.clear();
        scheduledBytes = 0;
        setQueuedBytes(0);
    }

    public boolean hasChecks() {
        return queuedBytes > 0 || !collectedAnswers.isEmpty();
    }

    /** Returns the answers to the checks of the current term since the last call. */
    public List<Answer> takeAnswers() {
        List<Answer> taken = collectedAnswers;
        collectedAnswers = new ArrayList<>();
        return taken;
    }

    /** Schedules the received checks, and runs those that are due. Requires that {@code state} is not lent. */
    void synchronize(ShardState state, long appliedIndex) {
        if (queuedBytes == 0) {
            return;
        }
        if (scheduledTerm != term) {
            scheduledTerm = term;
            scheduledChecks.clear();
            answers.clear();
            scheduledBytes = 0;
        }
        for (ReceivedCheck received : receivedChecks) {
            if (scheduledChecks.isEmpty() && received.check().index() <= appliedIndex) {
                runIfValid(state, appliedIndex, received);
                continue;
            }
            // A repeated check replaces its earlier copy, and so renews the expiry.
            scheduledBytes += scheduledChecks.remove(received) ? 0 : countBytes(received.check());
            scheduledChecks.add(received);
        }
        receivedChecks.clear();
        runChecks(state, appliedIndex);
        collectedAnswers.addAll(answers);
        answers.clear();
        answerBytes = 0;
        setQueuedBytes(scheduledBytes);
    }

    /** Runs the scheduled checks through {@code appliedIndex}. Called by the thread that has {@code state}. */
    void runChecks(ShardState state, long appliedIndex) {
        while (!scheduledChecks.isEmpty() && scheduledChecks.first().check().index() <= appliedIndex) {
            ReceivedCheck received = scheduledChecks.first();
            scheduledChecks.remove(received);
            scheduledBytes -= countBytes(received.check());
            runIfValid(state, appliedIndex, received);
        }
    }

    private void setQueuedBytes(long bytes) {
        budget.addQueuedBytes(Math.max(maxBytes, bytes) - Math.max(maxBytes, queuedBytes));
        queuedBytes = bytes;
    }

    private void runIfValid(ShardState state, long appliedIndex, ReceivedCheck received) {
        if (answerBytes < maxBytes && clockMillis.getAsLong() < received.expiryMillis()) {
            answers.add(runCheck(state, appliedIndex, received.check()));
        }
    }

    private Answer runCheck(ShardState state, long appliedIndex, RaftMessage.QueryCheck check) {
        try {
            List<byte[]> values = new ArrayList<>(check.queries().size());
            for (byte[] query : check.queries()) {
                byte[] value = check.recovery() ? MessageRecovery.runCheck(state, query) : runQuery(state, query);
                answerBytes += Math.max(0, value.length - QueryBudget.MAX_SMALL_ANSWER_BYTES);
                values.add(value);
                if (values.size() < check.queries().size() && answerBytes >= 2 * maxBytes) {
                    // The leader's answers fit in its window, so these differ.
                    return new Answer(check, appliedIndex, RaftMessage.QueryReport.FAILED, List.of());
                }
            }
            return new Answer(check, appliedIndex, hashAnswers(values), values);
        } catch (Throwable exception) {
            // As on the leader, a failed query halts nothing.
            return new Answer(check, appliedIndex, RaftMessage.QueryReport.FAILED, List.of());
        }
    }

    private static long countBytes(RaftMessage.QueryCheck check) {
        return (long) OBJECT_BYTES * check.queries().size() + check.countQueryBytes();
    }
}
