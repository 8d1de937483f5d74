package io.fencelog.harness.bench;

import io.fencelog.api.ShardDescription;
import io.fencelog.api.internal.Futures;
import io.fencelog.checker.history.Event;
import io.fencelog.client.FencelogTransport;
import io.fencelog.harness.bench.context.RunContext;
import io.fencelog.harness.bench.load.FeedChecker;
import io.fencelog.harness.bench.workload.CardPayments;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.client.FeedCursor;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.protocol.Setting;
import io.fencelog.testkit.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What a run with {@link CardPayments} checks besides its history: the named currency, the end of every hold, the feed and statements. */
final class CardChecks {
    /** Each page of the feed costs a read on every shard. */
    private static final long PAUSE_MICROS = 100_000;

    private final RunContext context;

    /** Null if retention may trim the events. */
    private final @Nullable FeedChecker feed;

    /** {@code shards} are as they are before the load. */
    CardChecks(RunContext context, List<ShardDescription> shards) {
        this.context = context;
        FencelogTransport transport = context.controlTransport;
        long retentionBytes =
                context.workload.retentionBytes().orElse(transport.getMetadata().getSetting(Setting.RETENTION_BYTES));
        FeedCursor cursor = new FeedCursor(shards.stream()
                .map(shard -> new FeedCursor.Position(shard.endOffset(), shard.generation()))
                .toList());
        feed = retentionBytes > 0 ? null : new FeedChecker(transport, cursor, this::recordViolation);
        listCurrencyAccounts()
                .forEach(account -> context.recorder.recordEvent(
                        new Event.InitialCurrencyBalance(getShard(account), account, context.cardCurrency, 0)));
    }

    /** Checks the feed and some statements until the load ends. */
    void followFeed() {
        long pauseMicros = 0;
        while (feed != null && context.clock.awaitMicros(context.clock.getMicros() + pauseMicros)) {
            pauseMicros = feed.checkNextPage() ? 0 : PAUSE_MICROS;
        }
    }

    /** Follows the last write and credit, and needs the run's transports. */
    void checkFinalState() {
        checkHoldsEnd();
        if (feed != null) {
            context.reportProgress(String.format(
                    Locale.ROOT,
                    "checked the feed, and the statements and holds of %,d balances",
                    feed.checkAllBalances()));
        }
        listCurrencyAccounts().forEach(account -> {
            long balance = Futures.await(
                            LedgerClient.getAccount(context.controlTransport, account, context.cardCurrency))
                    .balance();
            context.recorder.recordEvent(
                    new Event.FinalCurrencyBalance(getShard(account), account, context.cardCurrency, balance));
        });
    }

    /** Reports each sampled account that still has a held amount after every hold's timeout. */
    private void checkHoldsEnd() {
        List<Long> accounts = new ArrayList<>(
                LongStream.of(context.selectCheckedAccounts()).boxed().toList());
        Polling.pollCondition(
                () -> {
                    accounts.removeIf(
                            account -> Futures.await(LedgerClient.getAccount(context.controlTransport, account, null))
                                            .held()
                                    == 0);
                    return accounts.isEmpty();
                },
                Duration.ofMillis(2 * CardPayments.MAX_TIMEOUT_MILLIS));
        accounts.forEach(account -> recordViolation("account=" + account + " has a held amount after every timeout"));
    }

    private void recordViolation(String message) {
        context.recorder.recordEvent(new Event.AuditViolation(message));
    }

    private static LongStream listCurrencyAccounts() {
        return LongStream.rangeClosed(1, CardPayments.CURRENCY_ACCOUNT_COUNT);
    }

    private int getShard(long account) {
        return Accounts.getShard(account, context.controlTransport.getShardCount());
    }
}
