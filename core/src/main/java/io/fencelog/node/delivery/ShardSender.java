package io.fencelog.node.delivery;

import io.fencelog.protocol.MessageReceipt;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.Replica;
import io.fencelog.replica.messages.OutboundPair;
import io.fencelog.replica.messages.Outbox;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/** Delivers the outbox of a shard during one term of its leader, and logs the acknowledgements. */
final class ShardSender {
    /** Most pairs carry a few messages per second, so more frequent acknowledgements would be as many as the messages. */
    private static final long ACKNOWLEDGEMENT_INTERVAL_MILLIS = 1000;

    private static final long LARGE_BACKLOG_BYTES = 256 << 10;
    private static final long LARGE_BACKLOG_INTERVAL_MILLIS = 20;

    final DeliveryHost host;
    final Replica replica;
    final Backfill backfill;
    final int windowBytes;

    private final MessageDelivery delivery;
    private final Outbox outbox;

    /** Only the destinations with messages that are not acknowledged. */
    private final Int2ObjectHashMap<PairSender> senders = new Int2ObjectHashMap<>();

    /** The next request for confirmation: per pair, its destination and its sent count. */
    private final LongArrayList unconfirmedCounts = new LongArrayList();

    private final IntConsumer destinationListener = this::onMessagesSent;

    /** Whether a sender may have messages for which no confirmation is pending. */
    private boolean needsConfirmation;

    private long acknowledgementMillis;
    private boolean closed;

    ShardSender(Replica replica, DeliveryHost host, MessageDelivery delivery) {
        this.replica = replica;
        this.host = host;
        this.delivery = delivery;
        outbox = replica.getState().getMessages().getOutbox();
        int shardCount = host.getMetadata().shardCount();
        windowBytes = ShardReceiver.getWindowBytes(shardCount);
        backfill = new Backfill(this);
        // Shards that were elected together would otherwise acknowledge in the same tick.
        acknowledgementMillis = host.getNowMillis() - ACKNOWLEDGEMENT_INTERVAL_MILLIS * replica.getShard() / shardCount;
        for (int destination : outbox.listDestinations()) {
            reviewIdlePair(destination);
        }
        outbox.drainRecentDestinations(reviewedDestination -> {});
        replica.setStoppedPairs(destination -> {
            PairSender sender = senders.get(destination);
            return sender != null && sender.isStopped();
        });
        replica.getMessageEndpoint().setSendListener(() -> {
            outbox.drainRecentDestinations(destinationListener);
            requestConfirmation();
        });
    }

    int getShard() {
        return replica.getShard();
    }

    ChunkBudget<LoadedChunks> getChunkBudget() {
        return delivery.chunkBudget;
    }

    boolean isClosed() {
        return closed;
    }

    void onReceipt(MessageReceipt receipt) {
        if (outbox.getPair(receipt.destinationShard()).getSentCount() > 0) {
            getSender(receipt.destinationShard()).onReceipt(receipt);
        }
    }

    void tick(long nowMillis) {
        long intervalMillis = outbox.getBacklogBytes() >= Math.min(LARGE_BACKLOG_BYTES, outbox.getMaxBacklogBytes() / 2)
                ? LARGE_BACKLOG_INTERVAL_MILLIS
                : ACKNOWLEDGEMENT_INTERVAL_MILLIS;
        if (nowMillis - acknowledgementMillis >= intervalMillis) {
            acknowledgementMillis = nowMillis;
            logAcknowledgements();
        }
        if (needsConfirmation) {
            needsConfirmation = false;
            senders.values().forEach(this::addUnconfirmedCount);
            requestConfirmation();
        }
        backfill.advance();
    }

    /** Reads this shard's history. {@code callback} does not run once the term has ended. */
    void readEntries(long fromOffset, int maxRecords, Consumer<Reply> callback) {
        delivery.historyReads.readEntries(this, fromOffset, maxRecords, reply -> {
            if (!closed) {
                callback.accept(reply);
            }
        });
    }

    void close() {
        closed = true;
        delivery.historyReads.cancelReads(this);
        delivery.chunkBudget.cancel(chunks -> chunks.getSource() == this);
        replica.getMessageEndpoint().setSendListener(null);
        replica.setStoppedPairs(destination -> false);
        senders.values().forEach(sender -> sender.route.removeSenders(this));
    }

    private void onMessagesSent(int destination) {
        PairSender sender = senders.get(destination);
        if (sender == null) {
            sender = addSender(destination);
        }
        sender.route.addActive(sender);
        addUnconfirmedCount(sender);
    }

    private void addUnconfirmedCount(PairSender sender) {
        if (sender.hasUnconfirmedMessages()) {
            unconfirmedCounts.addLong(sender.route.destinationShard);
            unconfirmedCounts.addLong(sender.pair.getSentCount());
        }
    }

    /** Releases the messages of {@link #unconfirmedCounts}, once a majority of the voters has computed them too. */
    private void requestConfirmation() {
        if (unconfirmedCounts.isEmpty()) {
            return;
        }
        delivery.pacer.recordCommitLatency(replica.getMessageEndpoint().getCommitLatencyNanos());
        long[] counts = unconfirmedCounts.toLongArray();
        unconfirmedCounts.clear();
        replica.getConfirmation().confirmResults(isConfirmed -> {
            needsConfirmation |= !isConfirmed;
            for (int index = 0; isConfirmed && index < counts.length; index += 2) {
                onMessagesConfirmed((int) counts[index], counts[index + 1]);
            }
        });
    }

    private void onMessagesConfirmed(int destination, long count) {
        PairSender sender = senders.get(destination);
        if (!closed && sender != null) {
            sender.onMessagesConfirmed(count);
        }
    }

    private void logAcknowledgements() {
        List<MessageReceipt> receipts = new ArrayList<>();
        // Without a sender, a pair is acknowledged, and only a loss of history changes that.
        int[] destinations = host.getMetadata().getGeneration() > 0
                ? outbox.listDestinations()
                : senders.keySet().stream().mapToInt(Integer::intValue).sorted().toArray();
        for (int destination : destinations) {
            PairSender sender = senders.get(destination);
            MessageReceipt receipt = sender == null ? null : sender.takeReceipt();
            if (receipt != null) {
                receipts.add(receipt);
            } else if (sender == null || !(sender.active || sender.ready)) {
                reviewIdlePair(destination);
            }
        }
        if (!receipts.isEmpty()) {
            delivery.openLogCommands(replica).addAcknowledgements(receipts);
        }
    }

    /** Probes a destination that has not acknowledged every message since it last lost history. */
    private void reviewIdlePair(int destination) {
        OutboundPair pair = outbox.getPair(destination);
        boolean historyLost = pair.getSentCount() > 0
                && pair.getDestinationGeneration() < host.getMetadata().getLostGeneration(destination);
        if (historyLost || pair.getAcknowledgedCount() < pair.getSentCount()) {
            getSender(destination).startProbing();
        } else {
            senders.remove(destination);
        }
    }

    private PairSender getSender(int destination) {
        PairSender sender = senders.get(destination);
        if (sender == null) {
            sender = addSender(destination);
            needsConfirmation = true;
        }
        return sender;
    }

    private PairSender addSender(int destination) {
        PairSender sender = new PairSender(this, delivery.getRoute(destination), outbox.getPair(destination));
        senders.put(destination, sender);
        return sender;
    }
}
