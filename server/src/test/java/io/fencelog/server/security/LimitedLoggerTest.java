package io.fencelog.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LimitedLoggerTest {
    @Test
    void countsTheLinesBeyondTheLimitOfAMinute() {
        List<String> lines = new ArrayList<>();
        AtomicLong clockMillis = new AtomicLong();
        LimitedLogger logger = new LimitedLogger(lines::add, clockMillis::get);
        for (int count = 0; count < LimitedLogger.MAX_LINES_PER_WINDOW + 900; count++) {
            logger.logLine("reset");
        }
        clockMillis.set(60_000);
        logger.logLine("later");
        assertThat(lines)
                .hasSize(LimitedLogger.MAX_LINES_PER_WINDOW + 2)
                .endsWith("reset", "omitted 900 lines of this kind", "later");
    }
}
