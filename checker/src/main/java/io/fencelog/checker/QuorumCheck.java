package io.fencelog.checker;

import static io.fencelog.checker.FaultTimeline.toMillis;

import io.fencelog.checker.history.Answer;
import io.fencelog.checker.history.Event;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that one shard served nothing without a majority, and committed writes in time with one. */
final class QuorumCheck {
    private final Event.ShardStart start;
    private final FaultTimeline faults;
    private final Violations violations;
    private final BitSet certainOutage;
    private final Map<Integer, BitSet> isolationByNode = new HashMap<>();
    private final WriteStalls stalls = new WriteStalls();

    /** The writes that were sent and answered as committed within one outage. */
    private final List<Event.Write> outageWrites = new ArrayList<>();

    QuorumCheck(Event.ShardStart start, FaultTimeline faults, Violations violations) {
        this.start = start;
        this.faults = faults;
        this.violations = violations;
        certainOutage = faults.getCertainOutage(start.nodeIds());
    }

    void addWrite(Event.Write write) {
        stalls.addWrite(write);
        if (write.answer().state() == Answer.State.COMMITTED
                && isWithinOutage(certainOutage, write.invokeMicros(), write.completeMicros())) {
            outageWrites.add(write);
        }
    }

    /**
     * Follows the last write and Resolve. Until it steps down, a leader may repeat a final verdict, so a write is exempt if a client
     * had its request's verdict before it was sent.
     */
    void checkWrites(RequestTable table) {
        for (Event.Write write : outageWrites) {
            if (table.getSettledMicros(write.request()) >= write.invokeMicros()) {
                checkMajority(certainOutage, write.invokeMicros(), write.completeMicros(), write);
            }
        }
    }

    void addResolve(Event.Resolve resolve) {
        stalls.addResolve(resolve);
    }

    void checkRead(Event.Read read) {
        checkMajority(certainOutage, read.invokeMicros(), read.completeMicros(), read);
    }

    void checkNodeRead(Event.NodeRead read) {
        if (read.served() && !start.nodeIds().equals(List.of(read.nodeId()))) {
            checkMajority(
                    isolationByNode.computeIfAbsent(read.nodeId(), faults::getCertainIsolation),
                    read.invokeMicros(),
                    read.completeMicros(),
                    read);
        }
    }

    /** See {@link WriteStalls#checkStalls}. */
    int checkStalls() {
        return stalls.checkStalls(start, faults, violations);
    }

    private void checkMajority(BitSet outage, long invokeMicros, long completeMicros, Event event) {
        if (isWithinOutage(outage, invokeMicros, completeMicros)) {
            violations.add(
                    Promise.MINORITY_REFUSAL,
                    "an operation was sent and served while no majority was reachable",
                    event);
        }
    }

    private static boolean isWithinOutage(BitSet outage, long invokeMicros, long completeMicros) {
        return outage.nextClearBit(toMillis(invokeMicros)) > toMillis(completeMicros);
    }
}
