package io.fencelog.storage.wal;

import io.fencelog.storage.file.FileName;
import java.util.List;
import java.util.NavigableMap;

/**
 * The files of a log as {@link WalReader} found them, and where writing continues.
 *
 * @param liveFiles the files that recovery needs, by sequence
 * @param spareFiles the free files, and in order the empty WAL files that may follow the head
 * @param releasedFiles the other WAL files, to which segments may refer
 * @param generation the boot that wrote the last frame
 * @param headSequence the file in which an intact log continues
 * @param isIntact false if fsynced frames are missing, or if there is no frame at all
 * @param isHeadMissing whether the log continues in none of the files
 */
public record WalLayout(
        NavigableMap<Long, FileName> liveFiles,
        List<FileName> spareFiles,
        List<FileName> releasedFiles,
        int generation,
        long oldestSequence,
        long headSequence,
        int headPosition,
        long liveBytes,
        boolean isIntact,
        boolean isHeadMissing) {}
