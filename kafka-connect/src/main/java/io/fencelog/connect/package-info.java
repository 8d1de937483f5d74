/**
 * A Kafka Connect source of the ledger's feed. The worker calls a task from one thread. Depends on {@code ledger.client}, and on the
 * Connect API, which the worker provides.
 */
@NullMarked
package io.fencelog.connect;

import org.jspecify.annotations.NullMarked;
