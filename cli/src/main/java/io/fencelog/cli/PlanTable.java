package io.fencelog.cli;

import io.fencelog.node.membership.ChangePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Prints the result of {@code --dry-run}. */
final class PlanTable {
    private static final String MOVE_ROW = "%-6s %-16s %s";
    private static final String NODE_ROW = "%-5s %9s %9s %11s %11s %11s %15s";

    private PlanTable() {}

    /** Returns the exit code, which is a failure if the change would be refused for {@code blockers}. */
    static int printPlan(Output output, ChangePlan plan, List<String> blockers) {
        List<ChangePlan.Move> moves = plan.listMoves();
        List<ChangePlan.NodeUsage> usages = plan.listUsages();
        List<String> warnings = plan.findWarnings();
        List<String> lines = new ArrayList<>();
        lines.add(MOVE_ROW.formatted("SHARD", "FROM", "TO"));
        moves.forEach(move -> lines.add(MOVE_ROW.formatted(move.shard(), move.from(), move.to())));
        lines.add(NODE_ROW.formatted(
                "NODE", "REPLICAS", "RECEIVES", "STATE_MIB", "LIMIT_MIB", "DISK_MIB", "SPARE_DISK_MIB"));
        usages.forEach(usage -> lines.add(NODE_ROW.formatted(
                usage.node(),
                usage.replicaCount(),
                usage.receivedCount(),
                formatMebibytes(usage.stateBytes()),
                formatMebibytes(usage.maxStateBytes()),
                formatMebibytes(usage.diskBytes()),
                formatMebibytes(usage.spareDiskBytes()))));
        warnings.forEach(warning -> lines.add("warning: " + warning));
        blockers.forEach(blocker -> lines.add("refused: " + blocker));
        lines.add("The change would move %d replicas. Nothing was changed."
                .formatted(moves.stream().mapToInt(move -> move.to().size()).sum()));
        output.printResult(
                Map.of("moves", moves, "nodes", usages, "warnings", warnings, "refusals", blockers),
                String.join("\n", lines));
        return ExitCodes.of(blockers.isEmpty());
    }

    private static String formatMebibytes(@Nullable Long byteCount) {
        return byteCount == null ? "-" : String.format(Locale.ROOT, "%.1f", byteCount / (double) (1 << 20));
    }
}
