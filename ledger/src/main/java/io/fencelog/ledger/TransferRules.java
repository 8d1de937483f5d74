package io.fencelog.ledger;

import io.fencelog.api.RecordView;
import io.fencelog.api.ShardMessage;
import java.util.List;

/** Applies transfers, and creates their credits. */
final class TransferRules {
    private final LedgerState state;
    private final ResultWriter results = new ResultWriter();
    private final CreditMessage outgoingCredit = new CreditMessage();
    private final CreditRules creditRules;

    TransferRules(LedgerState state, CreditRules creditRules) {
        this.state = state;
        this.creditRules = creditRules;
    }

    byte[] applyTransfer(RecordView record, long debitAccount, long creditAccount, long amount) {
        if (creditAccount < 0) {
            return results.encode(LedgerStatus.MALFORMED);
        }
        long debitBalance = state.balances.get(debitAccount);
        if (debitBalance < amount) {
            return results.encode(LedgerStatus.INSUFFICIENT_FUNDS);
        }
        if (creditAccount == debitAccount) {
            return results.encode(LedgerStatus.OK);
        }
        int creditShard = Accounts.getShard(creditAccount, state.shardCount);
        if (creditShard == state.shard && !state.tryCredit(creditAccount, amount)) {
            return results.encode(LedgerStatus.OVERFLOW);
        }
        state.changeBalance(debitAccount, debitBalance, -amount);
        creditRules.payHeldCredits(debitAccount);
        if (creditShard == state.shard) {
            return results.encode(LedgerStatus.OK);
        }
        long pairNumber = state.internalAccounts.postOutgoing(creditShard, amount);
        if (state.credits != null) {
            state.credits.recordSent(creditShard, pairNumber, creditAccount, amount);
            outgoingCredit.setTransfer(record, state.shard, pairNumber);
            outgoingCredit.sendWithTotals(
                    record,
                    creditShard,
                    state.credits.getSentAmount(creditShard),
                    state.credits.getSentHash(creditShard));
        }
        return results.encode(LedgerStatus.OK, pairNumber);
    }

    void checkReplay(RecordView record) {
        if (!hasType(record, OperationLayout.TRANSFER)) {
            return;
        }
        long account = OperationLayout.getAccount(record.getArray(), record.getPayloadIndex());
        long amount = OperationLayout.getAmount(record.getArray(), record.getPayloadIndex());
        if (account >= 0 && state.balances.get(account) < amount) {
            throw new IllegalArgumentException("account=%d lacks amount=%d%s, then repeat this replay"
                    .formatted(
                            account,
                            amount,
                            state.credits != null && state.credits.hasMissingCredits()
                                    ? ", and shard=" + state.shard
                                            + " has missing credits; post those that `fencelog ledger audit` lists"
                                    : "; replay the request that funded it, which may have had no answer"));
        }
    }

    List<ShardMessage> createMessages(RecordView record, long pairNumber) {
        long creditAccount = hasType(record, OperationLayout.TRANSFER)
                ? OperationLayout.getCreditAccount(record.getArray(), record.getPayloadIndex())
                : -1;
        int creditShard = creditAccount < 0 ? state.shard : Accounts.getShard(creditAccount, state.shardCount);
        return creditShard == state.shard
                ? List.of()
                : List.of(CreditMessage.create(record, state.shard, creditShard, pairNumber));
    }

    private static boolean hasType(RecordView record, byte type) {
        return record.getPayloadLength() >= OperationLayout.getLength(type)
                && record.getArray()[record.getPayloadIndex()] == type;
    }
}
