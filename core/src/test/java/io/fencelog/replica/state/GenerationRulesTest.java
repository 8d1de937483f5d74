package io.fencelog.replica.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class GenerationRulesTest {
    private static final long FIRST = Generation.MIN + 10;
    private static final long SECOND = Generation.MIN + 20;
    private static final SessionId SUPERSEDED = new SessionId("a", 1);
    private static final SessionId OPEN = new SessionId("a", 2);
    private static final SessionId CLOSED = new SessionId("b", 1);

    private final TestShard shard = new TestShard();

    GenerationRulesTest() {
        shard.apply(
                new Command.RaiseVersion(ReplicatedFormat.V2, 1),
                new Command.Open(SUPERSEDED),
                new Command.Open(OPEN),
                TestShard.createAppend(OPEN, 1, "x"),
                new Command.Resolve(OPEN, 2, 1),
                new Command.Open(CLOSED),
                new Command.Close(CLOSED));
    }

    @Test
    void onlySettledRequestsKeepAVerdictWhateverFollows() throws IOException {
        shard.apply(new Command.StartGeneration(FIRST, true));
        assertVerdictsOfGenerationZero();

        shard.apply(
                TestShard.createAppend(OPEN, 3, "ghost"),
                new Command.Resolve(OPEN, 3, 5),
                new Command.Close(OPEN),
                new Command.Open(new SessionId("a", 3)));
        assertThat(shard.state.getEndOffset()).isEqualTo(1);
        assertVerdictsOfGenerationZero();

        for (int count = 1; count <= 2; count++) {
            for (String clientId : new String[] {"a", "b", "unseen"}) {
                shard.apply(new Command.Open(new SessionId(clientId, Generation.getBase(FIRST) + count)));
            }
            assertVerdictsOfGenerationZero();
        }

        shard.apply(
                new Command.StartGeneration(SECOND, true),
                new Command.Open(new SessionId("a", Generation.getBase(SECOND) + 1)));
        long hash = shard.state.getStateHash();
        shard.restore(shard.state.snapshot());
        assertThat(shard.state.getStateHash()).isEqualTo(hash);
        assertVerdictsOfGenerationZero();
        assertThat(shard.state.findLoss(new SessionId("a", Generation.getBase(FIRST) + 1), 1, 1))
                .isNull();
        assertLost(new SessionId("a", Generation.getBase(FIRST) + 2), 0);
    }

    @Test
    void unaffectedShardKeepsItsSessionsAndGrantsHigherEpochs() {
        shard.apply(new Command.GrantEpoch("a", 0, "old"), new Command.StartGeneration(FIRST, false));

        assertThat(shard.apply(TestShard.createAppend(OPEN, 3, "y")).get(0)).isInstanceOf(Reply.Applied.class);
        Command grant = new Command.GrantEpoch("a", 1, "new");
        Reply expected = new Reply.Epoch(true, Generation.getBase(FIRST) + 1);
        Command repetition = new Command.GrantEpoch("a", 0, "old");
        assertThat(shard.apply(repetition, new Command.GrantEpoch("a", 0, "other"), grant, grant))
                .containsExactly(new Reply.Epoch(true, 1), new Reply.Epoch(false, 1), expected, expected);
        assertThat(shard.apply(repetition, new Command.StartGeneration(SECOND, false), grant))
                .startsWith(new Reply.Epoch(false, Generation.getBase(FIRST) + 1))
                .endsWith(expected);
        assertThat(shard.state.findOffsetRefusal(0, 2)).isNull();
        assertThat(Generation.getBase(Generation.MAX + 1)).isEqualTo(1L << 53);
    }

    @Test
    void readerBeyondTheSurvivingOffsetIsRefusedAfterTheLogHasGrown() {
        SessionId session = new SessionId("a", Generation.getBase(FIRST) + 1);
        shard.apply(new Command.StartGeneration(FIRST, true));
        assertSurvivingOffset(0, 2, FIRST, 1);
        shard.apply(
                new Command.Open(session),
                TestShard.createAppend(session, 1, "p", "q", "r"),
                new Command.StartGeneration(SECOND, true));

        assertThat(shard.state.findOffsetRefusal(0, 1)).isNull();
        assertThat(shard.state.findOffsetRefusal(FIRST, 4)).isNull();
        assertSurvivingOffset(0, 2, SECOND, 1);
        assertSurvivingOffset(FIRST, 5, SECOND, 4);
        assertSurvivingOffset(FIRST - 1, 3, SECOND, 0);
        assertThat(shard.state.findOffsetRefusal(FIRST + 1, 2).code()).isEqualTo(ErrorCode.HISTORY_LOST);
        assertThat(shard.state.findOffsetRefusal(SECOND + 1, 1).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    private void assertSurvivingOffset(long generation, long offset, long expectedGeneration, long expectedOffset) {
        assertThat(shard.state.findOffsetRefusal(generation, offset).details())
                .isEqualTo(new FailureDetails.SurvivingHistory(expectedGeneration, expectedOffset));
    }

    private void assertVerdictsOfGenerationZero() {
        assertThat(shard.state.findLoss(OPEN, 1, 2)).isNull();
        assertThat(shard.getVerdicts(OPEN, 1, 2)).containsExactly("DUPLICATE 0 x", "NEVER");
        assertThat(shard.state.findLoss(SUPERSEDED, 1, 9)).isNull();
        assertThat(shard.state.findLoss(CLOSED, 1, 9)).isNull();
        assertLost(OPEN, 2);
        assertLost(new SessionId("a", 3), 0);
        assertLost(new SessionId("b", 2), 0);
        assertLost(new SessionId("unseen", 1), 0);
    }

    private void assertLost(SessionId session, int expectedSettledCount) {
        Reply.Failure failure = shard.state.findLoss(session, 1, 9);
        assertThat(failure.code()).isEqualTo(ErrorCode.HISTORY_LOST);
        assertThat(failure.details()).isEqualTo(new FailureDetails.RefusedSequences(expectedSettledCount, 0));
    }
}
