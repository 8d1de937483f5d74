package io.fencelog.ledger;

/** What an administrator's own records show about a disputed credit. It counts only if the retained records do not decide. */
public enum CreditDecision {
    NONE,
    PAID,
    UNPAID
}
