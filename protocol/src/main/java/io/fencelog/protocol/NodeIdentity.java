package io.fencelog.protocol;

/**
 * What a node states about itself in its {@link Message.Hello}.
 *
 * @param bootId random for each process
 * @param directoryId random for each data directory; a copy has the same one
 * @param startedEmpty whether the node joined as on an empty directory, which claims no earlier vote or entry
 */
public record NodeIdentity(ClusterIdentity cluster, long bootId, long directoryId, boolean startedEmpty) {
    /** The identity of a client, and of a node of release 0.3.0. */
    public static final NodeIdentity UNKNOWN = new NodeIdentity(ClusterIdentity.UNKNOWN, 0, 0, false);
}
