package io.fencelog.ledger;

import io.fencelog.api.Limits;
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
        Limits.checkRange("query type", query[0], LedgerQuery.BALANCES, LedgerQuery.CREDIT_STATUS);
        if (query[0] == LedgerQuery.CREDIT_STATUS) {
            Limits.checkRange(
                    "status query length",
                    query.length,
                    LedgerQuery.CREDIT_STATUS_BYTES,
                    LedgerQuery.CREDIT_STATUS_BYTES);
            ByteBuffer input = OperationLayout.wrap(query).position(1);
            return creditRules
                    .encodeCreditStatus(input.getInt(), input.getLong())
                    .clone();
        }
        if (query[0] != LedgerQuery.BALANCES) {
            Limits.checkRange("totals query length", query.length, 1, 1);
            LedgerTotals totals = state.internalAccounts.getTotals(state.balances.size());
            return query[0] == LedgerQuery.TOTALS
                    ? totals.encode()
                    : (state.credits == null ? new CreditAccounts(state.shardCount) : state.credits)
                            .encodeTotals(totals);
        }
        long[] accounts = LedgerQuery.decodeAccounts(query);
        byte[] answer = new byte[accounts.length * Long.BYTES];
        ByteBuffer output = OperationLayout.wrap(answer);
        for (long account : accounts) {
            state.checkLocalAccount(account);
            output.putLong(state.balances.get(account));
        }
        return answer;
    }
}
