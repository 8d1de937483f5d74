/**
 * Sends and receives snapshots, records and keys, by which a replica catches up. Runs on the event loop.
 */
@NullMarked
package io.fencelog.replica.transfer;

import org.jspecify.annotations.NullMarked;
