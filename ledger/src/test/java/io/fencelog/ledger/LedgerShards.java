package io.fencelog.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.RecordView;
import io.fencelog.api.Sharding;
import io.fencelog.api.StateMachine;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state machines of a small ledger, driven without a log. */
final class LedgerShards {
    static final int SHARD_COUNT = 3;

    private final LedgerStateMachine[] machines = new LedgerStateMachine[SHARD_COUNT];

    /** The undelivered messages, in the order in which they were sent. */
    final Queue<Message> messages = new ArrayDeque<>();

    private final long[][] sentCounts = new long[SHARD_COUNT][SHARD_COUNT];
    private long nextOffset;
    private int machineVersion = 1;

    record Message(int sourceShard, int targetShard, long pairNumber, byte[] payload) {}

    LedgerShards() {
        Arrays.setAll(machines, LedgerShards::createMachine);
    }

    static int getShard(long account) {
        return Sharding.getShard(Accounts.getKey(account), SHARD_COUNT);
    }

    /** Returns the account of {@code shard} that follows {@code rank} lower ones. */
    static long findAccount(int shard, int rank) {
        return LongStream.iterate(0, account -> account + 1)
                .filter(account -> getShard(account) == shard)
                .skip(rank)
                .findFirst()
                .orElseThrow();
    }

    LedgerStateMachine getMachine(int shard) {
        return machines[shard];
    }

    void enableMessages() {
        Stream.of(machines).forEach(LedgerStateMachine::onMessagesEnabled);
    }

    /** Returns a ledger as this release creates it. */
    static LedgerShards createCurrent() {
        LedgerShards ledger = new LedgerShards();
        ledger.enableMessages();
        ledger.machineVersion = ledger.getMachine(0).getSupportedVersion();
        return ledger;
    }

    LedgerStatus deliverMessage(Message message) {
        RecordView view = new PayloadView(this, message, nextOffset++);
        return LedgerResult.decode(machines[message.targetShard()].apply(view)).status();
    }

    void deliverMessages() {
        while (!messages.isEmpty()) {
            deliverMessage(messages.remove());
        }
    }

    List<String> findViolations() {
        List<CreditTotals> totals = Stream.of(machines)
                .map(machine -> CreditTotals.decode(machine.query(LedgerQuery.encodeCreditTotals())))
                .toList();
        return AuditRules.findViolations(
                totals, totals.stream().map(CreditTotals::ledger).toList());
    }

    /** Returns the view of a client's record. */
    RecordView createView(int shard, byte[] payload) {
        return new PayloadView(this, new Message(-1, shard, 0, payload), nextOffset++);
    }

    LedgerResult apply(LedgerOperation operation) {
        return apply(getShard(operation.getKeyAccount()), operation.encode());
    }

    LedgerResult apply(int shard, byte[] payload) {
        return LedgerResult.decode(machines[shard].apply(createView(shard, payload)));
    }

    long getBalance(long account) {
        return LedgerQuery.decodeBalance(machines[getShard(account)].query(LedgerQuery.encodeBalance(account)));
    }

    AccountState getAccount(long account, @Nullable String currency) {
        return AccountState.decode(machines[getShard(account)].query(LedgerQuery.encodeAccount(account, currency)));
    }

    List<CurrencyTotals> getCurrencyTotals(int shard, int firstIndex) {
        return CurrencyTotals.Page.decode(machines[shard].query(LedgerQuery.encodeCurrencyTotals(firstIndex)))
                .currencies();
    }

    LedgerTotals getTotals(int shard) {
        return LedgerTotals.decode(machines[shard].query(LedgerQuery.encodeTotals()));
    }

    /** Replaces the machine of {@code shard} with one restored from {@code snapshot}. */
    void restore(int shard, StateMachine.Snapshot snapshot) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        snapshot.writeTo(output);
        machines[shard] = createMachine(shard);
        machines[shard].restore(new ByteArrayInputStream(output.toByteArray()));
        Arrays.setAll(sentCounts[shard], machines[shard]::getInitialSentCount);
    }

    private static LedgerStateMachine createMachine(int shard) {
        LedgerStateMachine machine = new LedgerStateMachine();
        machine.initialize(shard, SHARD_COUNT);
        return machine;
    }

    private record PayloadView(LedgerShards ledger, Message record, long offset) implements RecordView {
        @Override
        public long getOffset() {
            return offset;
        }

        @Override
        public int getSourceShard() {
            return record.sourceShard();
        }

        @Override
        public long getPairNumber() {
            return record.pairNumber();
        }

        @Override
        public long sendMessage(int destinationShard, byte[] key, int keyLength, byte[] payload, int payloadLength) {
            assertThat(Arrays.copyOf(key, keyLength))
                    .isEqualTo(LedgerOperation.decode(payload).getKey());
            long pairNumber = ++ledger.sentCounts[record.targetShard()][destinationShard];
            ledger.messages.add(new Message(
                    record.targetShard(), destinationShard, pairNumber, Arrays.copyOf(payload, payloadLength)));
            return pairNumber;
        }

        @Override
        public long getTimestampMillis() {
            return 0;
        }

        @Override
        public int getMachineVersion() {
            return ledger.machineVersion;
        }

        @Override
        public byte[] getArray() {
            return record.payload();
        }

        @Override
        public int getKeyIndex() {
            return 0;
        }

        @Override
        public int getKeyLength() {
            return 0;
        }

        @Override
        public int getPayloadIndex() {
            return 0;
        }

        @Override
        public int getPayloadLength() {
            return record.payload().length;
        }
    }
}
