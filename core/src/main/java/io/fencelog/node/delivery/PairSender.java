package io.fencelog.node.delivery;

import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.MessageReceipt;
import io.fencelog.replica.messages.InboundPosition;
import io.fencelog.replica.messages.MessageQueue;
import io.fencelog.replica.messages.OutboundPair;
import io.fencelog.replica.messages.OutboundPair.Comparison;
import io.fencelog.storage.ReserveLevel;
import org.jspecify.annotations.Nullable;

/**
 * Sends the messages of one shard pair, with a window of bytes that have no receipt yet. After a silence of the
 * destination it sends only probes until a receipt says where to continue, so a destination that is down costs no reads and little traffic.
 */
final class PairSender {
    private static final long RECEIPT_TIMEOUT_MILLIS = 250;
    private static final int MAX_BATCH_BYTES = 256 << 10;

    /** A deposed leader sees receipts beyond its own state, but it steps down within this time. */
    private static final long MISMATCH_REPORT_MILLIS = 2000;

    private static final long NO_MISMATCH = Long.MAX_VALUE;

    final ShardSender source;
    final Route route;
    final OutboundPair pair;

    /** Whether {@link #route} lists this sender as ready, and as active. */
    boolean ready;

    boolean active;

    /** When this sender became active, or last had a receipt for further messages. */
    long progressMillis;

    private long receivedCount;
    private long transmittedCount;

    /** How many of the messages a majority of the source's voters has computed. */
    private long confirmedCount;

    /** See {@link MessageReceipt#windowBytes}. */
    private int grantedWindowBytes;

    private long inFlightBytes;
    private long deadlineMillis;
    private long destinationGeneration;
    private long mismatchSinceMillis = NO_MISMATCH;
    private boolean probing;
    private @Nullable MessageReceipt unloggedReceipt;

    /** The latest receipt, if its hash can only be compared once the chunk with the next message is loaded. */
    private @Nullable MessageReceipt uncomparedReceipt;

    /** Null until this sender has needed a spilled message. */
    private @Nullable LoadedChunks loadedChunks;

    PairSender(ShardSender source, Route route, OutboundPair pair) {
        this.source = source;
        this.route = route;
        this.pair = pair;
        receivedCount = pair.getAcknowledgedCount();
        transmittedCount = receivedCount;
        destinationGeneration = pair.getDestinationGeneration();
    }

    /** Adds as many messages to the route's next frame as the window allows. */
    void transmit() {
        while (!probing && transmittedCount < getConfirmedCount() && hasWindow() && !awaitsComparison()) {
            MessageQueue messages = findMessages(getNextNumber());
            if (messages == null) {
                return;
            }
            if (uncomparedReceipt != null && compareReceipt(uncomparedReceipt, messages) == Comparison.DIFFERENT) {
                onDifferentMessages(uncomparedReceipt);
                return;
            }
            transmitBatch(messages);
        }
    }

    /** Releases the first {@code count} messages to {@link #transmit}. */
    void onMessagesConfirmed(long count) {
        confirmedCount = Math.max(confirmedCount, count);
        route.addReady(this);
    }

    boolean hasUnconfirmedMessages() {
        return pair.getSentCount() > getConfirmedCount();
    }

    /** The destination divides its windows among the sources that are sending. */
    void deactivate() {
        active = false;
        grantedWindowBytes = 0;
    }

    void transmitBatch(MessageQueue messages) {
        long firstNumber = getNextNumber();
        long maxBytes = Math.min(MAX_BATCH_BYTES, getWindowBytes());
        recordTransmission(pair.addDelivery(
                route.openCommands(), messages, firstNumber, getConfirmedCount(), maxBytes, getLostGeneration()));
        inFlightBytes += messages.getRecordBytes(firstNumber, transmittedCount);
        if (loadedChunks != null) {
            loadedChunks.retainFrom(getNextNumber());
        }
    }

    void transmitSkip(long lastNumber) {
        pair.addSkip(route.openCommands(), getNextNumber(), lastNumber);
        recordTransmission(lastNumber);
    }

    void onReceipt(MessageReceipt receipt) {
        if (receipt.destinationGeneration() < destinationGeneration) {
            return;
        }
        MessageQueue chunk = loadedChunks == null ? null : loadedChunks.findQueue(receipt.receivedCount());
        Comparison comparison = compareReceipt(receipt, chunk == null ? pair.getQueue() : chunk);
        if (comparison == Comparison.DIFFERENT || receipt.kind() == MessageReceipt.Kind.HASH_MISMATCH) {
            onDifferentMessages(receipt);
            return;
        }
        if (pair.needsReview(receipt.generation(), receipt.receivedCount(), getLostGeneration())
                && source.replica.getState().supports(CommandType.RESTART_STREAM)) {
            // This receipt is not logged, so the next leader would probe the destination too.
            source.replica.getMessageEndpoint().reviewPair(route.destinationShard);
            startProbing();
            return;
        }
        long count = pair.countReceived(receipt.generation(), receipt.receivedCount(), receipt.receivedHash());
        boolean historyLost = receipt.destinationGeneration() > destinationGeneration;
        boolean resending = historyLost || receipt.kind() == MessageReceipt.Kind.RESEND;
        // A position that moved back in the same generation comes from a deposed leader, or from a volume rollback.
        if (count == OutboundPair.MISMATCH || (resending && !historyLost && count < receivedCount)) {
            recordMismatch();
            return;
        }
        if (!resending && count <= receivedCount) {
            if (receipt.kind() == MessageReceipt.Kind.PENDING && count == receivedCount) {
                deadlineMillis = source.host.getNowMillis() + RECEIPT_TIMEOUT_MILLIS;
            }
            return;
        }
        if (count > receivedCount) {
            progressMillis = source.host.getNowMillis();
        }
        if (count > receivedCount || count == pair.getSentCount()) {
            mismatchSinceMillis = NO_MISMATCH;
        }
        if (resending || count >= transmittedCount) {
            probing = false;
            transmittedCount = count;
            inFlightBytes = 0;
        } else {
            inFlightBytes = inFlightBytes * (transmittedCount - count) / (transmittedCount - receivedCount);
        }
        receivedCount = count;
        grantedWindowBytes = receipt.windowBytes();
        destinationGeneration = receipt.destinationGeneration();
        uncomparedReceipt = comparison == Comparison.EQUAL ? null : receipt;
        unloggedReceipt = comparison == Comparison.EQUAL ? receipt : unloggedReceipt;
        deadlineMillis = source.host.getNowMillis() + RECEIPT_TIMEOUT_MILLIS;
        if (transmittedCount < getConfirmedCount()) {
            route.addReady(this);
        } else if (transmittedCount < pair.getSentCount()) {
            route.addActive(this);
        }
    }

