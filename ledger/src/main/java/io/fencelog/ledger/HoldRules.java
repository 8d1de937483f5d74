package io.fencelog.ledger;

import io.fencelog.api.Limits;
import io.fencelog.api.RecordView;
import io.fencelog.api.RequestId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies holds, captures and voids, and expires holds.
 *
 * <p>Invariants: the held amount of a balance is the sum of its rows in {@link OpenHolds}; and a hold ends once, because whatever
 * ends it removes its row, and its idempotency key never commits again.
 */
final class HoldRules {
    /** Bounds the time that expiry adds to one entry. */
    private static final int MAX_RELEASES_PER_DEADLINE = 128;

    /** More than one, so that expired holds are released faster than new ones arrive, however large the entries are. */
    private static final int MAX_RELEASES_PER_HOLD = 2;

    private final LedgerState state;
    private final PaymentRules paymentRules;
    private final ResultWriter results;

    /** The encoded request ID of the hold that is being placed or found. */
    private final byte[] holdId = new byte[RequestId.MAX_ENCODED_BYTES];

    private final byte[] idempotencyKey = new byte[Limits.MAX_IDEMPOTENCY_KEY_LENGTH];

    HoldRules(LedgerState state, PaymentRules paymentRules, ResultWriter results) {
        this.state = state;
        this.paymentRules = paymentRules;
        this.results = results;
    }

    LedgerStatus applyHold(RecordView record, long currency, long account, long amount) {
        if (record.encodeIdempotencyKey(idempotencyKey, 0) == 0) {
            return LedgerStatus.MALFORMED;
        }
        releaseExpiredHolds(MAX_RELEASES_PER_HOLD);
        record.encodeRequestId(holdId, 0);
        long row = findRow();
        if (row != OpenHolds.NONE) {
            // An operator has abandoned the key of an open hold, and this record repeats it.
            return getHolds().getCurrency(row) == currency && getHolds().getAmount(row) == amount
                    ? LedgerStatus.OK
                    : LedgerStatus.MALFORMED;
        }
        Book book = state.books.findBook(currency);
        LedgerStatus refusal = state.books.findDebitRefusal(book, account, amount);
        if (refusal != null) {
            return refusal;
        }
        long heldAmount = book.heldAmounts.get(account);
        if (amount > Long.MAX_VALUE - heldAmount) {
            return LedgerStatus.OVERFLOW;
        }
        if (state.holds == null) {
            state.holds = new OpenHolds();
        }
        long timeoutMillis = OperationLayout.getTimeoutMillis(record.getArray(), record.getPayloadIndex());
        state.holds.addHold(
                getEpoch(), getSequence(), account, currency, amount, record.getTimestampMillis() + timeoutMillis);
        book.heldAmounts.put(account, heldAmount + amount);
        return LedgerStatus.OK;
    }

    /** A refused capture leaves its hold open. */
    byte[] applyCapture(RecordView record, long currency, long account) {
        long row = findNamedRow(record);
        LedgerStatus refusal = findRefusal(record, row);
        if (refusal != null) {
            return results.encode(refusal);
        }
        byte[] result = paymentRules.postLegs(record, state.books.findBook(currency), account);
        if (result[0] == LedgerStatus.OK.getCode()) {
            releaseHold(row);
        }
        return result;
    }

    LedgerStatus applyVoid(RecordView record) {
        long row = findNamedRow(record);
        LedgerStatus refusal = findRefusal(record, row);
        if (refusal != null) {
            return refusal;
        }
        releaseHold(row);
        return LedgerStatus.OK;
    }

    /** Returns why the capture or void in {@code record} cannot end its hold, or null. */
    @Nullable
    LedgerStatus findRefusal(RecordView record) {
        return findRefusal(record, findNamedRow(record));
    }

    void expireHolds(long timestampMillis) {
        getHolds().advanceClock(timestampMillis);
        releaseExpiredHolds(MAX_RELEASES_PER_DEADLINE);
    }

    /** Returns whether a hold of {@code account} needs memory that no earlier hold has left. */
    boolean growsState(Book book, long account) {
        return state.holds == null || !state.holds.hasFreeRow() || !book.heldAmounts.containsKey(account);
    }

    private @Nullable LedgerStatus findRefusal(RecordView record, long row) {
        byte[] array = record.getArray();
        int index = record.getPayloadIndex();
        long account = OperationLayout.getAccount(array, index);
        if (!Accounts.hasKey(record, account)) {
            // The ID of a hold depends on the record key, so this record could name the hold of another account.
            return LedgerStatus.MALFORMED;
        }
        long currency = OperationLayout.getCurrency(array, index);
        boolean isVoid = array[index] == OperationLayout.VOID;
        if (row == OpenHolds.NONE
                || (getHolds().getCurrency(row) != currency && !(isVoid && currency == Currencies.UNNAMED))) {
            return LedgerStatus.HOLD_NOT_FOUND;
        }
        if (isVoid) {
            return null;
        }
        if (state.books.isFrozen(state.books.findBook(currency), account)) {
            return LedgerStatus.ACCOUNT_FROZEN;
        }
        return OperationLayout.getAmount(array, index) > getHolds().getAmount(row) ? LedgerStatus.EXCEEDS_HOLD : null;
    }

    private long findNamedRow(RecordView record) {
        record.encodeRequestId(OperationLayout.decodeHoldKey(record.getArray(), record.getPayloadIndex()), holdId, 0);
        return findRow();
    }

    private long findRow() {
        return state.holds == null ? OpenHolds.NONE : state.holds.findRow(getEpoch(), getSequence());
    }

    private void releaseExpiredHolds(int maxCount) {
        for (int count = 0; count < maxCount && state.holds != null; count++) {
            long row = state.holds.findExpiredRow();
            if (row == OpenHolds.NONE) {
                return;
            }
            releaseHold(row);
        }
    }

    private void releaseHold(long row) {
        OpenHolds holds = getHolds();
        AccountTable heldAmounts = state.books.findBook(holds.getCurrency(row)).heldAmounts;
        long account = holds.getAccount(row);
        heldAmounts.put(account, heldAmounts.get(account) - holds.getAmount(row));
        holds.removeHold(row);
    }

    private OpenHolds getHolds() {
        return Objects.requireNonNull(state.holds, "the shard has had no hold");
    }

    private long getEpoch() {
        return OperationLayout.getLong(holdId, 0);
    }

    private long getSequence() {
        return OperationLayout.getLong(holdId, Long.BYTES);
    }
}
