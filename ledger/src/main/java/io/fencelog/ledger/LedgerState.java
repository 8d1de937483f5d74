package io.fencelog.ledger;

import io.fencelog.api.Limits;
import io.fencelog.api.RecordLink;
import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine.Snapshot;
import io.fencelog.api.table.Hashing;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one ledger shard, which the classes with the rules of each operation change. A part that is unused is
 * absent from the snapshot and the hash, so both equal those of the release that lacked it.
 */
final class LedgerState {
    // Set beside the shard count, for each optional part of a snapshot.
    private static final long CREDITS_FLAG = 1L << Integer.SIZE;
    private static final long BOOKS_FLAG = CREDITS_FLAG << 1;
    private static final long HOLDS_FLAG = BOOKS_FLAG << 1;
    private static final long ALL_FLAGS = CREDITS_FLAG | BOOKS_FLAG | HOLDS_FLAG;

    final Books books = new Books();
    int shard;
    int shardCount = 1;
    InternalAccounts internalAccounts = new InternalAccounts(shardCount);

    /** Null until {@link LedgerStateMachine#onMessagesEnabled}. */
    @Nullable
    CreditAccounts credits;

    /** Null until the first hold. */
    @Nullable
    OpenHolds holds;

    void initialize(int shard, int shardCount) {
        Limits.checkRange("shard", shard, 0, shardCount - 1L);
        this.shard = shard;
        this.shardCount = shardCount;
        internalAccounts = new InternalAccounts(shardCount);
    }

    Snapshot snapshot() {
        List<Snapshot> parts = new ArrayList<>(List.of(internalAccounts.snapshot(), books.unnamed.balances.snapshot()));
        long flags = 0;
        if (credits != null) {
            flags |= CREDITS_FLAG;
            parts.add(credits.snapshot());
        }
        if (books.hasExtensions()) {
            flags |= BOOKS_FLAG;
            parts.add(books.snapshotExtensions());
        }
        if (holds != null) {
            flags |= HOLDS_FLAG;
            parts.add(holds.snapshot());
        }
        parts.add(0, Snapshot.ofLongs(shard, shardCount | flags));
        return Snapshot.concat(parts.toArray(Snapshot[]::new));
    }

    void restore(InputStream stream) throws IOException {
        DataInput input = new DataInputStream(stream);
        long storedShard = input.readLong();
        long countAndFlags = input.readLong();
        long storedShardCount = countAndFlags & ~ALL_FLAGS;
        if (storedShard != shard || storedShardCount != shardCount) {
            throw new IOException("cannot restore the ledger: expected shard %d of %d, found shard %d of %d"
                    .formatted(shard, shardCount, storedShard, storedShardCount));
        }
        internalAccounts = new InternalAccounts(input);
        books.unnamed.balances.restore(input);
        credits = (countAndFlags & CREDITS_FLAG) == 0 ? null : new CreditAccounts(input);
        if ((countAndFlags & BOOKS_FLAG) != 0) {
            books.restoreExtensions(input);
        }
        holds = (countAndFlags & HOLDS_FLAG) == 0 ? null : new OpenHolds(input);
    }

    long getStateHash() {
        long hash = Hashing.combine(internalAccounts.getContentHash(), books.unnamed.balances.getContentHash());
        if (credits != null) {
            hash = Hashing.combine(hash, credits.getContentHash());
        }
        if (books.hasExtensions()) {
            hash = Hashing.combine(hash, books.getContentHash());
        }
        return holds == null ? hash : Hashing.combine(hash, holds.getContentHash());
    }

    long getHeapBytes() {
        return books.getHeapBytes()
                + (credits == null ? 0 : credits.getHeapBytes())
                + (holds == null ? 0 : holds.getHeapBytes());
    }

    int getShard(long account) {
        return Accounts.getShard(account, shardCount);
    }

    void checkLocalAccount(long account) {
        if (getShard(account) != shard) {
            throw new IllegalArgumentException(
                    "account=" + account + " belongs to shard=" + getShard(account) + ", not to shard=" + shard);
        }
    }

    boolean isOtherShard(int otherShard) {
        return otherShard >= 0 && otherShard < shardCount && otherShard != shard;
    }

    CreditAccounts requireCredits() {
        return Objects.requireNonNull(credits, "onMessagesEnabled was not called");
    }

    /** Adds {@code amount} to a balance, or returns false if it would overflow. */
    boolean tryCredit(RecordView record, Book book, long account, long amount) {
        boolean fits = amount <= book.getHeadroom(account);
        if (fits) {
            changeBalance(record, book, account, amount);
        }
        return fits;
    }

    /** From machine version 2, each call adds a link to {@code record}, which {@link StatementEntry#decodeEntries} reads as one entry. */
    void changeBalance(RecordView record, Book book, long account, long change) {
        long balance = book.balances.get(account) + change;
        if (record.getMachineVersion() < LedgerStateMachine.VERSION) {
            book.balances.put(account, balance);
        } else {
            boolean isPrimary = account == OperationLayout.getAccount(record.getArray(), record.getPayloadIndex());
            record.addLink(
                    isPrimary ? RecordLink.PRIMARY : account,
                    book.balances.putEntry(account, balance, record.getOffset()),
                    balance);
        }
        internalAccounts.addToBalanceSum(change);
        book.addToSum(Book.BALANCE_SUM, change);
    }

    /** Draws {@code amount}, which is negative for a withdrawal, from the external account. */
    void debitExternal(Book book, long amount) {
        internalAccounts.debitExternal(amount);
        book.addToSum(Book.EXTERNAL, -amount);
    }

    /** See {@link InternalAccounts#postOutgoing}. */
    long postOutgoing(Book book, int targetShard, long amount) {
        book.addToSum(Book.CLEARING, amount);
        return internalAccounts.postOutgoing(targetShard, amount);
    }

    /** See {@link InternalAccounts#postIncoming}. */
    void postIncoming(Book book, int sourceShard, long amount) {
        book.addToSum(Book.CLEARING, -amount);
        internalAccounts.postIncoming(sourceShard, amount);
    }
}
