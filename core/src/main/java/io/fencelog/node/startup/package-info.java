/** What a node is started with, the load of its stored replicas, and its answers to peers during that load. */
@NullMarked
package io.fencelog.node.startup;

import org.jspecify.annotations.NullMarked;
