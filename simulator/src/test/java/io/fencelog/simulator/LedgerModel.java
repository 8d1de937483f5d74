package io.fencelog.simulator;

import io.fencelog.api.LogRecord;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import io.fencelog.ledger.AccountState;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerQuery;
import io.fencelog.ledger.LedgerResult;
import io.fencelog.ledger.LedgerStatus;
import io.fencelog.ledger.LedgerTotals;
import io.fencelog.ledger.Leg;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Request;
import io.fencelog.replica.state.ShardState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The accounts of one shard after each record, computed without the production ledger. */
final class LedgerModel {
    static final int ACCOUNTS_PER_SHARD = 4;

    /** The currencies that simulations use. Null is the unnamed one. */
    static final List<@Nullable String> CURRENCIES = Arrays.asList(null, "EUR", "JPY");

    private final long[] accounts;
    private final Map<AccountKey, Account> accountsByKey = new HashMap<>();
    private final HoldModel holds = new HoldModel();

    /** By end offset: the balances of {@link #accounts} in the unnamed currency. */
    private final List<long[]> balanceHistory = new ArrayList<>();

    private final int shard;
    private final int shardCount;
    private final Map<Integer, List<OwedCredit>> owedCreditsByDestination = new HashMap<>();
    private final Map<Integer, List<LedgerOperation.Credit>> paidCreditsBySource = new HashMap<>();
    private final Set<LedgerOperation.Credit> postedMissingCredits = new HashSet<>();

    /** Before this offset, a credit that a client appends moves money, as in the previous release. */
    private long upgradeOffset = Long.MAX_VALUE;

    private long depositedAmount;
    private long sentToOtherShardsAmount;

    /** The credit that the transfer at {@code transferOffset} needs. */
    record OwedCredit(long transferOffset, LedgerOperation.Credit credit) {}

    private record AccountKey(long account, @Nullable String currency) {}

    private static final class Account {
        long balance;
        long overdraftLimit;
        boolean frozen;
    }

    LedgerModel(int shard, int shardCount) {
        this.shard = shard;
        this.shardCount = shardCount;
        accounts = shard == ClusterMetadata.METADATA_SHARD ? new long[0] : findAccounts(shard, shardCount);
        balanceHistory.add(new long[accounts.length]);
    }

    /** Returns the accounts that simulations use on {@code shard}, in ascending order. */
    static long[] findAccounts(int shard, int shardCount) {
        return LongStream.iterate(0, account -> account + 1)
                .filter(account -> Accounts.getShard(account, shardCount) == shard)
                .limit(ACCOUNTS_PER_SHARD)
                .toArray();
    }

    long getAccount(int index) {
        return accounts[index];
    }

    long getBalance(long account, @Nullable String currency) {
        return findAccount(account, currency).balance;
    }

    /** Returns the credits of the posted transfers to {@code destination}, in pair number order. */
    List<OwedCredit> getOwedCredits(int destination) {
        return owedCreditsByDestination.computeIfAbsent(destination, unused -> new ArrayList<>());
    }

    List<LedgerOperation.Credit> getPaidCredits(int source) {
        return paidCreditsBySource.computeIfAbsent(source, unused -> new ArrayList<>());
    }

    void refuseClientCreditsFrom(long offset) {
        upgradeOffset = offset;
    }

    Request createBalanceQuery() {
        return new Request.Query(LedgerQuery.encodeBalances(accounts));
    }

    /** Applies a committed record, and checks its result. */
    void applyRecord(LogRecord record) {
        LedgerResult actual = LedgerResult.decode(record.result());
        LedgerOperation operation = LedgerOperation.decode(record.payload());
        boolean isExpected;
        Object expected;
        if (operation instanceof LedgerOperation.Credit credit) {
            boolean posted = applyCredit(record, credit);
            isExpected = actual.isPosted() == posted;
            expected = "posted=" + posted;
        } else {
            LedgerStatus status = applyOperation(record, operation);
            isExpected = actual.status() == status;
            expected = status;
        }
        if (!isExpected) {
            throw new Violation(
                    "ledger-result", "requestId=" + record.requestId() + " has " + actual + "; expected " + expected);
        }
        balanceHistory.add(Arrays.stream(accounts)
                .map(account -> findAccount(account, null).balance)
                .toArray());
    }

    /** Checks every account of a replica that has applied every record. */
    void checkAccounts(ShardState state) {
        // An entry such as a hash check advances the time without releasing a hold.
        long releasedThroughMillis = Math.min(state.getTimestampMillis(), state.getMachineDeadlineMillis() - 1);
        for (long number : accounts) {
            for (String currency : CURRENCIES) {
                Account account = findAccount(number, currency);
                long held = holds.getHeldAmount(number, currency, releasedThroughMillis);
                AccountState expected = new AccountState(
                        account.balance,
                        held,
                        account.balance - held + account.overdraftLimit,
                        account.overdraftLimit,
                        isFrozen(number, currency));
                AccountState actual = AccountState.decode(state.query(LedgerQuery.encodeAccount(number, currency)));
                if (!actual.equals(expected)) {
                    throw new Violation(
                            "ledger-account",
                            "account=%d in currency=%s is %s; expected %s"
                                    .formatted(number, currency, actual, expected));
                }
            }
        }
    }

    /** Checks that {@code balances} were current at some time since the shard had {@code fromEndOffset} records. */
    void checkBalances(long[] balances, long fromEndOffset) {
        if (balanceHistory.subList((int) fromEndOffset, balanceHistory.size()).stream()
                .noneMatch(expected -> Arrays.equals(expected, balances))) {
            throw new Violation(
                    "linearizable-read",
                    "balances=" + Arrays.toString(balances) + " match no state from endOffset=" + fromEndOffset
                            + " on");
        }
    }

