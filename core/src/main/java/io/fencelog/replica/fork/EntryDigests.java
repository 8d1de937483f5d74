package io.fencelog.replica.fork;

import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.EntryDigest;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.TrafficClass;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.storage.ShardStore;
import io.fencelog.storage.segment.HistoryGap;
import java.util.function.Consumer;

/** Reads the digests of one replica's entries, from memory or storage, for itself and for its peers. */
public final class EntryDigests {
    /** Peers repeat their fetches, which would queue without limit behind a hung disk. */
    private static final int MAX_PENDING_READS = 8;

    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final ShardStore store;
    private int pendingReadCount;

    public EntryDigests(ReplicaCore replica, ReplicaContext context, ShardStore store) {
        this.replica = replica;
        this.context = context;
        this.store = store;
    }

    public void onFetch(int senderId, CatchUpMessage.DigestFetch fetch) {
        if (!fetch.confirmationRequired() || !replica.isServing()) {
            sendDigest(senderId, fetch, false);
        } else {
            replica.serve(
                    new Request.Describe(), reply -> sendDigest(senderId, fetch, reply instanceof Reply.ShardInfo));
        }
    }

    /** A leader holds all that was committed through its term. Any other replica knows only its committed prefix. */
    private void sendDigest(int senderId, CatchUpMessage.DigestFetch fetch, boolean confirmed) {
        RaftLog log = replica.getRaft().getLog();
        boolean complete = replica.isLeading() && replica.getTerm() >= fetch.term();
        long lastTerm = log.getLastTerm();
        long commitIndex = log.getCommitIndex();
        Consumer<EntryDigest> reply = digest -> context.network()
                .send(
                        senderId,
                        TrafficClass.CONTROL,
                        new CatchUpMessage.DigestReply(
                                fetch.shard(),
                                fetch.nonce(),
                                lastTerm,
                                complete && confirmed,
                                replica.hasAllKeys(),
                                store.hasAbandonedData(),
                                digest,
                                describeExtent(fetch.index(), commitIndex)));
        if (!complete && fetch.index() > log.getCommitIndex()) {
            reply.accept(EntryDigest.UNKNOWN);
        } else {
            readDigest(fetch.index(), reply);
        }
    }

    private CatchUpMessage.LogExtent describeExtent(long index, long commitIndex) {
        HistoryGap gap = store.getGaps().stream()
                .filter(candidate -> candidate.fromIndex() <= index && index <= candidate.toIndex())
                .findFirst()
                .orElse(new HistoryGap(0, 0, 0, 0));
        return new CatchUpMessage.LogExtent(
                replica.getRaft().getLog().getLastIndex(),
                commitIndex,
                gap.toIndex(),
                gap.endOffset(),
                replica.getState().getTerms().findFirstTermFrom(index));
    }

    /** Does not call {@code callback} if too many reads are pending. */
    void readDigest(long index, Consumer<EntryDigest> callback) {
        RaftLog log = replica.getRaft().getLog();
        EntryDigest cached = log.getDigest(index);
        if (index > log.getBaseIndex()) {
            callback.accept(cached);
        } else if (pendingReadCount < MAX_PENDING_READS) {
            pendingReadCount++;
            store.readLog(index, 1, entries -> {
                pendingReadCount--;
                EntryDigest digest = entries.isEmpty() ? cached : EntryDigest.of(entries.get(0));
                if (!entries.isEmpty()) {
                    log.restoreChecksum(index, digest.checksum());
                }
                callback.accept(digest);
            });
        }
    }
}
