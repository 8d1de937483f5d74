package io.fencelog.harness.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JvmOptionsTest {
    private static final List<String> DEFAULTS = List.of("-Xmx1g", "-XX:+UseShenandoahGC", "-XX:-ShenandoahPacing");

    @Test
    void keepsTheCollectorThatTheUserSelects() {
        List<String> options =
                Stream.concat(DEFAULTS.stream(), Stream.of("-XX:+UseG1GC")).toList();
        assertThat(JvmOptions.selectUsable(options, "", tested -> true)).containsExactly("-Xmx1g", "-XX:+UseG1GC");
        assertThat(JvmOptions.selectUsable(DEFAULTS, "-XX:+UseZGC", tested -> true))
                .containsExactly("-Xmx1g");
    }

    @Test
    void omitsTheOptionsThatTheJvmLacks() {
        assertThat(JvmOptions.selectUsable(DEFAULTS, "", tested -> false)).containsExactly("-Xmx1g");
        assertThat(JvmOptions.selectUsable(DEFAULTS, "", tested -> !tested.contains("-XX:-ShenandoahPacing")))
                .containsExactly("-Xmx1g", "-XX:+UseShenandoahGC");
        assertThat(JvmOptions.selectUsable(List.of("-XX:+UseShenandoahGC", "-XX:+ShenandoahUnknown")))
                .doesNotContain("-XX:+ShenandoahUnknown");
    }

    private final ClusterSpec fiveNodes = ClusterSpec.ofLedger(5, 40, 7400);

    @Test
    void usesTheOptimizingCompilerFromTwoProcessorsPerNodeOn() {
        assertThat(fiveNodes.createJvmOptions(9)).contains("-XX:TieredStopAtLevel=1");
        assertThat(fiveNodes.createJvmOptions(10))
                .contains("-XX:CICompilerCount=2")
                .noneMatch(option -> option.contains("TieredStopAtLevel"));
    }
}
