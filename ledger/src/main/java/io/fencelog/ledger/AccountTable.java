package io.fencelog.ledger;

import io.fencelog.api.RecordLink;
import io.fencelog.api.StateMachine.Snapshot;
import io.fencelog.api.table.LongTable;
import java.io.DataInput;
import java.io.IOException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One value per account, which is 0 by default. Until its first write, the table takes no page, and a read costs no lookup. */
final class AccountTable {
    private final LongConsumer growthListener;

    /** The tag of an account is then the offset of its last entry plus 1, or 0 if it has had none. */
    private final boolean hasEntries;

    private @Nullable LongTable table;

    /** {@code growthListener} receives each increase of the table's heap bytes. */
    AccountTable(LongConsumer growthListener) {
        this(growthListener, false);
    }

    /** With {@code hasEntries}, the table also has the offset of each account's last statement entry. */
    AccountTable(LongConsumer growthListener, boolean hasEntries) {
        this.growthListener = growthListener;
        this.hasEntries = hasEntries;
    }

    long get(long account) {
        return table == null ? 0 : table.get(account);
    }

    boolean containsKey(long account) {
        return table != null && table.containsKey(account);
    }

    void put(long account, long value) {
        LongTable target = allocateTable();
        long previousBytes = target.getHeapBytes();
        target.put(account, value);
        reportGrowth(target, previousBytes);
    }

    /** As {@link #put}, for the entry at {@code offset}. Returns the previous result of {@link #getLastOffset}. */
    long putEntry(long account, long value, long offset) {
        LongTable target = allocateTable();
        long previousBytes = target.getHeapBytes();
        long previousSize = target.size();
        long previousTag = target.putTagged(account, value, offset + 1);
        reportGrowth(target, previousBytes);
        return toLastOffset(previousTag, target.size() == previousSize);
    }

    /** Returns the offset of the account's last entry, as {@link RecordLink#previousOffset} has it. */
    long getLastOffset(long account) {
        return toLastOffset(table == null ? 0 : table.getTag(account), containsKey(account));
    }

    long size() {
        return table == null ? 0 : table.size();
    }

    void prefetch(long[] accounts, int count) {
        if (table != null) {
            table.prefetch(accounts, count);
        }
    }

    long getContentHash() {
        return table == null ? 0 : table.getContentHash();
    }

    /** Writes the table, even if it is empty. */
    Snapshot snapshot() {
        return (table == null ? new LongTable() : table).snapshot();
    }

    /** Reads a {@link #snapshot} into this empty table. */
    void restore(DataInput input) throws IOException {
        LongTable restored = hasEntries ? LongTable.restoreTagged(input) : LongTable.restore(input);
        if (restored.size() > 0) {
            setTable(restored);
        }
    }

    /** An account that exists without a tag was last changed under machine version 1. */
    private static long toLastOffset(long tag, boolean exists) {
        return tag == 0 && exists ? RecordLink.UNKNOWN : tag - 1;
    }

    private void reportGrowth(LongTable target, long previousBytes) {
        if (target.getHeapBytes() != previousBytes) {
            growthListener.accept(target.getHeapBytes() - previousBytes);
        }
    }

    private LongTable allocateTable() {
        return table == null ? setTable(hasEntries ? LongTable.createTagged() : new LongTable()) : table;
    }

    private LongTable setTable(LongTable newTable) {
        table = newTable;
        growthListener.accept(newTable.getHeapBytes());
        return newTable;
    }
}
