import io.fencelog.api.StateMachine;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import io.fencelog.raft.EntryList;
import io.fencelog.replica.state.EntryBuilder;
import io.fencelog.replica.state.RecordReader;
import io.fencelog.replica.state.ShardState;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Times the replicated state of one node's 40 ledger shards on one thread, without I/O. After {@code mvn compile}:
 *
 * <pre>
 * java -Xmx8g -XX:+UseZGC -cp api/target/classes:protocol/target/classes:core/target/classes:ledger/target/classes \
 *     benchmarks/state/StateBenchmark.java (accounts COUNT | sessions CLIENT_ID_LENGTH)
 * </pre>
 */
public final class StateBenchmark {
    private static final int SHARD_COUNT = 40;
    private static final int CLIENT_COUNT = 64;
    private static final int CLOSED_SESSION_COUNT = 4_000_000;
    private static final int CACHED_RECORDS_PER_SHARD = 25_000;
    private static final byte[] MEMO = new byte[128 - LedgerOperation.Transfer.BYTES];

    private final SplittableRandom random = new SplittableRandom();
    private final Shard[] shards = new Shard[SHARD_COUNT];

    private record Payload(byte[] key, byte[] payload) implements RecordBatch.KeyedPayload {}

    private static final class Shard {
        final ShardState state;
        final RecordReader reader;
        final EntryList log = new EntryList();
        long index;

        Shard(int shard) {
            state = new ShardState(shard, SHARD_COUNT, createMachine(shard));
            // Every lookup hits the cache, so no store is needed.
            reader = new RecordReader(state, null, entryIndex -> log.getSlice(entryIndex).detachData());
            for (int client = 0; client < CLIENT_COUNT; client++) {
                timeEntry(new Command.Open(getSession(client)), 1);
            }
        }

        long timeAppend(List<? extends LedgerOperation> operations) {
            SessionId session = getSession((int) (index % CLIENT_COUNT));
            List<Payload> records = operations.stream()
                    .map(operation -> new Payload(operation.getKey(), operation.encode(MEMO)))
                    .toList();
            byte[] batch = RecordBatch.encode(session, state.getSettledThrough(session) + 1, records);
            return timeEntry(new Command.Append(batch), records.size());
        }

        /** Returns the nanoseconds that a leader takes to apply, answer and cache one entry. */
        long timeEntry(Command command, int recordCount) {
            LogEntry entry = new LogEntry(++index, 1, LogEntry.Kind.COMMANDS, EntryBuilder.encode(0, List.of(command)));
            List<Reply> replies = new ArrayList<>(1);
            long startNanos = System.nanoTime();
            log.append(entry);
            reader.add(state.apply(entry, replies));
            log.removeThrough(Math.max(log.getBaseIndex(), index - CACHED_RECORDS_PER_SHARD / recordCount));
            reader.evictThrough(log.getBaseIndex());
            return System.nanoTime() - startNanos;
        }
    }

    public static void main(String[] arguments) throws IOException {
        StateBenchmark benchmark = new StateBenchmark();
        Arrays.setAll(benchmark.shards, Shard::new);
        switch (arguments[0]) {
            case "accounts" -> benchmark.measureLedger(Integer.parseInt(arguments[1]));
            case "sessions" -> benchmark.measureSessions(Integer.parseInt(arguments[1]));
            default -> throw new IllegalArgumentException("mode=" + arguments[0] + " is not accounts or sessions");
        }
        benchmark.measureSnapshots();
    }

