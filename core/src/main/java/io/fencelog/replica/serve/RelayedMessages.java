package io.fencelog.replica.serve;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.LogRecord;
import io.fencelog.api.MessageStream;
import io.fencelog.api.MigrationHooks;
import io.fencelog.api.RecordPage;
import io.fencelog.api.RequestId;
import io.fencelog.api.internal.MachineFailures;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RecordPages;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.core.AppliedState;
import io.fencelog.replica.core.ReplicaCore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Finds the records of the messages that clients relayed before release 0.4.0. They have the relay's request ID, so no table of
 * the history lists them. The first call of a term reads the records of that time once, and builds a sparse index.
 */
final class RelayedMessages {
    private static final int PAGE_RECORDS = 1024;
    private static final int PAGE_BYTES = 256 << 10;

    /** A message lies less than this many records after the index entry that precedes it. */
    private static final int INDEX_INTERVAL_RECORDS = 1 << 16;

    private static final int MAX_SEARCHES = 256;

    private final ReplicaCore replica;
    private final AppliedState applied;

    /** By stream epoch and pair number. */
    private final Map<Long, NavigableMap<Long, Long>> offsetsByEpoch = new HashMap<>();

    /** Only the first one reads. */
    private final Queue<Search> searches = new ArrayDeque<>();

    private final Queue<Runnable> pendingReads = new ArrayDeque<>();

    private long indexedOffset;

    /** No relayed message has this offset or a later one. */
    private long endOffset;

    private record Search(Command.Resolve resolve, Reply.Verdicts reply, Consumer<Reply> callback) {}

    RelayedMessages(ReplicaCore replica, AppliedState applied) {
        this.replica = replica;
        this.applied = applied;
        endOffset = replica.getMachine() instanceof MigrationHooks
                ? applied.state.getMachineVersions().getStartOffset()
                : 0;
    }

    /** Passes on the {@code reply} to {@code resolve}, with the offset and result of each relayed message that is retained. */
    void addDetails(Command.Resolve resolve, Reply reply, Consumer<Reply> callback) {
        if (!(reply instanceof Reply.Verdicts found)
                || endOffset <= applied.state.getTrimOffset()
                || MessageStream.ofEpoch(resolve.session().epoch()).generation() > 0
                || found.verdicts().stream().noneMatch(RelayedMessages::lacksDetails)) {
            callback.accept(reply);
        } else if (searches.size() == MAX_SEARCHES) {
            callback.accept(new Reply.Failure(
                    ErrorCode.OVERLOADED,
                    "the shard has reached its limit of " + MAX_SEARCHES + " searches for relayed messages"));
        } else {
            endOffset = Math.min(endOffset, applied.state.getEndOffset());
            searches.add(new Search(
                    resolve,
                    new Reply.Verdicts(found.sessionClosed(), new ArrayList<>(found.verdicts()), found.neverThrough()),
                    callback));
            if (searches.size() == 1) {
                extendIndex();
            }
        }
    }

    void failAll(Reply.Failure failure) {
        endOffset = 0;
        failSearches(failure);
    }

    private void failSearches(Reply failure) {
        List<Search> failedSearches = List.copyOf(searches);
        searches.clear();
        failedSearches.forEach(search -> search.callback().accept(failure));
    }

    private void extendIndex() {
        indexedOffset = findRetainedOffset(indexedOffset);
        if (indexedOffset >= endOffset) {
            continueSearch(0);
            return;
        }
        readPage(indexedOffset, this::indexMessage, nextOffset -> {
            indexedOffset = nextOffset;
            extendIndex();
        });
    }

    private void indexMessage(RequestId id, LogRecord record) {
        NavigableMap<Long, Long> offsets = getOffsets(id.epoch());
        if (offsets.isEmpty() || record.offset() - offsets.lastEntry().getValue() >= INDEX_INTERVAL_RECORDS) {
            offsets.put(id.sequence(), record.offset());
        }
    }

