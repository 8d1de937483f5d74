package io.fencelog.harness.bench.workload;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The nodes or the link that a fault affects. A role is resolved to a node when the fault starts.
 *
 * @param number the shard of a role, the node, the zone, or the sending node of a link
 * @param toNodeId the receiving node of a link
 */
public record FaultTarget(Kind kind, int number, int toNodeId) {
    private static final Pattern SYNTAX =
            Pattern.compile("all|(leader|follower|node|zone):(\\d{1,9})|link:(\\d{1,9})>(\\d{1,9})");

    /** Parses the text form, or throws {@link IllegalArgumentException}. */
    public static FaultTarget parse(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("target=" + JsonSection.quoteText(text)
                    + " is not leader:SHARD, follower:SHARD, node:N, zone:N, link:N>M or all");
        }
        if (matcher.group(1) != null) {
            return new FaultTarget(
                    Kind.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)), Integer.parseInt(matcher.group(2)), 0);
        }
        return matcher.group(3) == null
                ? new FaultTarget(Kind.ALL, 0, 0)
                : new FaultTarget(Kind.LINK, Integer.parseInt(matcher.group(3)), Integer.parseInt(matcher.group(4)));
    }

    @Override
    public String toString() {
        return switch (kind) {
            case ALL -> "all";
            case LINK -> "link:" + number + ">" + toNodeId;
            case LEADER, FOLLOWER, NODE, ZONE -> JsonSection.formatConstant(kind) + ":" + number;
        };
    }

    /** The forms of a target. */
    public enum Kind {
        LEADER,
        FOLLOWER,
        NODE,
        ZONE,
        LINK,
        ALL
    }
}
