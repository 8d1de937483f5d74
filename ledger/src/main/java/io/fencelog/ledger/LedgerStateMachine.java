package io.fencelog.ledger;

import io.fencelog.api.LogRecord;
import io.fencelog.api.MessageStream;
import io.fencelog.api.MigrationHooks;
import io.fencelog.api.RecordView;
import io.fencelog.api.RequestId;
import io.fencelog.api.ShardMessage;
import io.fencelog.api.StateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The {@code ledger} state machine: the balances of the accounts of one shard.
 *
 * <p>Invariants: no debit takes a balance below its overdraft limit; the balances of each currency, internal ones included,
 * sum to zero; and a refusal changes nothing, because an operation passes every check before its first write.
 *
 * <p>Until {@link #onMessagesEnabled}, the shard has the rules, hash and snapshot of releases before 0.4.0, in which clients
 * append the credits. From then on, only a message pays a payee. Machine version 1 has deposits, and transfers with one leg, in the
 * unnamed currency; any other payload is malformed under it.
 */
public final class LedgerStateMachine implements StateMachine, MigrationHooks {
    /** The value of {@code stateMachine} that selects this class. */
    public static final String NAME = "ledger";

    /** With more shards, too few credit accounts are local to repay a load for each transfer. */
    private static final int MAX_SHARDS_FOR_CREDIT_PREFETCH = 8;

    static final int VERSION = 2;

    /** The replicated format of the first release whose nodes all support {@link #VERSION}. */
    private static final int FIRST_FORMAT_OF_VERSION = 5;

    private final LedgerState state = new LedgerState();
    private final ResultWriter results = new ResultWriter();
    private final CreditRules creditRules = new CreditRules(state, results);
    private final AccountRules accountRules = new AccountRules(state, creditRules);
    private final PaymentRules paymentRules = new PaymentRules(state, creditRules, results);
    private final HoldRules holdRules = new HoldRules(state, paymentRules, results);
    private final LedgerQueries queries = new LedgerQueries(state, creditRules);

    /** The accounts passed to {@link #prefetch} since the last {@link #apply}, which loads them in one tight loop. */
    private final long[] announcedAccounts = new long[128];

    private int announcedCount;

    /** That of the last announced record. */
    private long announcedCurrency;

    @Override
    public int getSupportedVersion() {
        return VERSION;
    }

    @Override
    public int getMinimumVersion(int replicatedFormat) {
        return replicatedFormat >= FIRST_FORMAT_OF_VERSION ? VERSION : 1;
    }

    @Override
    public void initialize(int shard, int shardCount) {
        state.initialize(shard, shardCount);
    }

    @Override
    public Set<String> getInitialConsumers() {
        return Set.of(LedgerOperation.Credit.RELAY_CONSUMER);
    }

    @Override
    public Set<String> getRetiredConsumers() {
        return getInitialConsumers();
    }

    @Override
    public void onMessagesEnabled() {
        state.credits = new CreditAccounts(state.shardCount);
    }

    @Override
    public long getInitialSentCount(int destinationShard) {
        return state.internalAccounts.getSentCount(destinationShard);
    }

    @Override
    public long getInitialReceivedCount(int sourceShard) {
        return state.internalAccounts.getCreditedCount(sourceShard);
    }

    @Override
    public void onMessagesSkipped(int sourceShard, long firstPairNumber, long lastPairNumber) {
        creditRules.recordMissing(new MissingCredits(sourceShard, state.shard, firstPairNumber, lastPairNumber));
    }

    @Override
    public void onMessagesDisputed(int sourceShard, long firstPairNumber, long lastPairNumber) {
        creditRules.recordMissing(new MissingCredits(sourceShard, state.shard, firstPairNumber, lastPairNumber, true));
    }

    @Override
    public List<ShardMessage> predictMessages(RecordView record) {
        return isApplicable(record) ? paymentRules.createMessages(record, legIndex -> 0) : List.of();
    }

    @Override
    public List<ShardMessage> recoverMessages(RecordView record, byte[] result) {
        LedgerResult decoded = LedgerResult.decode(result);
        return decoded.needsCredit() ? paymentRules.createMessages(record, decoded::getPairNumber) : List.of();
    }

    @Override
    public Optional<RequestId> findCause(LogRecord message) {
        return CreditOrigin.of(message).map(CreditOrigin::transferRequestId);
    }

    /** Under another record key, a settled payment would have a second identity, and could be posted again. */
    @Override
    public void checkKeyedRecord(RecordView record) {
        long account =
                isTruncated(record) ? -1 : OperationLayout.getAccount(record.getArray(), record.getPayloadIndex());
        if (account >= 0 && !Accounts.hasKey(record, account)) {
            throw new IllegalArgumentException(
                    "a record with an idempotency key must have its debited or funded account as its key; expected key="
                            + account);
        }
    }

    @Override
    public void checkRecordKey(byte[] recordKey) {
        Accounts.checkSpelling(recordKey);
    }

    /** Apply cannot look up keys, so only this keeps a delayed hold from appearing after its void. */
    @Override
    public Optional<String> findPrerequisiteKey(RecordView record) {
        byte[] array = record.getArray();
        int index = record.getPayloadIndex();
        return record.getPayloadLength() > 0
                        && array[index] == OperationLayout.VOID
                        && isApplicable(record)
                        && Accounts.hasKey(record, OperationLayout.getAccount(array, index))
                ? Optional.of(OperationLayout.decodeHoldKey(array, index))
                : Optional.empty();
    }

    @Override
    public long getPrerequisiteCreatedAtMillis(RecordView record) {
        return OperationLayout.getAmount(record.getArray(), record.getPayloadIndex());
    }

    /** A hold is stored under its key, so that key outlasts the hold's timeout. */
    @Override
    public long getKeyDeadlineMillis(RecordView record) {
        byte[] array = record.getArray();
        int index = record.getPayloadIndex();
        return record.getPayloadLength() > 0 && array[index] == OperationLayout.HOLD && isApplicable(record)
                ? record.getTimestampMillis() + OperationLayout.getTimeoutMillis(array, index)
                : 0;
    }

    @Override
    public long getNextDeadlineMillis() {
        return state.holds == null ? Long.MAX_VALUE : state.holds.getNextDeadlineMillis();
    }

    @Override
    public void onDeadline(long timestampMillis) {
        holdRules.expireHolds(timestampMillis);
    }

    @Override
    public void checkReplay(RecordView record) {
        if (!isApplicable(record)) {
            return;
        }
        byte[] array = record.getArray();
        int index = record.getPayloadIndex();
        long account = OperationLayout.getAccount(array, index);
        long amount = OperationLayout.getAmount(array, index);
        Book book = state.books.findBook(OperationLayout.getCurrency(array, index));
        LedgerStatus refusal = switch (array[index]) {
            case OperationLayout.TRANSFER,
                    OperationLayout.LEGS_TRANSFER,
                    OperationLayout.WITHDRAWAL,
                    OperationLayout.HOLD -> state.books.findDebitRefusal(book, account, amount);
            case OperationLayout.CAPTURE, OperationLayout.VOID -> holdRules.findRefusal(record);
            default -> null;
        };
        if (refusal != null) {
            throw new IllegalArgumentException("account=%d %s, then repeat this replay"
                    .formatted(account, describeRemedy(refusal, amount, book.heldAmounts.get(account))));
        }
    }

    private String describeRemedy(LedgerStatus refusal, long amount, long heldAmount) {
        if (refusal == LedgerStatus.ACCOUNT_FROZEN) {
            return "is frozen; replay the request that unfroze it";
        }
        if (refusal != LedgerStatus.INSUFFICIENT_FUNDS) {
            return "has no open hold that covers this request (%s); omit it if the hold has ended, or replay the hold"
                    .formatted(refusal.getText());
        }
        return "lacks amount=" + amount
                + (state.credits != null && state.credits.hasMissingCredits()
                        ? ", and shard=" + state.shard
                                + " has missing credits; post those that `fencelog ledger audit` lists"
                        : "; replay the request that funded it, which may have had no answer")
                + (heldAmount == 0 ? "" : ", or void any hold in its held=" + heldAmount + " that had expired");
    }

    @Override
    public Optional<RequestId> findRelayedMessage(LogRecord record) {
        return LedgerResult.decode(record.result()).isPosted()
                        && LedgerOperation.decode(record.payload()) instanceof LedgerOperation.Credit credit
                ? Optional.of(new MessageStream(credit.sourceShard(), 0).getRequestId(state.shard, credit.pairNumber()))
                : Optional.empty();
    }

    @Override
    public byte[] applyChange(RecordView change) {
        return creditRules.applyChange(change);
    }

    @Override
    public void prefetch(RecordView record) {
        if (isTruncated(record)) {
            return;
        }
        byte[] array = record.getArray();
        int index = record.getPayloadIndex();
        announceAccount(OperationLayout.getAccount(array, index));
        announcedCurrency = OperationLayout.getCurrency(array, index);
        if (state.shardCount <= MAX_SHARDS_FOR_CREDIT_PREFETCH && OperationLayout.getLegCount(array, index) > 0) {
            announceAccount(OperationLayout.getLegAccount(array, index, 0));
        }
    }

    private void prefetchAnnounced() {
        state.books.findBook(announcedCurrency).prefetch(announcedAccounts, announcedCount);
        state.internalAccounts.prefetchPairs(announcedCount);
        if (state.credits != null) {
            state.credits.prefetchPairs(announcedCount);
        }
        announcedCount = 0;
    }

    private void announceAccount(long account) {
        if (announcedCount < announcedAccounts.length) {
            announcedAccounts[announcedCount++] = account;
        }
    }

    @Override
    public byte[] apply(RecordView record) {
        if (announcedCount > 0) {
            prefetchAnnounced();
        }
        if (!isApplicable(record)) {
            return results.encode(LedgerStatus.MALFORMED);
        }
        byte[] array = record.getArray();
        int index = record.getPayloadIndex();
        long account = OperationLayout.getAccount(array, index);
        if (state.getShard(account) != state.shard) {
            return results.encode(LedgerStatus.WRONG_SHARD);
        }
        long amount = OperationLayout.getAmount(array, index);
        long currency = OperationLayout.getCurrency(array, index);
        return switch (array[index]) {
            case OperationLayout.TRANSFER, OperationLayout.LEGS_TRANSFER ->
                paymentRules.applyTransfer(record, currency, account, amount);
            case OperationLayout.CREDIT, OperationLayout.LEG_CREDIT ->
                creditRules.applyCredit(record, currency, account, amount);
            case OperationLayout.WITHDRAWAL ->
                results.encode(accountRules.applyWithdrawal(record, currency, account, amount));
            case OperationLayout.ACCOUNT_SETTINGS ->
                results.encode(
                        accountRules.applySettings(currency, account, amount, OperationLayout.getFrozen(array, index)));
            case OperationLayout.HOLD -> results.encode(holdRules.applyHold(record, currency, account, amount));
            case OperationLayout.CAPTURE -> holdRules.applyCapture(record, currency, account);
            case OperationLayout.VOID -> results.encode(holdRules.applyVoid(record));
            default -> results.encode(accountRules.applyDeposit(record, currency, account, amount));
        };
    }

    @Override
    public byte[] query(byte[] query) {
        return queries.answerQuery(query);
    }

    @Override
    public Snapshot snapshot() {
        return state.snapshot();
    }

    @Override
    public void restore(InputStream stream) throws IOException {
        state.restore(stream);
    }

    @Override
    public long getStateHash() {
        return state.getStateHash();
    }

    @Override
    public long getHeapBytes() {
        return state.getHeapBytes();
    }

    /** A delivered credit adds state if it creates its account or must be held. A credit that a client appends is exempt. */
    @Override
    public boolean growsState(RecordView record) {
        if (!isApplicable(record)) {
            return false;
        }
        byte[] array = record.getArray();
        int index = record.getPayloadIndex();
        long account = OperationLayout.getAccount(array, index);
        Book book = state.books.findBook(OperationLayout.getCurrency(array, index));
        if (OperationLayout.getLegCount(array, index) > 0) {
            return paymentRules.hasNewPayee(array, index, book);
        }
        return state.getShard(account) == state.shard
                && switch (array[index]) {
                    case OperationLayout.DEPOSIT, OperationLayout.CURRENCY_DEPOSIT ->
                        !book.balances.containsKey(account);
                    case OperationLayout.CREDIT, OperationLayout.LEG_CREDIT ->
                        record.isMessage()
                                && (!book.balances.containsKey(account)
                                        || OperationLayout.getAmount(array, index) > book.getHeadroom(account));
                    // An existing account can always be frozen; that at most doubles its state.
                    case OperationLayout.ACCOUNT_SETTINGS ->
                        !book.hasSettings(account) && !state.books.hasAccount(book, account);
                    case OperationLayout.HOLD -> holdRules.growsState(book, account);
                    default -> false;
                };
    }

    /** Returns whether {@code record} is well formed, and has a type of its machine version. A credit is never refused for its type. */
    private boolean isApplicable(RecordView record) {
        return OperationLayout.isWellFormed(record.getArray(), record.getPayloadIndex(), record.getPayloadLength())
                && (record.getArray()[record.getPayloadIndex()] <= OperationLayout.CREDIT
                        || (state.credits != null && (record.getMachineVersion() >= VERSION || record.isMessage())));
    }

    private static boolean isTruncated(RecordView record) {
        int payloadLength = record.getPayloadLength();
        return OperationLayout.getFieldsLength(record.getArray(), record.getPayloadIndex(), payloadLength)
                > payloadLength;
    }
}
