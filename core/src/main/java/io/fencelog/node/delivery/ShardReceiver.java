package io.fencelog.node.delivery;

import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.MessageReceipt;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.replica.Replica;
import io.fencelog.replica.messages.InboundPosition;
import io.fencelog.replica.messages.MessageCommands;
import io.fencelog.replica.messages.ShardMessages;
import io.fencelog.storage.ReserveLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.agrona.collections.Int2ObjectHashMap;

/** Puts deliveries into a shard's log during one term of its leader, and answers them with receipts once applied. */
final class ShardReceiver {
    /** The equal shares of all sources add up to this, and so do the windows that follow their use. */
    private static final int TOTAL_WINDOW_BYTES = 4 << 20;

    private static final int MAX_WINDOW_BYTES = TOTAL_WINDOW_BYTES / 4;

    /** Every shard of a node may have one busy source at once, so a window that follows use is at most this many equal shares. */
    private static final int MAX_SHARES_PER_WINDOW = 4;

    /** Beyond this, deliveries are dropped, and their senders repeat them. No client's record counts against it. */
    private static final int MAX_UNAPPLIED_BYTES = 3 * TOTAL_WINDOW_BYTES;

    /** No delivery waits for a receipt, so they are rare unless a sender is stalled or its window fills. */
    private static final long RECEIPT_INTERVAL_MILLIS = 100;

    private final Replica replica;
    private final DeliveryHost host;
    private final MessageDelivery delivery;
    private final ShardMessages messages;
    private final int urgentBytes;
    private final int maxWindowBytes;
    private final CRC32C checksum = new CRC32C();

    /** The sources that are owed a receipt. */
    private final List<Source> sources = new ArrayList<>();

    private final Int2ObjectHashMap<Source> sourcesByShard = new Int2ObjectHashMap<>();
    private long nextReceiptMillis;
    private boolean hasUrgentSource;
    private long peerMessageCount;

    private static final class Source {
        final int shard;

        /** The position after the commands that this leader has queued for its log. */
        InboundPosition accepted;

        int senderId;
        int originId;
        long unreportedBytes;
        MessageReceipt.Kind receiptKind = MessageReceipt.Kind.PROGRESS;

        /** The size of its deliveries, halved at each receipt interval. */
        long recentBytes;

        /** The {@code peerMessageCount} of its last refused command. */
        long refusedCount;

        long reportedCount;

        /** While positive, each tick reports any progress until this pair number is applied. */
        long urgentNumber;

        Source(int shard, InboundPosition accepted) {
            this.shard = shard;
            this.accepted = accepted;
            reportedCount = accepted.getCount();
        }

        boolean isUrgent() {
            return urgentNumber > 0 || receiptKind != MessageReceipt.Kind.PROGRESS;
        }
    }

    ShardReceiver(Replica replica, DeliveryHost host, MessageDelivery delivery) {
        this.replica = replica;
        this.host = host;
        this.delivery = delivery;
        messages = replica.getState().getMessages();
        int shareBytes = getWindowBytes(host.getMetadata().shardCount());
        urgentBytes = shareBytes / 4;
        maxWindowBytes = Math.min(MAX_WINDOW_BYTES, MAX_SHARES_PER_WINDOW * shareBytes);
    }

    /** Returns how many bytes one pair may have in flight, unless a receipt permits more. */
    static int getWindowBytes(int shardCount) {
        return Math.min(MAX_WINDOW_BYTES, TOTAL_WINDOW_BYTES / Math.max(1, shardCount));
    }

