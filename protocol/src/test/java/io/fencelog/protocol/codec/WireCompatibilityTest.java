package io.fencelog.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.CallClass;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.SessionId;
import io.fencelog.protocol.TrafficClass;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Fails when the bytes of an existing message change. The codec of release 0.5.0 wrote the frames in the CSV files. */
class WireCompatibilityTest {
    @Test
    void keepsThePositionOfEveryEnumConstant() {
        assertThat(ErrorCode.values())
                .extracting(Enum::name)
                .startsWith(
                        "NO_QUORUM",
                        "LEADER_CHANGED",
                        "OVERLOADED",
                        "DISK_FULL",
                        "OUT_OF_ORDER",
                        "UNAVAILABLE",
                        "SHARD_HALTED",
                        "INVALID_REQUEST",
                        "PAYLOAD_MISMATCH",
                        "UNKNOWN_EPOCH",
                        "FENCED",
                        "OFFSET_TRIMMED",
                        "FORBIDDEN",
                        "STATE_FULL",
                        "HISTORY_LOST",
                        "KEY_EXPIRED");
        assertThat(CallClass.values()).extracting(Enum::name).startsWith("FENCE", "APPEND", "READ", "POLL");
        assertThat(RecordVerdict.Status.values())
                .extracting(Enum::name)
                .startsWith("APPLIED", "DUPLICATE", "DETAILS_TRIMMED", "PAYLOAD_MISMATCH", "NEVER");
        assertThat(LogEntry.Kind.values()).extracting(Enum::name).startsWith("BARRIER", "MEMBERSHIP", "COMMANDS");
        assertThat(TrafficClass.values()).extracting(Enum::name).startsWith("CONTROL", "REPLICATION", "BULK");
    }

    @ParameterizedTest(name = "{0}")
    @CsvFileSource(resources = "/wire-4-requests.csv")
    void decodesRequestOfWireVersion4(String expectedType, String frameHex) {
        ByteBuf frame = Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(frameHex));

        Message.Call call = (Message.Call) new MessageCodec().decode(frame);

        assertThat(call.request().getClass().getSimpleName()).isEqualTo(expectedType);
        assertThat(frame.readableBytes()).isZero();
    }

    @ParameterizedTest(name = "{0}")
    @CsvFileSource(resources = "/wire-4-node-messages.csv")
    void encodesMessageForClientAsWireVersion4Does(String type, String expectedHex) {
        MessageCodec codec = new MessageCodec();
        Message message = codec.decode(Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(expectedHex)));
        ByteBuf frame = Unpooled.buffer();

        codec.encode(message, frame);

        assertThat(ByteBufUtil.hexDump(frame)).as(type).isEqualTo(expectedHex);
    }

    @Test
    void decodesTheHelloOfWireVersion1() {
        ByteBuf frame =
                Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump("09000100464c02008f2f4df90e7fce3400010000002d"));

        assertThat(((Message.Hello) new MessageCodec().decode(frame)).maxWireVersion())
                .isEqualTo(1);
    }

    @Test
    void encodesTheExampleInTheManual() throws IOException {
        String expectedHex = Pattern.compile("(?m)^([0-9a-f ]+)#")
                .matcher(Files.readString(Path.of("../docs/wire-format.md")))
                .results()
                .map(line -> line.group(1).replace(" ", ""))
                .collect(Collectors.joining());
        record Example(byte[] key, byte[] payload) implements RecordBatch.KeyedPayload {}
        byte[] batch = RecordBatch.encode(
                new SessionId("a", 1), 2, List.of(new Example(new byte[] {'k'}, new byte[] {'h', 'i'})));
        ByteBuf frame = Unpooled.buffer();
        new MessageCodec().encode(new Message.Call(7, 3, new Command.Append(batch)), frame);
        assertThat(ByteBufUtil.hexDump(frame)).isEqualTo(expectedHex);
    }
}
