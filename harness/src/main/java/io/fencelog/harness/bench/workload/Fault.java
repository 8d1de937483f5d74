package io.fencelog.harness.bench.workload;

/** One element of a workload's {@code faults}. */
public record Fault(
        double atSecond,
        Action action,
        FaultTarget target,
        double durationSeconds,
        int delayMillis,
        double dropPercent) {
    /** {@link Action#SLOW_CPU} stops its target for {@code delayMillis} of each such period. */
    public static final int SLOW_CPU_PERIOD_MILLIS = 100;

    public Fault {
        if (target.kind() == FaultTarget.Kind.LINK
                && (!action.isNetworkFault() || target.number() == target.toNodeId())) {
            throw new IllegalArgumentException(
                    "target=\"%s\" with action=\"%s\" is invalid; a link joins two different nodes and takes isolate, delay or drop"
                            .formatted(target, JsonSection.formatConstant(action)));
        }
    }

    /** Returns the action and the target as a workload file spells them. */
    public String formatLabel() {
        return JsonSection.formatConstant(action) + " " + target;
    }

    /** What a fault does. */
    public enum Action {
        KILL,
        STOP,
        PAUSE,
        ISOLATE,
        DELAY,
        DROP,
        WIPE,
        SLOW_DISK,
        SLOW_CPU,
        RECONFIGURE;

        public boolean isNetworkFault() {
            return this == ISOLATE || this == DELAY || this == DROP;
        }
    }
}
