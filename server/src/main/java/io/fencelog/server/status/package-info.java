/** A node's status report, its client, and the decisions that operators derive from it. Thread-safe. */
@NullMarked
package io.fencelog.server.status;

import org.jspecify.annotations.NullMarked;
