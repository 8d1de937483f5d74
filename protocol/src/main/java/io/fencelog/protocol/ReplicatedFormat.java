package io.fencelog.protocol;

/**
 * The versions of a shard's commands, apply rules, state hash and snapshot. A shard raises its version with {@link
 * Command.RaiseVersion} once every replica supports the new one, so all replicas change rules at the same entry.
 */
public final class ReplicatedFormat {
    /** Releases 0.1.0 to 0.3.0, and the version of an empty log. */
    public static final int V1 = 1;

    /** Release 0.4.0. */
    public static final int V2 = 2;

    /** Release 1e01aa45. */
    public static final int V3 = 3;

    /** Release 0.5.0. */
    public static final int V4 = 4;

    /** Release 0.6.0. */
    public static final int V5 = 5;

    public static final int CURRENT = ClusterVersion.LATEST.replicatedFormat();

    private ReplicatedFormat() {}
}
