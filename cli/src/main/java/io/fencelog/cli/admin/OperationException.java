package io.fencelog.cli.admin;

/** A procedure was refused or timed out. The cluster is in a valid state, and the message gives the reason. */
public final class OperationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public OperationException(String message) {
        super(message);
    }
}
