package io.fencelog.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.client.core.Backlogs;
import io.fencelog.client.core.ShardBacklog;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Admits appends by their memory and by their shard's backlog. Both are checked before a sequence is taken, so a refusal leaves no
 * gap. A prepared request is charged only when it is sent, so one that the application drops leaks nothing.
 */
final class AppendBudget {
    static final int RECORD_OVERHEAD_BYTES = 256;

    private final long maxBytes;
    private final Backlogs backlogs;
    private final AtomicLong usedBytes;
    private final LongAdder refusedCount = new LongAdder();

    /** The budgets of a transport's I/O threads share {@code usedBytes}. */
    AppendBudget(long maxBytes, AtomicLong usedBytes, Backlogs backlogs) {
        this.usedBytes = usedBytes;
        this.maxBytes = maxBytes;
        this.backlogs = backlogs;
    }

    static long computeCharge(int recordBytes) {
        return (long) recordBytes + RECORD_OVERHEAD_BYTES;
    }

    static long computeCharge(List<BatchRecord> records) {
        return records.stream()
                .mapToLong(record -> computeCharge(record.getByteCount()))
                .sum();
    }

    /** Like {@link #checkCapacity}, for all {@code records} or none. {@code shards} has the shard of each. */
    void checkBatchCapacity(List<BatchRecord> records, int[] shards) {
        long chargeBytes = computeCharge(records);
        if (chargeBytes > maxBytes) {
            throw new IllegalArgumentException(
                    "a batch that takes " + chargeBytes + " bytes exceeds maxBufferedBytes=" + maxBytes + "; split it");
        }
        RefusalException refusal = findMemoryRefusal(chargeBytes);
        for (int index = 0; refusal == null && index < shards.length; index++) {
            refusal = findBacklogRefusal(shards[index]);
        }
        if (refusal != null) {
            countRefusals(shards);
            throw refusal;
        }
    }

    /** Throws {@code OVERLOADED}, or {@link IllegalArgumentException} if {@code chargeBytes} exceeds even the empty buffer. */
    void checkCapacity(int shard, long chargeBytes) {
        if (chargeBytes > maxBytes) {
            throw new IllegalArgumentException("a record that takes " + chargeBytes + " bytes exceeds maxBufferedBytes="
                    + maxBytes + "; raise that limit");
        }
        RefusalException refusal = findMemoryRefusal(chargeBytes);
        refusal = refusal == null ? findBacklogRefusal(shard) : refusal;
        if (refusal != null) {
            countRefusals(shard);
            throw refusal;
        }
    }

    /** Returns how many appends the used memory can hold. */
    long getMaxAppendCount() {
        return usedBytes.get() / RECORD_OVERHEAD_BYTES;
    }

    ShardBacklog getBacklog(int shard) {
        return backlogs.getBacklog(shard);
    }

    /** Sums up the {@code budgets} of one transport. */
    static AppendBacklog describeBacklog(List<AppendBudget> budgets) {
        return new AppendBacklog(
                budgets.stream()
                        .mapToLong(budget -> budget.backlogs.getPendingCount())
                        .sum(),
                budgets.get(0).usedBytes.get(),
                budgets.stream().mapToLong(budget -> budget.refusedCount.sum()).sum(),
                budgets.stream()
                        .flatMap(budget -> budget.backlogs.listOverloadedShards().stream())
                        .distinct()
                        .sorted()
                        .toList());
    }

    void charge(long chargeBytes) {
        usedBytes.addAndGet(chargeBytes);
    }

    void release(long chargeBytes) {
        usedBytes.addAndGet(-chargeBytes);
    }

    private @Nullable RefusalException findMemoryRefusal(long chargeBytes) {
        long used = usedBytes.get();
        return chargeBytes <= maxBytes - used
                ? null
                : new RefusalException(
                        "a request that takes %s bytes and %s bytes of unsettled appends exceed maxBufferedBytes=%s",
                        chargeBytes, used, maxBytes);
    }

    private @Nullable RefusalException findBacklogRefusal(int shard) {
        ShardBacklog backlog = getBacklog(shard);
        return backlog.isFull()
                ? new RefusalException(
                        "shard=%s has stalled or commits appends more slowly than this process sends them, and has pendingCount=%s",
                        shard, backlog.getPendingCount())
                : null;
    }

    private void countRefusals(int... shards) {
        refusedCount.add(shards.length);
        for (int shard : shards) {
            getBacklog(shard).addRefusal();
        }
    }

    /** Has no stack trace, and formats its message on demand. Either would make a refusal cost more than an append during an overload. */
    private static final class RefusalException extends FencelogException {
        private static final long serialVersionUID = 1;

        private final String format;
        private final long[] values;

        RefusalException(String format, long... values) {
            super(ErrorCode.OVERLOADED, "");
            this.format = format;
            this.values = values;
        }

        @Override
        public String getMessage() {
            return super.getMessage()
                    + format.formatted(Arrays.stream(values).boxed().toArray()) + "; no request ID was used";
        }

        @Override
        @SuppressWarnings("UnsynchronizedOverridesSynchronized") // It changes no state.
        public Throwable fillInStackTrace() {
            return this;
        }
    }
}
