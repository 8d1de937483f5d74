package io.fencelog.replica.state;

import static io.fencelog.replica.state.TestShard.createAppend;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.RecordLink;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.LinkedRecord;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordSelection;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import io.fencelog.storage.segment.HistoryGap;
import io.fencelog.storage.segment.SequenceRows;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordReaderTest {
    private static final SessionId SESSION = new SessionId("engine-7", 1);
    private static final HistoryGap GAP = new HistoryGap(1, 2, 0, 4);

    private final TestShard shard = new TestShard();

    @BeforeEach
    void appendFourRecords() {
        shard.apply(new Command.Open(SESSION), createAppend(SESSION, 1, "a", "b"));
        shard.apply(createAppend(SESSION, 2, "ignored", "c", "d"));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void comparesKeyAndPayloadOfAnAttempt(long evictedIndex) {
        shard.reader.evictThrough(evictedIndex);
        byte[] attempt = RecordBatch.encode(
                SESSION,
                1,
                List.of(
                        new TestShard.TextRecord("ka", ""),
                        new TestShard.TextRecord("k", "ignored"),
                        new TestShard.TextRecord("j", "c"),
                        new TestShard.TextRecord("k", "d")));

        Reply reply = shard.awaitReply(callback ->
                shard.reader.findVerdicts(SESSION, 1, 4, attempt, BitSet.valueOf(new long[] {0b1000}), callback));

        assertThat(TestShard.formatVerdicts(reply))
                .containsExactly("PAYLOAD_MISMATCH", "PAYLOAD_MISMATCH", "PAYLOAD_MISMATCH", "APPLIED 3 d");
    }

    @Test
    void applyEmitsTheSequenceRowsThatParsingFinds() {
        SessionId other = new SessionId("engine-8", 1);
        shard.apply(
                new Command.Open(other),
                createAppend(SESSION, 1, "a"),
                createAppend(other, 1, "e"),
                createAppend(SESSION, 5, "f"));

        assertThat(shard.history)
                .allSatisfy(entry -> assertThat(entry.sequenceRows())
                        .isNotEmpty()
                        .isEqualTo(SequenceRows.getRows(new AppliedEntry(
                                entry.entry(), entry.firstOffset(), entry.recordCount(), entry.results()))));
    }

    @Test
    void gapAtTheEndOfTheReadIsNoVerdict() {
        shard.apply(new Command.Trim(1));
        discardRecords();

        Reply reply = shard.awaitReply(callback -> {
            shard.reader.findVerdicts(SESSION, 2, 1, null, new BitSet(), callback);
            shard.gaps.add(GAP);
        });

        assertThat(((Reply.Failure) reply).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void neverVerdictNeedsNoHistory() {
        shard.apply(new Command.Resolve(SESSION, 5, 1));
        discardRecords();
        shard.gaps.add(GAP);

        assertThat(shard.getVerdicts(SESSION, 5, 1)).containsExactly("NEVER");
    }

    @Test
    void readStopsAtItsLimitsAndAtTheEnd() {
        assertThat(read(1, 100, 1000))
                .usingRecursiveComparison()
                .ignoringFields("entries.sequenceRows")
                .isEqualTo(new Reply.Entries(4, shard.history));
        assertThat(read(1, 1, 1000))
                .usingRecursiveComparison()
                .ignoringFields("entries.sequenceRows")
                .isEqualTo(new Reply.Entries(4, shard.history.subList(0, 1)));
        assertThat(read(0, 100, 1))
                .usingRecursiveComparison()
                .ignoringFields("entries.sequenceRows")
                .isEqualTo(new Reply.Entries(4, shard.history.subList(0, 1)));
        assertThat(read(4, 100, 1000))
                .usingRecursiveComparison()
                .ignoringFields("entries.sequenceRows")
                .isEqualTo(new Reply.Entries(4, List.of()));
        shard.reader.evictThrough(1);
        assertThat(read(1, 100, 1000))
                .usingRecursiveComparison()
                .ignoringFields("entries.sequenceRows")
                .isEqualTo(new Reply.Entries(4, shard.history));
    }

    @Test
    void readsEachCachedEntryOnce() {
        // Each entry has three runs, so some lie in two index blocks.
        String[] payloads = Collections.nCopies(32, "p").toArray(String[]::new);
        for (int index = 0; index < 1500; index++) {
            shard.apply(createAppend(SESSION, 5 + 32L * index, payloads));
        }

        assertThat(read(3, Integer.MAX_VALUE, Integer.MAX_VALUE))
                .usingRecursiveComparison()
                .ignoringFields("entries.sequenceRows")
                .isEqualTo(new Reply.Entries(48_004, shard.history.subList(1, 1502)));
    }

    @Test
    void distinguishesSessionsThatShareAnIndexBucket() {
        List<SessionId> sessions = IntStream.range(0, 6000)
                .mapToObj(index -> new SessionId("client-" + index % 40, 1 + index / 40))
                .toList();
        sessions.forEach(session -> shard.apply(new Command.Open(session), createAppend(session, 1, "p")));

        long expectedOffset = 4;
        for (SessionId session : sessions) {
            Reply.Verdicts reply = (Reply.Verdicts) shard.awaitReply(
                    callback -> shard.reader.findVerdicts(session, 1, 1, null, new BitSet(), callback));
            assertThat(reply.verdicts().get(0).offset()).as("%s", session).isEqualTo(expectedOffset++);
        }
    }

    @Test
    void readDistinguishesTrimFromGap() {
        shard.apply(new Command.Trim(3));
        assertThat(read(2, 1, 1000)).isEqualTo(Retention.createTrimmedFailure(2, 3));

        discardRecords();

        assertThat(((Reply.Failure) read(3, 1, 1000)).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void findsACachedRecordUnlessItIsTrimmed() {
        shard.apply(new Command.Trim(3));

        assertThat(findCachedRecord(3, 1)).isEqualTo("trimOffset=3 [3 d]");
        assertThat(findCachedRecord(2, 1)).isEqualTo("trimOffset=3 []");
    }

    @Test
    void leavesChainsAndLargeOrEvictedEntriesToTheStore() {
        int largeCount = RecordReader.MAX_DECODED_ENTRY_BYTES / 1024;
        shard.apply(createAppend(
                SESSION, 5, Collections.nCopies(largeCount, "p".repeat(1024)).toArray(String[]::new)));
        shard.reader.evictThrough(1);

        assertThat(findCachedRecord(2, 1)).isEqualTo("trimOffset=0 [2 c]");
        assertThat(findCachedRecord(2, 2)).as("chain").isNull();
        assertThat(findCachedRecord(1, 1)).as("evicted").isNull();
        assertThat(findCachedRecord(4, 1)).as("large").isNull();
        assertThat(findCachedRecord(4 + largeCount, 1)).as("beyond the end").isNull();
    }

    @Test
    void readsTheStoreOnlyForEvictedEntries() {
        for (long sequence = 5; sequence <= 7000; sequence++) {
            shard.apply(createAppend(SESSION, sequence, "p" + sequence));
        }
        shard.reader.evictThrough(3000);
        shard.history.clear();

        for (long sequence = 1; sequence <= 7000; sequence++) {
            List<Reply> replies = new ArrayList<>();
            shard.reader.findVerdicts(SESSION, sequence, 1, null, new BitSet(), replies::add);
            shard.reader.read(sequence - 1, 1, 1000, replies::add);
            if (sequence <= 3002) {
                assertThat(replies).isEmpty();
                shard.completeReads();
            } else {
                assertThat(TestShard.formatVerdicts(replies.get(0)))
                        .containsExactly("DUPLICATE " + (sequence - 1) + " p" + sequence);
                assertThat(((Reply.Entries) replies.get(1)).entries())
                        .extracting(AppliedEntry::firstOffset)
                        .containsExactly(sequence - 1);
            }
        }
    }

    @Test
    void refusesLookupsBeyondTheLimitUntilEarlierOnesComplete() {
        long lastSequence = RecordReader.MAX_PENDING_SEQUENCE_READS + 1;
        for (long sequence = 5; sequence <= lastSequence; sequence++) {
            shard.apply(createAppend(SESSION, sequence, "p"));
        }
        shard.reader.evictThrough(shard.lastIndex);
        List<Reply> replies = new ArrayList<>();

        for (long sequence = 1; sequence <= lastSequence; sequence++) {
            shard.reader.findVerdicts(SESSION, sequence, 1, null, new BitSet(), replies::add);
        }

        assertThat(replies).extracting(reply -> ((Reply.Failure) reply).code()).containsExactly(ErrorCode.OVERLOADED);
        shard.completeReads();
        assertThat(shard.getVerdicts(SESSION, lastSequence, 1))
                .containsExactly("DUPLICATE " + (lastSequence - 1) + " p");
    }

    private void discardRecords() {
        shard.reader.evictThrough(shard.lastIndex);
        shard.history.clear();
    }

    /** Returns the page as its trim offset, and the offset and payload of each record. */
    private @Nullable String findCachedRecord(long offset, int maxRecords) {
        Reply reply = shard.reader.findCachedRecord(
                Request.ReadRecords.of(List.of(offset), RecordLink.PRIMARY, maxRecords, 100));
        if (reply == null) {
            return null;
        }
        RecordSelection.Page page = RecordSelection.Page.decode(0, reply);
        return "trimOffset=" + page.trimOffset() + " "
                + page.records().stream()
                        .map(LinkedRecord::record)
                        .map(record -> record.offset() + " " + new String(record.payload(), StandardCharsets.UTF_8))
                        .toList();
    }

    private Reply read(long fromOffset, int maxRecords, int maxBytes) {
        return shard.awaitReply(callback -> shard.reader.read(fromOffset, maxRecords, maxBytes, callback));
    }

    @Test
    void firstLookupIndexesOnlyTheLatestEntriesAndFindsTheOthersInTheStore() {
        TestShard follower = new TestShard(record -> new byte[0]);
        SessionId session = new SessionId("late", 1);
        follower.apply(new Command.Open(session));
        for (int sequence = 1; sequence <= 8; sequence++) {
            follower.apply(TestShard.createAppend(
                    session, sequence, "x".repeat(RecentRecords.MAX_INDEXED_BYTES_PER_LOOKUP / 4)));
        }
        List<Reply> replies = new ArrayList<>();

        follower.reader.findVerdicts(session, 4, 2, null, new BitSet(), replies::add);
        follower.reader.findVerdicts(session, 8, 1, null, new BitSet(), replies::add);
        follower.completeReads();

        assertThat(replies.stream().map(TestShard::formatVerdicts))
                .containsExactly(List.of("DUPLICATE 7 "), List.of("DUPLICATE 3 ", "DUPLICATE 4 "));
    }
}
