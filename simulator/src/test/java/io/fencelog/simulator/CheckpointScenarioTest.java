package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Checkpoint changes that reach the leader after a later change of the same consumer. */
class CheckpointScenarioTest extends Scenario {
    private static final String CONSUMER = "reports";

    @Test
    void duplicateDeletionKeepsACheckpointThatWasRegisteredAgain() {
        assertDuplicateDeletionIsRefused(() -> {});
    }

    @Test
    void nextLeaderRefusesADuplicateDeletion() {
        assertDuplicateDeletionIsRefused(() -> crashNodes(List.of(1)));
    }

    @Test
    void leaderThatLoadedASnapshotRefusesADuplicateDeletion() {
        assertDuplicateDeletionIsRefused(this::restartFromSnapshots);
    }

    @Test
    void deletionIsCheckedAgainstASaveThatHasNotCommitted() {
        Command deletion = prepareChange(Command.SetCheckpoint.DELETE);
        callWithRetries(deletion, SHARD);
        Command save = prepareChange(0);
        ActiveFault fault = network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries);
        CompletableFuture<Reply> saved = sendCall(1, save);
        events.runFor(20);
        CompletableFuture<Reply> duplicate = sendCall(1, deletion);
        events.runFor(20);
        assertThat(saved).isNotDone();
        fault.heal();

        assertFenced(duplicate);
        assertThat(describeShard().checkpoints()).containsEntry(CONSUMER, 0L);
    }

    @Test
    void raiseIsCheckedAgainstALowerRaiseThatHasNotCommitted() {
        commitPayments(5);
        Command delayedRaise = prepareChange(5);
        Command laterRaise = prepareChange(2);
        ActiveFault fault = network.dropPackets(packet -> packet.message() instanceof RaftMessage.AppendEntries);
        CompletableFuture<Reply> saved = sendCall(1, laterRaise);
        events.runFor(20);
        CompletableFuture<Reply> delayed = sendCall(1, delayedRaise);
        events.runFor(20);
        assertThat(saved).isNotDone();
        fault.heal();

        assertFenced(delayed);
        assertThat(describeShard().checkpoints()).containsEntry(CONSUMER, 2L);
    }

    @Test
    void duplicateSaveNeitherRestoresADeletedCheckpointNorAdvancesItsSuccessor() {
        Command save = prepareChange(getEndOffset());
        callWithRetries(save, SHARD);
        callWithRetries(prepareChange(Command.SetCheckpoint.DELETE), SHARD);

        assertFenced(sendCall(2, save));
        callWithRetries(prepareChange(0), SHARD);
        assertFenced(sendCall(2, save));

        assertThat(describeShard().checkpoints()).containsEntry(CONSUMER, 0L);
    }

    @Test
    void duplicateSaveKeepsALoweredCheckpointAlsoAfterASnapshot() {
        commitPayments(5);
        Command save = new Command.SetCheckpoint("rewound", 6, Command.SetCheckpoint.NO_READ, 0);
        callWithRetries(save, SHARD);
        callWithRetries(new Command.SetCheckpoint("rewound", 3, describeShard().readIndex(), 0), SHARD);
        restartFromSnapshots();
        commitPayments(1);

        assertFenced(sendCall(2, save));

        callWithRetries(new Command.SetCheckpoint(CONSUMER, 6, Command.SetCheckpoint.NO_READ, 0), SHARD);
        callWithRetries(new Command.Trim(6), SHARD);
        assertThat(describeShard().trimOffset()).isEqualTo(3);
    }

    private void restartFromSnapshots() {
        events.runFor(500);
        ALL_NODE_IDS.forEach(nodeId -> getReplica(nodeId).saveSnapshot());
        events.runFor(3000);
        crashNodes(ALL_NODE_IDS);
        startNodes(ALL_NODE_IDS);
    }

    private void assertDuplicateDeletionIsRefused(Runnable fault) {
        Command deletion = prepareChange(Command.SetCheckpoint.DELETE);
        callWithRetries(deletion, SHARD);
        callWithRetries(deletion, SHARD);
        callWithRetries(prepareChange(0), SHARD);
        fault.run();
        commitPayments(1);
        events.runFor(500);

        assertFenced(sendCall(2, deletion));

        callWithRetries(new Command.Trim(getEndOffset()), SHARD);
        assertThat(describeShard().trimOffset()).isZero();
        callWithRetries(prepareChange(Command.SetCheckpoint.DELETE), SHARD);
        assertThat(describeShard().checkpoints()).isEmpty();
    }

    private Command prepareChange(long offset) {
        return new Command.SetCheckpoint(CONSUMER, offset, describeShard().readIndex());
    }

    private Reply.ShardInfo describeShard() {
        return (Reply.ShardInfo) callWithRetries(new Request.Describe(), SHARD);
    }

    private void assertFenced(CompletableFuture<Reply> reply) {
        assertThat(awaitReply(reply))
                .isInstanceOfSatisfying(
                        Reply.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.FENCED));
    }
}
