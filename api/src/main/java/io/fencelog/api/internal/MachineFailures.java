package io.fencelog.api.internal;

/** Separates the failures of a state machine, which affect one call or shard, from those that end the process. */
public final class MachineFailures {
    private MachineFailures() {}

    /** Throws {@code failure} if it can have damaged the node itself, as an {@link OutOfMemoryError} can. */
    public static void rethrowIfFatal(Throwable failure) {
        if (failure instanceof Error error
                && !(error instanceof AssertionError
                        || error instanceof LinkageError
                        || error instanceof StackOverflowError)) {
            throw error;
        }
    }
}
