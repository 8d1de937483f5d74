package io.fencelog.client.core;

import io.fencelog.protocol.ClientMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends the calls of all shards and classes to one node together, at most eight times per round trip, while many are unanswered and
 * that round trip is long. Each packet costs more than a call, and a wait of a few milliseconds matters little then. See journal/client-packets.md.
 */
final class SendPacer extends Task {
    static final int MAX_INTERVAL_MILLIS = 8;

    /** With fewer unanswered calls, few would share a packet. */
    static final int MIN_AWAITED_COUNT = 16;

    /** A shorter interval would leave smaller batches than a {@link KeyedBatcher} forms by itself. */
    private static final int MIN_INTERVAL_MILLIS = KeyedBatcher.MAX_DELAY_MILLIS;

    private static final int SENDS_PER_ROUND_TRIP = 8;

    private final int nodeId;
    private final ClientNetwork network;
    private final Scheduler scheduler;
    private final AttemptTable attempts;
    private final SilenceDetector silence;
    private final List<ClientMessage> heldCalls = new ArrayList<>();
    private long nextSendMillis = Long.MIN_VALUE;

    SendPacer(int nodeId, ClientNetwork network, Scheduler scheduler, AttemptTable attempts, SilenceDetector silence) {
        super(scheduler);
        this.nodeId = nodeId;
        this.network = network;
        this.scheduler = scheduler;
        this.attempts = attempts;
        this.silence = silence;
    }

    boolean isPacing() {
        return attempts.getAwaitedCount() > MIN_AWAITED_COUNT && getIntervalMillis() >= MIN_INTERVAL_MILLIS;
    }

    /** A call that is added at this time leaves with those that are held. */
    long getNextSendMillis() {
        return nextSendMillis;
    }

    void addCall(ClientMessage call) {
        if (heldCalls.isEmpty()) {
            if (!isPacing()) {
                network.send(nodeId, call);
                return;
            }
            schedule();
        }
        heldCalls.add(call);
    }

    void sendHeldCalls() {
        if (!heldCalls.isEmpty()) {
            heldCalls.forEach(call -> network.send(nodeId, call));
            heldCalls.clear();
            nextSendMillis = scheduler.getNowMillis() + getIntervalMillis();
        }
    }

    /** Their attempts fail with the connection. */
    void discardHeldCalls() {
        heldCalls.clear();
    }

    @Override
    void advance(long nowMillis) {
        if (!heldCalls.isEmpty() && awaitTime(nextSendMillis, nowMillis)) {
            scheduler.addDuePacer(this);
        }
    }

    private int getIntervalMillis() {
        return Math.min(MAX_INTERVAL_MILLIS, (int) silence.getRoundTripMillis() / SENDS_PER_ROUND_TRIP);
    }
}
