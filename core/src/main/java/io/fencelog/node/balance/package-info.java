/** Decides which replica of a shard leads it, from the placement and from the health and load of the nodes. */
@NullMarked
package io.fencelog.node.balance;

import org.jspecify.annotations.NullMarked;
