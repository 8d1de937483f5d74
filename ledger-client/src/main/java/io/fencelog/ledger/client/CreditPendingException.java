package io.fencelog.ledger.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.ledger.LedgerOperation;

/**
 * A transfer was posted and its payee may lack the money. The cluster pays a delayed or held credit, and an administrator a
 * missing one; a new request would pay twice. With {@link ErrorCode#HISTORY_LOST}, a recovery may have discarded
 * this posting, and only a Resolve through a new client shows whether it has.
 */
public final class CreditPendingException extends FencelogException {
    private static final long serialVersionUID = 1;

    private final transient LedgerOutcome.Posted transfer;

    /** The cause for a held credit. */
    static final class HeldCreditException extends FencelogException {
        private static final long serialVersionUID = 1;

        HeldCreditException(LedgerOperation.Credit credit) {
            super(ErrorCode.UNAVAILABLE, credit + " would overflow its account, and is held until it fits");
        }
    }

    CreditPendingException(LedgerOutcome.Posted transfer, Throwable cause) {
        super(
                cause instanceof FencelogException refusal ? refusal.getCode() : ErrorCode.UNAVAILABLE,
                (LedgerRecords.hasCode(cause, ErrorCode.HISTORY_LOST)
                                ? "a recovery may have discarded this posting of transfer requestId=%s, so resolve it through a new client: %s"
                                : "transfer requestId=%s is debited and must not be sent again; its credit is pending: %s")
                        .formatted(transfer.requestId(), cause.getMessage()),
                cause);
        this.transfer = transfer;
    }

    /** Returns whether the credit would overflow the payee's account, so that only a debit of that account releases it. */
    public boolean isHeld() {
        return getCause() instanceof HeldCreditException;
    }

    /** Returns the argument for another {@link LedgerClient#postCredit}. */
    public LedgerOutcome.Posted getTransfer() {
        return transfer;
    }
}
