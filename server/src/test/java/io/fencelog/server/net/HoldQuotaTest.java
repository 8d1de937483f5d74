package io.fencelog.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.TimeSource;
import org.junit.jupiter.api.Test;

class HoldQuotaTest implements TimeSource {
    private final HoldQuota quota = new HoldQuota(this, 1);
    private long nowMillis;

    @Override
    public long getMonotonicNanos() {
        return nowMillis * 1_000_000;
    }

    @Override
    public long getWallMillis() {
        return nowMillis;
    }

    @Test
    void holdAfterARefusalCanBeRepeatedAtOnce() {
        assertThat(isAdmitted(BackupRequest.HoldMessages.MAX_HOLD_MILLIS)).isTrue();
        while (!isAdmitted(1000)) {
            nowMillis += 100;
            assertThat(nowMillis).isLessThanOrEqualTo(120_000);
        }

        assertThat(isAdmitted(1000)).isTrue();
        assertThat(isAdmitted(1000)).isFalse();
    }

    private boolean isAdmitted(int holdMillis) {
        return quota.chargeHold("archiver", 0, new BackupRequest.HoldMessages(holdMillis)) == null;
    }
}
