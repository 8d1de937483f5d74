package io.fencelog.protocol;

import java.util.List;

/** Selects the appends that are timed. It depends only on the request, so that the client and every node select the same ones. */
public final class AppendSampling {
    private static final int SELECTION_BITS = 4;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private AppendSampling() {}

    /** Returns the appends of one call in 16, and none for any other request. {@code request} may be invalid. */
    public static List<Command.Append> listSampledAppends(Request request) {
        if (request instanceof KeyedAppends keyed) {
            return isSampled(keyed.getAppends().get(0)) ? keyed.getAppends() : List.of();
        }
        return request instanceof Command.Append append && isSampled(append) ? List.of(append) : List.of();
    }

    private static boolean isSampled(Command.Append append) {
        if (append.batch().length < RecordBatch.HEADER_BYTES) {
            return false;
        }
        RecordBatch batch = new RecordBatch().wrap(append.batch(), 0);
        long hash = (batch.getEpoch() + batch.getFirstSequence()) * GOLDEN_RATIO;
        return hash >>> (Long.SIZE - SELECTION_BITS) == 0 && batch.getRecordCount() > 0;
    }
}
