package io.fencelog.protocol.codec;

import static io.fencelog.protocol.codec.MessageOutput.toFlag;

import io.fencelog.protocol.BackupLayouts;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.codec.sbe.ChunkFetchDecoder;
import io.fencelog.protocol.codec.sbe.ChunkFetchEncoder;
import io.fencelog.protocol.codec.sbe.ChunkReplyDecoder;
import io.fencelog.protocol.codec.sbe.ChunkReplyEncoder;
import io.fencelog.protocol.codec.sbe.DigestFetchDecoder;
import io.fencelog.protocol.codec.sbe.DigestFetchEncoder;
import io.fencelog.protocol.codec.sbe.DigestReplyDecoder;
import io.fencelog.protocol.codec.sbe.DigestReplyEncoder;

/** Maps each {@link CatchUpMessage} to its SBE message. */
final class CatchUpCodec {
    private final ChunkFetchEncoder chunkFetchEncoder = new ChunkFetchEncoder();
    private final ChunkReplyEncoder chunkReplyEncoder = new ChunkReplyEncoder();
    private final ChunkFetchDecoder chunkFetchDecoder = new ChunkFetchDecoder();
    private final ChunkReplyDecoder chunkReplyDecoder = new ChunkReplyDecoder();
    private final DigestFetchEncoder digestFetchEncoder = new DigestFetchEncoder();
    private final DigestReplyEncoder digestReplyEncoder = new DigestReplyEncoder();
    private final DigestFetchDecoder digestFetchDecoder = new DigestFetchDecoder();
    private final DigestReplyDecoder digestReplyDecoder = new DigestReplyDecoder();

    void encode(CatchUpMessage message, MessageOutput output) {
        if (message instanceof CatchUpMessage.ChunkFetch fetch) {
            byte[] request = BackupLayouts.encode(fetch.request());
            output.begin(chunkFetchEncoder)
                    .shard(fetch.shard())
                    .nonce(fetch.nonce())
                    .maxBytes(fetch.maxBytes())
                    .putRequest(request, 0, request.length);
        } else if (message instanceof CatchUpMessage.ChunkReply reply) {
            byte[] request = BackupLayouts.encode(reply.request());
            Chunk chunk = reply.chunk();
            output.begin(chunkReplyEncoder)
                    .shard(reply.shard())
                    .nonce(reply.nonce())
                    .isLast(toFlag(reply.isLast()))
                    .term(chunk.term())
                    .index(chunk.index())
                    .putRequest(request, 0, request.length)
                    .putNextRequest(chunk.encodedNext(), 0, chunk.encodedNext().length)
                    .putBytes(chunk.bytes(), 0, chunk.bytes().length);
        } else if (message instanceof CatchUpMessage.DigestFetch digestFetch) {
            output.begin(digestFetchEncoder)
                    .shard(digestFetch.shard())
                    .nonce(digestFetch.nonce())
                    .term(digestFetch.term())
                    .index(digestFetch.index())
                    .confirmationRequired(toFlag(digestFetch.confirmationRequired()));
        } else if (message instanceof CatchUpMessage.DigestReply digestReply) {
            output.begin(digestReplyEncoder)
                    .shard(digestReply.shard())
                    .nonce(digestReply.nonce())
                    .lastTerm(digestReply.lastTerm())
                    .authoritative(toFlag(digestReply.authoritative()))
                    .hasAllKeys(toFlag(digestReply.hasAllKeys()))
                    .hasAbandonedData(toFlag(digestReply.hasAbandonedData()))
                    .entryTerm(digestReply.digest().term())
                    .entryChecksum(digestReply.digest().checksum())
                    .lastIndex(digestReply.extent().lastIndex())
                    .commitIndex(digestReply.extent().commitIndex())
                    .gapToIndex(digestReply.extent().gapToIndex())
                    .gapEndOffset(digestReply.extent().gapEndOffset())
                    .committedTerm(digestReply.extent().committedTerm());
        } else {
            throw new IllegalArgumentException("no wire format for " + message.getClass());
        }
    }

    CatchUpMessage decode(MessageInput input) {
        return switch (input.peekTemplateId()) {
            case ChunkFetchDecoder.TEMPLATE_ID -> {
                ChunkFetchDecoder fields = input.begin(chunkFetchDecoder);
                yield new CatchUpMessage.ChunkFetch(
                        fields.shard(),
                        fields.nonce(),
                        fields.maxBytes(),
                        BackupLayouts.decode(ChunkRequest.class, input.readBytes()));
            }
            case ChunkReplyDecoder.TEMPLATE_ID -> {
                ChunkReplyDecoder fields = input.begin(chunkReplyDecoder);
                yield new CatchUpMessage.ChunkReply(
                        fields.shard(),
                        fields.nonce(),
                        fields.isLast() != 0,
                        BackupLayouts.decode(ChunkRequest.class, input.readBytes()),
                        new Chunk(fields.term(), fields.index(), input.readBytes(), input.readBytes()));
            }
            case DigestFetchDecoder.TEMPLATE_ID -> {
                DigestFetchDecoder fields = input.begin(digestFetchDecoder);
                yield new CatchUpMessage.DigestFetch(
                        fields.shard(),
                        fields.nonce(),
                        fields.term(),
                        fields.index(),
                        fields.confirmationRequired() != 0);
            }
            case DigestReplyDecoder.TEMPLATE_ID -> {
                DigestReplyDecoder fields = input.begin(digestReplyDecoder);
                yield new CatchUpMessage.DigestReply(
                        fields.shard(),
                        fields.nonce(),
                        fields.lastTerm(),
                        fields.authoritative() != 0,
                        fields.hasAllKeys() != 0,
                        fields.hasAbandonedData() != 0,
                        new EntryDigest(fields.entryTerm(), fields.entryChecksum()),
                        new CatchUpMessage.LogExtent(
                                fields.lastIndex(),
                                fields.commitIndex(),
                                fields.gapToIndex(),
                                fields.gapEndOffset(),
                                fields.committedTerm()));
            }
            default -> throw input.createUnknownTemplateError("CatchUpMessage");
        };
    }
}
