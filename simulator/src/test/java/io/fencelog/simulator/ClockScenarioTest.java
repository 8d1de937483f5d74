package io.fencelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Timestamps under wrong wall clocks. */
class ClockScenarioTest extends Scenario {
    @ParameterizedTest
    @CsvSource({"1, ahead of", "-1, behind"})
    void leaderWithAWrongClockLogsTheTrueTimeAndReportsItsClock(int years, String direction) {
        cluster.getNode(1).clock.shiftWallClock(years * SimulatedClock.YEAR_MILLIS);
        assertNextRecordHasTheTrueTime();
        events.runFor(1000);
        assertNextRecordHasTheTrueTime();

        assertThat(getStatus(1).problems())
                .singleElement()
                .asString()
                .startsWith("the clock of node=1 is 31536000 s " + direction);
        assertThat(getStatus(2).problems()).isEmpty();

        cluster.getNode(1).clock.shiftWallClock(-years * SimulatedClock.YEAR_MILLIS);
        events.runFor(1000);
        assertNextRecordHasTheTrueTime();
        assertThat(getStatus(1).problems()).isEmpty();
    }

    @Test
    void leaderThatStartsWithAWrongClockWaitsForItsPeersClocks() {
        crashNodes(ALL_NODE_IDS);
        cluster.getNode(1).clock.shiftWallClock(SimulatedClock.YEAR_MILLIS);
        restrictCandidates(List.of(1));
        ActiveFault silence = network.dropPackets(
                packet -> packet.message() instanceof PeerMessage.Heartbeat && packet.receiverId() == 1);
        startNodes(ALL_NODE_IDS);
        simulation.waitUntil("leader-serves", () -> getReplica(1).isServing());
        events.scheduleMillis(2000, silence::heal);

        assertNextRecordHasTheTrueTime();
    }

    @Test
    void applyAndReadsAgreeAfterAllClocksStepBack() {
        long timestampMillis = appendAndReadTimestamp();
        cluster.getNodes().forEach(node -> node.clock.shiftWallClock(-60_000));
        events.runFor(100);

        assertThat(appendAndReadTimestamp()).isGreaterThanOrEqualTo(timestampMillis);
    }

    @Test
    void pauseIsNotReportedAsAClockError() {
        ActiveFault pause = cluster.getNode(2).getProcess().pause();
        events.runFor(10_000);
        pause.heal();

        assertThat(events.runUntil(() -> getStatus(2).problems().toString().contains("clock"), 2000))
                .isFalse();
    }

    private void assertNextRecordHasTheTrueTime() {
        assertThat(appendAndReadTimestamp()).isCloseTo(SimulatedClock.getTrueWallMillis(events), within(200L));
    }

    /** Requires that the read shows the timestamp that apply saw. */
    private long appendAndReadTimestamp() {
        commitPayments(1);
        long appliedMillis = cluster.getLog(SHARD).getState().getTimestampMillis();
        long appliedIndex = cluster.getLog(SHARD).getLastIndex();
        Reply.Entries page = (Reply.Entries) callWithRetries(new Request.Read(getEndOffset() - 1, 1, 1, 0, 0), SHARD);
        LogEntry entry = page.entries().get(0).entry();
        long readMillis = new CommandCursor(entry).getTimestampMillis();
        // An entry without records may have committed together with this one.
        assertThat(readMillis).isBetween(entry.index() == appliedIndex ? appliedMillis : 0, appliedMillis);
        return readMillis;
    }
}
