package io.fencelog.protocol;

/**
 * The version of the set of messages. Releases up to 0.3.0 have version 1, 0.4.0 has 2, 1e01aa45 has 3, and 0.5.0 has 4. The layouts
 * of {@link Message.Hello} and of a rejection never change, so that a process of any release learns why it is refused.
 */
public final class WireVersion {
    public static final int CURRENT = ClusterVersion.LATEST.wireVersion();

    /** The oldest version that a node accepts from a peer. The {@link ClusterVersion} decides which messages peers send. */
    public static final int MIN_PEER = ClusterVersion.OLDEST.wireVersion();

    /**
     * The oldest version that a node accepts on its client port. Such a client closes the connection at an unknown message or
     * enum value, so it may get a newer one only in the reply to a newer request.
     */
    public static final int MIN_CLIENT = 4;

    private WireVersion() {}
}
