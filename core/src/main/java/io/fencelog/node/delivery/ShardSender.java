package io.fencelog.node.delivery;

import io.fencelog.protocol.MessageReceipt;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.Replica;
import io.fencelog.replica.messages.OutboundPair;
import io.fencelog.replica.messages.Outbox;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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

    /** By destination; null while all its messages are acknowledged. */
    private final @Nullable PairSender[] senders;

    /** By destination, how many of its messages a majority has computed. */
    private final long[] confirmedCounts;

    private long acknowledgementMillis;
    private boolean closed;

    ShardSender(Replica replica, DeliveryHost host, MessageDelivery delivery) {
        this.replica = replica;
        this.host = host;
        this.delivery = delivery;
        outbox = replica.getState().getMessages().getOutbox();
        senders = new PairSender[host.getMetadata().shardCount()];
        confirmedCounts = new long[senders.length];
        windowBytes = ShardReceiver.getWindowBytes(senders.length);
        backfill = new Backfill(this);
        // Shards that were elected together would otherwise acknowledge in the same tick.
        acknowledgementMillis =
                host.getNowMillis() - ACKNOWLEDGEMENT_INTERVAL_MILLIS * replica.getShard() / senders.length;
        for (int destination = 0; destination < senders.length; destination++) {
            reviewIdlePair(destination);
        }
        outbox.drainRecentDestinations(reviewedDestination -> {});
        replica.setStoppedPairs(destination -> {
            PairSender sender = senders[destination];
            return sender != null && sender.isStopped();
        });
        replica.setSendListener(destination -> {
            PairSender sender = getSender(destination);
            sender.route.addActive(sender);
            sender.requestConfirmation();
        });
    }

    int getShard() {
        return replica.getShard();
    }

    boolean isClosed() {
        return closed;
    }

    long getConfirmedCount(int destination) {
        return confirmedCounts[destination];
    }

    void onMessagesConfirmed(int destination, long count) {
        PairSender sender = senders[destination];
        if (!closed && sender != null) {
            confirmedCounts[destination] = Math.max(confirmedCounts[destination], count);
            sender.route.addReady(sender);
        }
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
        replica.setSendListener(null);
        replica.setStoppedPairs(destination -> false);
        for (PairSender sender : senders) {
            if (sender != null) {
                sender.route.removeSenders(this);
            }
        }
    }

    private void logAcknowledgements() {
        List<MessageReceipt> receipts = new ArrayList<>();
        // Without a sender, a pair is acknowledged, and only a loss of history changes that.
        boolean mayHaveLostHistory = host.getMetadata().getGeneration() > 0;
        for (int destination = 0; destination < senders.length; destination++) {
            PairSender sender = senders[destination];
            MessageReceipt receipt = sender == null ? null : sender.takeReceipt();
            if (receipt != null) {
                receipts.add(receipt);
            } else if (sender == null ? mayHaveLostHistory : !(sender.active || sender.ready)) {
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
            senders[destination] = null;
        }
    }

    private PairSender getSender(int destination) {
        PairSender sender = senders[destination];
        if (sender == null) {
            sender = new PairSender(this, delivery.getRoute(destination), outbox.getPair(destination));
            senders[destination] = sender;
        }
        return sender;
    }
}
