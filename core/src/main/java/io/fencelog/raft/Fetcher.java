package io.fencelog.raft;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The fetches of one transfer from peers. At most one is pending, and its nonce tells its answers from those of any earlier
 * fetch, also of an earlier boot. Each fetch names its position, so a transfer resumes after lost messages.
 */
public final class Fetcher<F> {
    private final RaftContext context;
    private final BiConsumer<Integer, F> sender;
    private final long timeoutMillis;
    private int donorRotation;
    private @Nullable F pending;
    private int donorId;
    private long nonce;
    private long startMillis;
    private long sendMillis;

    /** Each {@code shard} starts with another donor, so that the transfers of a node spread over its peers. */
    public Fetcher(RaftContext context, int shard, long timeoutMillis, BiConsumer<Integer, F> sender) {
        this.context = context;
        this.sender = sender;
        this.timeoutMillis = timeoutMillis;
        donorRotation = shard;
        sendMillis = context.getNowMillis();
    }

    /** Replaces the pending fetch. The same one of the equally suitable {@code donorIds} is asked until it is abandoned. */
    public void startFetch(List<Integer> donorIds, LongFunction<F> fetchForNonce) {
        donorId = selectDonor(donorIds);
        nonce = context.random().nextLong();
        pending = fetchForNonce.apply(nonce);
        restartTimeout(0);
        resendFetch(0);
    }

    /** Returns the donor that {@link #startFetch} would ask. */
    public int selectDonor(List<Integer> donorIds) {
        return donorIds.get(Math.floorMod(donorRotation, donorIds.size()));
    }

    /** Sends the pending fetch again, unless it was sent less than {@code intervalMillis} ago. */
    public void resendFetch(long intervalMillis) {
        if (pending != null && context.getNowMillis() - sendMillis >= intervalMillis) {
            sendMillis = context.getNowMillis();
            sender.accept(donorId, pending);
        }
    }

    public boolean isAnsweredBy(long answerNonce) {
        return pending != null && answerNonce == nonce;
    }

    /** Ends the pending fetch. Its later answers are ignored. */
    public void finishFetch() {
        pending = null;
    }

    /** Ends the pending fetch, and directs the next one to another donor. */
    public void abandonDonor() {
        finishFetch();
        donorRotation++;
    }

    /** Counts the wait for the pending fetch from {@code delayMillis} after now. */
    public void restartTimeout(long delayMillis) {
        startMillis = context.getNowMillis() + delayMillis;
    }

    public boolean isOverdue() {
        return wasOverdue(0);
    }

    /** Returns whether the pending fetch had reached its timeout {@code ageMillis} ago. */
    public boolean wasOverdue(long ageMillis) {
        return getWaitedMillis() - ageMillis >= timeoutMillis;
    }

    /** Returns 0 unless a fetch is pending. */
    public long getWaitedMillis() {
        return pending == null ? 0 : context.getNowMillis() - startMillis;
    }

    public @Nullable F getPending() {
        return pending;
    }

    /** Returns the donor of the latest fetch. */
    public int getDonorId() {
        return donorId;
    }
}
