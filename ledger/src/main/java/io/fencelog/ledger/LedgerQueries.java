package io.fencelog.ledger;

import io.fencelog.api.Limits;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/** Answers each {@link LedgerQuery}. */
final class LedgerQueries {
    private final LedgerState state;
    private final CreditRules creditRules;

    LedgerQueries(LedgerState state, CreditRules creditRules) {
        this.state = state;
        this.creditRules = creditRules;
    }

    byte[] answerQuery(byte[] query) {
        Limits.checkRange("query length", query.length, 1, Limits.MAX_PAYLOAD_BYTES);
        Limits.checkRange("query type", query[0], LedgerQuery.BALANCES, LedgerQuery.LAST_OFFSET);
        return switch (query[0]) {
            case LedgerQuery.BALANCES -> encodeBalances(LedgerQuery.decodeAccounts(query));
            case LedgerQuery.CREDIT_STATUS -> {
                ByteBuffer input = openFields("status", query, LedgerQuery.CREDIT_STATUS_BYTES);
                yield creditRules
                        .encodeCreditStatus(input.getInt(), input.getLong())
                        .clone();
            }
            case LedgerQuery.ACCOUNT, LedgerQuery.LAST_OFFSET -> encodeAccount(query);
            case LedgerQuery.CURRENCY_TOTALS ->
                getCurrencyTotals(openFields("currencies", query, LedgerQuery.CURRENCY_TOTALS_BYTES)
                                .getInt())
                        .encode();
            default -> encodeTotals(query);
        };
    }

    private static ByteBuffer openFields(String queryName, byte[] query, int expectedLength) {
        Limits.checkRange(queryName + " query length", query.length, expectedLength, expectedLength);
        return OperationLayout.wrap(query).position(1);
    }

    private byte[] encodeBalances(long[] accounts) {
        byte[] answer = new byte[accounts.length * Long.BYTES];
        ByteBuffer output = OperationLayout.wrap(answer);
        for (long account : accounts) {
            state.checkLocalAccount(account);
            output.putLong(state.books.unnamed.balances.get(account));
        }
        return answer;
    }

    private byte[] encodeTotals(byte[] query) {
        Limits.checkRange("totals query length", query.length, 1, 1);
        return query[0] == LedgerQuery.TOTALS
                ? getTotals().encode()
                : (state.credits == null ? new CreditAccounts(state.shardCount) : state.credits)
                        .encodeTotals(getTotals());
    }

    private LedgerTotals getTotals() {
        return state.internalAccounts.getTotals(state.books.unnamed.balances.size());
    }

    private byte[] encodeAccount(byte[] query) {
        ByteBuffer input = openFields("account", query, LedgerQuery.ACCOUNT_BYTES);
        long account = input.getLong();
        long currency = input.getLong();
        state.checkLocalAccount(account);
        Currencies.decodeName(currency);
        Book book = state.books.findBook(currency);
        if (query[0] == LedgerQuery.LAST_OFFSET) {
            return OperationLayout.wrap(new byte[Long.BYTES])
                    .putLong(book.balances.getLastOffset(account))
                    .array();
        }
        return new AccountState(
                        book.balances.get(account),
                        book.heldAmounts.get(account),
                        book.getAvailable(account),
                        book.getOverdraftLimit(account),
                        state.books.isFrozen(book, account))
                .encode();
    }

    private CurrencyTotals.Page getCurrencyTotals(int firstIndex) {
        Limits.checkRange("firstIndex", firstIndex, 0, Integer.MAX_VALUE);
        LedgerTotals totals = getTotals();
        return new CurrencyTotals.Page(
                totals.countCredits(),
                state.books.getAll().stream()
                        .skip(firstIndex)
                        .limit(CurrencyTotals.Page.MAX_CURRENCIES)
                        .map(book -> new CurrencyTotals(
                                Currencies.decodeName(book.currency),
                                book.balances.size(),
                                getSum(book, Book.BALANCE_SUM, totals.balanceSum()),
                                getSum(book, Book.EXTERNAL, totals.externalBalance()),
                                getSum(book, Book.CLEARING, totals.getClearingBalance())))
                        .toList());
    }

    /** The unnamed currency has what the others leave of {@code total}. */
    private BigInteger getSum(Book book, int sumIndex, BigInteger total) {
        return book.currency == Currencies.UNNAMED
                ? state.books.getAll().stream()
                        .map(other -> other.getSum(sumIndex))
                        .reduce(total, BigInteger::subtract)
                : book.getSum(sumIndex);
    }
}
