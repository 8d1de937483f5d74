/** Takes the calls of clients, peers and shards to the leader of their shard, and returns the replies. */
@NullMarked
package io.fencelog.node.call;

import org.jspecify.annotations.NullMarked;
