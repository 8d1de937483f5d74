package io.fencelog.ledger.client;

import io.fencelog.api.LogRecord;
import io.fencelog.api.RecordLink;
import io.fencelog.api.RequestId;
import io.fencelog.api.internal.Futures;
import io.fencelog.ledger.CreditOrigin;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.LinkedRecord;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys of the payments behind some records. The credit of a plain transfer has only its transfer's offset and request
 * ID, so its key comes from that record, with one call for each source shard.
 */
final class PaymentKeys {
    private final Map<RequestId, String> keysByRequestId = new HashMap<>();

    private PaymentKeys() {}

    static CompletableFuture<PaymentKeys> fetchKeys(LedgerCalls calls, List<LogRecord> records) {
        PaymentKeys keys = new PaymentKeys();
        records.forEach(keys::addKey);
        Map<Integer, SortedSet<Long>> offsetsByShard = new TreeMap<>();
        for (LogRecord record : records) {
            CreditOrigin origin = CreditOrigin.of(record).orElse(null);
            RequestId id = origin == null ? null : origin.transferRequestId();
            if (origin != null && id != null && KeyId.isKeyEpoch(id.epoch()) && keys.findKey(origin) == null) {
                offsetsByShard
                        .computeIfAbsent(id.shard(), shard -> new TreeSet<>())
                        .add(origin.transferOffset());
            }
        }
        List<CompletableFuture<RecordFetcher.Result>> fetches = new ArrayList<>();
        offsetsByShard.forEach((shard, offsets) -> createReads(List.copyOf(offsets))
                .forEach(read -> fetches.add(RecordFetcher.fetchRecords(calls, shard, read))));
        return Futures.collectResults(fetches).thenApply(results -> {
            results.stream()
                    .flatMap(result -> result.records().stream())
                    .map(LinkedRecord::record)
                    .forEach(keys::addKey);
            return keys;
        });
    }

    /** Returns the key of {@code record}, or that of its payment if it is a credit. It is null if there is none, or its record is gone. */
    @Nullable
    String findKey(LogRecord record) {
        return CreditOrigin.of(record).map(this::findKey).orElse(record.idempotencyKey());
    }

    /** After a recovery, another record may have the transfer's offset. It then has another request ID. */
    private @Nullable String findKey(CreditOrigin origin) {
        return origin.idempotencyKey() != null
                ? origin.idempotencyKey()
                : keysByRequestId.get(origin.transferRequestId());
    }

    private void addKey(LogRecord record) {
        if (record.idempotencyKey() != null) {
            keysByRequestId.put(record.requestId(), record.idempotencyKey());
        }
    }

    private static Stream<Request.ReadRecords> createReads(List<Long> offsets) {
        int maxCount = Request.ReadRecords.MAX_RECORDS;
        return Stream.iterate(0, index -> index < offsets.size(), index -> index + maxCount)
                .map(index -> offsets.subList(index, Math.min(index + maxCount, offsets.size())))
                .map(part -> Request.ReadRecords.of(part, RecordLink.PRIMARY, part.size(), 0));
    }
}
