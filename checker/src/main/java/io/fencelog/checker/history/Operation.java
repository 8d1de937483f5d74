package io.fencelog.checker.history;

/**
 * The contents of a ledger record.
 *
 * @param account the debited account of a transfer, otherwise the credited account
 * @param counterparty the credited account of a transfer, or the source shard of a credit
 * @param pairNumber the number that a credit carries, otherwise 0
 * @param checksum of the record's key and whole payload
 */
public record Operation(Kind kind, long account, long counterparty, long amount, long pairNumber, int checksum) {
    /** The ledger's operations, and a payload that is none of them. */
    public enum Kind {
        DEPOSIT,
        TRANSFER,
        /** A credit that the cluster delivered. */
        CREDIT,
        MALFORMED,
        /** A credit that a client appended, which must move no money. */
        CLIENT_CREDIT
    }
}
