/**
 * A leader's work after its shard has lost records or keys: orphans, corrections, abandonments and the opening of a recovered shard.
 * Runs on the event loop.
 */
@NullMarked
package io.fencelog.replica.dataloss;

import org.jspecify.annotations.NullMarked;
