package io.fencelog.api;

/** The final state of a request. Every process gets the same verdict, until a retention expires its idempotency key. */
public sealed interface Verdict extends Outcome permits Committed, Never {}
