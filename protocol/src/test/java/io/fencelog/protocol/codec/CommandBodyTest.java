package io.fencelog.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.SessionId;
import java.util.HexFormat;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;

class CommandBodyTest {
    private static final SessionId SESSION = new SessionId("ab", 2);

    @Test
    void keepsTheStoredLayoutsOfFormat1() {
        assertStoredAs(new Command.Append(new byte[] {7, 8}), 0, "0708");
        assertStoredAs(new Command.Resolve(SESSION, 3, 4), 1, formatLongs(2, 3, 4) + "6162");
        assertStoredAs(new Command.GrantEpoch("ab", 5, "c"), 2, formatLongs(5, 2) + "616263");
        assertStoredAs(new Command.Open(SESSION), 3, formatLongs(2) + "6162");
        assertStoredAs(new Command.Close(SESSION), 4, formatLongs(2) + "6162");
        assertStoredAs(new Command.Trim(6), 5, formatLongs(6));
        assertStoredAs(new Command.SetCheckpoint("c", -1, 9), 6, formatLongs(-1) + "63");
        assertStoredAs(new Command.Administer(new byte[] {9}), 7, "09");
        assertStoredAs(new Command.CheckHash(1, -2), 8, formatLongs(1, -2));
        assertStoredAs(new Command.RaiseVersion(2, 3), 9, formatLongs(2, 3));
    }

    @Property(tries = 20)
    void decodesEveryCommandAsEncoded(@ForAll long seed) {
        for (Class<?> recordClass : MessageGenerator.findRecordTypes(Command.class)) {
            Command command = (Command) new MessageGenerator(seed).generateValue(recordClass);
            byte[] body = command.encodeBody();
            byte[] data = new byte[body.length + 6];
            System.arraycopy(body, 0, data, 3, body.length);

            assertThat(CommandType.ofId(command.getType().getId()).decodeBody(data, 3, body.length))
                    .isInstanceOf(recordClass)
                    .usingRecursiveComparison()
                    .ignoringFields("key")
                    .ignoringFieldsMatchingRegexes(
                            command instanceof Command.SetCheckpoint
                                            || command instanceof Command.Trim
                                            || command instanceof Command.ResumeMessages
                                    ? "readIndex|generation"
                                    : "")
                    .isEqualTo(command);
        }
    }

    @Property
    void decodesOrRefusesArbitraryBytes(@ForAll CommandType type, @ForAll @Size(max = 48) byte[] body) {
        try {
            assertThat(type.decodeBody(body, 0, body.length).getType()).isEqualTo(type);
        } catch (IllegalArgumentException refusal) {
            assertThat(refusal).hasMessageFindingMatch("[lL]ength=|cannot construct");
        }
    }

    private static void assertStoredAs(Command command, int expectedId, String expectedHex) {
        assertThat(command.getType().getId()).isEqualTo((byte) expectedId);
        assertThat(HexFormat.of().formatHex(command.encodeBody())).isEqualTo(expectedHex);
    }

    private static String formatLongs(long... values) {
        StringBuilder hex = new StringBuilder();
        for (long value : values) {
            hex.append(HexFormat.of().toHexDigits(Long.reverseBytes(value)));
        }
        return hex.toString();
    }
}
