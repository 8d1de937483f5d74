package io.fencelog.ledger.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.Limits;
import io.fencelog.api.LogRecord;
import io.fencelog.api.RecordLink;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.ledger.StatementEntry;
import io.fencelog.protocol.LinkedRecord;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads one page of a statement in three steps: the offset of the last entry, the chain from there, and the keys of its credits. */
final class StatementReader {
    private final LedgerCalls calls;
    private final long account;
    private final @Nullable String currency;
    private final int limit;
    private final long before;
    private final int shard;

    StatementReader(LedgerCalls calls, long account, @Nullable String currency, int limit, long before) {
        Limits.checkRange("account", account, 0, Long.MAX_VALUE);
        Limits.checkRange("limit", limit, 1, Integer.MAX_VALUE);
        Limits.checkRange("before", before, 0, Long.MAX_VALUE);
        this.calls = calls;
        this.account = account;
        this.currency = currency;
        this.limit = Math.min(limit, Statement.MAX_LIMIT);
        this.before = before;
        shard = Accounts.getShard(account, calls.getShardCount());
    }

    CompletableFuture<Statement> readPage() {
        return calls.query(shard, LedgerQuery.encodeLastOffset(account, currency))
                .thenApply(LedgerQuery::decodeLastOffset)
                .thenCompose(lastOffset -> {
                    if (lastOffset < 0) {
                        return createPage(List.of(), lastOffset, null);
                    }
                    // A later page starts at the last record of the page before, whose link leads on.
                    Request.ReadRecords read = Request.ReadRecords.of(
                            List.of(Math.min(before, lastOffset)),
                            account,
                            before > lastOffset ? limit : limit + 1,
                            StatementEntry.MAX_PAYLOAD_BYTES);
                    return RecordFetcher.fetchRecords(calls, shard, read).thenCompose(this::selectRecords);
                });
    }

    /** The entries of one record stay on one page, because they share the offset at which the next page continues. */
    private CompletableFuture<Statement> selectRecords(RecordFetcher.Result chain) {
        List<LinkedRecord> records = new ArrayList<>();
        int entryCount = 0;
        long previousOffset = RecordLink.NONE;
        for (LinkedRecord record : chain.records()) {
            int count = decodeEntries(record).size();
            if (count == 0) {
                throw record.record().offset() == before
                        ? createBeforeFailure()
                        : RecordFetcher.createRecoveryFailure(shard);
            }
            if (entryCount > 0 && entryCount + count > limit) {
                return createPage(records, previousOffset, null);
            }
            if (record.record().offset() != before) {
                records.add(record);
                entryCount += count;
            }
            previousOffset = record.findLinks(account).get(0).previousOffset();
        }
        return createPage(records, previousOffset, chain.cut());
    }

    private CompletableFuture<Statement> createPage(
            List<LinkedRecord> records, long previousOffset, Statement.@Nullable HistoryCut cut) {
        List<LogRecord> logRecords = records.stream().map(LinkedRecord::record).toList();
        Long nextBefore = previousOffset >= 0 && cut == null
                ? logRecords.get(records.size() - 1).offset()
                : null;
        return PaymentKeys.fetchKeys(calls, logRecords).thenApply(keys -> {
            List<StatementEntry> entries = new ArrayList<>();
            for (LinkedRecord record : records) {
                List<StatementEntry> own = new ArrayList<>(decodeEntries(record));
                String key = keys.findKey(record.record());
                if (key != null) {
                    own.set(0, own.get(0).withIdempotencyKey(key));
                }
                Collections.reverse(own);
                entries.addAll(own);
            }
            return new Statement(
                    account,
                    currency,
                    List.copyOf(entries),
                    nextBefore,
                    previousOffset == RecordLink.UNKNOWN ? Statement.HistoryCut.UPGRADE : cut);
        });
    }

    private List<StatementEntry> decodeEntries(LinkedRecord record) {
        return StatementEntry.decodeEntries(account, currency, record.record(), record.findLinks(account));
    }

    private FencelogException createBeforeFailure() {
        return new FencelogException(
                ErrorCode.INVALID_REQUEST,
                "before=%d is not the offset of an entry of account=%d in this currency; pass the nextBefore of a page"
                        .formatted(before, account));
    }
}
