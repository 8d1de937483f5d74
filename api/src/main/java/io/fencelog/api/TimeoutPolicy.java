package io.fencelog.api;

/** What a client does when a session's append has no answer after the request timeout. A keyed append is only ever repeated. */
public enum TimeoutPolicy {
    /** Sends it again under the same request ID through another node, and resolves it at the deadline. */
    RETRY,
    /** Resolves it at once. */
    RESOLVE
}
