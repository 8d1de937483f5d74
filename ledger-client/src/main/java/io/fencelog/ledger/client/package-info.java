/**
 * The typed client of the {@code ledger} state machine, and the audit. Public types
 * are thread-safe and own no thread. Depends on {@code client} and the encodings of {@code ledger}.
 */
@NullMarked
package io.fencelog.ledger.client;

import org.jspecify.annotations.NullMarked;
