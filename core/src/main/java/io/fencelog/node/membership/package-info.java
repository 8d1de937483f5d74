/** Moves replicas toward their placement, and decides whether a node can be stopped or removed. */
@NullMarked
package io.fencelog.node.membership;

import org.jspecify.annotations.NullMarked;
