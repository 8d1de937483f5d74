package io.fencelog.ledger.client;

import io.fencelog.api.RequestId;
import io.fencelog.client.BatchResult;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.LogOperations;
import io.fencelog.client.PreparedBatch;
import io.fencelog.ledger.AccountState;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.LedgerQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Ledger operations in a session, and balances. Methods that take a request ID throw as {@link FencelogClient#prepare} does. */
public final class LedgerClient {
    private static final byte[] NO_MEMO = {};

    private final FencelogClient client;

    /** Wraps {@code client}, which the caller still closes. */
    public LedgerClient(FencelogClient client) {
        LedgerRecords.checkStateMachine(client);
        this.client = client;
    }

    /** Reads a balance linearizably. It includes a cross-shard transfer once that is credited. */
    public static CompletableFuture<Long> getBalance(LogOperations log, long account) {
        LedgerRecords.checkStateMachine(log);
        return log.query(Accounts.getShard(account, log.getShardCount()), LedgerQuery.encodeBalance(account))
                .thenApply(LedgerQuery::decodeBalance);
    }

    public CompletableFuture<Long> getBalance(long account) {
        return getBalance(client, account);
    }

    /** Reads an account linearizably, in {@code currency} or, for null, in the unnamed one. */
    public static CompletableFuture<AccountState> getAccount(
            LogOperations log, long account, @Nullable String currency) {
        LedgerRecords.checkStateMachine(log);
        return log.query(Accounts.getShard(account, log.getShardCount()), LedgerQuery.encodeAccount(account, currency))
                .thenApply(AccountState::decode);
    }

    public CompletableFuture<AccountState> getAccount(long account, @Nullable String currency) {
        return getAccount(client, account, currency);
    }

    /** Sends any operation but a hold. Like {@link #transfer}, it waits for no credit. */
    public CompletableFuture<LedgerOutcome> post(LedgerOperation operation) {
        return prepare(operation, NO_MEMO).send();
    }

    public PreparedPosting prepareDeposit(long account, long amount) {
        return prepareDeposit(account, amount, NO_MEMO);
    }

    /** The log stores {@code memo} with the record, and the ledger ignores it. */
    public PreparedPosting prepareDeposit(long account, long amount, byte[] memo) {
        return prepare(new LedgerOperation.Deposit(account, amount), memo);
    }

    public PreparedPosting prepareTransfer(long debitAccount, long creditAccount, long amount) {
        return prepareTransfer(debitAccount, creditAccount, amount, NO_MEMO);
    }

    /** The log stores {@code memo} with the transfer's record, and the ledger ignores it. */
    public PreparedPosting prepareTransfer(long debitAccount, long creditAccount, long amount, byte[] memo) {
        return prepare(new LedgerOperation.Transfer(debitAccount, creditAccount, amount), memo);
    }

    public CompletableFuture<LedgerOutcome> deposit(long account, long amount) {
        return prepareDeposit(account, amount).send();
    }

    public CompletableFuture<LedgerOutcome> deposit(long account, long amount, byte[] memo) {
        return prepareDeposit(account, amount, memo).send();
    }

    /** Completes when the transfer has committed. The cluster pays a payee on another shard shortly afterwards. */
    public CompletableFuture<LedgerOutcome> transfer(long debitAccount, long creditAccount, long amount) {
        return prepareTransfer(debitAccount, creditAccount, amount).send();
    }

    public CompletableFuture<LedgerOutcome> transfer(long debitAccount, long creditAccount, long amount, byte[] memo) {
        return prepareTransfer(debitAccount, creditAccount, amount, memo).send();
    }

    /** Gives each posting a request ID. They are not atomic, and only those on one shard apply in their order. */
    public PreparedBatch<LedgerOutcome> prepareBatch(List<LedgerPosting> postings) {
        return client.prepareBatch(
                postings.stream().map(LedgerPosting::toRecord).toList(), LedgerRecords::toLedgerOutcome);
    }

    /** Calls {@link #prepareBatch} and {@link PreparedBatch#send}. Like {@link #transfer}, it waits for no credit. */
    public CompletableFuture<List<BatchResult<LedgerOutcome>>> postBatch(List<LedgerPosting> postings) {
        return prepareBatch(postings).send();
    }

    /** Calls {@link #transfer} and then {@link #postCredit}, so that after {@code Posted} both balances show it. */
    public CompletableFuture<LedgerOutcome> transferAndCredit(long debitAccount, long creditAccount, long amount) {
        return transferAndCredit(debitAccount, creditAccount, amount, NO_MEMO);
    }

    public CompletableFuture<LedgerOutcome> transferAndCredit(
            long debitAccount, long creditAccount, long amount, byte[] memo) {
        return transfer(debitAccount, creditAccount, amount, memo)
                .thenCompose(outcome -> Postings.awaitCreditIfPosted(client, outcome));
    }

    /**
     * Completes once every payee of {@code transfer} has the money. It only waits, so it is safe to repeat or to omit. The future
     * fails with {@link CreditPendingException} at the deadline, or at once if the credit is held or missing.
     */
    public CompletableFuture<@Nullable Void> postCredit(LedgerOutcome.Posted transfer) {
        return Postings.awaitCredit(client, transfer);
    }

    /** Settles an operation of any client. The outcome is never {@code Unknown}. */
    public CompletableFuture<LedgerOutcome> resolve(RequestId id) {
        return client.resolve(id).thenCompose(verdict -> Postings.readOutcome(client, verdict, null));
    }

    /** Gives any operation but a hold its request ID. */
    public PreparedPosting prepare(LedgerOperation operation, byte[] memo) {
        LedgerRecords.checkSessionOperation(operation);
        byte[] payload = operation.encode(memo);
        return new PreparedPosting(client.prepare(operation.getKey(), payload), payload);
    }
}
