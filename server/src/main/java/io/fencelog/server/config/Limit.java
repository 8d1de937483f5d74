package io.fencelog.server.config;

import io.fencelog.api.Limits;

/** What one node accepts from clients. The keys belong to the {@code limits} section. */
public enum Limit implements NumericKey {
    /** Open connections on each port. */
    MAX_CONNECTIONS("maxConnections", 16_384, 1, 1 << 20),
    /** The silence after which a client or HTTP connection closes. The Java client pings every 10 s. */
    MAX_IDLE_MILLIS("maxIdleMillis", 50_000, 100, 86_400_000),
    /** One frame from a client. The minimum admits a full frame that ends with the largest record. */
    MAX_FRAME_BYTES("maxFrameBytes", 4 << 20, 2 << 20, 64 << 20),
    /** Unanswered calls of one connection. */
    MAX_CALLS_IN_FLIGHT("maxCallsInFlight", 100_000, 1, 1 << 24),
    /** Unanswered log reads of one connection, waiting subscriptions included. */
    MAX_READS_IN_FLIGHT("maxReadsInFlight", 8192, 1, 1 << 24),
    /** The size at which the reply to a log read is cut. */
    MAX_READ_BYTES("maxReadBytes", 4 << 20, 1024, 32 << 20),
    /** The rate at which all readers together get trimmed records. See journal/archived-reads.md. */
    MAX_ARCHIVE_READ_BYTES_PER_SECOND("maxArchiveReadBytesPerSecond", 8 << 20, 128 << 10, Integer.MAX_VALUE),
    /** Unsent replies of one connection. */
    MAX_CONNECTION_BUFFER_BYTES("maxConnectionBufferBytes", 16 << 20, 128 << 10, 1 << 30),
    /** Unsent replies and incomplete frames of all client connections together. */
    MAX_TOTAL_BUFFER_BYTES("maxTotalBufferBytes", 128 << 20, 4 << 20, Integer.MAX_VALUE),
    /** Epoch grants for one identity. */
    MAX_NEW_SESSIONS_PER_SECOND("maxNewSessionsPerSecond", 20_000, 1, 1 << 24),
    MAX_HTTP_BODY_BYTES("maxHttpBodyBytes", 2 << 20, 1024, 64 << 20),
    MAX_JSON_DEPTH("maxJsonDepth", 16, 2, 1000);

    private final String key;
    private final int defaultValue;
    private final int minimum;
    private final int maximum;

    Limit(String key, int defaultValue, int minimum, int maximum) {
        this.key = key;
        this.defaultValue = defaultValue;
        this.minimum = minimum;
        this.maximum = maximum;
    }

    @Override
    public String getKey() {
        return key;
    }

    int getDefaultValue() {
        return defaultValue;
    }

    @Override
    public void checkValue(long value) {
        Limits.checkRange("limits." + key, value, minimum, maximum);
    }
}
