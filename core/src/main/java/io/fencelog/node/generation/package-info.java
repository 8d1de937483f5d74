/** Plans and starts the new generation of a shard that has lost its majority for good. */
@NullMarked
package io.fencelog.node.generation;

import org.jspecify.annotations.NullMarked;
