package io.fencelog.protocol;

import org.jspecify.annotations.Nullable;

/** Selects the appends that are timed. It depends only on the request, so that the client and every node select the same ones. */
public final class AppendSampling {
    private static final int SELECTION_BITS = 4;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private AppendSampling() {}

    /** Returns the batch of one append in 16, and null for any other request. {@code request} may be invalid. */
    public static @Nullable RecordBatch findSampledBatch(Request request) {
        if (!(request instanceof Command.Append append) || append.batch().length < RecordBatch.HEADER_BYTES) {
            return null;
        }
        RecordBatch batch = new RecordBatch().wrap(append.batch(), 0);
        long hash = (batch.getEpoch() + batch.getFirstSequence()) * GOLDEN_RATIO;
        return hash >>> (Long.SIZE - SELECTION_BITS) == 0 && batch.getRecordCount() > 0 ? batch : null;
    }
}
