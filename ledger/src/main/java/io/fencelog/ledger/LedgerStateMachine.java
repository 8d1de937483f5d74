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
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The {@code ledger} state machine: the balances of the accounts of one shard.
 *
 * <p>Invariants: every user's balance is between 0 and {@link Long#MAX_VALUE}; all balances, internal ones included,
 * sum to zero; and a refusal changes nothing, because an operation passes every check before its first write.
 *
 * <p>Until {@link #onMessagesEnabled}, the shard has the rules, hash and snapshot of releases before 0.4.0, in which clients
 * append the credits. From then on, only a message pays a payee.
 */
public final class LedgerStateMachine implements StateMachine, MigrationHooks {
    /** The value of {@code stateMachine} that selects this class. */
    public static final String NAME = "ledger";

    /** With more shards, too few credit accounts are local to repay a load for each transfer. */
    private static final int MAX_SHARDS_FOR_CREDIT_PREFETCH = 8;

    private final LedgerState state = new LedgerState();
    private final CreditRules creditRules = new CreditRules(state);
    private final DepositRules depositRules = new DepositRules(state);
    private final TransferRules transferRules = new TransferRules(state, creditRules);
    private final LedgerQueries queries = new LedgerQueries(state, creditRules);
    private final ResultWriter results = new ResultWriter();

    /** The accounts passed to {@link #prefetch} since the last {@link #apply}, which loads them in one tight loop. */
    private final long[] announcedAccounts = new long[128];

    private int announcedCount;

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
        return transferRules.createMessages(record, 0);
    }

    @Override
    public List<ShardMessage> recoverMessages(RecordView record, byte[] result) {
        LedgerResult decoded = LedgerResult.decode(result);
        return decoded.needsCredit() ? transferRules.createMessages(record, decoded.pairNumber()) : List.of();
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
        if (account >= 0 && !Arrays.equals(record.copyKey(), Accounts.getKey(account))) {
            throw new IllegalArgumentException(
                    "a record with an idempotency key must have its debited or funded account as its key; expected key="
                            + account);
        }
    }

    @Override
    public void checkRecordKey(byte[] recordKey) {
        Accounts.checkSpelling(recordKey);
    }

    @Override
    public void checkReplay(RecordView record) {
        transferRules.checkReplay(record);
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
        if (record.getPayloadLength() >= LedgerOperation.Deposit.BYTES) {
            announceAccount(OperationLayout.getAccount(record.getArray(), record.getPayloadIndex()));
        }
        if (state.shardCount <= MAX_SHARDS_FOR_CREDIT_PREFETCH
                && record.getPayloadLength() >= LedgerOperation.Transfer.BYTES) {
            announceAccount(OperationLayout.getCreditAccount(record.getArray(), record.getPayloadIndex()));
        }
    }

    private void prefetchAnnounced() {
        state.balances.prefetch(announcedAccounts, announcedCount);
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
        byte[] array = record.getArray();
        int index = record.getPayloadIndex();
        if (isTruncated(record)) {
            return results.encode(LedgerStatus.MALFORMED);
        }
        long account = OperationLayout.getAccount(array, index);
        long amount = OperationLayout.getAmount(array, index);
        if (account < 0 || amount <= 0) {
            return results.encode(LedgerStatus.MALFORMED);
        }
        if (Accounts.getShard(account, state.shardCount) != state.shard) {
            return results.encode(LedgerStatus.WRONG_SHARD);
        }
        return switch (array[index]) {
            case OperationLayout.TRANSFER ->
                transferRules.applyTransfer(record, account, OperationLayout.getCreditAccount(array, index), amount);
            case OperationLayout.CREDIT -> creditRules.applyCredit(record, account, amount);
            default -> depositRules.applyDeposit(account, amount);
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
        byte[] array = record.getArray();
        int index = record.getPayloadIndex();
        if (isTruncated(record) || (array[index] == OperationLayout.CREDIT && !record.isMessage())) {
            return false;
        }
        long account = array[index] == OperationLayout.TRANSFER
                ? OperationLayout.getCreditAccount(array, index)
                : OperationLayout.getAccount(array, index);
        return account >= 0
                && Accounts.getShard(account, state.shardCount) == state.shard
                && (!state.balances.containsKey(account)
                        || (record.isMessage()
                                && OperationLayout.getAmount(array, index)
                                        > Long.MAX_VALUE - state.balances.get(account)));
    }

    private static boolean isTruncated(RecordView record) {
        return record.getPayloadLength() == 0
                || record.getPayloadLength() < OperationLayout.getLength(record.getArray()[record.getPayloadIndex()]);
    }
}
