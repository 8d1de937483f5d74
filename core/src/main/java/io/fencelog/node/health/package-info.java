/** Measures the health of a node, and announces it in heartbeats. */
@NullMarked
package io.fencelog.node.health;

import org.jspecify.annotations.NullMarked;
