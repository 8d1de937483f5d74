package io.fencelog.checker.history;

import java.util.List;

/**
 * The contents of a ledger record.
 *
 * @param account the account whose shard has the record
 * @param counterparty the first credited account of a transfer, the source shard of a credit, the timeout of a hold in
 *     milliseconds, or 1 to freeze and 0 to unfreeze
 * @param amount the total, or an overdraft limit
 * @param pairNumber the number that a credit carries, otherwise 0
 * @param checksum of the record's key and whole payload
 */
public record Operation(
        Kind kind, long account, long counterparty, long amount, long pairNumber, int checksum, Details details) {
    /** In place of a setting that keeps its value. */
    public static final long UNCHANGED = -1;

    /** Creates an operation with at most one leg in the unnamed currency. */
    public Operation(Kind kind, long account, long counterparty, long amount, long pairNumber, int checksum) {
        this(kind, account, counterparty, amount, pairNumber, checksum, Details.NONE);
    }

    /** Returns the legs of a transfer or a capture, and none for any other kind. */
    public List<Leg> getLegs() {
        return (kind == Kind.TRANSFER || kind == Kind.CAPTURE) && details.legs().isEmpty()
                ? List.of(new Leg(counterparty, amount))
                : details.legs();
    }

    /** The ledger's operations, and a payload that is none of them. */
    public enum Kind {
        DEPOSIT,
        TRANSFER,
        /** A credit that the cluster delivered. */
        CREDIT,
        MALFORMED,
        /** A credit that a client appended, which must move no money. */
        CLIENT_CREDIT,
        WITHDRAWAL,
        SETTINGS,
        HOLD,
        CAPTURE,
        VOID
    }

    /** One payee of a transfer. */
    public record Leg(long account, long amount) {}

    /**
     * What most operations lack.
     *
     * @param currency empty for the unnamed one
     * @param legs empty unless there are several
     * @param holdId identifies the hold that the operation places or names, or is 0
     */
    public record Details(String currency, List<Leg> legs, long holdId) {
        public static final Details NONE = new Details("", List.of());

        public Details(String currency, List<Leg> legs) {
            this(currency, legs, 0);
        }
    }
}
