package io.fencelog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.node.NodeStatus;
import io.fencelog.node.delivery.DeliveryStatus;
import io.fencelog.node.membership.NodeCapacity;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Health;
import io.fencelog.protocol.TimeSource;
import io.fencelog.server.config.ClusterConfig;
import io.fencelog.server.config.Endpoints;
import io.fencelog.server.config.NodeConfig;
import io.fencelog.server.service.ServerStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class StatusPublisherTest {
    private long nowMillis = 10_000;

    @Test
    void reportsStallWhileItLastsAndForgetsItLater() {
        NodeConfig node = NodeConfig.of(1, new Endpoints("localhost", 1, 2, 3), Path.of("unused"));
        ClusterMetadata metadata =
                ClusterConfig.of("test", 1, 1, "log", List.of(node)).createSeedMetadata();
        StatusPublisher publisher = new StatusPublisher(1, metadata, new ManualClock());
        NodeStatus status = publisher.getStatus().node();
        assertThat(publisher.getStatus())
                .isEqualTo(new ServerStatus(status, Health.STARTING, ServerStatus.Phase.STARTING, 0, 0));

        runTicks(publisher, status, 1);
        nowMillis += 700;
        assertThat(publisher.getStatus().loopLagMillis()).isEqualTo(700);
        runTicks(publisher, status, 400);
        assertThat(publisher.getStatus().loopLagMillis()).isEqualTo(700);
        runTicks(publisher, status, 700);
        assertThat(publisher.getStatus().loopLagMillis()).isZero();
    }

    @Test
    void isUnreadyOnlyWhileAStallLasts() {
        NodeConfig node = NodeConfig.of(1, new Endpoints("localhost", 1, 2, 3), Path.of("unused"));
        ClusterMetadata metadata =
                ClusterConfig.of("test", 1, 1, "log", List.of(node)).createSeedMetadata();
        StatusPublisher publisher = new StatusPublisher(1, metadata, new ManualClock());
        NodeStatus status = new NodeStatus(
                1,
                Health.WARMING_UP,
                metadata,
                DeliveryStatus.IDLE,
                List.of(),
                0,
                0,
                0,
                0,
                List.of(),
                List.of(),
                List.of(),
                false,
                NodeCapacity.UNKNOWN);
        runTicks(publisher, status, 1);

        nowMillis += 1500;
        assertThat(publisher.getStatus().health()).isEqualTo(Health.UNREADY);
        runTicks(publisher, status, 1);
        assertThat(publisher.getStatus().health()).isEqualTo(Health.WARMING_UP);
    }

    private void runTicks(StatusPublisher publisher, NodeStatus status, int tickCount) {
        for (int tick = 0; tick < tickCount; tick++) {
            publisher.recordTick(5);
            publisher.publishStatus(status, ServerStatus.Phase.RUNNING, 0);
            nowMillis += 5;
        }
    }

    private final class ManualClock implements TimeSource {
        @Override
        public long getMonotonicNanos() {
            return TimeUnit.MILLISECONDS.toNanos(nowMillis);
        }

        @Override
        public long getWallMillis() {
            return nowMillis;
        }
    }
}
