package io.fencelog.client.core;

import io.fencelog.protocol.Reply;

/** One transmission of a request to one node. Its methods only schedule further transmissions, and never send. */
abstract class Attempt {
    final int shard;
    final NodeLink link;
    final long sentMillis;

    /** Whether {@link EarlyResender} waits for the reply. */
    boolean timed;

    /** When {@link EarlyResender} queued this attempt, or -1 if it is not in that queue. */
    long queuedMillis = -1;

    Attempt(int shard, NodeLink link, long sentMillis) {
        this.shard = shard;
        this.link = link;
        this.sentMillis = sentMillis;
    }

    /** Receives the reply, or a retriable failure after a timeout or a lost connection. Called once. */
    abstract void onReply(Reply reply);

    /** Reports that another node is now more likely to answer. {@link #onReply} still follows. */
    abstract void onRouteChanged();
}
