package io.fencelog.ledger.client;

import io.fencelog.api.LogRecord;
import io.fencelog.api.RequestId;
import io.fencelog.ledger.CreditOrigin;
import io.fencelog.ledger.LedgerOperation;
import org.jspecify.annotations.Nullable;

/**
 * A credit whose transfer the payer's shard has lost with its history: the payee is paid, and the payer is not debited.
 *
 * @param requestId that of the credit's record
 * @param transferOffset that of the transfer in the lost history, which orders the transfers of a payer
 * @param transferRequestId null for a credit of release 0.4.0
 * @param currency null for the unnamed one
 * @param idempotencyKey see {@link CreditOrigin}, also for {@code holdKey}
 */
public record OrphanedCredit(
        RequestId requestId,
        long debitAccount,
        long creditAccount,
        long amount,
        long transferOffset,
        @Nullable RequestId transferRequestId,
        @Nullable String currency,
        int legIndex,
        int legCount,
        @Nullable String idempotencyKey,
        @Nullable String holdKey) {
    /** Creates the orphan of a transfer with one leg in the unnamed currency. */
    public OrphanedCredit(
            RequestId requestId,
            long debitAccount,
            long creditAccount,
            long amount,
            long transferOffset,
            @Nullable RequestId transferRequestId) {
        this(requestId, debitAccount, creditAccount, amount, transferOffset, transferRequestId, null, 0, 1, null, null);
    }

    static OrphanedCredit of(LogRecord record) {
        LedgerOperation credit = LedgerOperation.decode(record.payload());
        CreditOrigin origin = CreditOrigin.of(record).orElseThrow();
        return new OrphanedCredit(
                record.requestId(),
                origin.debitAccount(),
                credit.getKeyAccount(),
                credit.amount(),
                origin.transferOffset(),
                origin.transferRequestId(),
                credit.currency(),
                origin.legIndex(),
                origin.legCount(),
                origin.idempotencyKey(),
                origin.holdKey());
    }
}
