/** The periodic work on shards: snapshots, retention, hash checks and version changes. */
@NullMarked
package io.fencelog.node.maintenance;

import org.jspecify.annotations.NullMarked;
