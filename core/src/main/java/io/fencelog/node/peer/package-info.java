/** What a node knows of its peers from their messages: which are alive, and their disks, state sizes and clocks. */
@NullMarked
package io.fencelog.node.peer;

import org.jspecify.annotations.NullMarked;
