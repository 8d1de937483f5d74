package io.fencelog.ledger;

import io.fencelog.api.Limits;
import io.fencelog.api.LogRecord;
import io.fencelog.api.MessageStream;
import io.fencelog.api.MigrationHooks;
import io.fencelog.api.RecordView;
import io.fencelog.api.RequestId;
import io.fencelog.api.ShardMessage;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.api.table.LongTable;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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

    /** Set beside the shard count in a snapshot that includes {@link CreditAccounts}. */
    private static final long CREDITS_FLAG = 1L << Integer.SIZE;

    private final CreditMessage outgoingCredit = new CreditMessage();
    private final byte[] plainResult = new byte[1];
    private final byte[] numberedResult = new byte[LedgerResult.NUMBERED_BYTES];
    private final ByteBuffer numberedResultBuffer = OperationLayout.wrap(numberedResult);

    /** The accounts passed to {@link #prefetch} since the last {@link #apply}, which loads them in one tight loop. */
    private final long[] announcedAccounts = new long[128];

    private int announcedCount;
    private int shard;
    private int shardCount = 1;
    private LongTable balances = new LongTable();
    private InternalAccounts internalAccounts = new InternalAccounts(shardCount);

    /** Null until {@link #onMessagesEnabled}. */
    private @Nullable CreditAccounts credits;

    @Override
    public void initialize(int shard, int shardCount) {
        Limits.checkRange("shard", shard, 0, shardCount - 1L);
        this.shard = shard;
        this.shardCount = shardCount;
        internalAccounts = new InternalAccounts(shardCount);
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
        credits = new CreditAccounts(shardCount);
    }

    @Override
    public long getInitialSentCount(int destinationShard) {
        return internalAccounts.getSentCount(destinationShard);
    }

    @Override
    public long getInitialReceivedCount(int sourceShard) {
        return internalAccounts.getCreditedCount(sourceShard);
    }

    @Override
    public void onMessagesSkipped(int sourceShard, long firstPairNumber, long lastPairNumber) {
        recordMissing(new MissingCredits(sourceShard, shard, firstPairNumber, lastPairNumber));
    }

    @Override
    public void onMessagesDisputed(int sourceShard, long firstPairNumber, long lastPairNumber) {
        recordMissing(new MissingCredits(sourceShard, shard, firstPairNumber, lastPairNumber, true));
    }

    private void recordMissing(MissingCredits range) {
        if (range.sourceShard() != shard) {
            requireCredits().recordSkipped(range);
            internalAccounts.setCreditedCount(range.sourceShard(), range.lastPairNumber());
        }
    }

    @Override
    public List<ShardMessage> predictMessages(RecordView record) {
        return createMessages(record, 0);
    }

    @Override
    public List<ShardMessage> recoverMessages(RecordView record, byte[] result) {
        LedgerResult decoded = LedgerResult.decode(result);
        return decoded.needsCredit() ? createMessages(record, decoded.pairNumber()) : List.of();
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
        if (!hasType(record, OperationLayout.TRANSFER)) {
            return;
        }
        long account = OperationLayout.getAccount(record.getArray(), record.getPayloadIndex());
        long amount = OperationLayout.getAmount(record.getArray(), record.getPayloadIndex());
        if (account >= 0 && balances.get(account) < amount) {
            throw new IllegalArgumentException("account=%d lacks amount=%d%s, then repeat this replay"
                    .formatted(
                            account,
                            amount,
                            credits != null && credits.hasMissingCredits()
                                    ? ", and shard=" + shard
                                            + " has missing credits; post those that `fencelog ledger audit` lists"
                                    : "; replay the request that funded it, which may have had no answer"));
        }
    }

    @Override
    public Optional<RequestId> findRelayedMessage(LogRecord record) {
        return LedgerResult.decode(record.result()).isPosted()
                        && LedgerOperation.decode(record.payload()) instanceof LedgerOperation.Credit credit
                ? Optional.of(new MessageStream(credit.sourceShard(), 0).getRequestId(shard, credit.pairNumber()))
                : Optional.empty();
    }

    /** Posts a missing credit. The shard sends it to itself, so that subscribers see it; the result has that message's number. */
    @Override
    public byte[] applyChange(RecordView change) {
        byte[] payload = change.copyPayload();
        if (payload.length == AcceptedLoss.BYTES && payload[0] == AcceptedLoss.TYPE) {
            AcceptedLoss loss = AcceptedLoss.decode(OperationLayout.wrap(payload));
            Limits.checkRange("otherShard", loss.otherShard(), 0, shardCount - 1L);
            requireCredits().acceptLoss(loss);
            return encodeResult(LedgerStatus.OK);
        }
        if (payload.length == LedgerOperation.Credit.BYTES && payload[0] == OperationLayout.ARRIVAL) {
            return recordArrival(OperationLayout.getSourceShard(payload, 0), OperationLayout.getPairNumber(payload, 0));
        }
        if (!(LedgerOperation.decode(payload) instanceof LedgerOperation.Credit credit)) {
            throw new IllegalArgumentException("an administrative change of the ledger must be a credit");
        }
        checkLocalAccount(credit.account());
        return requireCredits().isMissing(credit.sourceShard(), credit.pairNumber())
                ? encodeResult(LedgerStatus.OK, change.sendMessage(shard, credit.getKey(), credit.encode()))
                : encodeCreditStatus(credit.sourceShard(), credit.pairNumber());
    }

    @Override
    public void prefetch(RecordView record) {
        if (record.getPayloadLength() >= LedgerOperation.Deposit.BYTES) {
            announceAccount(OperationLayout.getAccount(record.getArray(), record.getPayloadIndex()));
        }
        if (shardCount <= MAX_SHARDS_FOR_CREDIT_PREFETCH
                && record.getPayloadLength() >= LedgerOperation.Transfer.BYTES) {
            announceAccount(OperationLayout.getCreditAccount(record.getArray(), record.getPayloadIndex()));
        }
    }

    private void prefetchAnnounced() {
        balances.prefetch(announcedAccounts, announcedCount);
        internalAccounts.prefetchPairs(announcedCount);
        if (credits != null) {
            credits.prefetchPairs(announcedCount);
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
            return encodeResult(LedgerStatus.MALFORMED);
        }
        long account = OperationLayout.getAccount(array, index);
        long amount = OperationLayout.getAmount(array, index);
        if (account < 0 || amount <= 0) {
            return encodeResult(LedgerStatus.MALFORMED);
        }
        if (Accounts.getShard(account, shardCount) != shard) {
            return encodeResult(LedgerStatus.WRONG_SHARD);
        }
        return switch (array[index]) {
            case OperationLayout.TRANSFER ->
                applyTransfer(record, account, OperationLayout.getCreditAccount(array, index), amount);
            case OperationLayout.CREDIT -> applyCredit(record, account, amount);
            default -> applyDeposit(account, amount);
        };
    }

    @Override
    public byte[] query(byte[] query) {
        Limits.checkRange("query length", query.length, 1, Limits.MAX_PAYLOAD_BYTES);
        Limits.checkRange("query type", query[0], LedgerQuery.BALANCES, LedgerQuery.CREDIT_STATUS);
        if (query[0] == LedgerQuery.CREDIT_STATUS) {
            Limits.checkRange(
                    "status query length",
                    query.length,
                    LedgerQuery.CREDIT_STATUS_BYTES,
                    LedgerQuery.CREDIT_STATUS_BYTES);
            ByteBuffer input = OperationLayout.wrap(query).position(1);
            return encodeCreditStatus(input.getInt(), input.getLong()).clone();
        }
        if (query[0] != LedgerQuery.BALANCES) {
            Limits.checkRange("totals query length", query.length, 1, 1);
            LedgerTotals totals = internalAccounts.getTotals(balances.size());
            return query[0] == LedgerQuery.TOTALS
                    ? totals.encode()
                    : (credits == null ? new CreditAccounts(shardCount) : credits).encodeTotals(totals);
        }
        long[] accounts = LedgerQuery.decodeAccounts(query);
        byte[] answer = new byte[accounts.length * Long.BYTES];
        ByteBuffer output = OperationLayout.wrap(answer);
        for (long account : accounts) {
            checkLocalAccount(account);
            output.putLong(balances.get(account));
        }
        return answer;
    }

    @Override
    public Snapshot snapshot() {
        Snapshot accounts = Snapshot.concat(internalAccounts.snapshot(), balances.snapshot());
        return credits == null
                ? Snapshot.concat(Snapshot.ofLongs(shard, shardCount), accounts)
                : Snapshot.concat(Snapshot.ofLongs(shard, shardCount | CREDITS_FLAG), accounts, credits.snapshot());
    }

    @Override
    public void restore(InputStream stream) throws IOException {
        DataInput input = new DataInputStream(stream);
        long storedShard = input.readLong();
        long countAndFlag = input.readLong();
        long storedShardCount = countAndFlag & ~CREDITS_FLAG;
        if (storedShard != shard || storedShardCount != shardCount) {
            throw new IOException("cannot restore the ledger: expected shard %d of %d, found shard %d of %d"
                    .formatted(shard, shardCount, storedShard, storedShardCount));
        }
        internalAccounts = new InternalAccounts(input);
        balances = LongTable.restore(input);
        credits = (countAndFlag & CREDITS_FLAG) == 0 ? null : new CreditAccounts(input);
    }

    @Override
    public long getStateHash() {
        long hash = Hashing.combine(internalAccounts.getContentHash(), balances.getContentHash());
        return credits == null ? hash : Hashing.combine(hash, credits.getContentHash());
    }

    @Override
    public long getHeapBytes() {
        return balances.getHeapBytes() + (credits == null ? 0 : credits.getHeapBytes());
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
                && Accounts.getShard(account, shardCount) == shard
                && (!balances.containsKey(account)
                        || (record.isMessage()
                                && OperationLayout.getAmount(array, index) > Long.MAX_VALUE - balances.get(account)));
    }

    private List<ShardMessage> createMessages(RecordView record, long pairNumber) {
        long creditAccount = hasType(record, OperationLayout.TRANSFER)
                ? OperationLayout.getCreditAccount(record.getArray(), record.getPayloadIndex())
                : -1;
        int creditShard = creditAccount < 0 ? shard : Accounts.getShard(creditAccount, shardCount);
        return creditShard == shard ? List.of() : List.of(CreditMessage.create(record, shard, creditShard, pairNumber));
    }

    private void checkLocalAccount(long account) {
        int accountShard = Accounts.getShard(account, shardCount);
        if (accountShard != shard) {
            throw new IllegalArgumentException(
                    "account=" + account + " belongs to shard=" + accountShard + ", not to shard=" + shard);
        }
    }

    private boolean isOtherShard(int otherShard) {
        return otherShard >= 0 && otherShard < shardCount && otherShard != shard;
    }

    private CreditAccounts requireCredits() {
        return Objects.requireNonNull(credits, "onMessagesEnabled was not called");
    }

    private static boolean hasType(RecordView record, byte type) {
        return record.getPayloadLength() >= OperationLayout.getLength(type)
                && record.getArray()[record.getPayloadIndex()] == type;
    }

    private static boolean isTruncated(RecordView record) {
        return record.getPayloadLength() == 0
                || record.getPayloadLength() < OperationLayout.getLength(record.getArray()[record.getPayloadIndex()]);
    }

    private byte[] applyDeposit(long account, long amount) {
        if (!tryCredit(account, amount)) {
            return encodeResult(LedgerStatus.OVERFLOW);
        }
        internalAccounts.debitExternal(amount);
        return encodeResult(LedgerStatus.OK);
    }

    private byte[] applyTransfer(RecordView record, long debitAccount, long creditAccount, long amount) {
        if (creditAccount < 0) {
            return encodeResult(LedgerStatus.MALFORMED);
        }
        long debitBalance = balances.get(debitAccount);
        if (debitBalance < amount) {
            return encodeResult(LedgerStatus.INSUFFICIENT_FUNDS);
        }
        if (creditAccount == debitAccount) {
            return encodeResult(LedgerStatus.OK);
        }
        int creditShard = Accounts.getShard(creditAccount, shardCount);
        if (creditShard == shard && !tryCredit(creditAccount, amount)) {
            return encodeResult(LedgerStatus.OVERFLOW);
        }
        changeBalance(debitAccount, debitBalance, -amount);
        payHeldCredits(debitAccount);
        if (creditShard == shard) {
            return encodeResult(LedgerStatus.OK);
        }
        long pairNumber = internalAccounts.postOutgoing(creditShard, amount);
        if (credits != null) {
            credits.recordSent(creditShard, pairNumber, creditAccount, amount);
            outgoingCredit.setTransfer(record, shard, pairNumber);
            outgoingCredit.sendWithTotals(
                    record, creditShard, credits.getSentAmount(creditShard), credits.getSentHash(creditShard));
        }
        return encodeResult(LedgerStatus.OK, pairNumber);
    }

    private byte[] applyCredit(RecordView record, long account, long amount) {
        int sourceShard = OperationLayout.getSourceShard(record.getArray(), record.getPayloadIndex());
        long pairNumber = OperationLayout.getPairNumber(record.getArray(), record.getPayloadIndex());
        if (credits == null) {
            return applyClientCredit(sourceShard, pairNumber, account, amount);
        }
        if (!isOtherShard(sourceShard)) {
            // A diverged source can send any payload, and an exception would halt every replica of this shard.
            return encodeResult(LedgerStatus.MALFORMED);
        }
        if (isOtherShard(record.getSourceShard())) {
            credits.recordReceived(record, internalAccounts.getCreditedCount(sourceShard), account, amount);
            internalAccounts.setCreditedCount(sourceShard, pairNumber);
        } else if (!record.isMessage() || credits.removeMissing(sourceShard, pairNumber, pairNumber) == 0) {
            return encodeCreditStatus(sourceShard, pairNumber);
        }
        if (tryPayCredit(sourceShard, account, amount)) {
            return encodeResult(LedgerStatus.OK);
        }
        credits.holdCredit(new HeldCredits.HeldCredit(sourceShard, pairNumber, account, amount, record.getOffset()));
        return encodeResult(LedgerStatus.OVERFLOW);
    }

    /** The rule before {@link #onMessagesEnabled}: the next pair number is posted, and stays unused if it overflows. */
    private byte[] applyClientCredit(int sourceShard, long pairNumber, long account, long amount) {
        if (!isOtherShard(sourceShard) || pairNumber != internalAccounts.getCreditedCount(sourceShard) + 1) {
            return encodeCreditStatus(sourceShard, pairNumber);
        }
        if (!tryPayCredit(sourceShard, account, amount)) {
            return encodeResult(LedgerStatus.OVERFLOW);
        }
        internalAccounts.setCreditedCount(sourceShard, pairNumber);
        return encodeResult(LedgerStatus.OK);
    }

    private byte[] recordArrival(int sourceShard, long pairNumber) {
        if (isOtherShard(sourceShard)) {
            requireCredits().removeMissing(sourceShard, pairNumber, pairNumber);
        }
        return encodeCreditStatus(sourceShard, pairNumber);
    }

    private byte[] encodeCreditStatus(int sourceShard, long pairNumber) {
        if (!isOtherShard(sourceShard) || pairNumber <= 0) {
            return encodeResult(LedgerStatus.MALFORMED);
        }
        long expectedNumber = internalAccounts.getCreditedCount(sourceShard) + 1;
        if (pairNumber >= expectedNumber || (credits != null && credits.isMissing(sourceShard, pairNumber))) {
            return encodeResult(LedgerStatus.CREDIT_OUT_OF_ORDER, Math.min(pairNumber, expectedNumber));
        }
        return encodeResult(
                credits != null && credits.isHeld(sourceShard, pairNumber)
                        ? LedgerStatus.OVERFLOW
                        : LedgerStatus.ALREADY_CREDITED);
    }

    /** Pays the held credits that fit after a debit of {@code account}. */
    private void payHeldCredits(long account) {
        while (credits != null && credits.hasHeldCredits()) {
            HeldCredits.HeldCredit credit = credits.releaseCredit(account, Long.MAX_VALUE - balances.get(account));
            if (credit == null) {
                return;
            }
            tryPayCredit(credit.sourceShard(), account, credit.amount());
        }
    }

    /** Moves {@code amount} from a clearing account to {@code account}, or returns false if that would overflow. */
    private boolean tryPayCredit(int sourceShard, long account, long amount) {
        boolean paid = tryCredit(account, amount);
        if (paid) {
            internalAccounts.postIncoming(sourceShard, amount);
        }
        return paid;
    }

    /** Adds {@code amount} to a balance, or returns false if it would overflow. */
    private boolean tryCredit(long account, long amount) {
        long balance = balances.get(account);
        if (amount > Long.MAX_VALUE - balance) {
            return false;
        }
        changeBalance(account, balance, amount);
        return true;
    }

    private void changeBalance(long account, long oldBalance, long change) {
        balances.put(account, oldBalance + change);
        internalAccounts.addToBalanceSum(change);
    }

    private byte[] encodeResult(LedgerStatus status) {
        plainResult[0] = status.getCode();
        return plainResult;
    }

    private byte[] encodeResult(LedgerStatus status, long pairNumber) {
        numberedResultBuffer.put(0, status.getCode()).putLong(1, pairNumber);
        return numberedResult;
    }
}
