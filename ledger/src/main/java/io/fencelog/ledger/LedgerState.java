package io.fencelog.ledger;

import io.fencelog.api.Limits;
import io.fencelog.api.StateMachine.Snapshot;
import io.fencelog.api.table.Hashing;
import io.fencelog.api.table.LongTable;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The replicated state of one ledger shard, which the classes with the rules of each operation change. */
final class LedgerState {
    /** Set beside the shard count in a snapshot that includes {@link CreditAccounts}. */
    private static final long CREDITS_FLAG = 1L << Integer.SIZE;

    int shard;
    int shardCount = 1;
    LongTable balances = new LongTable();
    InternalAccounts internalAccounts = new InternalAccounts(shardCount);

    /** Null until {@link LedgerStateMachine#onMessagesEnabled}. */
    @Nullable
    CreditAccounts credits;

    void initialize(int shard, int shardCount) {
        Limits.checkRange("shard", shard, 0, shardCount - 1L);
        this.shard = shard;
        this.shardCount = shardCount;
        internalAccounts = new InternalAccounts(shardCount);
    }

    Snapshot snapshot() {
        Snapshot accounts = Snapshot.concat(internalAccounts.snapshot(), balances.snapshot());
        return credits == null
                ? Snapshot.concat(Snapshot.ofLongs(shard, shardCount), accounts)
                : Snapshot.concat(Snapshot.ofLongs(shard, shardCount | CREDITS_FLAG), accounts, credits.snapshot());
    }

    void restore(InputStream stream) throws IOException {
        DataInput input = new DataInputStream(stream);
        long storedShard = input.readLong();
        long countAndFlag = input.readLong();
        long storedShardCount = countAndFlag & ~CREDITS_FLAG;
        if (storedShard != shard || storedShardCount != shardCount) {
            throw new IOException("cannot restore the ledger: expected shard %d of %d, found shard %d of %d"
                    .formatted(shard, shardCount, storedShard, storedShardCount));
        }
        internalAccounts = new InternalAccounts(input);
        balances = LongTable.restore(input);
        credits = (countAndFlag & CREDITS_FLAG) == 0 ? null : new CreditAccounts(input);
    }

    long getStateHash() {
        long hash = Hashing.combine(internalAccounts.getContentHash(), balances.getContentHash());
        return credits == null ? hash : Hashing.combine(hash, credits.getContentHash());
    }

    long getHeapBytes() {
        return balances.getHeapBytes() + (credits == null ? 0 : credits.getHeapBytes());
    }

    void checkLocalAccount(long account) {
        int accountShard = Accounts.getShard(account, shardCount);
        if (accountShard != shard) {
            throw new IllegalArgumentException(
                    "account=" + account + " belongs to shard=" + accountShard + ", not to shard=" + shard);
        }
    }

    boolean isOtherShard(int otherShard) {
        return otherShard >= 0 && otherShard < shardCount && otherShard != shard;
    }

    CreditAccounts requireCredits() {
        return Objects.requireNonNull(credits, "onMessagesEnabled was not called");
    }

    /** Adds {@code amount} to a balance, or returns false if it would overflow. */
    boolean tryCredit(long account, long amount) {
        long balance = balances.get(account);
        if (amount > Long.MAX_VALUE - balance) {
            return false;
        }
        changeBalance(account, balance, amount);
        return true;
    }

    void changeBalance(long account, long oldBalance, long change) {
        balances.put(account, oldBalance + change);
        internalAccounts.addToBalanceSum(change);
    }
}
