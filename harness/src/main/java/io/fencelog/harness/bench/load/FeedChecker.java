package io.fencelog.harness.bench.load;

import io.fencelog.api.FencelogException;
import io.fencelog.api.LogRecord;
import io.fencelog.api.RequestId;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.LogOperations;
import io.fencelog.ledger.AccountState;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.CreditOrigin;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.Leg;
import io.fencelog.ledger.StatementEntry;
import io.fencelog.ledger.client.EventPage;
import io.fencelog.ledger.client.FeedCursor;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerEvent;
import io.fencelog.ledger.client.LedgerFeed;
import io.fencelog.ledger.client.Statement;
import io.fencelog.protocol.KeyId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows the ledger's feed, derives the entries and holds of each balance from its events, and compares them with the statements and
 * accounts of the cluster. No record from its first cursor on may be trimmed. It belongs to one thread at a time.
 */
public final class FeedChecker {
    /** Bounds the memory and the time of the final check. The first balances in the feed include the busiest. */
    private static final int MAX_BALANCE_COUNT = 20_000;

    private static final int CONCURRENT_CHECK_COUNT = 16;
    private static final Duration WAIT = Duration.ofMillis(200);
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration EXPIRY_TIMEOUT = Duration.ofSeconds(30);

    private final LogOperations log;
    private final KeyedLedgerClient ledger;
    private final LedgerFeed feed;
    private final Consumer<String> violations;
    private final FeedCursor firstCursor;
    private final long[] nextOffsets;
    private final Map<BalanceId, Balance> balances = new LinkedHashMap<>();
    private final Map<HoldId, Balance> balancesByHold = new HashMap<>();
    private FeedCursor cursor;
    private @Nullable Balance lastChanged;

    private record BalanceId(long account, @Nullable String currency) {}

    private record HoldId(long account, String holdKey) {}

    private record Entry(long offset, long amount, @Nullable String idempotencyKey) {}

    private record Hold(long amount, long deadlineMillis) {}

    /** {@code entries} are oldest first. */
    private record Balance(BalanceId id, List<Entry> entries, Map<String, Hold> openHolds) {}

    /** {@code violations} must be thread-safe. */
    public FeedChecker(LogOperations log, FeedCursor firstCursor, Consumer<String> violations) {
        this.log = log;
        this.firstCursor = firstCursor;
        this.violations = violations;
        ledger = new KeyedLedgerClient(log);
        feed = new LedgerFeed(log);
        cursor = firstCursor;
        nextOffsets = cursor.positions().stream()
                .mapToLong(FeedCursor.Position::nextOffset)
                .toArray();
    }

    /** Reads a page of the feed, and checks the newest entries of one balance. Returns whether there are further events. */
    public boolean checkNextPage() {
        EventPage page = awaitAnswer(() -> feed.readEvents(cursor, LedgerFeed.MAX_LIMIT, WAIT));
        page.events().forEach(this::addEvent);
        cursor = page.nextCursor();
        Balance balance = lastChanged;
        if (balance != null) {
            lastChanged = null;
            checkEntries(balance, readEntries(balance.id, Statement.DEFAULT_LIMIT), false);
        }
        return page.hasMore();
    }

    /** Checks the whole statement, the amount and the holds of each balance, and returns their number. Writes and credits must have ended. */
    public int checkAllBalances() {
        while (checkNextPage()) {
            // Reads the feed to its end.
        }
        FeedCursor end = awaitAnswer(() -> feed.findCursor(LedgerFeed.END));
        if (!cursor.equals(end)) {
            violations.accept("the feed ends at " + cursor.positions() + ", but the shards at " + end.positions());
        }
        ExecutorService pool = Executors.newFixedThreadPool(CONCURRENT_CHECK_COUNT);
        try {
            Futures.await(Futures.collectResults(balances.values().stream()
                    .map(balance -> CompletableFuture.runAsync(() -> checkBalance(balance), pool))
                    .toList()));
        } finally {
            pool.shutdownNow();
        }
        return balances.size();
    }

