package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Setting;
import org.junit.jupiter.api.Test;

class ClosedShardRetentionScenarioTest extends LostKeyScenario {
    @Test
    void closedShardTrimsAndExpiresOnlyAfterItOpens() {
        for (int count = 0; count < 400; count++) {
            commitPayment();
        }
        stopSurvivor();
        loseHistory();

        changeSetting(Setting.RETENTION_BYTES, 1000);
        changeSetting(Setting.KEY_RETENTION_MILLIS, 1000);

        assertThat(getState().getTrimOffset()).isZero();
        assertThat(getState().getKeys().getHorizonMillis()).isZero();
        operator.reconcileKeys();
        simulation.pollUntil(
                "retention-resumes",
                () -> getState().getTrimOffset() > 0 && getState().getKeys().getHorizonMillis() > 0);
    }
}
