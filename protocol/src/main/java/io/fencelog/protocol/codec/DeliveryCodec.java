package io.fencelog.protocol.codec;

import static io.fencelog.protocol.codec.MessageInput.checkBlockLength;
import static io.fencelog.protocol.codec.MessageOutput.toFlag;
import static io.fencelog.protocol.codec.MessageOutput.toOrdinal;

import io.fencelog.protocol.MessageReceipt;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.codec.sbe.DeliveriesDecoder;
import io.fencelog.protocol.codec.sbe.DeliveriesEncoder;
import io.fencelog.protocol.codec.sbe.ReceiptsDecoder;
import io.fencelog.protocol.codec.sbe.ReceiptsEncoder;
import java.util.ArrayList;
import java.util.List;

/** Maps the peer messages that carry messages between shards to SBE. */
final class DeliveryCodec {
    private static final MessageReceipt.Kind[] RECEIPT_KINDS = MessageReceipt.Kind.values();

    private final DeliveriesEncoder deliveriesEncoder = new DeliveriesEncoder();
    private final ReceiptsEncoder receiptsEncoder = new ReceiptsEncoder();
    private final DeliveriesDecoder deliveriesDecoder = new DeliveriesDecoder();
    private final ReceiptsDecoder receiptsDecoder = new ReceiptsDecoder();

    void encodeDeliveries(PeerMessage.Deliveries deliveries, MessageOutput output) {
        DeliveriesEncoder.ProbesEncoder probes = output.begin(deliveriesEncoder)
                .shard(deliveries.shard())
                .originId(deliveries.originId())
                .probesCount(deliveries.probedShards().size());
        for (int sourceShard : deliveries.probedShards()) {
            probes.next().sourceShard(sourceShard);
        }
        DeliveriesEncoder.BlockedTrimsEncoder blockedTrims = deliveriesEncoder.blockedTrimsCount(
                deliveries.trimBlockedShards().size());
        for (int sourceShard : deliveries.trimBlockedShards()) {
            blockedTrims.next().sourceShard(sourceShard);
        }
        deliveriesEncoder.putCommands(deliveries.commands(), 0, deliveries.commands().length);
    }

    PeerMessage decodeDeliveries(MessageInput input) {
        DeliveriesDecoder fields = input.begin(deliveriesDecoder);
        DeliveriesDecoder.ProbesDecoder probes = fields.probes();
        checkBlockLength(probes.actingBlockLength(), DeliveriesDecoder.ProbesDecoder.sbeBlockLength());
        List<Integer> probedShards = new ArrayList<>();
        while (probes.hasNext()) {
            probedShards.add(probes.next().sourceShard());
        }
        DeliveriesDecoder.BlockedTrimsDecoder blockedTrims = fields.blockedTrims();
        checkBlockLength(blockedTrims.actingBlockLength(), DeliveriesDecoder.BlockedTrimsDecoder.sbeBlockLength());
        List<Integer> trimBlockedShards = new ArrayList<>();
        while (blockedTrims.hasNext()) {
            trimBlockedShards.add(blockedTrims.next().sourceShard());
        }
        return new PeerMessage.Deliveries(
                fields.shard(), fields.originId(), probedShards, trimBlockedShards, input.readBytes());
    }

    void encodeReceipts(PeerMessage.Receipts receipts, MessageOutput output) {
        ReceiptsEncoder.PairsEncoder pairs = output.begin(receiptsEncoder)
                .targetId(receipts.targetId())
                .relayed(toFlag(receipts.relayed()))
                .pairsCount(receipts.receipts().size());
        for (MessageReceipt receipt : receipts.receipts()) {
            pairs.next()
                    .sourceShard(receipt.sourceShard())
                    .destinationShard(receipt.destinationShard())
                    .destinationGeneration(receipt.destinationGeneration())
                    .generation(receipt.generation())
                    .receivedCount(receipt.receivedCount())
                    .receivedHash(receipt.receivedHash())
                    .kind(toOrdinal(receipt.kind()))
                    .stateFull(toFlag(receipt.stateFull()))
                    .windowBytes(receipt.windowBytes());
        }
    }

    PeerMessage decodeReceipts(MessageInput input) {
        ReceiptsDecoder fields = input.begin(receiptsDecoder);
        ReceiptsDecoder.PairsDecoder pairs = fields.pairs();
        checkBlockLength(pairs.actingBlockLength(), ReceiptsDecoder.PairsDecoder.sbeBlockLength());
        List<MessageReceipt> receipts = new ArrayList<>();
        while (pairs.hasNext()) {
            pairs.next();
            receipts.add(new MessageReceipt(
                    pairs.sourceShard(),
                    pairs.destinationShard(),
                    pairs.destinationGeneration(),
                    pairs.generation(),
                    pairs.receivedCount(),
                    pairs.receivedHash(),
                    RECEIPT_KINDS[pairs.kind()],
                    pairs.stateFull() != 0,
                    pairs.windowBytes()));
        }
        return new PeerMessage.Receipts(fields.targetId(), fields.relayed() != 0, receipts);
    }
}
