package io.fencelog.ledger.client;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;

/** A transfer's debit is posted and its credit may not be. The cluster will pay it; sending the transfer again would pay twice. */
public final class CreditPendingException extends FencelogException {
    private static final long serialVersionUID = 1;

    private final transient LedgerOutcome.Posted transfer;

    CreditPendingException(LedgerOutcome.Posted transfer, Throwable cause) {
        super(
                cause instanceof FencelogException refusal ? refusal.getCode() : ErrorCode.UNAVAILABLE,
                "transfer requestId=%s is debited and must not be sent again; its credit is pending: %s"
                        .formatted(transfer.requestId(), cause.getMessage()),
                cause);
        this.transfer = transfer;
    }

    /** Returns the argument for another {@link LedgerClient#postCredit}. */
    public LedgerOutcome.Posted getTransfer() {
        return transfer;
    }
}
