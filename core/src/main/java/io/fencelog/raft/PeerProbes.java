package io.fencelog.raft;

import io.fencelog.protocol.RaftMessage;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * The probes of one recovering replica, and what they show about each peer. A node starts them while it still loads
 * the replica, and then passes this object to {@link Raft#adoptProbes}.
 */
public final class PeerProbes {
    static final long INTERVAL_MILLIS = 100;

    /** A longer gap between two signals of a peer interrupts the contact with it. */
    private static final long MAX_CONTACT_GAP_MILLIS = 5 * INTERVAL_MILLIS;

    /** A peer sends nothing from the end of its load until its first, cold iterations have ended. */
    private static final long MAX_LOAD_END_GAP_MILLIS = 2000;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private final int shard;
    /** A nonce is this value plus the send time. That excludes answers to an earlier boot, and dates delayed ones. */
    private final long nonceBase;

    private final SortedMap<Integer, Peer> peers = new TreeMap<>();
    private final SortedMap<Integer, RaftMessage.ProbeReply> answers = new TreeMap<>();
    private LongSupplier clock;
    /** The value of {@code clock} from which all other times count. */
    private long originMillis;

    private long nextProbeMillis;
    private long maxFirstTerm;
    private boolean ownLogSuspect;

    private static final class Peer {
        /** The send time of the latest probe that the peer answered. */
        long probeMillis = NEVER;

        long roundTripMillis;
        boolean loading;
        long loadingMillis = NEVER;
        long contactMillis = NEVER;
        long contactStartMillis;
        long firstContactMillis = Long.MAX_VALUE;
    }

    /** {@code nonceBase} must be random per boot. */
    public PeerProbes(int shard, long nonceBase, LongSupplier clock) {
        this.shard = shard;
        this.nonceBase = nonceBase;
        this.clock = clock;
        originMillis = clock.getAsLong();
    }

    /** Returns whether the probe interval has passed, and if so starts the next one. */
    boolean tryStartRound() {
        if (getElapsedMillis() < nextProbeMillis) {
            return false;
        }
        nextProbeMillis = getElapsedMillis() + INTERVAL_MILLIS;
        return true;
    }

    void postponeRound(long delayMillis) {
        nextProbeMillis = getElapsedMillis() + delayMillis;
    }

    /** Passes {@code sender} a probe for each peer, which moves that peer to {@code term} before it answers. */
    public void sendProbes(Collection<Integer> peerIds, long term, BiConsumer<Integer, RaftMessage> sender) {
        RaftMessage probe = new RaftMessage.Probe(shard, term, nonceBase + getElapsedMillis());
        peerIds.forEach(peerId -> sender.accept(peerId, probe));
    }

    /** Keeps {@code answer}, unless it belongs to another boot or the sender has answered a later probe. */
    public void onAnswer(int senderId, RaftMessage.ProbeReply answer) {
        Peer peer = getPeer(senderId);
        long probeMillis = answer.nonce() - nonceBase;
        if (probeMillis < Math.max(0, peer.probeMillis) || probeMillis > getElapsedMillis()) {
            return;
        }
        if (peer.probeMillis == NEVER) {
            maxFirstTerm = Math.max(maxFirstTerm, answer.term());
        }
        answers.put(senderId, answer);
        peer.probeMillis = probeMillis;
        peer.roundTripMillis = getElapsedMillis() - probeMillis;
        if (answer.isSenderLoading()) {
            onPeerLoading(senderId);
            return;
        }
        peer.loading = false;
        recordContact(
                peer, peer.contactMillis == peer.loadingMillis ? MAX_LOAD_END_GAP_MILLIS : MAX_CONTACT_GAP_MILLIS);
    }

    /** Notes that {@code peerId} runs, but can answer only from its WAL until it has loaded its replicas. */
    public void onPeerLoading(int peerId) {
        Peer peer = getPeer(peerId);
        peer.loading = true;
        peer.loadingMillis = getElapsedMillis();
        recordContact(peer, MAX_CONTACT_GAP_MILLIS);
    }

    /** Starts the next round at once if {@code peerId} was loading until now. */
    public void onPeerLoaded(int peerId) {
        if (isLoading(peerId)) {
            getPeer(peerId).loading = false;
            requestRound();
        }
    }

    /** Notes that start-up discarded a write that this replica may have acknowledged, so silent peers get more time. */
    public void markOwnLogSuspect() {
        ownLogSuspect = true;
    }

    boolean isOwnLogSuspect() {
        return ownLogSuspect;
    }

    public boolean isLoading(int peerId) {
        return getPeer(peerId).loading;
    }

    /** Returns the latest answer of each peer. The caller must not change the map. */
    public SortedMap<Integer, RaftMessage.ProbeReply> getAnswers() {
        return answers;
    }

    /** Continues the elapsed time on {@code nextClock}. */
    void switchClock(LongSupplier nextClock) {
        originMillis = nextClock.getAsLong() - getElapsedMillis();
        clock = nextClock;
    }

    void requestRound() {
        nextProbeMillis = 0;
    }

    /** Forgets the log end of {@code peerId} until it answers again. */
    void discardAnswer(int peerId) {
        answers.remove(peerId);
    }

    long getElapsedMillis() {
        return clock.getAsLong() - originMillis;
    }

    /** Returns the highest term among the peers' first answers. Later terms began after the earlier boots had ended. */
    long getMaxFirstTerm() {
        return maxFirstTerm;
    }

    long getRoundTripMillis(int peerId) {
        return getPeer(peerId).roundTripMillis;
    }

    /** Returns the age of the latest probe that {@code peerId} answered. */
    long getAnswerAgeMillis(int peerId) {
        return getElapsedMillis() - getPeer(peerId).probeMillis;
    }

    /** Returns the time since {@code peerId} last reported that it was loading. */
    long getLoadingAgeMillis(int peerId) {
        return getElapsedMillis() - getPeer(peerId).loadingMillis;
    }

    /** Compares with the other peers, so that a delay of all answers does not count. */
    boolean hasStoppedAnswering(int peerId) {
        long probeMillis = getPeer(peerId).probeMillis;
        return peers.values().stream().anyMatch(other -> other.probeMillis - probeMillis >= 3 * INTERVAL_MILLIS);
    }

    /** Returns for how long {@code peerCount} of {@code peerIds} have been answering or loading without interruption. */
    long getContactMillis(List<Integer> peerIds, int peerCount) {
        long nowMillis = getElapsedMillis();
        long[] startMillis = peerIds.stream()
                .map(this::getPeer)
                .filter(peer -> nowMillis - peer.contactMillis <= MAX_CONTACT_GAP_MILLIS)
                .mapToLong(peer -> peer.contactStartMillis)
                .sorted()
                .toArray();
        if (startMillis.length < peerCount) {
            return 0;
        }
        return peerCount == 0 ? nowMillis : nowMillis - startMillis[peerCount - 1];
    }

    /** Returns how many of {@code peerIds} first answered or reported loading at least {@code minAgeMillis} ago. */
    long countContactsOlderThan(List<Integer> peerIds, long minAgeMillis) {
        return peerIds.stream()
                .filter(peerId -> getPeer(peerId).firstContactMillis <= getElapsedMillis() - minAgeMillis)
                .count();
    }

    private void recordContact(Peer peer, long maxGapMillis) {
        peer.firstContactMillis = Math.min(peer.firstContactMillis, getElapsedMillis());
        if (getElapsedMillis() - peer.contactMillis > maxGapMillis) {
            peer.contactStartMillis = getElapsedMillis();
        }
        peer.contactMillis = getElapsedMillis();
    }

    private Peer getPeer(int peerId) {
        return peers.computeIfAbsent(peerId, key -> new Peer());
    }
}
