package io.fencelog.ledger.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.LinkedRecord;
import io.fencelog.protocol.RecordSelection;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Completes a {@link Request.ReadRecords}. Where the leader lacks a record, an ordinary read continues in the archive, or tells why
 * the record is gone.
 */
final class RecordFetcher {
    private static final int MAX_PAGE_BYTES = 256 << 10;

    private final LedgerCalls calls;
    private final int shard;
    private final RecordSelection selection;

    /** A chain leads backward, so the entries after its next record are of no use. */
    private final int maxPageRecords;

    private long generation = -1;
    private long trimOffset;
    private Statement.@Nullable HistoryCut cut;

    /** {@code cut} is why the last of the omitted records is missing, or null if none was omitted. */
    record Result(List<LinkedRecord> records, Statement.@Nullable HistoryCut cut) {}

    private RecordFetcher(LedgerCalls calls, int shard, Request.ReadRecords read) {
        this.calls = calls;
        this.shard = shard;
        selection = new RecordSelection(shard, read);
        maxPageRecords = read.offsets().length == Long.BYTES ? 1 : Integer.MAX_VALUE;
    }

    /** The offsets of {@code read} must ascend. */
    static CompletableFuture<Result> fetchRecords(LedgerCalls calls, int shard, Request.ReadRecords read) {
        return new RecordFetcher(calls, shard, read).fetchRemainder();
    }

    private CompletableFuture<Result> fetchRemainder() {
        if (selection.getNextOffset() < 0) {
            return CompletableFuture.completedFuture(new Result(selection.getRecords(), cut));
        }
        if (selection.getNextOffset() < trimOffset) {
            return readPage();
        }
        return calls.call(shard, selection.createRemainder()).thenCompose(reply -> {
            RecordSelection.Page page = RecordSelection.Page.decode(shard, reply);
            checkGeneration(page.generation());
            trimOffset = page.trimOffset();
            page.records().forEach(selection::addRecord);
            return page.records().isEmpty() ? readPage() : fetchRemainder();
        });
    }

    private CompletableFuture<Result> readPage() {
        long offset = selection.getNextOffset();
        return calls.call(shard, new Request.Read(offset, maxPageRecords, MAX_PAGE_BYTES, 0, generation))
                .thenAccept(reply -> {
                    Reply.Entries page = (Reply.Entries) reply;
                    checkGeneration(page.generation());
                    if (!selection.addEntries(page.entries(), 0)) {
                        // The offset is past the end, so it belongs to a lost history.
                        skipRecords(Long.MAX_VALUE, Statement.HistoryCut.LOSS);
                    }
                })
                .exceptionallyCompose(failure -> {
                    FailureDetails details = calls.findDetails(failure);
                    if (details instanceof FailureDetails.RetainedRecords retained) {
                        skipRecords(Math.max(offset + 1, retained.firstRetainedOffset()), Statement.HistoryCut.TRIM);
                    } else if (details instanceof FailureDetails.SurvivingHistory surviving) {
                        checkGeneration(surviving.generation());
                        skipRecords(Math.max(offset + 1, surviving.survivingOffset()), Statement.HistoryCut.LOSS);
                    } else {
                        return CompletableFuture.failedFuture(failure);
                    }
                    return CompletableFuture.completedFuture(null);
                })
                .thenCompose(unused -> fetchRemainder());
    }

    private void skipRecords(long endOffset, Statement.HistoryCut reason) {
        selection.skipRecords(endOffset);
        cut = reason;
    }

    /** A recovery reuses offsets, so all records must come from one generation. */
    private void checkGeneration(long pageGeneration) {
        if (generation >= 0 && pageGeneration != generation) {
            throw createRecoveryFailure(shard);
        }
        generation = pageGeneration;
    }

    static FencelogException createRecoveryFailure(int shard) {
        return new FencelogException(
                ErrorCode.UNAVAILABLE, "shard=" + shard + " was recovered during this call; repeat it");
    }
}
