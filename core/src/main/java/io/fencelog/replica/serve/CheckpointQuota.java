package io.fencelog.replica.serve;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.Reply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a shard's last checkpoints for the identities that have few, so that no identity can block a backup or another consumer. */
public final class CheckpointQuota {
    /** Starts the name of a backup's checkpoint, whose owner precedes its last dot. */
    public static final String BACKUP_PREFIX = "fencelog-backup.";

    /** Follows the last dot in the name of a backup's checkpoint that expires unless it is saved again. */
    public static final String TEMPORARY_ID_PREFIX = "tmp-";

    /** One identity leaves 128 of a shard's checkpoints. */
    private static final int MAX_COUNT_PER_IDENTITY = 896;

    /** Several identities together leave 32. */
    private static final int UNRESERVED_COUNT = 992;

    private static final int GUARANTEED_COUNT = 8;

    private CheckpointQuota() {}

    public static boolean isTemporary(String consumer) {
        return consumer.startsWith(BACKUP_PREFIX)
                && consumer.startsWith(TEMPORARY_ID_PREFIX, consumer.lastIndexOf('.') + 1);
    }

    /** Returns why {@code consumer} may not be added to the shard's {@code consumers}, or null. */
    static Reply.@Nullable Failure findRefusal(String consumer, List<String> consumers) {
        String owner = getOwner(consumer);
        if (consumers.size() < MAX_COUNT_PER_IDENTITY) {
            return null;
        }
        long ownedCount =
                consumers.stream().filter(name -> getOwner(name).equals(owner)).count();
        if (ownedCount < (consumers.size() < UNRESERVED_COUNT ? MAX_COUNT_PER_IDENTITY : GUARANTEED_COUNT)) {
            return null;
        }
        return new Reply.Failure(
                ErrorCode.INVALID_REQUEST,
                "consumer=%s is refused: the shard has %d checkpoints, and the remaining ones are reserved for other identities; delete unused ones of %s"
                        .formatted(consumer, consumers.size(), owner));
    }

    private static String getOwner(String consumer) {
        int endIndex = consumer.startsWith(BACKUP_PREFIX) ? consumer.lastIndexOf('.') : consumer.indexOf('.');
        return endIndex < 0 ? consumer : consumer.substring(0, endIndex);
    }
}
