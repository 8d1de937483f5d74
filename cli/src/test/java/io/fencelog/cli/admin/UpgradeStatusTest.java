package io.fencelog.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencelog.cli.admin.UpgradeStatus.NodeRelease;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpgradeStatusTest {
    private static final NodeRelease UPGRADED = new NodeRelease(1, "new", 2);

    @Test
    void selectsTheVersionThatAllNodesSupport() {
        UpgradeStatus status = new UpgradeStatus(1, List.of(UPGRADED, new NodeRelease(2, "new", 2)), List.of());

        assertThat(status.selectFinalVersion()).isEqualTo(2);
    }

    @Test
    void namesTheNodesOfTheEarlierRelease() {
        UpgradeStatus status = new UpgradeStatus(1, List.of(UPGRADED, new NodeRelease(2, "old", 1)), List.of());

        assertThatThrownBy(status::selectFinalVersion)
                .hasMessageContaining("nodes [2] do not support clusterVersion=2");
    }

    @Test
    void namesTheUnreachableNodes() {
        UpgradeStatus status = new UpgradeStatus(1, List.of(UPGRADED), List.of(2));

        assertThatThrownBy(status::selectFinalVersion).hasMessageContaining("nodes [2] do not answer");
        assertThat(status.formatText())
                .isEqualTo("clusterVersion=1\nnode=1 release=new maxClusterVersion=2\nnode=2 unreachable");
    }
}
