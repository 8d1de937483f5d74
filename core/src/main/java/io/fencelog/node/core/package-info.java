/** What every part of a node uses: its replicas, its copy of the metadata and its clock. Depends on no other package of {@code node}. */
@NullMarked
package io.fencelog.node.core;

import org.jspecify.annotations.NullMarked;
