package io.fencelog.storage.keys;

import java.io.IOException;

/** Work on the filters of one replica. {@link FilterScheduler} runs it while no merge changes that replica's runs. */
interface FilterJob {
    /** The result of {@link #runStep} once the work is complete. */
    long FINISHED = -1;

    /** Returns the bytes that the step has moved, or {@link #FINISHED}. Snapshot writer only. */
    long runStep() throws IOException;

    /** Returns whether the job needs free space. */
    boolean writesFile();

    /** Puts the result into service. Event loop only. */
    void publishResult();

    /** Replaces {@link #publishResult} after a failure or a cancellation, once no step is pending. Event loop only. */
    void discardResult();
}
