package io.fencelog.server.security;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** What the holder of a certificate may do. The subject's organizational unit (OU) names it. */
public enum CallerRole {
    /** A cluster member: may use the peer port, and has every right of {@link #ADMIN}. */
    NODE,
    /** May use any client ID, trim shards and change the cluster. */
    ADMIN,
    /** May read, and write under the client IDs and consumer names of its own identity. */
    CLIENT,
    /** May read, take backups, and keep checkpoints under the consumer names of its own identity. */
    CONSUMER,
    /** May read only. */
    READER;

    /** Returns the role named {@code name}, in any letter case. */
    public static Optional<CallerRole> find(String name) {
        return Stream.of(values())
                .filter(role -> role.name().equalsIgnoreCase(name))
                .findFirst();
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
