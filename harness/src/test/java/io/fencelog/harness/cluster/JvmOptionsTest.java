package io.fencelog.harness.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JvmOptionsTest {
    private final ClusterSpec fiveNodes = ClusterSpec.ofLedger(5, 40, 7400);

    @Test
    void disablesC2OnlyWithFewerProcessorsThanNodes() {
        assertThat(fiveNodes.createJvmOptions(4)).contains("-XX:TieredStopAtLevel=1");
        assertThat(fiveNodes.createJvmOptions(5)).doesNotContain("-XX:TieredStopAtLevel=1");
    }
}
