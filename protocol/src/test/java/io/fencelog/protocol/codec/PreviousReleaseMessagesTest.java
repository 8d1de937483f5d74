package io.fencelog.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class PreviousReleaseMessagesTest {
    @ParameterizedTest(name = "{index}: {0}")
    @CsvFileSource(resources = "/messages-0.3.0.csv")
    void decodesTheWholeMessage(String expectedType, String hex) {
        ByteBuf frame = Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex));

        assertThat(new MessageCodec().decode(frame).getClass().getSimpleName()).isEqualTo(expectedType);
        assertThat(frame.readableBytes()).isZero();
    }
}
