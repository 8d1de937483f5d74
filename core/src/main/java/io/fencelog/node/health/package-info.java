/** Measures the health of a node, announces it in heartbeats, and decides from it which node leads a shard. */
@NullMarked
package io.fencelog.node.health;

import org.jspecify.annotations.NullMarked;
