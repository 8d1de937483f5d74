package io.fencelog.replica.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Command.SetCheckpoint;
import io.fencelog.protocol.ReplicatedFormat;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard that has seen more consumer names than it remembers, loaded from its snapshot. */
class CheckpointChurnTest {
    private static final long END_OFFSET = 10;

    private Retention retention = new Retention(Set.of());
    private long index;

    @BeforeEach
    void registerAndDeleteManyConsumers() throws IOException {
        retention.beginEntry(++index);
        retention.raiseFormat(ReplicatedFormat.CURRENT);
        applyChange("saved", 1);
        applyChange("lowered", 5);
        applyChange("lowered", 1);
        applyChange("deleted", 1);
        applyChange("deleted", SetCheckpoint.DELETE);
        for (int count = 0; count < 2 * CheckpointChanges.MAX_NAMES; count++) {
            applyChange("job-" + count, 0);
            applyChange("job-" + count, SetCheckpoint.DELETE);
        }
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        retention.snapshot().writeTo(snapshot);
        retention = new Retention(Set.of());
        retention.restore(
                new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())), ReplicatedFormat.CURRENT);
    }

    @Test
    void entriesOfFormat3EvictRegisteredConsumersToo() {
        retention = new Retention(Set.of());
        retention.beginEntry(++index);
        retention.raiseFormat(ReplicatedFormat.V3);
        applyChange("saved", 1);
        for (int count = 0; count < CheckpointChanges.MAX_NAMES; count++) {
            applyChange("job-" + count, 0);
            applyChange("job-" + count, SetCheckpoint.DELETE);
        }

        assertThat(isRegistrationRefused("saved")).isTrue();
    }

    @Test
    void registrationThatWasNeverResetNeedsNoCondition() {
        assertThat(isRegistrationRefused("saved")).isFalse();
        assertThat(isRegistrationRefused("new")).isFalse();
        applyChange("new", 1);
        assertThat(isRegistrationRefused("new")).isFalse();
    }

    @Test
    void raiseNeedsItsCondition() {
        assertThat(retention.isStale(new SetCheckpoint("saved", 2, SetCheckpoint.NO_READ, 0)))
                .isTrue();
    }

    @Test
    void checkpointThatWasResetNeedsItsCondition() {
        assertThat(isRegistrationRefused("lowered")).isTrue();
        assertThat(isRegistrationRefused("deleted")).isTrue();
        applyChange("deleted", 1);
        assertThat(isRegistrationRefused("deleted")).isTrue();
    }

    private boolean isRegistrationRefused(String consumer) {
        return retention.isStale(new SetCheckpoint(consumer, 1, SetCheckpoint.NO_READ, 0));
    }

    private void applyChange(String consumer, long offset) {
        retention.beginEntry(++index);
        retention.setCheckpoint(new SetCheckpoint(consumer, offset), END_OFFSET);
    }
}
