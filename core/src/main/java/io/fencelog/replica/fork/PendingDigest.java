package io.fencelog.replica.fork;

import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;

/** One request for the digest of a peer's entry. Its nonce tells its reply from that of any other, also of an earlier boot. */
public final class PendingDigest {
    public static final long RESEND_MILLIS = 200;

    final int peerId;

    private final ReplicaContext context;
    private final CatchUpMessage.DigestFetch fetch;
    private final long startMillis;

    private long nextSendMillis = Long.MIN_VALUE;

    /** Sends the request. */
    public PendingDigest(
            ReplicaCore replica, ReplicaContext context, int peerId, long index, boolean confirmationRequired) {
        this.context = context;
        this.peerId = peerId;
        long nonce = context.raft().random().nextLong();
        fetch = new CatchUpMessage.DigestFetch(
                replica.getShard(), nonce, replica.getTerm(), index, confirmationRequired);
        startMillis = context.getNowMillis();
        sendIfDue();
    }

    public void sendIfDue() {
        if (context.getNowMillis() >= nextSendMillis) {
            nextSendMillis = context.getNowMillis() + RESEND_MILLIS;
            context.network().send(peerId, TrafficClass.CONTROL, fetch);
        }
    }

    public boolean isAnsweredBy(CatchUpMessage.DigestReply reply) {
        return reply.nonce() == fetch.nonce();
    }

    public long getIndex() {
        return fetch.index();
    }

    public long getWaitedMillis() {
        return context.getNowMillis() - startMillis;
    }
}
