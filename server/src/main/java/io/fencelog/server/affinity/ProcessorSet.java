package io.fencelog.server.affinity;

import java.util.Arrays;
import java.util.BitSet;

/** A share of the processors that a process may use. Processes with the same processors compute the same sets. */
public enum ProcessorSet {
    ALL(0, 16),
    /** Threads that run for milliseconds at a time. */
    BACKGROUND(0, 4),
    /** Event loops and I/O threads, each of which keeps most of a processor busy. */
    LOOP(4, 14),
    /** WAL writers, which run for microseconds between two waits for the disk. */
    WAL(14, 16);

    private static final int SHARE_COUNT = 16;

    private final int startShare;
    private final int endShare;

    ProcessorSet(int startShare, int endShare) {
        this.startShare = startShare;
        this.endShare = endShare;
    }

    BitSet selectFrom(BitSet allowed) {
        int[] processors = allowed.stream().toArray();
        BitSet selected = new BitSet();
        Arrays.stream(
                        processors,
                        processors.length * startShare / SHARE_COUNT,
                        processors.length * endShare / SHARE_COUNT)
                .forEach(selected::set);
        return selected;
    }
}
