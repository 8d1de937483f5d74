import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.client.EventPage;
import io.fencelog.ledger.client.FeedCursor;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerFeed;
import io.fencelog.ledger.client.Statement;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Prints the waits for the statements of random accounts from 1 to ACCOUNT_COUNT, and then the rate at which the feed is read from its
 * start. Run it beside {@code fencelog bench} with so few accounts that each has 50 entries.
 *
 * <pre>
 * java -cp 'cli/target/runtime/*' benchmarks/calls/StatementCost.java SERVERS ACCOUNT_COUNT STATEMENTS_PER_SECOND SECONDS
 * </pre>
 */
final class StatementCost {
    private static final int WARM_UP_SECONDS = 15;
    private static final int FEED_SECONDS = 10;

    private record Sample(long waitMicros, Statement statement) {}

    public static void main(String[] arguments) {
        try (FencelogTransport transport = FencelogClient.builder().servers(arguments[0]).connectTransport()) {
            int accountCount = Integer.parseInt(arguments[1]);
            int rate = Integer.parseInt(arguments[2]);
            timeStatements("warm-up", new KeyedLedgerClient(transport), accountCount, rate, WARM_UP_SECONDS);
            timeStatements("statements", new KeyedLedgerClient(transport), accountCount, rate, Integer.parseInt(arguments[3]));
            timeFeed(new LedgerFeed(transport));
        }
    }

    /** Sends on a fixed schedule, and counts each wait from the scheduled time. */
    private static void timeStatements(String label, KeyedLedgerClient ledger, int accountCount, int rate, int seconds) {
        SplittableRandom random = new SplittableRandom();
        long startNanos = System.nanoTime();
        var samples = IntStream.range(0, rate * seconds)
                .mapToObj(index -> {
                    long dueNanos = startNanos + index * 1_000_000_000L / rate;
                    while (System.nanoTime() < dueNanos) {
                        LockSupport.parkNanos(dueNanos - System.nanoTime());
                    }
                    return ledger.readStatement(1 + random.nextInt(accountCount), null)
                            .thenApply(statement -> new Sample((System.nanoTime() - dueNanos) / 1000, statement));
                })
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
        long[] waits = samples.stream().mapToLong(Sample::waitMicros).sorted().toArray();
        System.out.printf(
                "%s: p50 %d us, p99 %d us, maximum %d us; %.1f entries each, of which %.1f are credits%n",
                label,
                waits[waits.length / 2],
                waits[waits.length * 99 / 100],
                waits[waits.length - 1],
                samples.stream().mapToInt(sample -> sample.statement().entries().size()).average().orElseThrow(),
                samples.stream()
                        .mapToLong(sample -> sample.statement().entries().stream()
                                .filter(entry -> entry.operation().equals("credit"))
                                .count())
                        .average()
                        .orElseThrow());
    }

    private static void timeFeed(LedgerFeed feed) {
        FeedCursor cursor = feed.findCursor(LedgerFeed.START).join();
        long startNanos = System.nanoTime();
        long eventCount = 0;
        while (System.nanoTime() - startNanos < FEED_SECONDS * 1_000_000_000L) {
            EventPage page = feed.readEvents(cursor, LedgerFeed.MAX_LIMIT, Duration.ZERO).join();
            eventCount += page.events().size();
            cursor = page.nextCursor();
        }
        System.out.printf("feed: %d events/s%n", eventCount * 1_000_000_000L / (System.nanoTime() - startNanos));
    }
}
