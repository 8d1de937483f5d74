package io.fencelog.replica.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each of three records fills a page of the store. */
class PagedVerdictsTest {
    private static final SessionId SESSION = new SessionId("engine", 1);

    private final TestShard shard = new TestShard(record -> new byte[] {'r'});
    private final List<Reply> replies = new ArrayList<>();
    private List<AppliedEntry> entriesBySequence;

    @BeforeEach
    void appendRecords() {
        shard.apply(new Command.Open(SESSION));
        for (int sequence = 1; sequence <= 3; sequence++) {
            shard.apply(TestShard.createAppend(SESSION, sequence, "x".repeat(1 << 20)));
        }
        shard.reader.evictThrough(shard.lastIndex);
        entriesBySequence = List.copyOf(shard.history);
    }

    @Test
    void recordOnALaterPageIsNotTrimmedAlsoForARetryThatJoinsLate() {
        shard.apply(new Command.Trim(1));
        setNextPage(2);
        findVerdicts();
        setNextPage(3);
        shard.pendingReads.remove().run();
        findVerdicts();
        assertThat(shard.pendingReads).hasSize(1);
        shard.completeReads();

        assertThat(replies)
                .hasSize(2)
                .allSatisfy(reply -> assertThat(TestShard.formatVerdicts(reply))
                        .containsExactly("DETAILS_TRIMMED", "DUPLICATE 1 r", "DUPLICATE 2 r"));
    }

    @Test
    void recordThatIsMissingBeforeAPageIsNoVerdict() {
        setNextPage(2);
        findVerdicts();
        shard.completeReads();

        assertThat(replies).extracting(reply -> ((Reply.Failure) reply).code()).containsExactly(ErrorCode.UNAVAILABLE);
    }

    private void setNextPage(int sequence) {
        shard.history.clear();
        shard.history.add(entriesBySequence.get(sequence));
    }

    private void findVerdicts() {
        shard.reader.findVerdicts(SESSION, 1, 3, null, new BitSet(), replies::add);
    }
}
