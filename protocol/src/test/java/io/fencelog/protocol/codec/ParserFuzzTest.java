package io.fencelog.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import io.fencelog.api.RequestId;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.MessageRange;
import io.fencelog.protocol.PairRanges;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each parser either throws {@link IllegalArgumentException} or returns a value that survives a round trip. */
class ParserFuzzTest {
    private record KeyedBytes(byte[] key, byte[] payload) implements RecordBatch.KeyedPayload {}

    static Stream<byte[]> createFrameSeeds() {
        ChunkRequest request = new ChunkRequest.FetchSnapshot(0, 0, 0, 0);
        Chunk chunk = Chunk.of(1, 1, request, new byte[1]);
        // The next request gets an unknown type.
        chunk.encodedNext()[0] = -1;
        return Stream.concat(
                        new MessageGenerator(1).generateEveryType().stream(),
                        Stream.of(new CatchUpMessage.ChunkReply(0, 1, true, request, chunk)))
                .map(ParserFuzzTest::encodeMessage);
    }

    static Stream<byte[]> createBatchSeeds() {
        KeyedBytes record = new KeyedBytes(new byte[] {1}, new byte[] {2, 3});
        return Stream.concat(
                Stream.of(RecordBatch.encode(new SessionId("engine", 1), 1, List.of(record, record))),
                Stream.of("order-1", "018F3A2B-7C4D-7E5F-8A9B-0C1D2E3F4A5B", "01ARZ3NDEKTSV4RRFFQ69G5FAV")
                        .map(text -> encodeKeyedBatch(new IdempotencyKey(record.key(), text), record.payload())));
    }

    static Stream<byte[]> createPairSeeds() {
        List<MessageRange> ranges = List.of(new MessageRange(0, 1, 300), new MessageRange(2, 200, 199));
        return Stream.of(((Reply.Value)
                        new PairRanges(2, true, ranges, ranges, ranges, ranges.subList(1, ranges.size()), ranges)
                                .encode())
                .bytes());
    }

    @MethodSource("createFrameSeeds")
    @FuzzTest(maxDuration = "30s")
    void decodesFrame(byte @NotNull [] bytes) {
        MessageCodec codec = new MessageCodec();
        ByteBuf frame = Unpooled.wrappedBuffer(bytes);
        while (frame.isReadable()) {
            int startIndex = frame.readerIndex();
            Message message;
            try {
                message = codec.decode(frame);
            } catch (IllegalArgumentException expected) {
                return;
            }
            if (message instanceof CatchUpMessage.ChunkReply reply) {
                assertThatCode(reply.chunk()::findNextRequest).doesNotThrowAnyException();
            }
            byte[] encoded = encodeMessage(message);
            // Only malformed UTF-8 grows, to a three-byte replacement character for each byte.
            assertThat(encoded.length).isLessThanOrEqualTo(3 * (frame.readerIndex() - startIndex));
            assertThat(encodeMessage(codec.decode(Unpooled.wrappedBuffer(encoded))))
                    .isEqualTo(encoded);
        }
    }

    @MethodSource("createBatchSeeds")
    @FuzzTest(maxDuration = "30s")
    void checksBatchLayout(byte @NotNull [] bytes) {
        try {
            RecordBatch.checkLayout(bytes);
        } catch (IllegalArgumentException expected) {
            return;
        }
        RecordBatch batch = new RecordBatch().wrap(bytes, 0);
        List<KeyedBytes> records = new ArrayList<>();
        while (batch.next()) {
            int payloadIndex = batch.getPayloadIndex();
            records.add(new KeyedBytes(
                    Arrays.copyOfRange(bytes, batch.getKeyIndex(), payloadIndex),
                    Arrays.copyOfRange(bytes, payloadIndex, payloadIndex + batch.getPayloadLength())));
        }
        if (KeyedBatch.isKeyed(bytes)) {
            IdempotencyKey key = KeyedBatch.decodeKey(batch);
            assertThat(encodeKeyedBatch(key, records.get(0).payload())).isEqualTo(bytes);
            // The stored spelling must have the same request ID.
            RecordBatch.checkLayout(
                    KeyedBatch.normalizeCase(new Command.Append(bytes)).batch());
            return;
        }
        // The layout check leaves the characters of the client ID to the leader, so they are masked here.
        byte[] expectedBytes = bytes.clone();
        Arrays.fill(
                expectedBytes, batch.getClientIdIndex(), batch.getClientIdIndex() + batch.getClientIdLength(), (byte)
                        'a');
        SessionId session = new SessionId("a".repeat(batch.getClientIdLength()), batch.getEpoch());
        assertThat(RecordBatch.encode(session, batch.getFirstSequence(), records))
                .isEqualTo(expectedBytes);
    }

    @ValueSource(strings = {"engine-7:3:1:42", "a:999999999:999999999999999999:01", "%s:0:1:1", "a:0:0:1", ":::"})
    @FuzzTest(maxDuration = "30s")
    void parsesRequestId(@NotNull String text) {
        RequestId requestId;
        try {
            requestId = RequestId.parse(text);
        } catch (IllegalArgumentException refusal) {
            assertThat(refusal)
                    .isExactlyInstanceOf(IllegalArgumentException.class)
                    .message()
                    .doesNotContain("\n")
                    .hasSizeLessThan(300);
            return;
        }
        assertThat(requestId).hasToString(text.replaceAll(":0+(?=\\d)", ":"));
    }

    @MethodSource("createPairSeeds")
    @FuzzTest(maxDuration = "30s")
    void decodesPairRanges(byte @NotNull [] bytes) {
        PairRanges ranges;
        try {
            ranges = PairRanges.decode(new Reply.Value(bytes));
        } catch (IllegalArgumentException expected) {
            return;
        }
        assertThat(ranges.sent()).endsWith(ranges.getLastSent());
        assertThat(ranges.received()).endsWith(ranges.getLastReceived());
        assertThat(((Reply.Value) ranges.encode()).bytes()).isEqualTo(bytes);
    }

    private static byte[] encodeKeyedBatch(IdempotencyKey key, byte[] payload) {
        return KeyedBatch.createAppend(key.getId(), key.recordKey(), payload, key.text())
                .batch();
    }

    private static byte[] encodeMessage(Message message) {
        ByteBuf frame = Unpooled.buffer();
        new MessageCodec().encode(message, frame);
        return ByteBufUtil.getBytes(frame);
    }
}
