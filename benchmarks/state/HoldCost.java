import io.fencelog.api.RecordView;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerResult;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.LittleEndian;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.io.output.CountingOutputStream;

/**
 * Prints the heap and snapshot bytes of an open hold in the 40 ledgers of one node, and the CPU time of their expiry.
 *
 * <pre>
 * java -XX:+UseSerialGC -Xmx4g -cp 'cli/target/runtime/*' benchmarks/state/HoldCost.java HOLD_COUNT
 * </pre>
 */
final class HoldCost {
    private static final int SHARD_COUNT = 40;
    private static final int ACCOUNT_COUNT = 100_000;
    private static final long MAX_TIMEOUT_MILLIS = 604_800_000;

    private static final List<LedgerStateMachine> MACHINES =
            IntStream.range(0, SHARD_COUNT).mapToObj(HoldCost::createMachine).toList();

    public static void main(String[] arguments) throws IOException {
        int holdCount = Integer.parseInt(arguments[0]);
        for (int account = 0; account < ACCOUNT_COUNT; account++) {
            applyOperation(new LedgerOperation.Deposit(account, 1L << 50, "EUR"), "funding");
        }
        long initialHeapBytes = measureHeapBytes();
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < holdCount; index++) {
            long timeoutMillis = random.nextLong(1, MAX_TIMEOUT_MILLIS);
            applyOperation(new LedgerOperation.Hold(index % ACCOUNT_COUNT, 1, timeoutMillis, "EUR"), "hold-" + index);
        }
        CountingOutputStream snapshots = new CountingOutputStream(OutputStream.nullOutputStream());
        for (LedgerStateMachine machine : MACHINES) {
            machine.snapshot().writeTo(snapshots);
        }
        System.out.printf(
                "per hold: %d heap bytes, %d by the ledger's estimate, %d snapshot bytes%n",
                (measureHeapBytes() - initialHeapBytes) / holdCount,
                MACHINES.stream().mapToLong(LedgerStateMachine::getHeapBytes).sum() / holdCount,
                snapshots.getByteCount() / holdCount);
        long[] nanos = expireHolds();
        System.out.printf(
                "expiry: %d ns per hold; per entry: median %d us, p99.9 %d us, maximum %d us%n",
                Arrays.stream(nanos).sum() / holdCount,
                nanos[nanos.length / 2] / 1000,
                nanos[nanos.length - 1 - nanos.length / 1000] / 1000,
                nanos[nanos.length - 1] / 1000);
    }

    /** Makes all holds expire at once, and returns the sorted CPU times of the calls that release them. */
    private static long[] expireHolds() {
        LongStream.Builder nanos = LongStream.builder();
        while (MACHINES.stream().anyMatch(machine -> machine.getNextDeadlineMillis() < Long.MAX_VALUE)) {
            for (LedgerStateMachine machine : MACHINES) {
                long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
                machine.onDeadline(2 * MAX_TIMEOUT_MILLIS);
                nanos.add(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
            }
        }
        return nanos.build().sorted().toArray();
    }

    private static void applyOperation(LedgerOperation operation, String idempotencyKey) {
        RecordView record = new KeyedRecord(operation.encode(), KeyId.of(operation.getKey(), idempotencyKey));
        LedgerResult result = LedgerResult.decode(
                MACHINES.get(Accounts.getShard(operation.getKeyAccount(), SHARD_COUNT)).apply(record));
        if (!result.isPosted()) {
            throw new IllegalStateException(operation + " has " + result);
        }
    }

    private static LedgerStateMachine createMachine(int shard) {
        LedgerStateMachine machine = new LedgerStateMachine();
        machine.initialize(shard, SHARD_COUNT);
        machine.onMessagesEnabled();
        return machine;
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    /** Has only what deposits and holds read. */
    private record KeyedRecord(
            KeyId id, long getOffset, long getTimestampMillis, int getMachineVersion, byte[] getArray,
            int getKeyIndex, int getKeyLength, int getPayloadIndex, int getPayloadLength) implements RecordView {
        KeyedRecord(byte[] payload, KeyId id) {
            this(id, 0, 1, 2, payload, 0, 0, 0, payload.length);
        }

        @Override
        public int encodeRequestId(byte[] output, int startIndex) {
            LittleEndian.wrap(output).position(startIndex).putLong(id.highBits()).putLong(id.getSequence());
            return 2 * Long.BYTES;
        }

        @Override
        public int encodeIdempotencyKey(byte[] output, int startIndex) {
            return 1;
        }
    }
}