    /** Checks the totals of a replica that has applied every record. */
    void checkTotals(LedgerTotals totals) {
        if (totals.getNetBalance().signum() != 0
                || totals.externalBalance().longValueExact() != -depositedAmount
                || totals.balanceSum().longValueExact() != depositedAmount - sentToOtherShardsAmount) {
            throw new Violation(
                    "money-conserved",
                    totals + " contradicts deposits of " + depositedAmount + " and net outgoing transfers of "
                            + sentToOtherShardsAmount);
        }
    }

    /** A retry of {@code post-missing} may log its credit again, which must then move no money. */
    boolean isFromPostMissing(RequestId id) {
        return MessageStream.of(id)
                .filter(stream -> stream.sourceShard() == shard)
                .isPresent();
    }

    private LedgerStatus applyOperation(LogRecord record, LedgerOperation operation) {
        if (operation instanceof LedgerOperation.Capture capture) {
            return applyCapture(record, capture);
        }
        if (operation instanceof LedgerOperation.VoidHold voidHold) {
            return applyVoid(record, voidHold);
        }
        if (operation instanceof LedgerOperation.Hold) {
            holds.checkNotVoided(record);
        }
        Account account = findAccount(operation.getKeyAccount(), operation.currency());
        if (operation instanceof LedgerOperation.Deposit) {
            account.balance += operation.amount();
            depositedAmount += operation.amount();
        } else if (operation instanceof LedgerOperation.AccountSettings settings) {
            account.overdraftLimit = Objects.requireNonNullElse(settings.overdraftLimit(), account.overdraftLimit);
            account.frozen = Objects.requireNonNullElse(settings.frozen(), account.frozen);
        } else if (isFrozen(operation.getKeyAccount(), operation.currency())) {
            return LedgerStatus.ACCOUNT_FROZEN;
        } else if (account.balance + account.overdraftLimit
                < operation.amount()
                        + holds.getHeldAmount(
                                operation.getKeyAccount(), operation.currency(), record.timestampMillis())) {
            return LedgerStatus.INSUFFICIENT_FUNDS;
        } else if (operation instanceof LedgerOperation.Hold hold) {
            holds.addHold(record, hold);
        } else if (operation instanceof LedgerOperation.Payment payment) {
            postLegs(record.offset(), payment);
        } else {
            account.balance -= operation.amount();
            depositedAmount -= operation.amount();
        }
        return LedgerStatus.OK;
    }

    private LedgerStatus applyCapture(LogRecord record, LedgerOperation.Capture capture) {
        LedgerOperation.Hold hold = holds.findOpenHold(record, capture.holdKey());
        if (hold == null || !Objects.equals(hold.currency(), capture.currency())) {
            return LedgerStatus.HOLD_NOT_FOUND;
        }
        if (isFrozen(hold.account(), hold.currency())) {
            return LedgerStatus.ACCOUNT_FROZEN;
        }
        if (capture.amount() > hold.amount()) {
            return LedgerStatus.EXCEEDS_HOLD;
        }
        holds.endHold(record, capture.holdKey());
        postLegs(record.offset(), capture);
        return LedgerStatus.OK;
    }

    private LedgerStatus applyVoid(LogRecord record, LedgerOperation.VoidHold voidHold) {
        holds.addVoid(record, voidHold.holdKey());
        LedgerOperation.Hold hold = holds.findOpenHold(record, voidHold.holdKey());
        if (hold == null || (voidHold.currency() != null && !voidHold.currency().equals(hold.currency()))) {
            return LedgerStatus.HOLD_NOT_FOUND;
        }
        holds.endHold(record, voidHold.holdKey());
        return LedgerStatus.OK;
    }

    private void postLegs(long offset, LedgerOperation.Payment payment) {
        for (Leg leg : payment.legs()) {
            findAccount(payment.debitAccount(), payment.currency()).balance -= leg.amount();
            int destination = Accounts.getShard(leg.creditAccount(), shardCount);
            if (destination == shard) {
                findAccount(leg.creditAccount(), payment.currency()).balance += leg.amount();
            } else {
                sentToOtherShardsAmount += leg.amount();
                List<OwedCredit> owed = getOwedCredits(destination);
                owed.add(new OwedCredit(
                        offset,
                        new LedgerOperation.Credit(
                                shard, owed.size() + 1L, leg.creditAccount(), leg.amount(), payment.currency())));
            }
        }
    }

    private boolean applyCredit(LogRecord record, LedgerOperation.Credit credit) {
        boolean posted = isPayable(record, credit);
        if (posted) {
            getPaidCredits(credit.sourceShard()).add(credit);
            findAccount(credit.account(), credit.currency()).balance += credit.amount();
            sentToOtherShardsAmount -= credit.amount();
        }
        return posted;
    }

    private Account findAccount(long account, @Nullable String currency) {
        return accountsByKey.computeIfAbsent(new AccountKey(account, currency), unused -> new Account());
    }

    private boolean isFrozen(long account, @Nullable String currency) {
        return findAccount(account, currency).frozen || findAccount(account, null).frozen;
    }

    private boolean isPayable(LogRecord record, LedgerOperation.Credit credit) {
        return record.offset() < upgradeOffset
                ? credit.pairNumber() == getPaidCredits(credit.sourceShard()).size() + 1
                : MessageStream.of(record.requestId()).isPresent()
                        && (!isFromPostMissing(record.requestId()) || postedMissingCredits.add(credit));
    }
}
