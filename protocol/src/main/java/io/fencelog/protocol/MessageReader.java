package io.fencelog.protocol;

import io.fencelog.api.LogRecord;
import io.fencelog.api.MessageStream;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads the records of delivered messages by their pair numbers.
 *
 * @param lostGeneration the destination's, from the {@link PairRanges} that list the messages
 * @param calls sends a request to {@code destinationShard}; a {@link Reply.Failure} fails the future
 */
public record MessageReader(
        int destinationShard, long lostGeneration, Function<Request, CompletableFuture<Reply>> calls) {
    private static final int MAX_PAGE_BYTES = 64 << 10;

    /** Bounds the records and key lookups of one call. */
    private static final int MAX_MESSAGES_PER_CALL = 256;

    /** Returns the prefix of {@code range} that one call reads. */
    public static MessageRange limitRange(MessageRange range) {
        return range.intersect(1, range.firstNumber() + MAX_MESSAGES_PER_CALL - 1);
    }

    /** Returns {@code range} in parts for {@link #readRecords}. */
    public static List<MessageRange> splitRange(MessageRange range) {
        return Stream.iterate(
                        limitRange(range),
                        part -> part.getCount() > 0,
                        part -> limitRange(range.intersect(part.lastNumber() + 1, Long.MAX_VALUE)))
                .toList();
    }

    /** Completes with the records of {@code range} that are not trimmed. */
    public CompletableFuture<List<LogRecord>> readRecords(int sourceShard, MessageRange range) {
        SessionId stream = SessionId.of(new MessageStream(sourceShard, range.generation()));
        return calls.apply(new Command.Resolve(stream, range.firstNumber(), (int) range.getCount()))
                .thenCompose(reply -> readOffsets(collectOffsets((Reply.Verdicts) reply), new ArrayList<>()));
    }

    private static SortedSet<Long> collectOffsets(Reply.Verdicts reply) {
        return reply.verdicts().stream()
                .map(RecordVerdict::offset)
                .filter(offset -> offset >= 0)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private CompletableFuture<List<LogRecord>> readOffsets(SortedSet<Long> offsets, List<LogRecord> records) {
        if (offsets.isEmpty()) {
            return CompletableFuture.completedFuture(records);
        }
        long fromOffset = offsets.first();
        int maxRecords = (int) Math.min(offsets.last() - fromOffset + 1, Integer.MAX_VALUE);
        return calls.apply(new Request.Read(fromOffset, maxRecords, MAX_PAGE_BYTES, 0, lostGeneration))
                .thenCompose(reply -> {
                    for (LogRecord record : RecordPages.decodePage(
                                    destinationShard, fromOffset, maxRecords, (Reply.Entries) reply)
                            .records()) {
                        if (offsets.remove(record.offset())) {
                            records.add(record);
                        }
                    }
                    return readOffsets(offsets, records);
                });
    }
}
