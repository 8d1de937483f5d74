package io.fencelog.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.Accounts;
import io.fencelog.ledger.client.FeedCursor.Position;
import io.fencelog.protocol.Generation;
import io.fencelog.testkit.EmbeddedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Of two shards, the accounts 1 to 3 are on shard 1, and 4 to 7 on shard 0. */
@Timeout(180)
class LedgerFeedTest {
    private static final Duration WAIT = Duration.ofMinutes(1);

    private EmbeddedCluster cluster;
    private FencelogTransport transport;
    private KeyedLedgerClient ledger;
    private LedgerFeed feed;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = EmbeddedCluster.builder()
                .nodes(3)
                .shards(2)
                .stateMachine("ledger")
                .start();
        transport = FencelogClient.builder()
                .servers(cluster.getServers())
                .requestTimeout(WAIT)
                .connectTransport();
        ledger = new KeyedLedgerClient(transport);
        feed = new LedgerFeed(transport);
    }

    @AfterEach
    void closeCluster() throws IOException {
        transport.close();
        cluster.close();
    }

    @Test
    void deliversEachEventOnceWithItsKeyWhileALeaderCrashes() {
        int transferCount = 200;
        FeedCursor cursor = feed.findCursor(LedgerFeed.START).join();
        ledger.deposit("funding", 1, transferCount).join();
        List<LedgerEvent> events = new ArrayList<>();
        for (int round = 0; events.size() < 1 + 2 * transferCount; round++) {
            if (round < transferCount / 10) {
                IntStream.range(10 * round, 10 * round + 10).forEach(index -> ledger.transfer("pay-" + index, 1, 4, 1));
            }
            if (round == 10) {
                cluster.crashLeader(1);
            }
            int limit = 1 + round % 9;
            EventPage page = feed.readEvents(FeedCursor.parse(cursor.toString()), limit, WAIT)
                    .join();
            assertThat(page.events()).hasSizeBetween(1, limit);
            events.addAll(page.events());
            cursor = page.nextCursor();
        }

        List<String> expectedKeys = IntStream.range(0, transferCount)
                .mapToObj(index -> "pay-" + index)
                .toList();
        for (int shard = 0; shard < 2; shard++) {
            int ownShard = shard;
            List<LedgerEvent> own = events.stream()
                    .filter(event -> event.getShard() == ownShard)
                    .toList();
            assertThat(own).map(event -> event.record().offset()).isSorted().doesNotHaveDuplicates();
            assertThat(own.subList(shard, own.size()))
                    .map(LedgerEvent::idempotencyKey)
                    .containsExactlyInAnyOrderElementsOf(expectedKeys);
        }
        assertThat(feed.readEvents(cursor, 10, Duration.ZERO).join())
                .isEqualTo(new EventPage(List.of(), cursor, false));
    }

    @Test
    void oneShardFillsAPageAndAMalformedRecordIsAnEvent() {
        FeedCursor cursor = feed.findCursor(LedgerFeed.END).join();
        CompletableFuture<EventPage> waiting = feed.readEvents(cursor, 1, WAIT);
        transport.append(Accounts.getKey(1), new byte[] {99}, "garbage").join();
        IntStream.range(0, 10)
                .forEach(index -> ledger.deposit("deposit-" + index, 1, 1).join());

        EventPage page = feed.readEvents(cursor, 10, WAIT).join();

        assertThat(LedgerFields.describeEvent(waiting.join().events().get(0)))
                .containsEntry("result", "malformed")
                .doesNotContainKey("operation");
        assertThat(page.events()).hasSize(10);
        assertThat(page.hasMore()).isTrue();
    }

    @Test
    void reportsATrimAndKeepsTheEventsOfAConsumer() {
        FeedCursor start = feed.openConsumer("warehouse").join();
        IntStream.range(0, 3)
                .forEach(index -> ledger.deposit("deposit-" + index, 1, 1).join());
        FeedCursor saved = feed.saveConsumer(
                        "warehouse",
                        start,
                        feed.readEvents(start, 1, WAIT).join().nextCursor())
                .join();
        assertThat(transport.trim(1, 3).join().trimOffset()).isEqualTo(1);

        FeedGapException gap = catchGap(start);

        assertThat(gap.getCode()).isEqualTo(ErrorCode.OFFSET_TRIMMED);
        assertThat(List.of(
                        gap.getResumeCursor(),
                        feed.openConsumer("warehouse").join(),
                        feed.findCursor("start").join()))
                .containsOnly(saved);
    }

    @Test
    void refusesADamagedOrForeignCursor() {
        FeedCursor foreign = new FeedCursor(List.of(new Position(Long.MAX_VALUE, 0), new Position(1, 0)));
        FeedCursor longest = foreign.withPosition(0, new Position(Long.MAX_VALUE, Generation.MAX));
        String text = longest.toString();

        assertThat(FeedCursor.parse(text)).isEqualTo(longest);
        assertThat(new FeedCursor(longest.positions().subList(0, 1)).toString())
                .hasSizeLessThanOrEqualTo(FeedCursor.MAX_LENGTH_PER_SHARD);
        for (int length = 1; length < text.length(); length++) {
            String prefix = text.substring(0, length);
            assertThatThrownBy(() -> feed.findCursor(prefix)).hasMessageContaining("damaged or incomplete");
        }
        assertThatThrownBy(feed.readEvents(foreign, 1, WAIT)::join).hasMessageContaining("belongs to another cluster");
        assertThatThrownBy(() -> feed.readEvents(new FeedCursor(List.of()), 1, WAIT))
                .hasMessageContaining("shardCount=2");
        FeedCursor threeShards = new FeedCursor(Collections.nCopies(3, new FeedCursor.Position(0, 0)));
        assertThatThrownBy(() -> feed.saveConsumer("reports", foreign, threeShards))
                .hasMessageContaining("shardCount=2");
    }

    private FeedGapException catchGap(FeedCursor cursor) {
        return catchThrowableOfType(FeedGapException.class, () -> Futures.await(feed.readEvents(cursor, 10, WAIT)));
    }
}
