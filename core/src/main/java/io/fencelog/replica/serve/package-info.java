/**
 * Serves a leader's requests for one term: proposals, reads, sessions, keys, checkpoints and backups. Runs on the event loop, and
 * reaches the handling of lost data only through {@link io.fencelog.replica.serve.AbsentKeyPolicy}.
 */
@NullMarked
package io.fencelog.replica.serve;

import org.jspecify.annotations.NullMarked;
