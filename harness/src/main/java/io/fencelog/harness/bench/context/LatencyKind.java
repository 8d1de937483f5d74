package io.fencelog.harness.bench.context;

/** The durations that a run measures after its warm-up. */
public enum LatencyKind {
    COMMIT,
    CREDIT_LAG,
    READ,
    RESOLVE,
    SUBSCRIBER_LAG,
    SEND_LAG,
    CLIENT_WAIT,
    ROUND_TRIP
}
