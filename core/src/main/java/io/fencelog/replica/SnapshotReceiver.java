package io.fencelog.replica;

import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.Generation;
import io.fencelog.raft.Fetcher;
import io.fencelog.raft.LogBase;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.keys.KeyIndex;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One download of a donor's snapshot. It resumes at its position after lost messages, and ends if the donor fails. */
final class SnapshotReceiver {
    private static final long RESEND_MILLIS = 200;
    private static final long DONOR_TIMEOUT_MILLIS = 2000;
    /** The longest wait for the pacer, which must stay below the donor's lease. */
    private static final long MAX_PACING_MILLIS = 1000;

    private final Replica replica;
    private final ReplicaContext context;
    private final ShardStore store;
    private final int donorId;
    private final Fetcher<CatchUpMessage> fetcher;
    private Step step = Step.PACING;
    private long stepMillis;

    private long snapshotIndex;
    private long position;
    private boolean urgent;
    // Written by the loader's thread, and read on the event loop after the storage callback.
    private @Nullable AppliedState loadedState;
    private LogBase loadedBase = LogBase.EMPTY;

    private enum Step {
        PACING,
        FETCHING,
        STORING,
        FINISHED
    }

    SnapshotReceiver(Replica replica, ReplicaContext context, ShardStore store, int donorId) {
        this.replica = replica;
        this.context = context;
        this.store = store;
        this.donorId = donorId;
        fetcher = context.createFetcher(replica.getShard(), DONOR_TIMEOUT_MILLIS);
        stepMillis = context.getNowMillis();
    }

    /** While a majority needs this replica, there are no commits for the pacer to protect. */
    void setUrgent(boolean urgent) {
        this.urgent = urgent;
    }

    boolean isFinished() {
        return step == Step.FINISHED;
    }

    /** Returns whether {@code otherDonorId} is likely to finish sooner, because a chunk of this donor is overdue. */
    boolean isReplaceableBy(int otherDonorId) {
        return otherDonorId != donorId && fetcher.getWaitedMillis() >= 2 * RESEND_MILLIS;
    }

    void tick() {
        long waitedMillis = context.getNowMillis() - stepMillis;
        if (step == Step.PACING) {
            if (urgent
                    || waitedMillis >= MAX_PACING_MILLIS
                    || context.pacer().tryAcquire(context.tuning().chunkBytes(), true)) {
                enterStep(Step.FETCHING);
                fetcher.startFetch(
                        List.of(donorId),
                        nonce -> new CatchUpMessage.SnapshotFetch(replica.getShard(), nonce, snapshotIndex, position));
            }
        } else if (fetcher.isOverdue()) {
            enterStep(Step.FINISHED);
        } else {
            fetcher.resendFetch(RESEND_MILLIS);
        }
    }

    void onChunk(CatchUpMessage.SnapshotChunk chunk) {
        if (!fetcher.isAnsweredBy(chunk.nonce())) {
            return;
        }
        if (chunk.bytes().length == 0) {
            context.metrics().count(ReplicaMetrics.Event.EXPIRED_PINS, 1);
            enterStep(Step.FINISHED);
            return;
        }
        context.metrics().count(ReplicaMetrics.Event.CATCH_UP_BYTES, chunk.bytes().length);
        snapshotIndex = chunk.snapshotIndex();
        enterStep(Step.STORING);
        store.receiveSnapshot(position, chunk.bytes(), () -> {
            position += chunk.bytes().length;
            if (position < chunk.totalBytes()) {
                enterStep(Step.PACING);
                tick();
            } else {
                store.loadReceivedSnapshot(this::load, valid -> finish(valid, chunk.term()));
            }
        });
    }

    private void load(LogBase base, InputStream input) throws IOException {
        loadedBase = base;
        loadedState = AppliedState.restore(replica.getShard(), context.host(), store, base.index(), input);
    }

    private void finish(boolean valid, long donorTerm) {
        AppliedState loaded = loadedState;
        if (!valid || loaded == null) {
            enterStep(Step.FINISHED);
            return;
        }
        Runnable install = () -> {
            enterStep(Step.FINISHED);
            replica.installSnapshot(loadedBase, donorTerm, loaded);
        };
        KeyIndex keys = store.getKeyIndex();
        if (Generation.of(donorTerm) > replica.getState().getLostGeneration()
                && loadedBase.index() > replica.getAppliedIndex()) {
            // This replica's keys may be those of the lost history.
            keys.deleteKeys(install);
        } else {
            keys.awaitFlush(keys.startFlush(), isFlushed -> install.run());
        }
    }

    private void enterStep(Step next) {
        fetcher.finishFetch();
        step = next;
        stepMillis = context.getNowMillis();
    }
}
