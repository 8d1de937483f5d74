package io.fencelog.ledger;

import io.fencelog.api.StateMachine.Snapshot;
import io.fencelog.api.table.LongTable;
import java.io.DataInput;
import java.io.IOException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One value per account, which is 0 by default. Until its first write, the table takes no page, and a read costs no lookup. */
final class AccountTable {
    private final LongConsumer growthListener;
    private @Nullable LongTable table;

    /** {@code growthListener} receives each increase of the table's heap bytes. */
    AccountTable(LongConsumer growthListener) {
        this.growthListener = growthListener;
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
        if (target.getHeapBytes() != previousBytes) {
            growthListener.accept(target.getHeapBytes() - previousBytes);
        }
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
        LongTable restored = LongTable.restore(input);
        if (restored.size() > 0) {
            setTable(restored);
        }
    }

    private LongTable allocateTable() {
        return table == null ? setTable(new LongTable()) : table;
    }

    private LongTable setTable(LongTable newTable) {
        table = newTable;
        growthListener.accept(newTable.getHeapBytes());
        return newTable;
    }
}
