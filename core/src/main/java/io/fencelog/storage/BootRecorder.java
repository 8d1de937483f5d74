package io.fencelog.storage;

import io.fencelog.raft.DiskTrust;
import io.fencelog.storage.file.FileIds;
import io.fencelog.storage.file.FileName;
import io.fencelog.storage.file.StorageContext;
import io.fencelog.storage.segment.Compactor;
import io.fencelog.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the first writes of a boot, in an order that keeps the evidence of damage or a copy through any crash, and owns the identity files. */
final class BootRecorder {
    private static final Logger LOGGER = LoggerFactory.getLogger(BootRecorder.class);

    private final StorageContext context;
    private final WriteAheadLog wal;
    private final MarkerFile marker;
    private final NodeRecords records;
    private final LeftoverFiles leftoverFiles;
    private Identity identity;

    /** Set until this boot is recorded. Nothing is written before that. */
    private @Nullable DirectoryScan unrecordedScan;

    BootRecorder(
            StorageContext context,
            Identity identity,
            DirectoryScan scan,
            WriteAheadLog wal,
            MarkerFile marker,
            NodeRecords records,
            LeftoverFiles leftoverFiles) {
        this.context = context;
        this.identity = identity;
        unrecordedScan = scan;
        this.wal = wal;
        this.marker = marker;
        this.records = records;
        this.leftoverFiles = leftoverFiles;
    }

    boolean isRecorded() {
        return unrecordedScan == null;
    }

    /** Records this boot in the directory, once. Blocks. */
    void recordBoot(Collection<DiskShardStore> shards, LostHistory lostHistory, Compactor compactor)
            throws IOException {
        DirectoryScan scan = Objects.requireNonNull(unrecordedScan);
        // The old generation in the identity files is what tells the leftover files, so they are renamed first.
        UnreplayedData.setAside(context, lostHistory, scan);
        leftoverFiles.setStartupListing(context.disk.listFiles());
        marker.openFile();
        // The WAL is fsynced by now. Otherwise a power loss could restore the boot record of the copy rewritten here.
        identity.write(context.disk, 1 - scan.retainedIdentityCopy);
        context.fileIds.storeBound(FileIds.Creator.values());
        // This also makes durable the renames and deletions of a killed process, on which the scan has relied.
        context.disk.syncDirectory();
        writeBootRecords(scan, shards, compactor);
        unrecordedScan = null;
    }

    /** Lowered trust is written before the records that remove its evidence: the marker's record and the release. */
    private void writeBootRecords(DirectoryScan scan, Collection<DiskShardStore> shards, Compactor compactor)
            throws IOException {
        if (scan.trust != DiskTrust.INTACT && !shards.isEmpty()) {
            LOGGER.warn(
                    "dataDirectory={} was copied, restored or damaged: trust={}, damage={}",
                    context.disk,
                    scan.trust,
                    scan.damage);
        }
        if (scan.layout.isIntact()) {
            records.rewriteNodeState();
        } else {
            shards.forEach(store -> store.log.rewriteAfterDamage());
            records.rewriteNodeValues();
            // The intact records of the damaged files are written again first, and the release would recycle those
            // files.
            wal.flushAtStartup();
            UnreplayedData.setAsideFiles(context, scan, scan.damagedWalFiles);
            leftoverFiles.addDamagedWalFiles(context.disk.listFiles(), scan.areAllReplicasKnown);
            records.releaseWalFilesBefore(wal.getProgress().headSequence());
        }
        List<FileName> obsoleteFiles = scan.obsoleteFiles;
        wal.runWhenDurable(() -> obsoleteFiles.forEach(context.deleter::deleteLater));
        List<FileName> releasedFiles = scan.layout.releasedFiles();
        wal.runWhenDurable(() -> compactor.addReleasedFiles(releasedFiles));
        if (wal.flushAtStartup()) {
            finishBoot(scan.retainedIdentityCopy);
        }
    }

    /** Changes the fingerprint of an older format's identity file, so the marker's record must be durable by now. */
    private void finishBoot(int retainedIdentityCopy) throws IOException {
        identity.write(context.disk, retainedIdentityCopy);
        marker.renameAtStartup();
        List<String> names =
                new ArrayList<>(List.of(Identity.getFileName(0), Identity.getFileName(1), FileIds.FILE_NAME));
        FileName.listFiles(context.disk).forEach(name -> names.add(name.toString()));
        context.disk.restrictAccess(names);
    }

    void raiseDirectoryFormat(int formatVersion) {
        Identity raised = identity.withMinFormat(formatVersion);
        if (!raised.equals(identity)) {
            identity = raised;
            context.writeBarrier.runBeforeLaterWrites(context.snapshotWriter, () -> {
                raised.write(context.disk, 0);
                raised.write(context.disk, 1);
            });
        }
    }
}
