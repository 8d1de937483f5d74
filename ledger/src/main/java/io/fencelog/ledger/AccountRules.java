package io.fencelog.ledger;

import io.fencelog.api.RecordView;

/** Applies the operations on a single account: deposits, withdrawals and settings. */
final class AccountRules {
    private final LedgerState state;
    private final CreditRules creditRules;

    AccountRules(LedgerState state, CreditRules creditRules) {
        this.state = state;
        this.creditRules = creditRules;
    }

    LedgerStatus applyDeposit(RecordView record, long currency, long account, long amount) {
        Book book = state.books.openBook(currency);
        if (!state.tryCredit(record, book, account, amount)) {
            return LedgerStatus.OVERFLOW;
        }
        state.debitExternal(book, amount);
        return LedgerStatus.OK;
    }

    LedgerStatus applyWithdrawal(RecordView record, long currency, long account, long amount) {
        Book book = state.books.findBook(currency);
        LedgerStatus refusal = state.books.findDebitRefusal(book, account, amount);
        if (refusal != null) {
            return refusal;
        }
        state.changeBalance(record, book, account, -amount);
        state.debitExternal(book, -amount);
        creditRules.payHeldCredits(record, book, account);
        return LedgerStatus.OK;
    }

    /** {@code overdraftLimit} and {@code frozen} may be {@link OperationLayout#UNCHANGED}. */
    LedgerStatus applySettings(long currency, long account, long overdraftLimit, byte frozen) {
        Book book = state.books.openBook(currency);
        book.setSettings(
                account,
                overdraftLimit == OperationLayout.UNCHANGED ? book.getOverdraftLimit(account) : overdraftLimit,
                frozen == OperationLayout.UNCHANGED ? book.isFrozen(account) : frozen == 1);
        return LedgerStatus.OK;
    }
}