    /** Reads the next page, from {@code minOffset} on, that may hold a message of the first search. */
    private void continueSearch(long minOffset) {
        Search search = searches.element();
        long firstNumber = search.resolve().firstSequence();
        NavigableMap<Long, Long> offsets = getOffsets(search.resolve().session().epoch());
        long floorNumber = Objects.requireNonNullElse(offsets.floorKey(firstNumber), firstNumber);
        for (long entryOffset : offsets.subMap(
                        floorNumber, firstNumber + search.resolve().count())
                .values()) {
            long fromOffset = findRetainedOffset(Math.max(minOffset, entryOffset));
            if (fromOffset < Math.min(endOffset, entryOffset + INDEX_INTERVAL_RECORDS)
                    && search.reply().verdicts().stream().anyMatch(RelayedMessages::lacksDetails)) {
                readPage(fromOffset, (id, record) -> collectMessage(search, id, record), this::continueSearch);
                return;
            }
        }
        searches.remove();
        if (!searches.isEmpty()) {
            continueSearch(0);
        }
        search.callback().accept(search.reply());
    }

    private static void collectMessage(Search search, RequestId id, LogRecord record) {
        long index = id.sequence() - search.resolve().firstSequence();
        if (id.epoch() == search.resolve().session().epoch()
                && index >= 0
                && index < search.resolve().count()
                && lacksDetails(search.reply().verdicts().get((int) index))) {
            search.reply()
                    .verdicts()
                    .set(
                            (int) index,
                            new RecordVerdict(RecordVerdict.Status.DUPLICATE, record.offset(), record.result()));
        }
    }

    /** Passes each relayed message of a page to {@code visitor}, and then the page's end offset to {@code continuation}. */
    private void readPage(long fromOffset, BiConsumer<RequestId, LogRecord> visitor, LongConsumer continuation) {
        // A cached page is answered before the read returns, so a loop replaces the recursion.
        pendingReads.add(() -> startRead(fromOffset, visitor, continuation));
        if (pendingReads.size() == 1) {
            while (!pendingReads.isEmpty()) {
                pendingReads.element().run();
                pendingReads.remove();
            }
        }
    }

    private void startRead(long fromOffset, BiConsumer<RequestId, LogRecord> visitor, LongConsumer continuation) {
        applied.reader.read(fromOffset, PAGE_RECORDS, PAGE_BYTES, reply -> {
            if (searches.isEmpty() || !(reply instanceof Reply.Entries entries)) {
                failSearches(new Reply.Failure(
                        ErrorCode.UNAVAILABLE, "cannot read the relayed messages at offset=" + fromOffset));
                return;
            }
            RecordPage page = RecordPages.decodePage(replica.getShard(), fromOffset, Integer.MAX_VALUE, entries);
            try {
                page.records().forEach(record -> visitRecord(record, visitor));
            } catch (Throwable exception) {
                MachineFailures.rethrowIfFatal(exception);
                failSearches(new Reply.Failure(ErrorCode.INVALID_REQUEST, "findRelayedMessage failed: " + exception));
                return;
            }
            continuation.accept(page.nextOffset());
        });
    }

    private void visitRecord(LogRecord record, BiConsumer<RequestId, LogRecord> visitor) {
        if (MessageStream.isStreamEpoch(record.requestId().epoch())) {
            endOffset = Math.min(endOffset, record.offset());
        } else if (record.offset() < endOffset) {
            MigrationHooks.of(replica.getMachine())
                    .findRelayedMessage(record)
                    .ifPresent(id -> visitor.accept(id, record));
        }
    }

    private long findRetainedOffset(long offset) {
        return applied.state.getAbandonedRecords().findNextOffset(Math.max(offset, applied.state.getTrimOffset()));
    }

    private NavigableMap<Long, Long> getOffsets(long epoch) {
        return offsetsByEpoch.computeIfAbsent(epoch, unused -> new TreeMap<>());
    }

    private static boolean lacksDetails(RecordVerdict verdict) {
        return verdict.status() == RecordVerdict.Status.DETAILS_TRIMMED;
    }
}