    void onDeliveries(int senderId, PeerMessage.Deliveries deliveries) {
        if (replica.getMessageEndpoint().getUnappliedMessageBytes() > MAX_UNAPPLIED_BYTES) {
            return;
        }
        for (int sourceShard : deliveries.probedShards()) {
            Source source = getSource(sourceShard, senderId, deliveries.originId());
            // A refused source gets a receipt for what was applied, and then keeps probing.
            if (replica.findDiskRefusal(getReserveLevel(source, deliveries)) == null) {
                source.receiptKind = MessageReceipt.Kind.RESEND;
                hasUrgentSource = true;
            }
        }
        peerMessageCount++;
        RecordBatch batch = new RecordBatch();
        for (CommandCursor command = new CommandCursor(deliveries.commands()); command.next(); ) {
            Source source =
                    getSource(MessageCommands.getStream(command).sourceShard(), senderId, deliveries.originId());
            // A command after a refused one would leave a gap, and make its source resend at once.
            if (source.refusedCount == peerMessageCount
                    || !replica.tryClaimSpace(getReserveLevel(source, deliveries), command.getBodyLength())) {
                source.refusedCount = peerMessageCount;
                continue;
            }
            // The source sends no second batch before it has compared the first.
            boolean isFirst = source.accepted.getCount() == 0;
            InboundPosition.Effect effect = source.accepted.overlapsUnhashedMessages(command)
                            || (source.accepted.needsRestart(command)
                                    && replica.getState().supports(CommandType.RESTART_STREAM))
                    ? InboundPosition.Effect.GAP
                    : source.accepted.advance(command, batch, checksum);
            if (effect == InboundPosition.Effect.ADVANCED) {
                delivery.openLogCommands(replica).addCopy(command);
            } else if (effect == InboundPosition.Effect.HASH_MISMATCH) {
                source.receiptKind = MessageReceipt.Kind.HASH_MISMATCH;
            } else if (effect == InboundPosition.Effect.GAP && source.receiptKind == MessageReceipt.Kind.PROGRESS) {
                source.receiptKind = MessageReceipt.Kind.RESEND;
            }
            source.unreportedBytes += command.getBodyLength();
            source.recentBytes += command.getBodyLength();
            if (isFirst || source.unreportedBytes >= urgentBytes) {
                source.urgentNumber = source.accepted.getCount();
            }
            hasUrgentSource |= source.isUrgent();
        }
    }

    void tick(long nowMillis) {
        boolean isIntervalOver = nowMillis >= nextReceiptMillis;
        nextReceiptMillis = getNextReceiptMillis(nowMillis);
        if (sources.isEmpty()
                || !(isIntervalOver || hasUrgentSource || messages.getInbox().hasDeferrals())) {
            return;
        }
        long totalRecentBytes = 1;
        for (Source source : sources) {
            totalRecentBytes += source.recentBytes;
        }
        hasUrgentSource = false;
        for (Source source : sources) {
            if (messages.getInbox().takeDeferral(source.shard)) {
                source.accepted = messages.getInbox().copyPosition(source.shard);
                source.receiptKind = MessageReceipt.Kind.RESEND;
            }
            if (isIntervalOver || source.isUrgent()) {
                InboundPosition applied = messages.getInbox().copyPosition(source.shard);
                if (isIntervalOver
                        || source.receiptKind != MessageReceipt.Kind.PROGRESS
                        || applied.getCount() != source.reportedCount) {
                    sendReceipt(source, applied, TOTAL_WINDOW_BYTES * source.recentBytes / totalRecentBytes);
                }
            }
            source.recentBytes /= isIntervalOver ? 2 : 1;
            hasUrgentSource |= source.isUrgent();
        }
        sources.removeIf(source -> !sourcesByShard.containsKey(source.shard));
    }

    private static ReserveLevel getReserveLevel(Source source, PeerMessage.Deliveries deliveries) {
        return deliveries.trimBlockedShards().contains(source.shard)
                ? ReserveLevel.TRIM_PREREQUISITES
                : ReserveLevel.DELIVERIES;
    }

    /** All shards of a node use the same instants, so that their receipts share one peer message. */
    private static long getNextReceiptMillis(long nowMillis) {
        return (nowMillis / RECEIPT_INTERVAL_MILLIS + 1) * RECEIPT_INTERVAL_MILLIS;
    }

    private void sendReceipt(Source source, InboundPosition applied, long windowBytes) {
        boolean isPending = !applied.hasReached(source.accepted.getGeneration(), source.accepted.getCount());
        delivery.queueReceipt(
                source.senderId,
                source.originId,
                new MessageReceipt(
                        source.shard,
                        replica.getShard(),
                        messages.getOutbox().getGeneration(),
                        applied.getGeneration(),
                        applied.getCount(),
                        applied.getHash(),
                        isPending && source.receiptKind == MessageReceipt.Kind.PROGRESS
                                ? MessageReceipt.Kind.PENDING
                                : source.receiptKind,
                        host.isStateFull(replica.getShard()),
                        (int) Math.min(maxWindowBytes, windowBytes)));
        source.reportedCount = applied.getCount();
        source.receiptKind = MessageReceipt.Kind.PROGRESS;
        source.unreportedBytes = 0;
        if (applied.getCount() >= source.urgentNumber) {
            source.urgentNumber = 0;
        }
        if (!isPending) {
            sourcesByShard.remove(source.shard);
        }
    }

    private Source getSource(int shard, int senderId, int originId) {
        Source source = sourcesByShard.get(shard);
        if (source == null) {
            source = new Source(shard, messages.getInbox().copyPosition(shard));
            sourcesByShard.put(shard, source);
            sources.add(source);
        }
        source.senderId = senderId;
        source.originId = originId;
        return source;
    }
}
