package io.fencelog.raft;

import io.fencelog.api.internal.MachineFailures;

/** A defect that makes further replication unsafe. It terminates the process. */
public final class InvariantViolationError extends Error implements MachineFailures.NodeFailure {
    private static final long serialVersionUID = 1;

    public InvariantViolationError(String message) {
        super(message);
    }
}
