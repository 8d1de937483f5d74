package io.fencelog.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.RecordView;
import io.fencelog.api.Sharding;
import io.fencelog.api.StateMachine;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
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
    private long timestampMillis = 1;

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
        RecordView view = new PayloadView(this, message, nextOffset++, new byte[0], "");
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
        long account = payload.length < LedgerOperation.Deposit.BYTES ? 0 : OperationLayout.getAccount(payload, 0);
        return new PayloadView(
                this, new Message(-1, shard, 0, payload), nextOffset++, Accounts.getKey(Math.max(0, account)), "");
    }

    /** Returns the view of a client's record, which has no idempotency key if {@code idempotencyKey} is empty. */
    RecordView createView(LedgerOperation operation, byte[] recordKey, String idempotencyKey) {
        Message record = new Message(-1, getShard(operation.getKeyAccount()), 0, operation.encode());
        return new PayloadView(this, record, nextOffset++, recordKey, idempotencyKey);
    }

    LedgerResult apply(String idempotencyKey, LedgerOperation operation) {
        return LedgerResult.decode(machines[getShard(operation.getKeyAccount())].apply(
                createView(operation, operation.getKey(), idempotencyKey)));
    }

    /** Advances the logged time by {@code millis}, and calls each machine whose deadline has passed once. */
    void advanceTime(long millis) {
        timestampMillis += millis;
        for (LedgerStateMachine machine : machines) {
            if (machine.getNextDeadlineMillis() <= timestampMillis) {
                machine.onDeadline(timestampMillis);
            }
        }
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

    private record PayloadView(
            LedgerShards ledger, Message record, long offset, byte[] recordKey, String idempotencyKey)
            implements RecordView {
        @Override
        public int encodeIdempotencyKey(byte[] output, int startIndex) {
            OperationLayout.wrap(output).put(startIndex, idempotencyKey.getBytes(StandardCharsets.US_ASCII));
            return idempotencyKey.length();
        }

        @Override
        public int encodeRequestId(byte[] output, int startIndex) {
            return idempotencyKey.isEmpty() ? 0 : encodeRequestId(idempotencyKey, output, startIndex);
        }

        /** Many keys share a sequence, as those of a caller that searches for collisions would. */
        @Override
        public int encodeRequestId(String key, byte[] output, int startIndex) {
            long hash = Integer.toUnsignedLong((Arrays.toString(recordKey) + key).hashCode());
            return OperationLayout.wrap(output)
                            .position(startIndex)
                            .putLong(1 + hash)
                            .putLong(1 + hash % 61)
                            .put((byte) 'k')
                            .position()
                    - startIndex;
        }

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
            return ledger.timestampMillis;
        }

        @Override
        public int getMachineVersion() {
            return ledger.machineVersion;
        }

        @Override
        public byte[] getArray() {
            return ByteBuffer.allocate(recordKey.length + getPayloadLength())
                    .put(recordKey)
                    .put(record.payload())
                    .array();
        }

        @Override
        public int getKeyIndex() {
            return 0;
        }

        @Override
        public int getKeyLength() {
            return recordKey.length;
        }

        @Override
        public int getPayloadIndex() {
            return recordKey.length;
        }

        @Override
        public int getPayloadLength() {
            return record.payload().length;
        }
    }
}
