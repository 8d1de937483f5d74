package io.fencelog.harness.bench.workload;

import io.fencelog.api.Limits;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.LedgerOperation;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.apache.commons.rng.sampling.DiscreteProbabilityCollectionSampler;
import org.jspecify.annotations.Nullable;

/** Creates transfers from a popular account to a hot payee or a uniformly drawn one. It belongs to one thread at a time. */
public final class TransferFactory {
    /** The most factories in one run. Each numbers its transfers in its own residue class, so they share no counter. */
    public static final int MAX_FACTORIES = 64;

    private static final int MAX_AMOUNT = 10_000;
    private static final int MAX_DRAWS_PER_SHARD = 1000;

    private final int accountCount;
    private final RandomGenerator random;
    private final AccountSampler accountSampler;
    private final DiscreteProbabilityCollectionSampler<Workload.RecordSize> sizeSampler;
    private long nextId;

    public TransferFactory(Workload workload, int factoryIndex, RandomGenerator random) {
        this.random = random;
        accountCount = workload.data().accounts();
        accountSampler = new AccountSampler(workload, random);
        List<Workload.RecordSize> sizes = workload.data().recordBytes();
        sizeSampler = new DiscreteProbabilityCollectionSampler<>(
                random::nextLong,
                sizes,
                sizes.stream().mapToDouble(Workload.RecordSize::weight).toArray());
        nextId = Objects.checkIndex(factoryIndex, MAX_FACTORIES);
    }

    public Transfer createScheduled(double second, long intendedMicros) {
        return createTransfer(
                accountSampler.sampleAccount(second), sizeSampler.sample().size(), second, intendedMicros);
    }

    /** Returns a transfer from an account of {@code shard}, drawn uniformly. */
    public Transfer createUnscheduled(int shard, int shardCount, int recordBytes) {
        Limits.checkRange("recordBytes", recordBytes, Transfer.MIN_RECORD_BYTES, Limits.MAX_PAYLOAD_BYTES);
        long debitAccount = LongStream.generate(() -> 1L + random.nextInt(accountCount))
                .limit((long) MAX_DRAWS_PER_SHARD * shardCount)
                .filter(account -> Accounts.getShard(account, shardCount) == shard)
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException("shard=" + shard + " has none of accounts=" + accountCount));
        return createTransfer(debitAccount, recordBytes, 0, Transfer.UNSCHEDULED);
    }

    private Transfer createTransfer(long debitAccount, int recordBytes, double second, long intendedMicros) {
        LedgerOperation.Transfer operation = new LedgerOperation.Transfer(
                debitAccount, accountSampler.samplePayee(second), 1L + random.nextInt(MAX_AMOUNT));
        return createRecord(operation, operation.creditAccount(), recordBytes, intendedMicros, null);
    }

    /** Pads {@code operation} to {@code minRecordBytes}, or further if its time and generator would not fit. */
    Transfer createRecord(
            LedgerOperation operation,
            long creditAccount,
            int minRecordBytes,
            long intendedMicros,
            Transfer.@Nullable CardStep card) {
        byte[] fields = operation.encode();
        byte[] payload = new byte[Math.max(minRecordBytes, fields.length + 2 * Long.BYTES)];
        ByteBuffer output = ByteBuffer.wrap(payload).put(fields);
        while (output.remaining() > Long.BYTES) {
            output.putLong(random.nextLong());
        }
        output.putLong(payload.length - Long.BYTES, intendedMicros);
        nextId += MAX_FACTORIES;
        return new Transfer(
                nextId,
                operation.getKeyAccount(),
                creditAccount,
                operation.amount(),
                operation.getKey(),
                payload,
                card);
    }
}
