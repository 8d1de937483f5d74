package io.fencelog.ledger;

import io.fencelog.api.Limits;
import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.api.table.LongTable;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Set;

/**
 * The {@code ledger} state machine: the balances of the accounts of one shard.
 *
 * <p>Invariants: every user's balance is between 0 and {@link Long#MAX_VALUE}; all balances, internal ones included,
 * sum to zero; and a refusal changes nothing, because an operation passes every check before its first write.
 */
public final class LedgerStateMachine implements StateMachine {
    /** The value of {@code stateMachine} that selects this class. */
    public static final String NAME = "ledger";

    /** With more shards, too few credit accounts are local to repay a load for each transfer. */
    private static final int MAX_SHARDS_FOR_CREDIT_PREFETCH = 8;

    private final byte[] plainResult = new byte[1];
    private final byte[] numberedResult = new byte[LedgerResult.NUMBERED_BYTES];
    private final ByteBuffer numberedResultBuffer = OperationLayout.wrap(numberedResult);

    /** The accounts passed to {@link #prefetch} since the last {@link #apply}, which loads them in one tight loop. */
    private final long[] announcedAccounts = new long[128];

    private int announcedCount;
    private int shard;
    private int shardCount = 1;
    private LongTable balances = new LongTable();
    private InternalAccounts internalAccounts = new InternalAccounts(shardCount);

    @Override
    public void initialize(int shard, int shardCount) {
        Limits.checkRange("shard", shard, 0, shardCount - 1L);
        this.shard = shard;
        this.shardCount = shardCount;
        internalAccounts = new InternalAccounts(shardCount);
    }

    @Override
    public Set<String> getInitialConsumers() {
        return Set.of(LedgerOperation.Credit.RELAY_CONSUMER);
    }

    @Override
    public void prefetch(RecordView record) {
        if (record.getPayloadLength() >= LedgerOperation.Deposit.BYTES) {
            announceAccount(OperationLayout.getAccount(record.getArray(), record.getPayloadIndex()));
        }
        if (shardCount <= MAX_SHARDS_FOR_CREDIT_PREFETCH
                && record.getPayloadLength() >= LedgerOperation.Transfer.BYTES) {
            announceAccount(OperationLayout.getCreditAccount(record.getArray(), record.getPayloadIndex()));
        }
    }

    private void announceAccount(long account) {
        if (announcedCount < announcedAccounts.length) {
            announcedAccounts[announcedCount++] = account;
        }
    }

    @Override
    public byte[] apply(RecordView record) {
        if (announcedCount > 0) {
            balances.prefetch(announcedAccounts, announcedCount);
            announcedCount = 0;
        }
        byte[] array = record.getArray();
        int index = record.getPayloadIndex();
        if (isTruncated(record)) {
            return encodeResult(LedgerStatus.MALFORMED);
        }
        long account = OperationLayout.getAccount(array, index);
        long amount = OperationLayout.getAmount(array, index);
        if (account < 0 || amount <= 0) {
            return encodeResult(LedgerStatus.MALFORMED);
        }
        if (Accounts.getShard(account, shardCount) != shard) {
            return encodeResult(LedgerStatus.WRONG_SHARD);
        }
        return switch (array[index]) {
            case OperationLayout.TRANSFER ->
                applyTransfer(account, OperationLayout.getCreditAccount(array, index), amount);
            case OperationLayout.CREDIT ->
                applyCredit(
                        OperationLayout.getSourceShard(array, index),
                        OperationLayout.getPairNumber(array, index),
                        account,
                        amount);
            default -> applyDeposit(account, amount);
        };
    }

    @Override
    public byte[] query(byte[] query) {
        Limits.checkRange("query length", query.length, 1, Limits.MAX_PAYLOAD_BYTES);
        Limits.checkRange("query type", query[0], LedgerQuery.BALANCES, LedgerQuery.TOTALS);
        if (query[0] == LedgerQuery.TOTALS) {
            Limits.checkRange("totals query length", query.length, 1, 1);
            return internalAccounts.getTotals(balances.size()).encode();
        }
        long[] accounts = LedgerQuery.decodeAccounts(query);
        byte[] answer = new byte[accounts.length * Long.BYTES];
        ByteBuffer output = OperationLayout.wrap(answer);
        for (long account : accounts) {
            int accountShard = Accounts.getShard(account, shardCount);
            if (accountShard != shard) {
                throw new IllegalArgumentException(
                        "account=" + account + " belongs to shard=" + accountShard + ", not to shard=" + shard);
            }
            output.putLong(balances.get(account));
        }
        return answer;
    }

