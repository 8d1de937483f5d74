package io.fencelog.replica.state;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import java.io.DataInput;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The generations that a shard has logged, and the end offset that survived each loss of its history. */
public final class GenerationHistory {
    private final NavigableMap<Long, Long> survivingOffsetByGeneration = new TreeMap<>();

    /** Unless it is empty, a snapshot has it, and the complement of the count of surviving offsets. */
    private final NavigableMap<Long, Long> recoveryMillisByGeneration = new TreeMap<>();

    private final SessionTable sessions;
    private long generation;
    private long lostGeneration;

    /** Bounds the surviving offset of the next loss. */
    private long offsetLimit = Long.MAX_VALUE;

    GenerationHistory(SessionTable sessions) {
        this.sessions = sessions;
    }

    /** Applies {@code start} at {@code endOffset}, and returns whether it records a new loss. */
    boolean startGeneration(Command.StartGeneration start, long endOffset) {
        generation = Math.max(generation, start.generation());
        boolean newLoss = start.historyLost() && start.generation() > lostGeneration;
        if (newLoss) {
            addLoss(start.generation(), Math.min(endOffset, offsetLimit));
            offsetLimit = Long.MAX_VALUE;
        }
        return newLoss;
    }

    Reply limitSurvivingOffset(long offset) {
        offsetLimit = Math.min(offsetLimit, offset);
        return new Reply.Done();
    }

    Reply recordRecoveryTime(Command.RecordRecoveryTime command) {
        recoveryMillisByGeneration.putIfAbsent(command.generation(), command.wallMillis());
        return new Reply.Done();
    }

    /** Returns whether {@link Command.RecordRecoveryTime} is applied for the last loss of history. */
    public boolean hasRecoveryTime() {
        return recoveryMillisByGeneration.containsKey(lostGeneration);
    }

    /** Returns a time that follows every request that this shard has lost through {@code maxGeneration}. */
    public long getRecoveryMillis(long maxGeneration) {
        Map.Entry<Long, Long> recorded = recoveryMillisByGeneration.floorEntry(maxGeneration);
        return Math.max(Generation.getStartMillis(maxGeneration), recorded == null ? 0 : recorded.getValue());
    }

    long getGeneration() {
        return generation;
    }

    long getLostGeneration() {
        return lostGeneration;
    }

    /** Returns every generation at whose start this shard may have lost history. */
    public List<Long> listLostGenerations() {
        return List.copyOf(survivingOffsetByGeneration.keySet());
    }

    /** Returns {@code HISTORY_LOST} if one of {@code count} sequences may have been settled in lost history, or null. */
    Reply.@Nullable Failure findLoss(SessionId session, long firstSequence, int count) {
        long knownThrough = sessions.getKnownThrough(session);
        if (firstSequence + count - 1 <= knownThrough) {
            return null;
        }
        return new Reply.Failure(
                ErrorCode.HISTORY_LOST,
                "epoch=%d of clientId=%s predates generation=%d, at which the shard lost history; its requests from sequence=%d on have no verdict and cannot commit; reconcile them and connect again"
                        .formatted(session.epoch(), session.clientId(), lostGeneration, knownThrough + 1),
                new FailureDetails.RefusedSequences((int) Math.max(0, knownThrough + 1 - firstSequence), 0));
    }

    /** Returns why a reader that processed the records below {@code offset} cannot continue there, or null. */
    Reply.@Nullable Failure findRefusal(long readerGeneration, long offset, long endOffset) {
        if (readerGeneration == lostGeneration || offset <= 0) {
            return null;
        }

        if (readerGeneration > lostGeneration) {
            return new Reply.Failure(
                    ErrorCode.UNAVAILABLE,
                    "generation=%d is later than generation=%d of this shard's leader"
                            .formatted(readerGeneration, lostGeneration));
        }

        long survivingOffset = Collections.min(
                survivingOffsetByGeneration.tailMap(readerGeneration, false).values());
        if (readerGeneration != 0 && !survivingOffsetByGeneration.containsKey(readerGeneration)) {
            // The offset at which that generation began was lost with it, and so was the fact that this shard had it.
            return createLoss(
                    0,
                    "generation=%d belongs to another shard, or was discarded with every record that was appended in it"
                            .formatted(readerGeneration));
        }
        return offset <= survivingOffset
                ? null
                : createLoss(survivingOffset, "offset=%d follows records that the shard has lost".formatted(offset));
    }

    long getContentHash() {
        return Hashing.combine(
                generation, survivingOffsetByGeneration.hashCode() + recoveryMillisByGeneration.hashCode());
    }

    StateMachine.Snapshot snapshot() {
        int lossCount = survivingOffsetByGeneration.size();
        LongStream.Builder values = LongStream.builder()
                .add(generation)
                .add(offsetLimit)
                .add(recoveryMillisByGeneration.isEmpty() ? lossCount : ~lossCount);
        survivingOffsetByGeneration.forEach((loss, offset) -> values.add(loss).add(offset));
        if (!recoveryMillisByGeneration.isEmpty()) {
            values.add(recoveryMillisByGeneration.size());
            recoveryMillisByGeneration.forEach(
                    (loss, wallMillis) -> values.add(loss).add(wallMillis));
        }
        return StateMachine.Snapshot.ofLongs(values.build().toArray());
    }

    void restore(DataInput input) throws IOException {
        generation = input.readLong();
        offsetLimit = input.readLong();
        long lossCount = input.readLong();
        for (long remaining = lossCount < 0 ? ~lossCount : lossCount; remaining > 0; remaining--) {
            addLoss(input.readLong(), input.readLong());
        }
        for (long remaining = lossCount < 0 ? input.readLong() : 0; remaining > 0; remaining--) {
            recoveryMillisByGeneration.put(input.readLong(), input.readLong());
        }
    }

    private void addLoss(long lossGeneration, long survivingOffset) {
        lostGeneration = lossGeneration;
        sessions.freezeThrough(Generation.getBase(lossGeneration));
        survivingOffsetByGeneration.put(lossGeneration, survivingOffset);
    }

    private Reply.Failure createLoss(long survivingOffset, String cause) {
        return new Reply.Failure(
                ErrorCode.HISTORY_LOST,
                "%s; reconcile them, then continue at survivingOffset=%d with generation=%d"
                        .formatted(cause, survivingOffset, lostGeneration),
                new FailureDetails.SurvivingHistory(lostGeneration, survivingOffset));
    }
}
