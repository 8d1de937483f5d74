package io.fencelog.ledger;

/** Applies deposits. */
final class DepositRules {
    private final LedgerState state;
    private final ResultWriter results = new ResultWriter();

    DepositRules(LedgerState state) {
        this.state = state;
    }

    byte[] applyDeposit(long account, long amount) {
        if (!state.tryCredit(account, amount)) {
            return results.encode(LedgerStatus.OVERFLOW);
        }
        state.internalAccounts.debitExternal(amount);
        return results.encode(LedgerStatus.OK);
    }
}
