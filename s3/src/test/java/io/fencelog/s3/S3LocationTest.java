package io.fencelog.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class S3LocationTest {
    @ParameterizedTest
    @CsvSource({
        "s3://bucket, ''",
        "s3://bucket/, ''",
        "S3://bucket/payments, payments/",
        "s3://bucket//payments/east//, payments/east/",
        "s3://bucket/Zürich 100%+?#, Zürich 100%+?#/"
    })
    void normalizesThePrefix(String text, String expectedPrefix) {
        assertThat(S3Location.parse(text)).isEqualTo(new S3Location("bucket", expectedPrefix));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s3://",
                "s3:/bucket/a",
                "s3:///a",
                "gs://bucket/a",
                "s3://user:secret@bucket/a",
                "s3://bucket/a/../b",
                "s3://bucket/a\r",
                "s3://bucket/a ",
                "arn:aws:s3:::bucket/a"
            })
    void refusesOtherText(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> StoreLocations.openStore(text, false));
    }

    @Test
    void leavesRoomForTheLongestName() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> S3Location.parse("s3://bucket/" + "ü".repeat(401)))
                .withMessageContaining("800 bytes");
    }
}
