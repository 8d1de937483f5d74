/** Compares the state hashes of replicas, and halts those that a majority outvotes. */
@NullMarked
package io.fencelog.node.divergence;

import org.jspecify.annotations.NullMarked;
