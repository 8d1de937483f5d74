package io.fencelog.node.delivery;

import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.MessageReceipt;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.replica.Replica;
import io.fencelog.replica.messages.InboundPosition;
import io.fencelog.replica.messages.MessageCommands;
import io.fencelog.replica.messages.ShardMessages;
import io.fencelog.storage.ReserveLevel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Puts deliveries into a shard's log during one term of its leader, and answers them with receipts once applied. */
final class ShardReceiver {
    /** The windows of all sources add up to this. */
    private static final int TOTAL_WINDOW_BYTES = 4 << 20;

    /** Beyond this, deliveries are dropped, and their senders repeat them. No client's record counts against it. */
    private static final int MAX_UNAPPLIED_BYTES = 3 * TOTAL_WINDOW_BYTES;

    /** No delivery waits for a receipt, so they are rare unless a sender is stalled or its window fills. */
    static final long RECEIPT_INTERVAL_MILLIS = 50;

    private final Replica replica;
    private final DeliveryHost host;
    private final MessageDelivery delivery;
    private final ShardMessages messages;
    private final int urgentBytes;
    private final CRC32C checksum = new CRC32C();

    /** The sources that are owed a receipt. */
    private final List<Source> sources = new ArrayList<>();

    private final @Nullable Source[] sourcesByShard;
    private long nextReceiptMillis;

    private static final class Source {
        final int shard;

        /** The position after the commands that this leader has queued for its log. */
        InboundPosition accepted;

        int senderId;
        int originId;
        long unreportedBytes;
        MessageReceipt.Kind receiptKind = MessageReceipt.Kind.PROGRESS;

        /** While positive, each tick sends a receipt until this pair number is applied. */
        long urgentNumber;

        Source(int shard, InboundPosition accepted) {
            this.shard = shard;
            this.accepted = accepted;
        }
    }

    ShardReceiver(Replica replica, DeliveryHost host, MessageDelivery delivery) {
        this.replica = replica;
        this.host = host;
        this.delivery = delivery;
        messages = replica.getState().getMessages();
        sourcesByShard = new Source[host.getMetadata().shardCount()];
        urgentBytes = getWindowBytes(sourcesByShard.length) / 4;
    }

    /** Returns how many bytes one pair may have in flight. */
    static int getWindowBytes(int shardCount) {
        return TOTAL_WINDOW_BYTES / Math.max(4, shardCount);
    }

    void onDeliveries(int senderId, PeerMessage.Deliveries deliveries) {
        if (replica.getUnappliedMessageBytes() > MAX_UNAPPLIED_BYTES) {
            return;
        }
        for (int sourceShard : deliveries.probedShards()) {
            Source source = getSource(sourceShard, senderId, deliveries.originId());
            // A refused source gets a receipt for what was applied, and then keeps probing.
            if (replica.findDiskRefusal(getReserveLevel(source, deliveries)) == null) {
                source.receiptKind = MessageReceipt.Kind.RESEND;
            }
        }
        // A command after a refused one would leave a gap, and make its source resend at once.
        BitSet refusedShards = new BitSet();
        for (CommandCursor command = new CommandCursor(deliveries.commands()); command.next(); ) {
            Source source =
                    getSource(MessageCommands.getStream(command).sourceShard(), senderId, deliveries.originId());
            if (refusedShards.get(source.shard)
                    || !replica.tryClaimSpace(getReserveLevel(source, deliveries), command.getBodyLength())) {
                refusedShards.set(source.shard);
                continue;
            }
            InboundPosition.Effect effect = source.accepted.overlapsUnhashedMessages(command)
                            || (source.accepted.needsRestart(command)
                                    && replica.getState().supports(CommandType.RESTART_STREAM))
                    ? InboundPosition.Effect.GAP
                    : source.accepted.advance(command, checksum);
            if (effect == InboundPosition.Effect.ADVANCED) {
                delivery.openLogCommands(replica).addCopy(command);
            } else if (effect == InboundPosition.Effect.HASH_MISMATCH) {
                source.receiptKind = MessageReceipt.Kind.HASH_MISMATCH;
            } else if (effect == InboundPosition.Effect.GAP && source.receiptKind == MessageReceipt.Kind.PROGRESS) {
                source.receiptKind = MessageReceipt.Kind.RESEND;
            }
            source.unreportedBytes += command.getBodyLength();
            if (source.unreportedBytes >= urgentBytes) {
                source.urgentNumber = source.accepted.getCount();
            }
        }
    }

    void tick(long nowMillis) {
        if (sources.isEmpty()) {
            nextReceiptMillis = getNextReceiptMillis(nowMillis);
            return;
        }
        for (Source source : sources) {
            if (messages.getInbox().takeDeferral(source.shard)) {
                source.accepted = messages.getInbox().copyPosition(source.shard);
                source.receiptKind = MessageReceipt.Kind.RESEND;
            }
            if (nowMillis >= nextReceiptMillis
                    || source.urgentNumber > 0
                    || source.receiptKind != MessageReceipt.Kind.PROGRESS) {
                sendReceipt(source);
            }
        }
        nextReceiptMillis = getNextReceiptMillis(nowMillis);
        sources.removeIf(source -> sourcesByShard[source.shard] == null);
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

    private void sendReceipt(Source source) {
        InboundPosition applied = messages.getInbox().copyPosition(source.shard);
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
                        source.receiptKind,
                        host.isStateFull(replica.getShard())));
        source.receiptKind = MessageReceipt.Kind.PROGRESS;
        source.unreportedBytes = 0;
        if (applied.getCount() >= source.urgentNumber) {
            source.urgentNumber = 0;
        }
        if (applied.hasReached(source.accepted.getGeneration(), source.accepted.getCount())) {
            sourcesByShard[source.shard] = null;
        }
    }

    private Source getSource(int shard, int senderId, int originId) {
        Source source = sourcesByShard[shard];
        if (source == null) {
            source = new Source(shard, messages.getInbox().copyPosition(shard));
            sourcesByShard[shard] = source;
            sources.add(source);
        }
        source.senderId = senderId;
        source.originId = originId;
        return source;
    }
}
