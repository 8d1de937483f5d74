package io.fencelog.replica.state;

import static io.fencelog.replica.state.TestShard.createAppend;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.RecordView;
import io.fencelog.api.ShardDescription;
import io.fencelog.api.StateMachine;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import io.fencelog.protocol.StateDigest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ShardStateTest {
    private static final SessionId FIRST = new SessionId("engine-7", 1);
    private static final SessionId SECOND = new SessionId("engine-7", 2);

    private final TestShard shard = new TestShard();

    @Test
    void delayedRecordHasNoEffectAfterItsFence() {
        shard.apply(new Command.Open(FIRST), new Command.Resolve(FIRST, 1, 1));

        shard.apply(createAppend(FIRST, 1, "fenced", "next"));

        assertThat(shard.getVerdicts(FIRST, 1, 2)).containsExactly("NEVER", "DUPLICATE 0 next");
    }

    @Test
    void replayedClientNeitherAppliesTwiceNorFencesItsSuccessor() {
        Command[] recorded = {
            new Command.GrantEpoch("engine-7", 0, "a"),
            new Command.Open(FIRST),
            createAppend(FIRST, 1, "x"),
            new Command.Close(FIRST)
        };
        shard.apply(recorded);
        shard.apply(new Command.GrantEpoch("engine-7", 1, "b"), new Command.Open(SECOND));
        long stateHash = shard.state.getStateHash();

        List<Reply> replies = shard.apply(recorded);

        assertThat(replies.get(0)).isEqualTo(new Reply.Epoch(false, 2));
        assertThat(((Reply.Failure) replies.get(1)).code()).isEqualTo(ErrorCode.FENCED);
        assertThat(shard.state.getStateHash()).isEqualTo(stateHash);
        assertThat(shard.state.getSettledThrough(SECOND)).isZero();
    }

    @Test
    void grantsEachEpochToOneNonce() {
        long epoch = 0;
        for (String nonce : List.of("n", "ñ".repeat(256), "123456", "1234567")) {
            Command grant = new Command.GrantEpoch("c", epoch, nonce);
            List<Reply> replies =
                    shard.apply(grant, new Command.GrantEpoch("c", epoch, nonce.substring(1) + "x"), grant);
            epoch++;
            assertThat(replies)
                    .containsExactly(
                            new Reply.Epoch(true, epoch), new Reply.Epoch(false, epoch), new Reply.Epoch(true, epoch));
        }
        assertThat(shard.apply(new Command.GrantEpoch("d", 3, "n"))).containsExactly(new Reply.Epoch(false, 0));
        assertThat(shard.state.getGrantedEpoch("c")).isEqualTo(4);
    }

    @Test
    void trimStopsAtCheckpointsWhichNeverMoveBack() {
        shard.apply(new Command.Open(FIRST), createAppend(FIRST, 1, "a", "b", "c", "d"));

        shard.apply(new Command.SetCheckpoint("sql", 2), new Command.SetCheckpoint("sql", 1), new Command.Trim(4));

        assertThat(shard.state.describe().toDescription(0))
                .isEqualTo(new ShardDescription(0, 2, 4, new TreeMap<>(Map.of("sql", 2L))));
        assertThat(shard.apply(new Command.SetCheckpoint("late", 1)))
                .containsExactly(new Reply.Failure(
                        ErrorCode.OFFSET_TRIMMED,
                        "offset=1 was trimmed; the first retained offset is 2",
                        new FailureDetails.RetainedRecords(2)));
        shard.apply(
                new Command.SetCheckpoint("sql", Command.SetCheckpoint.DELETE),
                new Command.Trim(3),
                new Command.Trim(1));
        assertThat(shard.state.getTrimOffset()).isEqualTo(3);
    }

    @Test
    void saveStaysStaleAfterItsDeletionWasEvictedFromMemory() {
        shard.apply(new Command.SetCheckpoint("sql", 0));
        Command.SetCheckpoint save =
                new Command.SetCheckpoint("sql", 0, shard.state.describe().readIndex());
        shard.apply(new Command.SetCheckpoint("other", Command.SetCheckpoint.DELETE));
        assertThat(shard.state.isStale(save)).isFalse();

        shard.apply(new Command.SetCheckpoint("sql", Command.SetCheckpoint.DELETE));
        for (int index = 0; index < CheckpointChanges.MAX_NAMES; index++) {
            shard.apply(new Command.SetCheckpoint("consumer-" + index, Command.SetCheckpoint.DELETE));
        }

        assertThat(shard.state.isStale(save)).isTrue();
    }

    @Test
    void initialConsumerPreventsTrim() {
        Retention retention = new Retention(Set.of("relay"));

        assertThat(retention.trim(5, 5, Long.MAX_VALUE))
                .isEqualTo(new Reply.ShardInfo(0, 5, new TreeMap<>(Map.of("relay", 0L)), 0));
    }

    @Test
    void invalidCommandsFailWithoutChangingState() {
        long stateHash = shard.state.getStateHash();

        List<Reply> replies = shard.apply(
                new Command.Open(new SessionId("a b", 1)),
                new Command.Open(new SessionId("a", 0)),
                new Command.Close(FIRST),
                new Command.Resolve(FIRST, Long.MAX_VALUE, 2),
                new Command.GrantEpoch("a", -1, "n"),
                new Command.GrantEpoch("a", 0, ""),
                new Command.Trim(1),
                new Command.SetCheckpoint("sql", 1),
                new Command.SetCheckpoint("", 0));

        assertThat(replies).hasSize(9).hasOnlyElementsOfType(Reply.Failure.class);
        assertThat(shard.state.getStateHash()).isEqualTo(stateHash);
    }

    @Test
    void hashCheckRecordsADifferentResultWithoutHalting() {
        TestShard equal = new TestShard();
        TestShard diverged = new TestShard(RecordView::copyKey);
        for (TestShard replica : List.of(shard, equal, diverged)) {
            replica.apply(new Command.Open(FIRST), createAppend(FIRST, 1, "x"), Command.CheckHash.WITHOUT_HASH);
        }
        StateDigest wrongDigest = diverged.state.getHashCheck().findDigest();
        assertThat(shard.state.getHashCheck().findDigest())
                .isEqualTo(equal.state.getHashCheck().findDigest())
                .isNotEqualTo(wrongDigest);

        assertThat(shard.apply(new Command.CheckHash(wrongDigest.index(), wrongDigest.stateHash())))
                .containsExactly(new Reply.Done());
        assertThat(shard.state.getHashCheck().differsFromLoggedHash()).isTrue();
    }

    @Test
    void machineSeesRisingVersionsAndTimestamps() {
        List<String> observed = new ArrayList<>();
        TestShard replica = new TestShard(record -> {
            observed.add(record.getMachineVersion() + "@" + record.getTimestampMillis());
            return new byte[0];
        });
        replica.timestampMillis = 500;
        replica.apply(new Command.Open(FIRST), createAppend(FIRST, 1, "a"), new Command.RaiseVersion(1, 2));
        replica.timestampMillis = 400;
        replica.apply(new Command.RaiseVersion(1, 1), createAppend(FIRST, 2, "b"));

        assertThat(observed).containsExactly("1@500", "2@500");
        assertThatThrownBy(() -> replica.apply(new Command.RaiseVersion(1, 3)))
                .hasMessageContaining("machineVersion=3, but this node supports at most 2");
    }

    @Test
    void oversizedResultThrows() {
        assertThatThrownBy(() -> shard.apply(new Command.Open(FIRST), createAppend(FIRST, 1, "x".repeat(1025))))
                .hasMessage("result length=1025 exceeds the limit of 1024");
    }

    @Test
    void snapshotFreezesEveryPart() throws IOException {
        Command grant = new Command.GrantEpoch("engine-7", 0, "a");
        shard.apply(grant, new Command.Open(FIRST), createAppend(FIRST, 1, "a", "b"), new Command.Resolve(FIRST, 3, 1));
        shard.apply(
                new Command.SetCheckpoint("sql", 1),
                new Command.Trim(1),
                new Command.RaiseVersion(2, 2),
                Command.CheckHash.WITHOUT_HASH);
        List<Object> expected = describeState();
        StateMachine.Snapshot snapshot = shard.state.snapshot();
        shard.apply(
                new Command.GrantEpoch("engine-7", 1, "b"), new Command.Resolve(FIRST, 4, 1), new Command.Open(SECOND));
        shard.apply(new Command.SetCheckpoint("sql", 2), new Command.Trim(2), Command.CheckHash.WITHOUT_HASH);

        shard.restore(snapshot);

        assertThat(describeState()).isEqualTo(expected);
        assertThat(shard.apply(grant)).containsExactly(new Reply.Epoch(true, 1));
        assertThat(shard.getVerdicts(FIRST, 1, 3)).containsExactly("DETAILS_TRIMMED", "DUPLICATE 1 b", "NEVER");
    }

    private List<Object> describeState() {
        ShardState state = shard.state;
        return List.of(
                state.describe().toDescription(0),
                state.getStateHash(),
                state.getHashCheck().getIndex(),
                state.getMachineVersion(),
                state.getSettledThrough(FIRST));
    }
}
