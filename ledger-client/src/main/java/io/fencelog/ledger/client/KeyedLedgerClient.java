package io.fencelog.ledger.client;

import io.fencelog.api.Committed;
import io.fencelog.api.Limits;
import io.fencelog.api.LogRecord;
import io.fencelog.client.LogOperations;
import io.fencelog.ledger.AccountState;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerResult;
import io.fencelog.ledger.Leg;
import io.fencelog.protocol.KeyScope;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Ledger operations that are identified by the caller's own payment ID. Any process may repeat one at any time: it is
 * applied at most once, and every repetition gets the first outcome. A key belongs to the debited or funded account.
 * Past a configured retention, a UUIDv7, a ULID or a call {@linkplain #withCreatedAtMillis with a time} gets {@code KEY_EXPIRED} instead. A null {@code currency} is the unnamed one.
 *
 * <p>After {@code Unknown}, send the same payment with the same key again. Methods throw, and their futures fail, as those of
 * {@link LogOperations#append(byte[], byte[], String)} do.
 */
public final class KeyedLedgerClient {
    private static final byte[] NO_MEMO = {};

    private final LogOperations log;
    private final long createdAtMillis;

    /** Wraps {@code log}, which needs no client ID and which the caller still closes. */
    public KeyedLedgerClient(LogOperations log) {
        this(log, 0);
        LedgerRecords.checkStateMachine(log);
    }

    private KeyedLedgerClient(LogOperations log, long createdAtMillis) {
        this.log = log;
        this.createdAtMillis = createdAtMillis;
    }

    /**
     * Returns a view for one payment, whose calls state when the caller created it, so that a random key can expire. See
     * {@link LogOperations#append(byte[], byte[], String, long)}.
     */
    public KeyedLedgerClient withCreatedAtMillis(long paymentCreatedAtMillis) {
        return new KeyedLedgerClient(log, Limits.checkKeyTime("createdAtMillis", paymentCreatedAtMillis));
    }

    public CompletableFuture<Long> getBalance(long account) {
        return LedgerClient.getBalance(log, account);
    }

    /** See {@link LedgerClient#getAccount(LogOperations, long, String)}. */
    public CompletableFuture<AccountState> getAccount(long account, @Nullable String currency) {
        return LedgerClient.getAccount(log, account, currency);
    }

    /** Reads the newest {@link Statement#DEFAULT_LIMIT} entries of an account. */
    public CompletableFuture<Statement> readStatement(long account, @Nullable String currency) {
        return readStatement(account, currency, Statement.DEFAULT_LIMIT, Statement.NEWEST);
    }

    /**
     * Reads the entries of an account below the offset {@code before} linearizably, newest first. A page exceeds {@code limit} only if a
     * single record has more entries.
     *
     * @param before {@link Statement#NEWEST}, or the offset of an entry, such as {@link Statement#nextBefore}
     */
    public CompletableFuture<Statement> readStatement(long account, @Nullable String currency, int limit, long before) {
        return new ClientLedgerCalls(log.withoutSession()).readStatement(account, currency, limit, before);
    }

    public CompletableFuture<LedgerOutcome> deposit(String idempotencyKey, long account, long amount) {
        return deposit(idempotencyKey, account, amount, NO_MEMO);
    }

    public CompletableFuture<LedgerOutcome> deposit(String idempotencyKey, long account, long amount, byte[] memo) {
        return post(idempotencyKey, new LedgerOperation.Deposit(account, amount), memo);
    }

    public CompletableFuture<LedgerOutcome> deposit(
            String idempotencyKey, long account, long amount, @Nullable String currency) {
        return post(idempotencyKey, new LedgerOperation.Deposit(account, amount, currency), NO_MEMO);
    }

    public CompletableFuture<LedgerOutcome> withdraw(
            String idempotencyKey, long account, long amount, @Nullable String currency) {
        return post(idempotencyKey, new LedgerOperation.Withdrawal(account, amount, currency), NO_MEMO);
    }

    /** See {@link LedgerOperation.AccountSettings}. */
    public CompletableFuture<LedgerOutcome> changeAccountSettings(
            String idempotencyKey,
            long account,
            @Nullable Long overdraftLimit,
            @Nullable Boolean frozen,
            @Nullable String currency) {
        return post(
                idempotencyKey,
                new LedgerOperation.AccountSettings(account, overdraftLimit, frozen, currency),
                NO_MEMO);
    }

    /** Posts all {@code legs} or none. Pass a {@code Posted} outcome to {@link #postCredit} to wait for the payees. */
    public CompletableFuture<LedgerOutcome> transfer(
            String idempotencyKey, long debitAccount, List<Leg> legs, @Nullable String currency) {
        return post(idempotencyKey, LedgerOperation.createTransfer(debitAccount, legs, currency), NO_MEMO);
    }

    /** Completes when the transfer has committed. The cluster pays a payee on another shard shortly afterwards. */
    public CompletableFuture<LedgerOutcome> transfer(
            String idempotencyKey, long debitAccount, long creditAccount, long amount) {
        return transfer(idempotencyKey, debitAccount, creditAccount, amount, NO_MEMO);
    }

    public CompletableFuture<LedgerOutcome> transfer(
            String idempotencyKey, long debitAccount, long creditAccount, long amount, byte[] memo) {
        return post(idempotencyKey, new LedgerOperation.Transfer(debitAccount, creditAccount, amount), memo);
    }

    /** Calls {@link #transfer} and then {@link #postCredit}, so that after {@code Posted} both balances show it. */
    public CompletableFuture<LedgerOutcome> transferAndCredit(
            String idempotencyKey, long debitAccount, long creditAccount, long amount) {
        return transferAndCredit(idempotencyKey, debitAccount, creditAccount, amount, NO_MEMO);
    }

    public CompletableFuture<LedgerOutcome> transferAndCredit(
            String idempotencyKey, long debitAccount, long creditAccount, long amount, byte[] memo) {
        return transfer(idempotencyKey, debitAccount, creditAccount, amount, memo)
                .thenCompose(outcome -> Postings.awaitCreditIfPosted(log, outcome));
    }

    /** Reserves {@code amount} until a capture, a void or the timeout. {@code idempotencyKey} is their {@code holdKey}. */
    public CompletableFuture<LedgerOutcome> placeHold(
            String idempotencyKey, long account, long amount, Duration timeout, @Nullable String currency) {
        return post(
                idempotencyKey,
                new LedgerOperation.Hold(account, amount, TimeUnit.MILLISECONDS.convert(timeout), currency),
                NO_MEMO);
    }

    /** See {@link LedgerOperation.Capture}. Pass a {@code Posted} outcome to {@link #postCredit} to wait for the payees. */
    public CompletableFuture<LedgerOutcome> captureHold(
            String idempotencyKey, long debitAccount, String holdKey, List<Leg> legs, @Nullable String currency) {
        return post(idempotencyKey, new LedgerOperation.Capture(debitAccount, holdKey, legs, currency), NO_MEMO);
    }

    /** Ends a hold in any currency. After {@code Posted} or {@code HOLD_NOT_FOUND}, that hold is not open, and never will be. */
    public CompletableFuture<LedgerOutcome> voidHold(String idempotencyKey, long account, String holdKey) {
        return voidHold(idempotencyKey, account, holdKey, 0);
    }

    /** Like {@link #voidHold(String, long, String)}, for a hold that was sent {@linkplain #withCreatedAtMillis with a time}. */
    public CompletableFuture<LedgerOutcome> voidHold(
            String idempotencyKey, long account, String holdKey, long holdCreatedAtMillis) {
        return post(idempotencyKey, new LedgerOperation.VoidHold(account, holdKey, null, holdCreatedAtMillis), NO_MEMO);
    }

    /** Posts any operation. A repetition must have the same {@code operation} and {@code memo}. */
    public CompletableFuture<LedgerOutcome> post(String idempotencyKey, LedgerOperation operation, byte[] memo) {
        byte[] payload = operation.encode(memo);
        PaymentKey key = new PaymentKey(operation.getKeyAccount(), idempotencyKey, createdAtMillis);
        return key.toScope(operation.getName())
                .annotateFailure(log.append(operation.getKey(), payload, idempotencyKey, createdAtMillis))
                .thenApply(outcome -> LedgerRecords.toLedgerOutcome(outcome, payload, key));
    }

    /** See {@link LedgerClient#postCredit}. */
    public CompletableFuture<@Nullable Void> postCredit(LedgerOutcome.Posted transfer) {
        return Postings.awaitCredit(log, transfer);
    }

    /** Settles a payment. After {@code Never}, no payment with this account and key can commit. */
    public CompletableFuture<LedgerOutcome> resolve(String idempotencyKey, long account) {
        PaymentKey key = new PaymentKey(account, idempotencyKey, createdAtMillis);
        return key.toScope(KeyScope.ANY_PAYMENT)
                .annotateFailure(log.resolve(Accounts.getKey(account), idempotencyKey, createdAtMillis))
                .thenCompose(verdict -> Postings.readOutcome(log, verdict, key));
    }

    /** Returns the outcome of a settled payment, linearizably. Nothing is not a verdict: the payment may commit later. */
    public CompletableFuture<Optional<LedgerOutcome>> lookUp(String idempotencyKey, long account) {
        PaymentKey key = new PaymentKey(account, idempotencyKey, createdAtMillis);
        return key.toScope(KeyScope.ANY_PAYMENT)
                .annotateFailure(log.lookUp(Accounts.getKey(account), idempotencyKey, createdAtMillis))
                .thenCompose(found -> found.map(verdict ->
                                Postings.readOutcome(log, verdict, key).thenApply(Optional::of))
                        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty())));
    }

    /**
     * Reads the record of a committed operation, whose payload and result {@link LedgerOperation#decode} and {@link LedgerResult#decode}
     * accept. It completes with nothing if the key has no verdict or the verdict never, and fails with {@code OFFSET_TRIMMED} after a trim.
     */
    public CompletableFuture<Optional<LogRecord>> readPosting(String idempotencyKey, long account) {
        return new PaymentKey(account, idempotencyKey, createdAtMillis)
                .toScope(KeyScope.ANY_PAYMENT)
                .annotateFailure(log.lookUp(Accounts.getKey(account), idempotencyKey, createdAtMillis))
                .thenCompose(verdict -> verdict.orElse(null) instanceof Committed committed
                        ? new ClientLedgerCalls(log.withoutSession())
                                .readRecord(committed.requestId(), committed.offset())
                                .thenApply(Optional::of)
                        : CompletableFuture.completedFuture(Optional.empty()));
    }
}
