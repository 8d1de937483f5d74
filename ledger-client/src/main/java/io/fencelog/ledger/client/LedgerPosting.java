package io.fencelog.ledger.client;

import io.fencelog.client.BatchRecord;
import io.fencelog.ledger.LedgerOperation;

/** An operation for {@link LedgerClient#prepareBatch}. */
public final class LedgerPosting {
    private static final byte[] NO_MEMO = {};

    private final LedgerOperation operation;
    private final byte[] memo;

    private LedgerPosting(LedgerOperation operation, byte[] memo) {
        this.operation = operation;
        this.memo = memo;
    }

    public static LedgerPosting of(LedgerOperation operation) {
        LedgerRecords.checkSessionOperation(operation);
        return new LedgerPosting(operation, NO_MEMO);
    }

    public static LedgerPosting ofDeposit(long account, long amount) {
        return new LedgerPosting(new LedgerOperation.Deposit(account, amount), NO_MEMO);
    }

    public static LedgerPosting ofTransfer(long debitAccount, long creditAccount, long amount) {
        return new LedgerPosting(new LedgerOperation.Transfer(debitAccount, creditAccount, amount), NO_MEMO);
    }

    /** Returns this posting with bytes that the log stores and the ledger ignores. */
    public LedgerPosting withMemo(byte[] newMemo) {
        return new LedgerPosting(operation, newMemo.clone());
    }

    BatchRecord toRecord() {
        return new BatchRecord(operation.getKey(), operation.encode(memo));
    }
}
