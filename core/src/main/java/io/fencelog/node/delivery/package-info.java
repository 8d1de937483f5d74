/** Moves messages and their receipts between the leaders of shards. None of this state is replicated. */
@NullMarked
package io.fencelog.node.delivery;

import org.jspecify.annotations.NullMarked;
