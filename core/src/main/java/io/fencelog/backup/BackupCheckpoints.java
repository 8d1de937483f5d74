package io.fencelog.backup;

import io.fencelog.api.Limits;
import io.fencelog.replica.serve.CheckpointQuota;
import java.util.HexFormat;

/**
 * Names the consumer checkpoint of a backup directory: {@code fencelog-backup.OWNER.ID} if a consumer created the directory,
 * and otherwise {@code fencelog-backup.ID}.
 */
public final class BackupCheckpoints {
    /** The owner of a directory whose checkpoint only administrators may change. */
    public static final String NO_OWNER = "";

    private static final String PREFIX = CheckpointQuota.BACKUP_PREFIX;
    private static final int ID_LENGTH = 2 * Long.BYTES;

    private BackupCheckpoints() {}

    public static boolean isBackupName(String consumer) {
        return consumer.startsWith(PREFIX);
    }

    public static boolean isOwnedBy(String consumer, String identity) {
        String ownerPrefix = formatPrefix(identity);
        return consumer.startsWith(ownerPrefix) && consumer.indexOf('.', ownerPrefix.length()) < 0;
    }

    static String formatName(String owner, long directoryId) {
        return formatPrefix(owner) + HexFormat.of().toHexDigits(directoryId);
    }

    /** Returns the name for a backup that does not keep the checkpoint {@code name}. It has the same length. */
    static String toTemporaryName(String name) {
        int idIndex = name.length() - ID_LENGTH;
        return name.substring(0, idIndex)
                + CheckpointQuota.TEMPORARY_ID_PREFIX
                + name.substring(idIndex + CheckpointQuota.TEMPORARY_ID_PREFIX.length());
    }

    static void checkOwner(String owner) {
        Limits.checkRange(
                "the length of the identity of a consumer that takes backups",
                owner.length(),
                0,
                Limits.MAX_NAME_LENGTH - PREFIX.length() - 1 - ID_LENGTH);
    }

    private static String formatPrefix(String owner) {
        return owner.equals(NO_OWNER) ? PREFIX : PREFIX + owner + ".";
    }
}
