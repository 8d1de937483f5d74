package io.fencelog.connect;

import io.fencelog.api.FencelogException;
import io.fencelog.api.Version;
import io.fencelog.api.internal.Futures;
import io.fencelog.client.ClientBuilder;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.client.EventPage;
import io.fencelog.ledger.client.FeedCursor;
import io.fencelog.ledger.client.FeedGapException;
import io.fencelog.ledger.client.LedgerEvent;
import io.fencelog.ledger.client.LedgerFeed;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the feed from the offsets that Kafka has committed.
 *
 * <p>Invariant: a checkpoint never passes a committed offset, so no trim deletes an event that an aborted transaction must send again.
 */
public final class LedgerSourceTask extends SourceTask {
    private static final Logger LOGGER = LoggerFactory.getLogger(LedgerSourceTask.class);
    private static final Duration WAIT = Duration.ofSeconds(1);

    /** Each page costs a call to every shard and a transaction, so a task that has caught up lets events accumulate. */
    private static final long PAUSE_MILLIS = 50;

    private @Nullable SourceConfig config;
    private @Nullable ClientBuilder clientBuilder;

    /** Null until the first poll that reaches the cluster, so that an outage does not fail the task's start. */
    private @Nullable Source source;

    @Override
    public String version() {
        return Version.CURRENT;
    }

    @Override
    public void start(Map<String, String> properties) {
        config = new SourceConfig(properties);
        clientBuilder = config.createClientBuilder();
    }

    @Override
    public List<SourceRecord> poll() throws InterruptedException {
        try {
            if (source == null) {
                source = openSource();
            }
            return source.readRecords();
        } catch (FeedGapException gap) {
            FeedCursor.Position position = gap.getResumeCursor().positions().get(gap.getShard());
            throw new ConnectException(
                    "%s. To accept the gap, stop the connector and set its partition %s to the offset %s"
                            .formatted(
                                    gap.getMessage(),
                                    SourceOffsets.encodePartition(gap.getShard()),
                                    SourceOffsets.encodePosition(position)),
                    gap);
        } catch (FencelogException e) {
            if (!e.getCode().isRetriable()) {
                throw new ConnectException(e);
            }
            Thread.sleep(PAUSE_MILLIS);
            throw new RetriableException(e);
        }
    }

    @Override
    public void stop() {
        if (source != null) {
            source.transport.close();
        }
    }

    private Source openSource() {
        FencelogTransport transport = Objects.requireNonNull(clientBuilder).connectTransport();
        try {
            return new Source(Objects.requireNonNull(config), transport);
        } catch (RuntimeException e) {
            transport.close();
            throw e;
        }
    }

    private final class Source {
        private final SourceConfig settings;
        private final FencelogTransport transport;
        private final LedgerFeed feed;
        private FeedCursor checkpoints;
        private FeedCursor cursor;
        private boolean hasMore = true;
        private long lastCheckpointNanos = System.nanoTime();

        Source(SourceConfig settings, FencelogTransport transport) {
            this.settings = settings;
            this.transport = transport;
            feed = new LedgerFeed(transport);
            checkpoints = Futures.await(feed.openConsumer(settings.getString(SourceConfig.CONSUMER)));
            cursor = SourceOffsets.readCursor(context.offsetStorageReader(), checkpoints);
        }

        List<SourceRecord> readRecords() throws InterruptedException {
            if (!hasMore) {
                Thread.sleep(PAUSE_MILLIS);
            }
            if (System.nanoTime() - lastCheckpointNanos
                    >= TimeUnit.MILLISECONDS.toNanos(settings.getInt(SourceConfig.CHECKPOINT_INTERVAL))) {
                saveCheckpoints();
            }
            EventPage page = Futures.await(feed.readEvents(cursor, settings.getInt(SourceConfig.BATCH_SIZE), WAIT));
            cursor = page.nextCursor();
            hasMore = page.hasMore();
            return page.events().stream().map(this::createRecord).toList();
        }

        /** A failure only delays trims. The read that follows reports one that also concerns the events. */
        private void saveCheckpoints() {
            lastCheckpointNanos = System.nanoTime();
            FeedCursor committed = SourceOffsets.readCursor(context.offsetStorageReader(), checkpoints);
            try {
                checkpoints = Futures.await(
                        feed.saveConsumer(settings.getString(SourceConfig.CONSUMER), checkpoints, committed));
            } catch (FencelogException e) {
                LOGGER.warn("cannot save the checkpoints: {}", e.getMessage());
            }
        }

        /** The key is the account, so that the events of one account keep their order in one partition. */
        private SourceRecord createRecord(LedgerEvent event) {
            long generation = cursor.positions().get(event.getShard()).generation();
            return new SourceRecord(
                    SourceOffsets.encodePartition(event.getShard()),
                    SourceOffsets.encodePosition(
                            new FeedCursor.Position(event.record().offset() + 1, generation)),
                    settings.getString(SourceConfig.TOPIC),
                    Schema.OPTIONAL_STRING_SCHEMA,
                    event.decodeOperation()
                            .map(operation -> Long.toString(operation.getKeyAccount()))
                            .orElse(null),
                    EventStructs.SCHEMA,
                    EventStructs.createStruct(event));
        }
    }
}
