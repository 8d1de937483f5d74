/** The replicated state of messages between shards: what a shard has sent, and what it has received. */
@NullMarked
package io.fencelog.replica.messages;

import org.jspecify.annotations.NullMarked;
