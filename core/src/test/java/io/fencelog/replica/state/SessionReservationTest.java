package io.fencelog.replica.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.ReplicatedFormat;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class SessionReservationTest {
    @Test
    void onlyClientIdsFirstGrantedInFormat4ReserveSessionsAlsoAfterARestore() throws IOException {
        EpochGrants grants = new EpochGrants();
        grants.grantEpoch(new Command.GrantEpoch("old.1", 0, "n"), 0, ReplicatedFormat.V3);
        grants.grantEpoch(new Command.GrantEpoch("old.1", 1, "a longer nonce"), 0, ReplicatedFormat.V4);
        assertThat(grants.getClientIdCounts().getReservedBytesPerShard()).isZero();
        grants.grantEpoch(new Command.GrantEpoch("new.1", 0, "n"), 0, ReplicatedFormat.V4);
        grants.grantEpoch(new Command.GrantEpoch("new.1", 1, "a longer nonce"), 0, ReplicatedFormat.V4);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        grants.snapshot().writeTo(output);
        EpochGrants restored = new EpochGrants();
        restored.restore(new DataInputStream(new ByteArrayInputStream(output.toByteArray())));

        assertThat(restored.getClientIdCounts().getReservedBytesPerShard())
                .isEqualTo(grants.getClientIdCounts().getReservedBytesPerShard())
                .isEqualTo(grants.getClientIdCounts().getSessionBytesPerShard() / 2);
    }
}
