package io.fencelog.checker;

import io.fencelog.checker.history.Event.NodeFault;
import io.fencelog.checker.history.FaultEffect;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Derives from the recorded faults when nodes and majorities were unavailable. Bit N of a set is millisecond N. */
final class FaultTimeline {
    private static final Set<FaultEffect> DISCONNECTING = Set.of(FaultEffect.DOWN, FaultEffect.ISOLATED);

    private final List<NodeFault> faults;
    private final int reconfiguredMillis;

    FaultTimeline(List<NodeFault> faults) {
        this.faults = faults;
        reconfiguredMillis = faults.stream()
                .filter(fault -> fault.effect() == FaultEffect.RECONFIGURED)
                .mapToInt(fault -> toMillis(fault.beginMicros()))
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    static int toMillis(long micros) {
        return Math.toIntExact(micros / 1000);
    }

    /** Returns when the node was possibly killed, stopped or paused. */
    BitSet getPossibleDowntime(int nodeId) {
        return getPossibleMillis(nodeId, Set.of(FaultEffect.DOWN), NodeFault::endMicros);
    }

    /** Returns when any node was certainly impaired. */
    BitSet getCertainImpairment() {
        BitSet millis = new BitSet();
        faults.stream()
                .map(NodeFault::nodeId)
                .distinct()
                .forEach(nodeId -> millis.or(getCertainMillis(nodeId, Set.of(FaultEffect.IMPAIRED))));
        return millis;
    }

    /** Returns when the node certainly reached no peer. */
    BitSet getCertainIsolation(int nodeId) {
        return getCertainMillis(nodeId, DISCONNECTING);
    }

    /** Returns when a shard with these initial voters possibly had no working majority. */
    BitSet getPossibleOutage(List<Integer> voters) {
        List<Integer> possibleVoters = reconfiguredMillis == Integer.MAX_VALUE
                ? voters
                : faults.stream().map(NodeFault::nodeId).distinct().toList();
        Set<FaultEffect> effects = Set.of(FaultEffect.DOWN, FaultEffect.ISOLATED, FaultEffect.IMPAIRED);
        return findOutage(
                voters.size(),
                possibleVoters.stream()
                        .map(nodeId -> getPossibleMillis(nodeId, effects, FaultTimeline::getReturnMicros)));
    }

    /** Returns when a shard with these initial voters certainly had no connected majority. */
    BitSet getCertainOutage(List<Integer> voters) {
        Set<FaultEffect> effects = voters.size() == 1 ? Set.of(FaultEffect.DOWN) : DISCONNECTING;
        return findOutage(voters.size(), voters.stream().map(nodeId -> getCertainMillis(nodeId, effects)))
                .get(0, reconfiguredMillis);
    }

    /** A restarted node counts toward a majority from the start of its process, not from its first status answer. */
    private static long getReturnMicros(NodeFault fault) {
        return fault.effect() == FaultEffect.DOWN ? fault.healMicros() : fault.endMicros();
    }

    private BitSet getPossibleMillis(int nodeId, Set<FaultEffect> effects, ToLongFunction<NodeFault> endMicros) {
        BitSet millis = new BitSet();
        selectFaults(nodeId, effects)
                .forEach(
                        fault -> millis.set(toMillis(fault.beginMicros()), toMillis(endMicros.applyAsLong(fault)) + 1));
        return millis;
    }

    private BitSet getCertainMillis(int nodeId, Set<FaultEffect> effects) {
        BitSet millis = new BitSet();
        selectFaults(nodeId, effects).forEach(fault -> {
            int fromMillis = toMillis(fault.activeMicros()) + 1;
            millis.set(fromMillis, Math.max(fromMillis, toMillis(fault.healMicros())));
        });
        return millis;
    }

    private Stream<NodeFault> selectFaults(int nodeId, Set<FaultEffect> effects) {
        return faults.stream().filter(fault -> fault.nodeId() == nodeId && effects.contains(fault.effect()));
    }

    /** Returns the milliseconds in which so many nodes are faulty that the other voters are no majority. */
    private static BitSet findOutage(int voterCount, Stream<BitSet> faultyMillisByNode) {
        // Element N holds the milliseconds in which more than N of the nodes seen so far are faulty.
        BitSet[] exceeding = new BitSet[(voterCount + 1) / 2];
        Arrays.setAll(exceeding, count -> new BitSet());
        faultyMillisByNode.forEach(faultyMillis -> {
            for (int count = exceeding.length - 1; count > 0; count--) {
                BitSet carry = (BitSet) exceeding[count - 1].clone();
                carry.and(faultyMillis);
                exceeding[count].or(carry);
            }
            exceeding[0].or(faultyMillis);
        });
        return exceeding[exceeding.length - 1];
    }
}
