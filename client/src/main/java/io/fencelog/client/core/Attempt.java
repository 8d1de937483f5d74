package io.fencelog.client.core;

import io.fencelog.protocol.Reply;

/** One transmission of a request to one node. Its methods only schedule further transmissions, and never send. */
abstract class Attempt {
    final SendQueue queue;
    final NodeLink link;
    final long sentMillis;

    /** What this attempt takes from the link's window. */
    int costBytes;

    /** How many records it appends. */
    int recordCount;

    private boolean live = true;

    Attempt(SendQueue queue, NodeLink link, long sentMillis) {
        this.queue = queue;
        this.link = link;
        this.sentMillis = sentMillis;
    }

    /** Returns whether the sender waits for this attempt. A request has at most one live attempt. */
    final boolean isLive() {
        return live;
    }

    /** Ends the wait for this live attempt. A later success still counts, and a later failure is ignored. */
    void retire() {
        live = false;
        queue.onAttemptRetired();
        queue.route.backlog.addInFlightRecords(-recordCount);
    }

    /** Receives the reply, or a retriable failure after a lost connection or a timeout. A success may follow a timeout. */
    final void onReply(Reply reply) {
        if (recordCount > 0 && Replies.isSelectiveRefusal(reply)) {
            queue.route.backlog.onSelectiveRefusal(sentMillis);
        } else if (live && !(reply instanceof Reply.Failure)) {
            queue.route.backlog.addAnsweredRecords(recordCount);
        }
        if (Replies.isSelectiveRefusal(reply) && queue.getRefusedCallQueue() != queue) {
            // The request is retried in the queue of refused calls, so it delays no call of this one.
            queue.onLeaderReply();
        } else {
            queue.onReply(reply, live);
        }
        handleReply(reply);
    }

    /** Returns whether the reply is a page of records or a chunk, which may take long to transfer. */
    boolean isPageRead() {
        return false;
    }

    abstract void handleReply(Reply reply);

    /** Retires this live attempt and sends the request again, because another node is now more likely to answer. */
    abstract void reroute();
}