    private void addEvent(LedgerEvent event) {
        LogRecord record = event.record();
        if (record.offset() != nextOffsets[event.getShard()]) {
            violations.accept("the feed has offset=%d of shard=%d; expected %d"
                    .formatted(record.offset(), event.getShard(), nextOffsets[event.getShard()]));
        }
        nextOffsets[event.getShard()] = record.offset() + 1;
        event.decodeOrigin().ifPresent(origin -> checkPaymentKey(event, origin));
        if (event.decodeResult().isPosted()) {
            addOperation(event, event.decodeOperation().orElseThrow());
        }
    }

    /** The request ID of a keyed payment is a digest of its payer and key. An orphan's transfer is lost, and its key with it. */
    private void checkPaymentKey(LedgerEvent credit, CreditOrigin origin) {
        RequestId id = origin.transferRequestId();
        String key = credit.idempotencyKey();
        if (id == null || !KeyId.isKeyEpoch(id.epoch())) {
            return;
        }
        if (key == null
                ? log.getMetadata().getLostGeneration(id.shard()) == 0
                : !log.getRequestId(Accounts.getKey(origin.debitAccount()), key).equals(id)) {
            violations.accept("the credit of requestId=" + id + " has idempotencyKey=" + key);
        }
    }

    private void addOperation(LedgerEvent event, LedgerOperation operation) {
        long account = operation.getKeyAccount();
        if (operation instanceof LedgerOperation.Payment payment) {
            addPayment(event, payment);
        } else if (operation instanceof LedgerOperation.Withdrawal) {
            addEntry(event, new BalanceId(account, operation.currency()), -operation.amount());
        } else if (operation instanceof LedgerOperation.Deposit || operation instanceof LedgerOperation.Credit) {
            addEntry(event, new BalanceId(account, operation.currency()), operation.amount());
        } else if (operation instanceof LedgerOperation.VoidHold voidHold) {
            endHold(new HoldId(account, voidHold.holdKey()));
        } else if (operation instanceof LedgerOperation.Hold hold) {
            Balance balance = findBalance(new BalanceId(account, hold.currency()));
            String holdKey = Objects.requireNonNull(event.idempotencyKey());
            if (balance != null) {
                balance.openHolds.put(
                        holdKey, new Hold(hold.amount(), event.record().timestampMillis() + hold.timeoutMillis()));
                balancesByHold.put(new HoldId(account, holdKey), balance);
            }
        }
    }

    private void addPayment(LedgerEvent event, LedgerOperation.Payment payment) {
        List<Leg> legs = payment.legs().stream()
                .filter(leg -> leg.creditAccount() != payment.debitAccount())
                .toList();
        if (!legs.isEmpty()) {
            long amount = legs.stream().mapToLong(Leg::amount).sum();
            addEntry(event, new BalanceId(payment.debitAccount(), payment.currency()), -amount);
        }
        for (Leg leg : legs) {
            if (getShard(leg.creditAccount()) == event.getShard()) {
                addEntry(event, new BalanceId(leg.creditAccount(), payment.currency()), leg.amount());
            }
        }
        if (payment instanceof LedgerOperation.Capture capture
                && !endHold(new HoldId(capture.debitAccount(), capture.holdKey()))
                && balances.containsKey(new BalanceId(capture.debitAccount(), capture.currency()))) {
            violations.accept("requestId=" + event.record().requestId() + " has captured a hold that was not open");
        }
    }

    /** Returns whether the hold was open. */
    private boolean endHold(HoldId id) {
        Balance balance = balancesByHold.remove(id);
        return balance != null && balance.openHolds.remove(id.holdKey) != null;
    }

    private void addEntry(LedgerEvent event, BalanceId id, long amount) {
        Balance balance = findBalance(id);
        if (balance != null) {
            balance.entries.add(new Entry(event.record().offset(), amount, event.idempotencyKey()));
            lastChanged = balance;
        }
    }

