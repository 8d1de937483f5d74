/**
 * Reads a replica's own stored history, and knows which of its records no member has. Runs on the event loop.
 */
@NullMarked
package io.fencelog.replica.history;

import org.jspecify.annotations.NullMarked;