    @Override
    public Snapshot snapshot() {
        return Snapshot.concat(Snapshot.ofLongs(shard, shardCount), internalAccounts.snapshot(), balances.snapshot());
    }

    @Override
    public void restore(InputStream stream) throws IOException {
        DataInput input = new DataInputStream(stream);
        long storedShard = input.readLong();
        long storedShardCount = input.readLong();
        if (storedShard != shard || storedShardCount != shardCount) {
            throw new IOException("cannot restore the ledger: expected shard %d of %d, found shard %d of %d"
                    .formatted(shard, shardCount, storedShard, storedShardCount));
        }
        internalAccounts = new InternalAccounts(input);
        balances = LongTable.restore(input);
    }

    @Override
    public long getStateHash() {
        return Hashing.combine(internalAccounts.getContentHash(), balances.getContentHash());
    }

    @Override
    public long getHeapBytes() {
        return balances.getHeapBytes();
    }

    /** A credit is exempt: its money has left the debit account, and all later credits of its shard pair wait for it. */
    @Override
    public boolean growsState(RecordView record) {
        byte[] array = record.getArray();
        int index = record.getPayloadIndex();
        if (isTruncated(record) || array[index] == OperationLayout.CREDIT) {
            return false;
        }
        long account = array[index] == OperationLayout.TRANSFER
                ? OperationLayout.getCreditAccount(array, index)
                : OperationLayout.getAccount(array, index);
        return account >= 0 && Accounts.getShard(account, shardCount) == shard && !balances.containsKey(account);
    }

    private static boolean isTruncated(RecordView record) {
        return record.getPayloadLength() == 0
                || record.getPayloadLength() < OperationLayout.getLength(record.getArray()[record.getPayloadIndex()]);
    }

    private byte[] applyDeposit(long account, long amount) {
        if (!tryCredit(account, amount)) {
            return encodeResult(LedgerStatus.OVERFLOW);
        }
        internalAccounts.debitExternal(amount);
        return encodeResult(LedgerStatus.OK);
    }

    private byte[] applyTransfer(long debitAccount, long creditAccount, long amount) {
        if (creditAccount < 0) {
            return encodeResult(LedgerStatus.MALFORMED);
        }
        long debitBalance = balances.get(debitAccount);
        if (debitBalance < amount) {
            return encodeResult(LedgerStatus.INSUFFICIENT_FUNDS);
        }
        if (creditAccount == debitAccount) {
            return encodeResult(LedgerStatus.OK);
        }
        int creditShard = Accounts.getShard(creditAccount, shardCount);
        if (creditShard == shard && !tryCredit(creditAccount, amount)) {
            return encodeResult(LedgerStatus.OVERFLOW);
        }
        changeBalance(debitAccount, debitBalance, -amount);
        return creditShard == shard
                ? encodeResult(LedgerStatus.OK)
                : encodeResult(LedgerStatus.OK, internalAccounts.postOutgoing(creditShard, amount));
    }

    private byte[] applyCredit(int sourceShard, long pairNumber, long account, long amount) {
        if (sourceShard < 0 || sourceShard >= shardCount || sourceShard == shard || pairNumber <= 0) {
            return encodeResult(LedgerStatus.MALFORMED);
        }
        long expectedNumber = internalAccounts.getCreditedCount(sourceShard) + 1;
        if (pairNumber < expectedNumber) {
            return encodeResult(LedgerStatus.ALREADY_CREDITED);
        }
        if (pairNumber > expectedNumber) {
            return encodeResult(LedgerStatus.CREDIT_OUT_OF_ORDER, expectedNumber);
        }
        if (!tryCredit(account, amount)) {
            // The number stays unused, so the amount remains in transit and the credit can be sent again.
            return encodeResult(LedgerStatus.OVERFLOW);
        }
        internalAccounts.postIncoming(sourceShard, amount);
        return encodeResult(LedgerStatus.OK);
    }

    /** Adds {@code amount} to a balance, or returns false if it would overflow. */
    private boolean tryCredit(long account, long amount) {
        long balance = balances.get(account);
        if (amount > Long.MAX_VALUE - balance) {
            return false;
        }
        changeBalance(account, balance, amount);
        return true;
    }

    private void changeBalance(long account, long oldBalance, long change) {
        balances.put(account, oldBalance + change);
        internalAccounts.addToBalanceSum(change);
    }

    private byte[] encodeResult(LedgerStatus status) {
        plainResult[0] = status.getCode();
        return plainResult;
    }

    private byte[] encodeResult(LedgerStatus status, long pairNumber) {
        numberedResultBuffer.put(0, status.getCode()).putLong(1, pairNumber);
        return numberedResult;
    }
}
