/**
 * Detects a log that conflicts with its shard's committed history, and saves what the conflict would discard. Runs on the event loop.
 */
@NullMarked
package io.fencelog.replica.fork;

import org.jspecify.annotations.NullMarked;