    void startProbing() {
        probing = true;
        if (loadedChunks != null) {
            loadedChunks.clear();
        }
        route.addActive(this);
    }

    /** A receipt takes one round trip, however slowly the destination commits. The second allows for its variation. */
    void checkTimeout(long nowMillis, long roundTripMillis) {
        if (transmittedCount > receivedCount && nowMillis >= deadlineMillis + 2 * roundTripMillis) {
            startProbing();
        }
    }

    /** Returns the latest receipt, unless it was taken before. */
    @Nullable
    MessageReceipt takeReceipt() {
        MessageReceipt receipt = unloggedReceipt;
        unloggedReceipt = null;
        return receipt;
    }

    boolean isProbing() {
        return probing;
    }

    boolean isIdle() {
        return !probing && getUndeliveredCount() == 0;
    }

    /** A full source accepts no records, so unlike other sources it has a limited number of messages to deliver. */
    boolean blocksTrimOfFullDisk() {
        return pair.getRetainedOffset() != Long.MAX_VALUE
                && source.replica.findDiskRefusal(ReserveLevel.APPENDS) != null;
    }

    boolean hasWindow() {
        return inFlightBytes < getWindowBytes();
    }

    boolean isStopped() {
        return mismatchSinceMillis <= source.host.getNowMillis() - MISMATCH_REPORT_MILLIS;
    }

    /** Returns whether the next message is no longer in the outbox. */
    boolean needsBackfill() {
        return !probing && transmittedCount < pair.getDroppedCount();
    }

    long getNextNumber() {
        return transmittedCount + 1;
    }

    long getUndeliveredCount() {
        return pair.getSentCount() - receivedCount;
    }

    /** At least the time without progress, because a dropped message has no timestamp and a wall clock can be set back. */
    long getOldestAgeMillis() {
        if (getUndeliveredCount() == 0) {
            return 0;
        }
        long stallMillis = source.host.getNowMillis() - progressMillis;
        return receivedCount < pair.getDroppedCount()
                ? stallMillis
                : Math.max(
                        stallMillis,
                        source.host.getTime().getWallMillis() - pair.getTimestampMillis(receivedCount + 1));
    }

    /**
     * The destination adopts the hash of a delivery that follows a position without one, or that starts a stream. So those wait
     * until this end has compared the messages before them.
     */
    private boolean awaitsComparison() {
        return transmittedCount > receivedCount && (receivedCount == 0 || pair.startsStream(getNextNumber()));
    }

    private Comparison compareReceipt(MessageReceipt receipt, MessageQueue messages) {
        return pair.compareReceived(
                new InboundPosition(receipt.generation(), receipt.receivedCount(), receipt.receivedHash()),
                messages,
                getLostGeneration());
    }

    /** Stops this pair until an operator has closed the stream, and then disputes its messages. */
    private void onDifferentMessages(MessageReceipt receipt) {
        pair.addDispute(route.openCommands(), receipt.generation());
        recordMismatch();
    }

    private void recordMismatch() {
        mismatchSinceMillis = Math.min(mismatchSinceMillis, source.host.getNowMillis());
        startProbing();
    }

    /** Returns the last pair number that may be transmitted. {@link Backfill} confirms the dropped messages itself. */
    private long getConfirmedCount() {
        return Math.max(confirmedCount, pair.getDroppedCount());
    }

    private int getWindowBytes() {
        return Math.max(source.windowBytes, grantedWindowBytes);
    }

    private long getLostGeneration() {
        return source.replica.getState().getLostGeneration();
    }

    private void recordTransmission(long lastNumber) {
        if (transmittedCount == receivedCount) {
            deadlineMillis = source.host.getNowMillis() + RECEIPT_TIMEOUT_MILLIS;
        }
        transmittedCount = lastNumber;
    }

    /** Returns null if message {@code number} has to be read from the history first. */
    private @Nullable MessageQueue findMessages(long number) {
        if (pair.getQueue().contains(number)) {
            return pair.getQueue();
        }
        if (number <= pair.getDroppedCount()) {
            source.backfill.add(this);
            return null;
        }
        if (loadedChunks == null) {
            loadedChunks = new LoadedChunks(this, source.getChunkBudget());
        }
        if (loadedChunks.findQueue(number) == null) {
            loadedChunks.load(number);
        }
        return loadedChunks.findQueue(number);
    }
}
