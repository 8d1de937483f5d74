package io.fencelog.replica.state;

import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import java.io.DataInput;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** The machine version under which each record was applied. It starts at the offset at which the shard reached format 4. */
public final class MachineVersionHistory {
    static final int UNKNOWN_VERSION = 0;

    private final NavigableMap<Long, Integer> versionsByFirstOffset = new TreeMap<>();
    private long startOffset = Long.MAX_VALUE;

    /** The version of every record before {@link #startOffset}. It is known only if it was never raised by then. */
    private int earlierVersion = UNKNOWN_VERSION;

    MachineVersionHistory() {}

    /** Returns the end of the records that a format before 4 has applied. */
    public long getStartOffset() {
        return startOffset;
    }

    void recordRaise(long endOffset, int previousVersion, int version) {
        if (versionsByFirstOffset.isEmpty()) {
            startOffset = endOffset;
            earlierVersion = previousVersion == 1 ? 1 : UNKNOWN_VERSION;
        }
        versionsByFirstOffset.put(endOffset, version);
    }

    int findVersion(long offset, int currentVersion) {
        Map.Entry<Long, Integer> raise = versionsByFirstOffset.floorEntry(offset);
        if (raise != null) {
            return raise.getValue();
        }
        return currentVersion == 1 ? 1 : earlierVersion;
    }

    long getContentHash() {
        return Hashing.combine(earlierVersion, versionsByFirstOffset.hashCode());
    }

    StateMachine.Snapshot snapshot() {
        LongStream.Builder values =
                LongStream.builder().add(startOffset).add(earlierVersion).add(versionsByFirstOffset.size());
        versionsByFirstOffset.forEach((offset, version) -> values.add(offset).add(version));
        return StateMachine.Snapshot.ofLongs(values.build().toArray());
    }

    void restore(DataInput input) throws IOException {
        startOffset = input.readLong();
        earlierVersion = (int) input.readLong();
        for (long remaining = input.readLong(); remaining > 0; remaining--) {
            versionsByFirstOffset.put(input.readLong(), (int) input.readLong());
        }
    }
}
