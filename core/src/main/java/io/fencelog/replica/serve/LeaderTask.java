package io.fencelog.replica.serve;

import io.fencelog.protocol.Reply;

/** A part of a leader's service, which lives from the application of the term fence until the replica stops leading. */
public interface LeaderTask {
    /** Does the work that is due by now. */
    default void tick() {}

    /** Answers every waiting request with {@code failure}, because the service has stopped. */
    default void failAll(Reply.Failure failure) {}
}
