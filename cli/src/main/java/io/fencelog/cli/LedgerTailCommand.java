package io.fencelog.cli;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.Limits;
import io.fencelog.api.ShardDescription;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.Currencies;
import io.fencelog.ledger.client.EventPage;
import io.fencelog.ledger.client.FeedCursor;
import io.fencelog.ledger.client.FeedGapException;
import io.fencelog.ledger.client.LedgerFeed;
import io.fencelog.ledger.client.LedgerFields;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "tail",
        description =
                "Prints the decoded events of all shards, one per line, with no gap or duplicate across failures of the cluster.",
        footer = "Example: fencelog ledger tail --consumer warehouse --json")
final class LedgerTailCommand extends TransportCommand {
    private static final Duration WAIT = Duration.ofSeconds(1);

    /** Each page costs a call to every shard, so a consumer that has caught up lets events accumulate. */
    private static final Duration PAUSE = Duration.ofMillis(50);

    private static final int MAX_EXIT_DELAY_SECONDS = 10;

    @Option(
            names = "--consumer",
            paramLabel = "NAME",
            description =
                    "Continues at this consumer's checkpoints, and saves them after each page. A new one starts at the first retained events.")
    @Nullable
    String consumer;

    @Option(
            names = "--cursor",
            paramLabel = "CURSOR",
            description = "start, end, or a cursor of the feed. By default the consumer's checkpoints, or else end.")
    @Nullable
    String cursorText;

    @Option(names = "--limit", paramLabel = "N", description = "Exits after this many events.")
    long limit = Long.MAX_VALUE;

    @Option(
            names = "--currency",
            paramLabel = "CODE",
            description = "Omits the events that cannot affect this currency.")
    @Nullable
    String currency;

    /** Held from the printing of a page until its checkpoints are saved, so that a signal does not end the process between the two. */
    private final ReentrantLock pageLock = new ReentrantLock(true);

    @Override
    int run(FencelogTransport transport) {
        UsageException.checkMinimum("--limit", limit, 1);
        UsageException.checkArguments(() -> Currencies.checkName(currency));
        LedgerFeed feed = new LedgerFeed(transport);
        FeedCursor cursor = findFirstCursor(transport, feed);
        Thread exitHook = new Thread(this::awaitSavedPage);
        Runtime.getRuntime().addShutdownHook(exitHook);
        try {
            for (long remainingCount = limit; remainingCount > 0; ) {
                EventPage page = printPage(feed, cursor, (int) Math.min(remainingCount, LedgerFeed.MAX_LIMIT));
                cursor = page.nextCursor();
                remainingCount -= page.events().size();
                if (!page.hasMore() && remainingCount > 0) {
                    LockSupport.parkNanos(PAUSE.toNanos());
                }
            }
        } finally {
            Runtime.getRuntime().removeShutdownHook(exitHook);
        }
        Output.printProgress("nextCursor=" + cursor);
        return ExitCodes.SUCCESS;
    }

    private FeedCursor findFirstCursor(FencelogTransport transport, LedgerFeed feed) {
        String name = consumer;
        String text = cursorText;
        if (name == null) {
            return findCursor(feed, text == null ? LedgerFeed.END : text);
        }
        UsageException.checkArguments(() -> {
            Limits.checkName("--consumer", name);
            return name;
        });
        if (text == null) {
            return feed.openConsumer(name).join();
        }
        FeedCursor requested = findCursor(feed, text);
        checkRetained(transport, requested);
        return feed.saveConsumer(name, feed.openConsumer(name).join(), requested)
                .join();
    }

    /** Precedes every change of a checkpoint, so that a cursor in the archive neither registers the consumer nor moves a part of it. */
    private static void checkRetained(FencelogTransport transport, FeedCursor cursor) {
        for (ShardDescription description : Futures.collectShards(transport.getShardCount(), transport::describe)
                .join()) {
            long offset = cursor.positions().get(description.shard()).nextOffset();
            if (offset < description.trimOffset()) {
                throw new FencelogException(
                        ErrorCode.OFFSET_TRIMMED,
                        "--cursor has offset=%d on shard=%d, and no checkpoint can precede trimOffset=%d; omit --consumer to read archived events"
                                .formatted(offset, description.shard(), description.trimOffset()));
            }
        }
    }

    private static FeedCursor findCursor(LedgerFeed feed, String text) {
        try {
            return feed.findCursor(text).join();
        } catch (IllegalArgumentException e) {
            throw new UsageException(e.getMessage());
        }
    }

    private EventPage printPage(LedgerFeed feed, FeedCursor cursor, int maxEvents) {
        EventPage page = callUntilAnswered(() -> feed.readEvents(cursor, currency, maxEvents, WAIT));
        pageLock.lock();
        try {
            RecordFormat.printFields(
                    output,
                    page.events().stream().map(LedgerFields::describeEvent).toList());
            String name = consumer;
            if (name != null) {
                callUntilAnswered(() -> feed.saveConsumer(name, cursor, page.nextCursor()));
            }
        } finally {
            pageLock.unlock();
        }
        return page;
    }

    private static <T> T callUntilAnswered(Supplier<CompletableFuture<T>> call) {
        while (true) {
            try {
                return call.get().join();
            } catch (CompletionException e) {
                if (e.getCause() instanceof FeedGapException gap) {
                    Output.printProgress("resumeCursor=" + gap.getResumeCursor());
                }
                if (!Futures.isRetriable(e)) {
                    throw e;
                }
                Output.printProgress("warning: " + Futures.unwrapFailure(e).getMessage());
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        }
    }

    /** Keeps the lock, so that no further page is printed. */
    private void awaitSavedPage() {
        try {
            if (!pageLock.tryLock(MAX_EXIT_DELAY_SECONDS, TimeUnit.SECONDS)) {
                Output.printProgress("warning: the last page is not saved, so the consumer will get it again");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
