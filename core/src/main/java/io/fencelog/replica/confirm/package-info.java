/**
 * Keeps a leader's replies, query answers and messages back until a majority has computed the same. Runs on the event loop.
 */
@NullMarked
package io.fencelog.replica.confirm;

import org.jspecify.annotations.NullMarked;
