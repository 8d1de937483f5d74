package io.fencelog.replica.serve;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.BackupLayouts;
import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.ChunkRequest.FetchHistory;
import io.fencelog.protocol.ChunkRequest.FetchKeys;
import io.fencelog.protocol.ChunkRequest.FetchSnapshot;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.transfer.ChunkDonor;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.segment.HistoryGap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers a backup's requests for a leader's data. */
public final class BackupDonor {
    private static final int MAX_CALLS = 16;

    private final ReplicaCore replica;
    private final ChunkDonor donor;
    private final ShardStore store;

    public BackupDonor(ReplicaCore replica, ChunkDonor donor) {
        this.donor = donor;
        this.replica = replica;
        store = replica.getStore();
    }

    public void serveRequest(BackupRequest.OfGeneration request, Consumer<Reply> callback) {
        Reply refusal = findRefusal(request);
        if (refusal != null) {
            callback.accept(refusal);
        } else if (request instanceof BackupRequest.DescribeKeys describe) {
            callback.accept(describeKeys(describe.minIndex()));
        } else if (request instanceof BackupRequest.DescribeAbandoned) {
            callback.accept(
                    new Reply.Value(replica.getState().getAbandonedRecords().encode()));
        } else if (request instanceof FetchSnapshot fetch && fetch.minIndex() > replica.getAppliedIndex()) {
            // No snapshot could satisfy the call, so each attempt would write another.
            callback.accept(createLag("the entry at index=" + fetch.minIndex()));
        } else if (donor.countBackupReads() == MAX_CALLS) {
            callback.accept(new Reply.Failure(
                    ErrorCode.OVERLOADED, "the shard has reached its limit of " + MAX_CALLS + " waiting backup calls"));
        } else {
            List<HistoryGap> earlierGaps = store.getGaps();
            donor.readForBackup(
                    (ChunkRequest) request,
                    chunk -> callback.accept(Objects.requireNonNullElseGet(
                            findRefusal(request), () -> createReply(request, chunk, earlierGaps))),
                    () -> callback.accept(new Reply.Failure(ErrorCode.OVERLOADED, describeDelay(request))));
        }
    }

    private @Nullable Reply findRefusal(BackupRequest.OfGeneration request) {
        if (!replica.isServing()) {
            return new Reply.Failure(ErrorCode.LEADER_CHANGED, "the leader's term ended");
        }
        long generation = replica.getState().getLostGeneration();
        return request.generation() == generation
                ? null
                : new Reply.Failure(
                        generation > request.generation() ? ErrorCode.HISTORY_LOST : ErrorCode.UNAVAILABLE,
                        "shard=%d has generation=%d, but the backup began in generation=%d; run it again"
                                .formatted(replica.getShard(), generation, request.generation()));
    }

    private Reply describeKeys(long minIndex) {
        if (replica.getAppliedIndex() < minIndex) {
            return createLag("the entry at index=" + minIndex);
        }
        return new Reply.Value(BackupLayouts.encode(
                new BackupRequest.KeyCount(replica.getState().getKeys().getCount())));
    }

    private Reply createReply(BackupRequest request, Chunk chunk, List<HistoryGap> earlierGaps) {
        if (request instanceof FetchKeys && chunk.isEmpty()) {
            return new Reply.Failure(
                    ErrorCode.OVERLOADED,
                    replica.hasAllKeys()
                            ? "the leader has not finished writing its idempotency keys"
                            : "the leader lacks some idempotency keys; see its status");
        }
        if (request instanceof FetchHistory fetch) {
            // An export passes over a gap, whose entries the backup would take for compacted ones.
            long lastIndex =
                    chunk.findNextRequest() instanceof FetchHistory next ? next.fromIndex() - 1 : fetch.toIndex();
            if (chunk.index() < fetch.toIndex()
                    || Stream.concat(earlierGaps.stream(), store.getGaps().stream())
                            .anyMatch(gap -> gap.fromIndex() <= lastIndex && gap.toIndex() >= fetch.fromIndex())) {
                return createLag("entries from index=" + fetch.fromIndex() + " on");
            }
        }
        return new Reply.Value(BackupLayouts.encode(chunk));
    }

    private static Reply createLag(String missing) {
        return new Reply.Failure(ErrorCode.UNAVAILABLE, "the leader has yet to get " + missing + " from its peers");
    }

    private String describeDelay(BackupRequest request) {
        return request instanceof FetchSnapshot fetch
                        && replica.getSnapshots().getLatest().index() < Math.max(1, fetch.minIndex())
                ? Objects.requireNonNullElse(
                        replica.getSnapshots().getFailure(), "the leader has not finished its snapshot")
                : "the leader's node has reached catchUpBytesPerSecond";
    }
}
