package io.fencelog.replica.messages;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.ReplicatedFormat;
import org.junit.jupiter.api.Test;

class OutboxTest {
    private static final int SHARD_COUNT = 300;

    @Test
    void broadcastThatIsTooSmallToSpillKeepsNoSpareCapacity() {
        Outbox outbox = new Outbox(0, SHARD_COUNT);
        outbox.setFormatVersion(ReplicatedFormat.CURRENT);
        byte[] payload = new byte[980];
        for (int destination = 0; destination < SHARD_COUNT; destination++) {
            outbox.send(destination, payload, 0, payload, payload.length, 0);
        }
        AppliedEntry entry =
                new AppliedEntry(new LogEntry(1, 1, LogEntry.Kind.COMMANDS, new byte[8]), 0, 1, new byte[2]);

        assertThat(outbox.finishEntry(entry, 0, (long) SHARD_COUNT * payload.length))
                .isSameAs(entry);

        assertThat(outbox.getRing().getArray().length).isBetween(SHARD_COUNT * 980, SHARD_COUNT * 1030);
    }
}
