package io.fencelog.api.internal;

/** Separates the failures of a state machine, which affect one call or shard, from those that end the process. */
public final class MachineFailures {
    /** Marks an {@link Error} that the node's own code throws. */
    public interface NodeFailure {}

    private MachineFailures() {}

    /** Throws {@code failure} if it can have damaged the node itself, as an {@link OutOfMemoryError} can. */
    public static void rethrowIfFatal(Throwable failure) {
        if (failure instanceof Error error
                && (error instanceof NodeFailure
                        || (error instanceof VirtualMachineError && !(error instanceof StackOverflowError)))) {
            throw error;
        }
    }
}
