package io.fencelog.checker;

/** The promises that the checker verifies. */
public enum Promise {
    /** Every committed request is in the final log, at its offset and with the bytes that were sent. */
    DURABILITY,
    /** No request ID is applied twice, and no transfer under two request IDs. */
    AT_MOST_ONCE,
    /** Offsets follow each client's epochs and sequences, and real time. */
    ORDER,
    /** All verdicts on a request agree with each other and with the log. */
    FINAL_VERDICT,
    /** Results and final balances equal those of the ledger model, and each posted transfer is credited once. */
    LEDGER,
    /** Every balance read takes effect at one instant between its invocation and its reply. */
    LINEARIZABLE_READ,
    /** A subscriber receives the log's records with no gap or duplicate. */
    SUBSCRIPTION,
    /** Nothing is served without a majority. */
    MINORITY_REFUSAL,
    /** Writes resume within 5 s of a majority being connected. */
    WRITE_AVAILABILITY,
    /** A running node answers status within 1 s. */
    STATUS_AVAILABILITY
}
