package io.fencelog.ledger.client;

import io.fencelog.ledger.StatementEntry;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One page of the entries of an account in one currency. If both {@code nextBefore} and {@code historyCut} are null, the page ends with
 * the first entry that the balance ever had.
 *
 * @param entries newest first
 * @param nextBefore the {@code before} of the next page, or null if this is the last
 * @param historyCut why the entries before these cannot be read
 */
public record Statement(
        long account,
        @Nullable String currency,
        List<StatementEntry> entries,
        @Nullable Long nextBefore,
        @Nullable HistoryCut historyCut) {
    /** The {@code before} of the first page. */
    public static final long NEWEST = Long.MAX_VALUE;

    public static final int DEFAULT_LIMIT = 50;
    public static final int MAX_LIMIT = 1000;

    public enum HistoryCut {
        /** The previous entry's record is trimmed, and in no archive. */
        TRIM,
        /** The balance was last changed by a release before 0.6.0, whose records have no links. */
        UPGRADE,
        /** The previous entry's record was lost and abandoned. */
        LOSS;

        /** Returns the name in lower case, as HTTP and the command line show it. */
        public String getText() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
