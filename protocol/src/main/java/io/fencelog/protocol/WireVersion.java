package io.fencelog.protocol;

/**
 * The versions of the set of messages. Each connection uses the highest one that both ends list in their {@link
 * Message.Hello}, whatever the {@link ReplicatedFormat} of any shard.
 */
public final class WireVersion {
    /** Releases 0.1.0 to 0.3.0. */
    public static final int V1 = 1;

    /** Release 0.4.0. */
    public static final int V2 = 2;

    public static final int OLDEST = V1;
    public static final int CURRENT = V2;

    private WireVersion() {}
}
