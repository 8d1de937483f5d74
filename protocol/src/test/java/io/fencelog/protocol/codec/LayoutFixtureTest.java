package io.fencelog.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.Version;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Decodes every message and log command as release 0.6.0 encoded it, and encodes it again. Each line of the files has the bytes in hexadecimal,
 * a space, and the decoded fields. A later release may rename or add a field there, but must keep the bytes.
 */
public class LayoutFixtureTest {
    /** The only argument is the directory in which to replace the files of the current release. */
    public static void main(String[] arguments) throws IOException {
        List<String> messageLines = new ArrayList<>();
        for (Message message : new MessageGenerator(1).generateEveryType()) {
            messageLines.add(reencodeMessage(ByteBufUtil.getBytes(encodeMessage(message))));
        }
        List<String> commandLines = new ArrayList<>();
        for (Class<?> recordClass : MessageGenerator.findRecordTypes(Command.class)) {
            commandLines.add(
                    reencodeCommand(encodeCommand((Command) new MessageGenerator(1).generateValue(recordClass))));
        }
        Files.write(Path.of(arguments[0], "messages-" + Version.CURRENT + ".txt"), messageLines);
        Files.write(Path.of(arguments[0], "commands-" + Version.CURRENT + ".txt"), commandLines);
    }

    @Test
    void keepsEveryMessage() throws IOException {
        assertThat(Files.readAllLines(Path.of("src/test/resources/messages-0.6.0.txt")))
                .isNotEmpty()
                .allSatisfy(
                        line -> assertThat(reencodeMessage(parseBytes(line))).isEqualTo(line));
    }

    @Test
    void keepsEveryCommand() throws IOException {
        assertThat(Files.readAllLines(Path.of("src/test/resources/commands-0.6.0.txt")))
                .isNotEmpty()
                .allSatisfy(
                        line -> assertThat(reencodeCommand(parseBytes(line))).isEqualTo(line));
    }

    private static byte[] parseBytes(String line) {
        return HexFormat.of().parseHex(line, 0, line.indexOf(' '));
    }

    private static String reencodeMessage(byte[] frame) {
        Message message = new MessageCodec().decode(Unpooled.wrappedBuffer(frame));
        return formatLine(ByteBufUtil.getBytes(encodeMessage(message)), message);
    }

    private static String reencodeCommand(byte[] bytes) {
        Command command = CommandType.ofId(bytes[0]).decodeBody(bytes, 1, bytes.length - 1);
        return formatLine(encodeCommand(command), command);
    }

    private static ByteBuf encodeMessage(Message message) {
        ByteBuf frame = Unpooled.buffer();
        new MessageCodec().encode(message, frame);
        return frame;
    }

    /** Returns the ID of the command's type, and its body. */
    private static byte[] encodeCommand(Command command) {
        return ByteBufUtil.getBytes(
                Unpooled.buffer().writeByte(command.getType().getId()).writeBytes(command.encodeBody()));
    }

    private static String formatLine(byte[] bytes, Object value) {
        return HexFormat.of().formatHex(bytes) + " "
                + MessageCodecTest.describeWithoutArrays(value).replaceAll("[^ -~]", "?");
    }
}
