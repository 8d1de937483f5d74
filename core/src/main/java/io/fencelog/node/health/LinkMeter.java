package io.fencelog.node.health;

import io.fencelog.protocol.LinkTiming;

/** Measures the round trip to one peer, and the losses in both directions, from the heartbeats of the two. */
final class LinkMeter {
    /** Up to this much of the shortest round trip is the distance between two zones, and no delay. */
    private static final long MAX_BASE_MICROS = 25_000;

    /** TCP turns a loss into a sudden delay, until the next heartbeat reveals the missing segment. */
    private static final long MIN_RETRANSMISSION_MICROS = 20_000;

    private static final int MAX_SKIPPED_PER_GAP = 8;

    private LinkTiming received = LinkTiming.NONE;
    private long receiveMicros;
    private boolean echoDue;
    private long sentCount;
    private int sequenceGapCount;
    private long baseMicros = MAX_BASE_MICROS;
    private long roundTripMicros;
    private long lastDelayMicros;
    private long maxDelayMicros;
    /** One bit for each of the last 64 heartbeats, set if it revealed a loss. */
    private long lossBits;
    /** One bit for each of the last 64 heartbeats that the peer has sent, set if it never arrived. */
    private long skippedBits;

    /** Returns the timing of the next heartbeat to the peer. */
    LinkTiming createTiming(long nowMicros, int delayMicros, int lossCount) {
        // A repeated echo could reach the peer's next boot, which would take it for a short round trip.
        long echoMicros = echoDue ? received.sendMicros() + nowMicros - receiveMicros : 0;
        echoDue = false;
        return new LinkTiming(++sentCount, sequenceGapCount, nowMicros, echoMicros, delayMicros, lossCount);
    }

    /** {@code loopDelayMicros} is how long this node's own event loop may have delayed the heartbeat. */
    void onTiming(LinkTiming timing, long nowMicros, long loopDelayMicros) {
        boolean lost = false;
        if (received.sequence() > 0) {
            long delayRiseMicros = nowMicros - receiveMicros - (timing.sendMicros() - received.sendMicros());
            boolean missed = timing.sequence() > received.sequence() + 1
                    || delayRiseMicros > 2 * loopDelayMicros + MIN_RETRANSMISSION_MICROS;
            sequenceGapCount += missed ? 1 : 0;
            recordSequenceStep(timing.sequence() - received.sequence());
            // To the peer, a stall before this node's socket write looks like a retransmission.
            lost = missed
                    || (timing.sequenceGapCount() > received.sequenceGapCount()
                            && loopDelayMicros < MIN_RETRANSMISSION_MICROS * 3 / 4);
        }
        if (timing.echoMicros() > 0 && timing.echoMicros() <= nowMicros) {
            roundTripMicros = nowMicros - timing.echoMicros();
            baseMicros = Math.min(baseMicros, roundTripMicros);
            long delayMicros = roundTripMicros - baseMicros;
            lastDelayMicros = delayMicros;
            maxDelayMicros = Math.max(maxDelayMicros, delayMicros);
        }
        lossBits = lossBits << 1 | (lost ? 1 : 0);
        received = timing;
        receiveMicros = nowMicros;
        echoDue = timing.sequence() > 0;
    }

    /** One outage counts as {@link #MAX_SKIPPED_PER_GAP} heartbeats, however long it was. */
    private void recordSequenceStep(long step) {
        if (step > 0) {
            int skippedCount = (int) Math.min(step - 1, MAX_SKIPPED_PER_GAP);
            skippedBits = (skippedBits << skippedCount | (1L << skippedCount) - 1) << 1;
        }
    }

    /** Forgets the peer's clock and counters, which its next boot does not continue. */
    void onDisconnected() {
        received = LinkTiming.NONE;
        echoDue = false;
    }

    /** Returns the most by which a round trip since the last call, or else the latest one, exceeded the shortest. */
    long takeMaxDelayMicros() {
        long delayMicros = Math.max(maxDelayMicros, lastDelayMicros);
        maxDelayMicros = 0;
        return delayMicros;
    }

    long getRoundTripMicros() {
        return roundTripMicros;
    }

    /** Returns how many of the peer's last 64 heartbeats never arrived. Unlike {@link #getLossCount}, no stall raises it. */
    int getSkippedCount() {
        return Long.bitCount(skippedBits);
    }

    int getLossCount() {
        return Long.bitCount(lossBits);
    }
}
