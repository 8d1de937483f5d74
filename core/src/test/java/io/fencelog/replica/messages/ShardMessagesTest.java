package io.fencelog.replica.messages;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.MessageStream;
import io.fencelog.ledger.CreditTotals;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.ledger.MissingCredits;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.MessageReceipt;
import io.fencelog.replica.state.LogStateMachine;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShardMessagesTest {
    private static final byte[] KEY = {1};

    private ShardMessages source = createShard(0);
    private final ShardMessages destination = createShard(1);

    @Test
    void overlappingDeliveryAppliesOnlyItsNewMessagesAndAGapNone() {
        sendMessages("a", "b");
        byte[] first = createDelivery(1);
        sendMessages("c", "d");

        assertThat(applyCommands(destination, createDelivery(2))).isZero();
        assertThat(applyCommands(destination, first)).isEqualTo(2);
        assertThat(applyCommands(destination, createDelivery(2))).isEqualTo(2);
        assertThat(applyCommands(destination, first)).isZero();
    }

    @Test
    void messageOfADivergedReplicaStopsThePairUntilItIsResumed() throws IOException {
        ShardMessages correctReplica = copySource();
        sendMessages("wrong");
        applyCommands(destination, createDelivery(1));
        source = correctReplica;
        sendMessages("right", "next");

        acknowledgeReceived();
        assertThat(getPair().getDroppedCount()).isZero();
        assertThat(applyCommands(destination, createDelivery(1))).isZero();

        source.getOutbox().resumeStreams(0);
        MessageCommands dispute = new MessageCommands();
        getPair().addDispute(dispute, 0);
        assertThat(applyCommands(destination, dispute.takeBytes())).isZero();
        assertThat(applyCommands(destination, createDelivery(1))).isZero();
        assertThat(destination.describePairs().get(0).skippedCount()).isEqualTo(2);
        acknowledgeReceived();
        assertThat(getPair().getDroppedCount()).isEqualTo(2);
    }

    @Test
    void disputeKeepsTheVerdictOfAnAppliedMessage() throws IOException {
        ShardMessages rolledBack = copySource();
        sendMessages("applied");
        applyCommands(destination, createDelivery(1));
        source = rolledBack;
        sendMessages("other", "next");
        source.getOutbox().resumeStreams(0);
        MessageCommands dispute = new MessageCommands();
        getPair().addDispute(dispute, 0);

        applyCommands(destination, dispute.takeBytes());

        assertThat(destination.getInbox().findApplied(new MessageStream(0, 0), 1, 2))
                .hasToString("{0}");
    }

    @Test
    void firstMessageOfANewGenerationClosesTheStreamWhoseNumbersItReuses() throws IOException {
        sendMessages("a");
        ShardMessages survivor = copySource();
        sendMessages("lost", "lost");
        applyCommands(destination, createDelivery(1));
        sendMessages("lost and delayed");
        byte[] delayed = createDelivery(4);
        source = survivor;
        source.getOutbox().startGeneration(7);
        sendMessages("b");
        source = copySource();

        acknowledgeReceived();
        assertThat(getPair().getDroppedCount()).isEqualTo(1);
        assertThat(applyCommands(destination, createDelivery(2))).isEqualTo(1);
        sendMessages("c");
        assertThat(applyCommands(destination, createDelivery(2))).isEqualTo(1);
        assertThat(applyCommands(destination, delayed)).isZero();
        assertThat(destination.describePairs().get(0).orphanedCount()).isEqualTo(2);
        assertThat(destination.getInbox().findApplied(new MessageStream(0, 0), 1, 4))
                .hasToString("{0, 1, 2}");
        assertThat(destination.getInbox().findApplied(new MessageStream(0, 7), 1, 3))
                .hasToString("{1, 2}");
    }

    @Test
    void oneCommandAcknowledgesEveryPairWhoseHashMatches() {
        source = new ShardMessages(0, 5, new LogStateMachine());
        List<MessageReceipt> receipts = new ArrayList<>();
        for (int shard = 1; shard < 5; shard++) {
            source.getOutbox().send(shard, KEY, 1, KEY, 1, 0);
            long hash = source.getOutbox().getPair(shard).getSentHash() + (shard == 2 ? 1 : 0);
            receipts.add(new MessageReceipt(
                    0, shard, shard == 4 ? 7 : 0, 0, 1, hash, MessageReceipt.Kind.PROGRESS, false, 0));
        }
        MessageCommands commands = new MessageCommands();
        commands.addAcknowledgements(receipts);
        CommandCursor command = new CommandCursor(commands.takeBytes());

        command.next();
        source.apply(command);
        assertThat(source.describePairs())
                .extracting(pair -> pair.acknowledgedCount())
                .containsExactly(0L, 1L, 0L, 1L, 0L);

        command.next();
        source.apply(command);
        assertThat(source.getOutbox().getPair(4).getDestinationGeneration()).isEqualTo(7);
        assertThat(command.next()).isFalse();
    }

    @Test
    void acknowledgementOfTheSecondFormatStillDropsMessages() {
        sendMessages("a", "b");
        MessageCommands commands = new MessageCommands();
        commands.addFields(MessageCommands.ACKNOWLEDGE, 1, 7, 0, 2, getPair().getSentHash());
        applyCommands(source, commands.takeBytes());

        assertThat(getPair().getDroppedCount()).isEqualTo(2);
        assertThat(getPair().getDestinationGeneration()).isEqualTo(7);
    }

    @Test
    void newStreamWaitsForTheSurvivingMessagesOfTheOldOne() {
        sendMessages("a");
        source.getOutbox().startGeneration(7);
        sendMessages("b");

        assertThat(applyCommands(destination, createDelivery(2))).isZero();
        assertThat(applyCommands(destination, createDelivery(1))).isEqualTo(1);
        assertThat(applyCommands(destination, createDelivery(2))).isEqualTo(1);
    }

    @Test
    void closeReportsTheMessagesThatADiscardedGenerationExcluded() {
        LedgerStateMachine ledger = new LedgerStateMachine();
        ledger.initialize(1, 2);
        ledger.onMessagesEnabled();
        ShardMessages shard = new ShardMessages(1, 2, ledger);

        shard.closeStreams(new Command.CloseStreams(0, 6, 5, 0));
        assertThat(shard.getInbox().copyPosition(0).getGeneration()).isZero();
        shard.closeStreams(new Command.CloseStreams(0, 7, 0, 0));
        shard.closeStreams(new Command.CloseStreams(0, 8, 3, 0));
        shard.closeStreams(new Command.CloseStreams(0, 9, 3, 0));

        assertThat(CreditTotals.decode(ledger.query(LedgerQuery.encodeCreditTotals()))
                        .missingRanges())
                .containsExactly(new MissingCredits(0, 1, 1, 3));
    }

    @Test
    void mutatedDeliveryIsRefusedOrCanBeApplied() {
        source.getOutbox().startGeneration(7);
        sendMessages("a", "bcd", "");
        MessageCommands commands = new MessageCommands();
        getPair().addSkip(commands, 1, 1);
        getPair().addDelivery(commands, getPair().getQueue(), 2, 1000, 7);
        byte[] valid = commands.takeBytes();
        Random random = new Random(1);
        int acceptedCount = 0;
        for (int attempt = 0; attempt < 20_000; attempt++) {
            byte[] bytes =
                    Arrays.copyOf(valid, random.nextInt(8) == 0 ? 1 + random.nextInt(valid.length) : valid.length);
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            if (MessageCommands.isValidDelivery(bytes, 2)) {
                assertThat(applyCommands(createShard(1), bytes)).isBetween(0, 2);
                acceptedCount++;
            }
        }
        assertThat(acceptedCount).isBetween(100, 19_000);
    }

    private static ShardMessages createShard(int shard) {
        return new ShardMessages(shard, 2, new LogStateMachine());
    }

    private OutboundPair getPair() {
        return source.getOutbox().getPair(1);
    }

    private void sendMessages(String... payloads) {
        for (String payload : payloads) {
            source.getOutbox().send(1, KEY, 1, payload.getBytes(StandardCharsets.US_ASCII), payload.length(), 0);
        }
    }

    private byte[] createDelivery(long firstNumber) {
        MessageCommands commands = new MessageCommands();
        getPair()
                .addDelivery(
                        commands,
                        getPair().getQueue(),
                        firstNumber,
                        1000,
                        source.getOutbox().getGeneration());
        return commands.takeBytes();
    }

    private void acknowledgeReceived() {
        InboundPosition position = destination.getInbox().copyPosition(0);
        MessageCommands commands = new MessageCommands();
        commands.addAcknowledgements(List.of(new MessageReceipt(
                0,
                1,
                0,
                position.getGeneration(),
                position.getCount(),
                position.getHash(),
                MessageReceipt.Kind.PROGRESS,
                false,
                0)));
        applyCommands(source, commands.takeBytes());
    }

    /** Returns the number of applied messages. */
    private static int applyCommands(ShardMessages shard, byte[] commands) {
        int appliedCount = 0;
        for (CommandCursor command = new CommandCursor(commands); command.next(); ) {
            appliedCount += shard.apply(command);
        }
        return appliedCount;
    }

    private ShardMessages copySource() throws IOException {
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        source.snapshot().writeTo(snapshot);
        ShardMessages copy = createShard(0);
        copy.restore(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));
        return copy;
    }
}
