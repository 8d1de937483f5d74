package io.fencelog.replica.core;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.Limits;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.Reply;
import io.fencelog.storage.ReserveLevel;
import io.fencelog.storage.Storage;
import org.jspecify.annotations.Nullable;

/** Bounds the memory and the disk space that the writes of all shards of a node occupy. */
public final class Admission {
    /** A mean wait for the followers' apply of this length counts as half of the memory, from which the budget shrinks. */
    private static final double HALF_USAGE_MILLIS = 100;

    private static final int AVERAGED_CONFIRMATION_COUNT = 8;

    public final QueryBudget queries = new QueryBudget();
    final ResultBudget results;

    private final Storage storage;
    private final DiskCheck diskCheck;
    private final long maxBytes;
    private final long maxBacklogBytes;
    private final long saturatedBacklogBytes;
    private long uncommittedBytes;
    private long predictedBytes;
    private long heldReplyBytes;
    private double meanConfirmationMillis;

    /** Knows the free space of this node and its peers. */
    @FunctionalInterface
    public interface DiskCheck {
        /** Returns why the disks of {@code membership} have no space for {@code level}, or null. */
        @Nullable
        String findRefusal(Membership membership, ReserveLevel level);
    }

    public Admission(Storage storage, Tuning tuning, DiskCheck diskCheck) {
        this.diskCheck = diskCheck;
        this.storage = storage;
        results = new ResultBudget(storage, tuning);
        maxBytes = tuning.maxUncommittedBytes();
        maxBacklogBytes = tuning.getMaxBacklogBytes();
        saturatedBacklogBytes = tuning.getSaturatedBacklogBytes();
    }

    /** Returns the used fraction of the memory for writes that are not yet committed, stored or applied by a majority. The budget of appends shrinks by it. */
    public double getMemoryUsage() {
        return Math.max(
                meanConfirmationMillis / (meanConfirmationMillis + HALF_USAGE_MILLIS),
                Math.max((double) uncommittedBytes / maxBytes, (double) storage.getBacklogBytes() / maxBacklogBytes));
    }

    /** Returns whether any shard has cached oversized results since the last call. */
    public boolean takeOversizedResults() {
        return results.takeNewResults();
    }

    /** Returns why new records are refused now, or null. An overload refuses no other command, so Resolve keeps working. */
    public Reply.@Nullable Failure findRefusal(Membership membership) {
        Reply.Failure refusal = findDiskRefusal(membership, ReserveLevel.APPENDS);
        // Forwarded calls and those in a shard's slot start without a budget.
        if (refusal == null && getMemoryUsage() > 2) {
            return new Reply.Failure(
                    ErrorCode.OVERLOADED,
                    "uncommittedBytes=%d exceeds %d, or the disk's backlogBytes=%d exceeds %d"
                            .formatted(uncommittedBytes, 2 * maxBytes, storage.getBacklogBytes(), 2 * maxBacklogBytes));
        }
        return refusal;
    }

    /** Returns {@code DISK_FULL} if the disks of {@code membership} have no space for {@code level}, or null. */
    public Reply.@Nullable Failure findDiskRefusal(Membership membership, ReserveLevel level) {
        String reason = diskCheck.findRefusal(membership, level);
        return reason == null ? null : new Reply.Failure(ErrorCode.DISK_FULL, reason);
    }

    /** Claims {@code bytes} for a delivery, unless {@link #findDiskRefusal} or the memory for uncommitted writes forbids it. */
    boolean tryClaimSpace(Membership membership, ReserveLevel level, long bytes) {
        return uncommittedBytes <= 3 * Math.max(maxBytes, Limits.MAX_SENT_BYTES_PER_RECORD)
                && diskCheck.findRefusal(membership, level) == null
                && storage.tryClaimSpace(level, bytes);
    }

    /** Returns whether a follower must drop entries, which its leader sends again later. */
    public boolean isStorageSaturated() {
        return storage.getBacklogBytes() > saturatedBacklogBytes;
    }

    public long getDiskStallMillis() {
        return storage.getStallMillis();
    }

    /** Returns whether the leaders that have {@code UnconfirmedReplies} must pause. */
    public boolean areHeldRepliesSaturated() {
        return heldReplyBytes > maxBytes / 2;
    }

    /** Limits the replies that no pause prevents: those to retries, and to reads in progress. Those to new writes have a reserve. */
    public boolean canHoldReply(Reply reply) {
        long reserveBytes = reply instanceof Reply.Applied
                        || (reply instanceof Reply.Parts parts
                                && parts.replies().stream().anyMatch(Reply.Applied.class::isInstance))
                ? maxBytes
                : 0;
        return heldReplyBytes < maxBytes + 8L * Limits.MAX_PAYLOAD_BYTES + reserveBytes;
    }

    public void recordConfirmationDelay(long delayMillis) {
        meanConfirmationMillis += (delayMillis - meanConfirmationMillis) / AVERAGED_CONFIRMATION_COUNT;
    }

    public void addHeldReplyBytes(long bytes) {
        heldReplyBytes += bytes;
    }

    public void addUncommittedBytes(long bytes) {
        uncommittedBytes += bytes;
    }

    /** Reserves heap for a message that {@code DestinationChecks} has predicted, unless the node has none left. */
    public boolean tryReservePrediction(int bytes) {
        boolean hasRoom = predictedBytes + bytes <= Math.max(maxBytes / 2, 2L * Limits.MAX_SENT_BYTES_PER_RECORD);
        predictedBytes += hasRoom ? bytes : 0;
        return hasRoom;
    }

    public void releasePrediction(int bytes) {
        predictedBytes -= bytes;
    }
}
