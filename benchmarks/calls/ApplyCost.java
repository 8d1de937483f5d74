import io.fencelog.api.Sharding;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.EntryCompression;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.MessageReceipt;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.SessionId;
import io.fencelog.replica.messages.InboundPosition;
import io.fencelog.replica.messages.MessageCommands;
import io.fencelog.replica.messages.OutboundPair;
import io.fencelog.replica.state.EntryBuilder;
import io.fencelog.replica.state.RecordReader;
import io.fencelog.replica.state.ShardState;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * Prints the CPU time that a follower of 40 shards needs to apply a transfer and its credit, and their bytes in the log.
 *
 * <pre>
 * java @harness/src/main/resources/server-jvm.options -Xmx3g -cp 'cli/target/runtime/*' \
 *     benchmarks/calls/ApplyCost.java CLIENT_COUNT TRANSFERS_PER_LOOP_ITERATION
 * </pre>
 */
final class ApplyCost {
    private static final int SHARD_COUNT = 40;
    private static final int ACCOUNT_COUNT = 12_000_000;
    private static final int RECORD_BYTES = 128;
    private static final int TRANSFERS_PER_ROUND = 200_000;
    private static final int TRANSFERS_PER_ACKNOWLEDGEMENT = 50_000;
    private static final int ROUND_COUNT = 15;

    private final SplittableRandom random = new SplittableRandom();
    private final DiscreteSampler payers = RejectionInversionZipfSampler.of(random::nextLong, ACCOUNT_COUNT, 0.99);
    private final List<Shard> shards;
    private final List<SessionId> sessions;
    private final List<Proposed> log = new ArrayList<>();

    private record KeyedPayload(byte[] key, byte[] payload) implements RecordBatch.KeyedPayload {}

    private record Proposed(Shard shard, LogEntry entry) {}

    private final class Shard {
        final int index;
        final ShardState leader;
        final ShardState follower;
        final RecordReader reader;
        final List<Command> commands = new ArrayList<>(List.of(new Command.RaiseVersion(ReplicatedFormat.CURRENT, 2)));
        final MessageCommands messages = new MessageCommands();
        final long[] sequences = new long[sessions.size()];
        long lastIndex;

        Shard(int index) {
            this.index = index;
            leader = createState();
            follower = createState();
            reader = new RecordReader(follower, null, null);
            sessions.forEach(session -> commands.add(new Command.Open(session)));
        }

        ShardState createState() {
            LedgerStateMachine machine = new LedgerStateMachine();
            machine.initialize(index, SHARD_COUNT);
            return new ShardState(index, SHARD_COUNT, machine);
        }

        void receiveFrom(Shard source, boolean acknowledging) {
            OutboundPair pair = source.leader.getMessages().getOutbox().getPair(index);
            InboundPosition position = leader.getMessages().getInbox().copyPosition(source.index);
            if (pair.getSentCount() > position.getCount()) {
                pair.addDelivery(messages, pair.getQueue(), position.getCount() + 1, Integer.MAX_VALUE, 0);
            }
            if (acknowledging && position.getCount() > 0) {
                source.messages.addAcknowledgements(List.of(new MessageReceipt(
                        source.index, index, 0, 0, position.getCount(), position.getHash(),
                        MessageReceipt.Kind.PROGRESS, false, 0)));
            }
        }

        void proposeEntry() {
            byte[] data = EntryBuilder.join(
                    1,
                    commands.stream().map(EntryBuilder.EncodedCommand::new).toList(),
                    ByteBuffer.wrap(messages.takeBytes()));
            commands.clear();
            LogEntry entry = new LogEntry(++lastIndex, 1, LogEntry.Kind.COMMANDS, EntryCompression.compress(data));
            leader.apply(entry, null);
            log.add(new Proposed(this, entry));
        }
    }

    private ApplyCost(int clientCount) {
        sessions = IntStream.range(0, clientCount).mapToObj(index -> new SessionId("bench." + index, 1)).toList();
        shards = IntStream.range(0, SHARD_COUNT).mapToObj(Shard::new).toList();
    }

    public static void main(String[] arguments) {
        ApplyCost benchmark = new ApplyCost(Integer.parseInt(arguments[0]));
        benchmark.fundAccounts();
        long[] transferNanos = new long[ROUND_COUNT];
        long logBytes = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            benchmark.proposeRound(Integer.parseInt(arguments[1]));
            logBytes = benchmark.log.stream().mapToLong(proposed -> proposed.entry().data().length).sum();
            transferNanos[round] = benchmark.measureApplyNanos() / TRANSFERS_PER_ROUND;
        }
        if (benchmark.shards.stream().anyMatch(shard -> shard.leader.getStateHash() != shard.follower.getStateHash())) {
            throw new IllegalStateException("the state hashes of a leader and its follower differ");
        }
        Arrays.sort(transferNanos);
        System.out.printf(
                "per transfer: median %d ns, minimum %d ns, %d log bytes%n",
                transferNanos[ROUND_COUNT / 2], transferNanos[0], logBytes / TRANSFERS_PER_ROUND);
    }

    private void fundAccounts() {
        List<KeyedPayload> deposits = new ArrayList<>();
        for (int account = 1; account <= ACCOUNT_COUNT; account++) {
            deposits.add(new KeyedPayload(Accounts.getKey(account), new LedgerOperation.Deposit(account, 1L << 50).encode()));
            if (account % 40_000 == 0) {
                deposits.stream()
                        .collect(Collectors.groupingBy(deposit -> Sharding.getShard(deposit.key(), SHARD_COUNT)))
                        .forEach(this::addBatch);
                deposits.clear();
                shards.forEach(Shard::proposeEntry);
                applyLog();
            }
        }
    }

    private void proposeRound(int transfersPerIteration) {
        for (int count = 1; count <= TRANSFERS_PER_ROUND; count++) {
            long payer = payers.sample() * 7919L % ACCOUNT_COUNT + 1;
            byte[] payload = new byte[RECORD_BYTES];
            random.nextBytes(payload);
            LedgerOperation transfer =
                    new LedgerOperation.Transfer(payer, 1 + random.nextInt(ACCOUNT_COUNT), 1 + random.nextInt(10_000));
            ByteBuffer.wrap(payload).put(transfer.encode());
            addBatch(Accounts.getShard(payer, SHARD_COUNT), List.of(new KeyedPayload(Accounts.getKey(payer), payload)));
            if (count % transfersPerIteration == 0) {
                boolean acknowledging = count % TRANSFERS_PER_ACKNOWLEDGEMENT < transfersPerIteration;
                shards.forEach(destination -> shards.forEach(source -> destination.receiveFrom(source, acknowledging)));
                shards.stream()
                        .filter(shard -> !shard.commands.isEmpty() || shard.messages.getLength() > 0)
                        .forEach(Shard::proposeEntry);
            }
        }
    }

    private void addBatch(int shardIndex, List<KeyedPayload> records) {
        Shard shard = shards.get(shardIndex);
        int clientIndex = random.nextInt(sessions.size());
        shard.commands.add(
                new Command.Append(RecordBatch.encode(sessions.get(clientIndex), shard.sequences[clientIndex] + 1, records)));
        shard.sequences[clientIndex] += records.size();
    }

    private long measureApplyNanos() {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        applyLog();
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    }

    private void applyLog() {
        for (Proposed proposed : log) {
            proposed.shard().reader.add(proposed.shard().follower.apply(proposed.entry(), null));
        }
        log.clear();
        shards.forEach(shard -> shard.reader.evictThrough(shard.lastIndex));
    }
}
