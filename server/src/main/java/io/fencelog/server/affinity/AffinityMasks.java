package io.fencelog.server.affinity;

import com.sun.jna.Function;
import com.sun.jna.NativeLong;
import com.sun.jna.Platform;
import java.util.BitSet;

/** The Linux calls that read and write the processors on which a thread may run. */
final class AffinityMasks {
    /** Covers the kernel's limit of 8,192 processors. */
    private static final int MASK_WORDS = 128;

    private AffinityMasks() {}

    static BitSet readMask(int threadId) {
        long[] words = new long[MASK_WORDS];
        invokeCall("sched_getaffinity", threadId, words);
        return BitSet.valueOf(words);
    }

    static void writeMask(int threadId, BitSet mask) {
        invokeCall("sched_setaffinity", threadId, mask.toLongArray());
    }

    private static void invokeCall(String name, int threadId, long[] words) {
        Function.getFunction(Platform.C_LIBRARY_NAME, name, Function.THROW_LAST_ERROR)
                .invokeInt(new Object[] {threadId, new NativeLong((long) words.length * Long.BYTES), words});
    }
}