    private void measureLedger(int accountCount) {
        long[][] accounts = new long[SHARD_COUNT][];
        Arrays.parallelSetAll(accounts, shard -> LongStream.range(0, accountCount)
                .filter(account -> Accounts.getShard(account, SHARD_COUNT) == shard)
                .toArray());
        long heapBytes = measureHeapBytes();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            for (int start = 0; start < accounts[shard].length; start += 1000) {
                shards[shard].timeAppend(Arrays.stream(accounts[shard], start, Math.min(start + 1000, accounts[shard].length))
                        .mapToObj(account -> new LedgerOperation.Deposit(account, 1L << 40))
                        .toList());
            }
            shards[shard].reader.evictThrough(Long.MAX_VALUE);
        }
        System.out.printf("heap: %d bytes/account%n", (measureHeapBytes() - heapBytes) / accountCount);
        for (int batchSize : new int[] {1000, 20, 1}) {
            measureTransfers(accounts, batchSize, true);
            measureTransfers(accounts, batchSize, false);
        }
        measureResolves();
    }

    private void measureTransfers(long[][] accounts, int batchSize, boolean skewed) {
        long[] nanosPerRecord = new long[3];
        int recordCount = 1_000_000;
        Arrays.setAll(nanosPerRecord, round -> {
            long nanos = 0;
            for (int entry = 0; entry < recordCount / batchSize; entry++) {
                int shard = random.nextInt(SHARD_COUNT);
                List<LedgerOperation> transfers = new ArrayList<>();
                while (transfers.size() < batchSize) {
                    long creditAccount = drawAccount(accounts[random.nextInt(SHARD_COUNT)], skewed);
                    transfers.add(new LedgerOperation.Transfer(drawAccount(accounts[shard], skewed), creditAccount, 1));
                }
                nanos += shards[shard].timeAppend(transfers);
            }
            return nanos / recordCount;
        });
        System.out.printf(
                "batch=%d %s: %s ns/record%n", batchSize, skewed ? "zipf" : "uniform", Arrays.toString(nanosPerRecord));
    }

    /** A log-uniform rank approximates a Zipf distribution with exponent 1. */
    private long drawAccount(long[] accounts, boolean skewed) {
        return accounts[
                skewed ? (int) Math.pow(accounts.length, random.nextDouble()) - 1 : random.nextInt(accounts.length)];
    }

    private void measureResolves() {
        int resolveCount = 1_000_000;
        long startNanos = System.nanoTime();
        for (int count = 0; count < resolveCount; count++) {
            Shard shard = shards[random.nextInt(SHARD_COUNT)];
            SessionId session = getSession(random.nextInt(CLIENT_COUNT));
            int age = random.nextInt(CACHED_RECORDS_PER_SHARD / CLIENT_COUNT);
            shard.reader.findVerdicts(session, shard.state.getSettledThrough(session) - age, 1, null, 0, reply -> {
                if (((Reply.Verdicts) reply).verdicts().get(0).offset() < 0) {
                    throw new IllegalStateException("expected a verdict with details, found " + reply);
                }
            });
        }
        System.out.printf("resolve from the cache: %d ns%n", (System.nanoTime() - startNanos) / resolveCount);
    }

    private void measureSessions(int clientIdLength) {
        long[] openNanos = new long[CLOSED_SESSION_COUNT];
        long heapBytes = measureHeapBytes();
        for (int client = 0; client < CLOSED_SESSION_COUNT; client++) {
            String digits = Integer.toString(client);
            SessionId session = new SessionId("c".repeat(clientIdLength - digits.length()) + digits, 1);
            openNanos[client] = shards[0].timeEntry(new Command.Open(session), 1);
            shards[0].timeEntry(new Command.Close(session), 1);
        }
        System.out.printf("heap: %d bytes/session%n", (measureHeapBytes() - heapBytes) / CLOSED_SESSION_COUNT);
        Arrays.sort(openNanos);
        System.out.printf(
                "open: p50 %d ns, p99.99 %d ns, max %d ns%n",
                openNanos[openNanos.length / 2],
                openNanos[openNanos.length / 10_000 * 9999],
                openNanos[openNanos.length - 1]);
    }

    private void measureSnapshots() throws IOException {
        long[] freezeMicros = new long[5];
        Arrays.setAll(freezeMicros, round -> {
            long startNanos = System.nanoTime();
            shards[0].state.snapshot();
            return (System.nanoTime() - startNanos) / 1000;
        });
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        shards[0].state.snapshot().writeTo(output);
        ByteArrayInputStream input = new ByteArrayInputStream(output.toByteArray());
        long startNanos = System.nanoTime();
        if (ShardState.restore(0, SHARD_COUNT, createMachine(0), input).getStateHash() != shards[0].state.getStateHash()) {
            throw new IllegalStateException("the restored stateHash differs from the original");
        }
        long restoreMillis = (System.nanoTime() - startNanos) / 1_000_000;
        System.out.printf(
                "shard 0: snapshot() %s us, %d bytes, restore %d ms%n",
                Arrays.toString(freezeMicros), output.size(), restoreMillis);
    }

    private static StateMachine createMachine(int shard) {
        StateMachine machine = new LedgerStateMachine();
        machine.initialize(shard, SHARD_COUNT);
        return machine;
    }

    private static SessionId getSession(int client) {
        return new SessionId("transfer-engine-" + client, 1);
    }

    private static long measureHeapBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
