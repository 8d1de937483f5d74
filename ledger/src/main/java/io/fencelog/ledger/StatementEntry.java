package io.fencelog.ledger;

import io.fencelog.api.LogRecord;
import io.fencelog.api.RecordLink;
import io.fencelog.api.RequestId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One change of a balance.
 *
 * @param offset that of its record in the account's shard. The entries of one record share it
 * @param operation {@code deposit}, {@code withdrawal}, {@code transfer} or {@code capture}; {@code credit} for a received leg of either
 *     of the last two; {@code held_credits} for the credits that the debit at the same offset has made room for
 * @param amount negative for a debit
 * @param debitAccount the payer of a credit, if its record names one
 * @param legs the payees of a transfer or a capture
 * @param requestId that of the payment, also for its credit
 * @param idempotencyKey that of the payment, also for its credit
 * @param holdKey null unless the payment is a capture
 */
public record StatementEntry(
        long offset,
        long timestampMillis,
        String operation,
        long amount,
        long balanceAfter,
        @Nullable Long debitAccount,
        List<Leg> legs,
        @Nullable RequestId requestId,
        @Nullable String idempotencyKey,
        @Nullable String holdKey) {
    /** The part of a payload that {@link #decodeEntries} needs. */
    public static final int MAX_PAYLOAD_BYTES = CreditMessage.MAX_BYTES;

    /**
     * Returns the entries of one balance in {@code record}, oldest first. The credit of a plain transfer lacks its {@code idempotencyKey}.
     *
     * @param links those with {@code account} as their chain ID, or else the primary ones
     */
    public static List<StatementEntry> decodeEntries(
            long account, @Nullable String currency, LogRecord record, List<RecordLink> links) {
        if (links.isEmpty()) {
            return List.of();
        }
        LedgerOperation operation = LedgerOperation.decode(record.payload());
        boolean isPayee = links.get(0).chainId() == account;
        if (!Objects.equals(currency, operation.currency()) || !(isPayee || operation.getKeyAccount() == account)) {
            return List.of();
        }
        List<StatementEntry> entries = new ArrayList<>();
        if (isPayee) {
            for (Leg leg : ((LedgerOperation.Payment) operation).legs()) {
                if (leg.creditAccount() == account) {
                    entries.add(create(record, operation, leg, links.get(entries.size())));
                }
            }
            return entries;
        }
        entries.add(create(record, operation, null, links.get(0)));
        for (int index = 1; index < links.size(); index++) {
            long balance = links.get(index).value();
            long amount = balance - links.get(index - 1).value();
            entries.add(new StatementEntry(
                    record.offset(),
                    record.timestampMillis(),
                    "held_credits",
                    amount,
                    balance,
                    null,
                    List.of(),
                    null,
                    null,
                    null));
        }
        return entries;
    }

    /** Returns a copy with {@code key} as its {@code idempotencyKey}. */
    public StatementEntry withIdempotencyKey(String key) {
        return new StatementEntry(
                offset, timestampMillis, operation, amount, balanceAfter, debitAccount, legs, requestId, key, holdKey);
    }

    /** Returns the entry of the payee of {@code receivedLeg}, or of the operation's own account if that is null. */
    private static StatementEntry create(
            LogRecord record, LedgerOperation operation, @Nullable Leg receivedLeg, RecordLink link) {
        String name = operation.getName();
        long amount = operation instanceof LedgerOperation.Withdrawal ? -operation.amount() : operation.amount();
        Long debitAccount = null;
        List<Leg> legs = List.of();
        RequestId requestId = record.requestId();
        String idempotencyKey = record.idempotencyKey();
        String holdKey = operation instanceof LedgerOperation.Capture capture ? capture.holdKey() : null;
        if (receivedLeg != null) {
            name = "credit";
            amount = receivedLeg.amount();
            debitAccount = operation.getKeyAccount();
        } else if (operation instanceof LedgerOperation.Payment payment) {
            legs = payment.legs();
            amount = -legs.stream()
                    .filter(leg -> leg.creditAccount() != payment.debitAccount())
                    .mapToLong(Leg::amount)
                    .sum();
        } else if (operation instanceof LedgerOperation.Credit) {
            CreditOrigin origin = CreditOrigin.of(record).orElse(null);
            debitAccount = origin == null ? null : origin.debitAccount();
            requestId = origin == null ? null : origin.transferRequestId();
            idempotencyKey = origin == null ? null : origin.idempotencyKey();
            holdKey = origin == null ? null : origin.holdKey();
        }
        return new StatementEntry(
                record.offset(),
                record.timestampMillis(),
                name,
                amount,
                link.value(),
                debitAccount,
                legs,
                requestId,
                idempotencyKey,
                holdKey);
    }
}