    /** Returns null for a balance that is not checked. */
    private @Nullable Balance findBalance(BalanceId id) {
        return balances.size() < MAX_BALANCE_COUNT
                ? balances.computeIfAbsent(id, unused -> new Balance(id, new ArrayList<>(), new HashMap<>()))
                : balances.get(id);
    }

    private void checkBalance(Balance balance) {
        List<StatementEntry> entries = readEntries(balance.id, balance.entries.size() + 1);
        checkEntries(balance, entries, true);
        long deadlineNanos = System.nanoTime() + EXPIRY_TIMEOUT.toNanos();
        while (true) {
            AccountState actual = awaitAnswer(() -> ledger.getAccount(balance.id.account, balance.id.currency));
            long nowMillis = System.currentTimeMillis();
            long expectedHeld = balance.openHolds.values().stream()
                    .filter(hold -> hold.deadlineMillis > nowMillis)
                    .mapToLong(Hold::amount)
                    .sum();
            boolean hasBalance = entries.isEmpty() || entries.get(0).balanceAfter() == actual.balance();
            if (hasBalance && actual.held() == expectedHeld) {
                return;
            }
            // A hold is released shortly after its deadline.
            if (!hasBalance || System.nanoTime() > deadlineNanos) {
                violations.accept("%s is %s; expected held=%d, and the balance of its newest entry"
                        .formatted(balance.id, actual, expectedHeld));
                return;
            }
        }
    }

    /** Returns at least the newest {@code minCount} entries if there are so many, newest first. */
    private List<StatementEntry> readEntries(BalanceId id, int minCount) {
        List<StatementEntry> entries = new ArrayList<>();
        for (Long next = Statement.NEWEST; next != null && entries.size() < minCount; ) {
            long before = next;
            Statement page =
                    awaitAnswer(() -> ledger.readStatement(id.account, id.currency, minCount - entries.size(), before));
            entries.addAll(page.entries());
            next = page.nextBefore();
        }
        return entries;
    }

    /** Compares the entries that lie between the two cursors. Unless {@code isWhole}, older ones may be missing. */
    private void checkEntries(Balance balance, List<StatementEntry> entries, boolean isWhole) {
        int shard = getShard(balance.id.account);
        List<Entry> actual = new ArrayList<>();
        for (int index = entries.size() - 1; index >= 0; index--) {
            StatementEntry entry = entries.get(index);
            if (index + 1 < entries.size()
                    && entries.get(index + 1).balanceAfter() + entry.amount() != entry.balanceAfter()) {
                violations.accept(balance.id + " has " + entry + " after " + entries.get(index + 1));
            }
            if (entry.offset() >= firstCursor.positions().get(shard).nextOffset()
                    && entry.offset() < nextOffsets[shard]) {
                actual.add(new Entry(entry.offset(), entry.amount(), entry.idempotencyKey()));
            }
        }
        int size = balance.entries.size();
        boolean mayBeCut = !isWhole && entries.size() >= Statement.DEFAULT_LIMIT;
        List<Entry> expected = balance.entries.subList(mayBeCut ? Math.max(0, size - actual.size()) : 0, size);
        if (!actual.equals(expected)) {
            violations.accept("%s has the entries %.500s; expected %.500s".formatted(balance.id, actual, expected));
        }
    }

    private int getShard(long account) {
        return Accounts.getShard(account, nextOffsets.length);
    }

    private static <T> T awaitAnswer(Supplier<CompletableFuture<T>> call) {
        long deadlineNanos = System.nanoTime() + CALL_TIMEOUT.toNanos();
        while (true) {
            try {
                return Futures.await(call.get());
            } catch (FencelogException e) {
                if (!e.getCode().isRetriable() || System.nanoTime() > deadlineNanos) {
                    throw e;
                }
            }
        }
    }
}
