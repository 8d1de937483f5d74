package io.fencelog.backup;

import io.fencelog.storage.file.DamagedFileException;
import io.fencelog.storage.objects.ObjectStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The file that binds a backup directory to one cluster, and names its checkpoint. */
record BackupInstance(BackupFile file, String owner) {
    static BackupInstance read(ObjectStore store) throws IOException {
        List<BackupFile> files = BackupDirectory.listFiles(store, BackupFile.Kind.INSTANCE);
        BackupFileReader reader =
                files.size() == 1 ? BackupFileReader.open(store, files.get(0), BackupFileReader.RANGE_BYTES) : null;
        if (reader == null) {
            throw new BackupException("backupDirectory=" + store
                    + (files.size() > 1
                            ? " mixes the files of several backup directories: " + files
                            : " holds no backup: it has no file named instance_*"));
        }
        try {
            reader.checkHeader(files.get(0).fields().get(0));
            return new BackupInstance(
                    files.get(0),
                    reader.hasFrame()
                            ? new String(reader.readFrame(), StandardCharsets.US_ASCII)
                            : BackupCheckpoints.NO_OWNER);
        } catch (DamagedFileException e) {
            throw BackupException.ofDamage(store, files.get(0), e);
        }
    }

    long getInstanceId() {
        return file.fields().get(0);
    }

    String getConsumerName() {
        return BackupCheckpoints.formatName(owner, file.fields().get(1));
    }

    void checkCluster(ObjectStore store, long instanceId) {
        if (getInstanceId() != instanceId) {
            throw new BackupException(
                    "backupDirectory=%s belongs to another cluster: it has instanceId=%016x, and the cluster has %016x; use another directory"
                            .formatted(store, getInstanceId(), instanceId));
        }
    }
}
