package io.fencelog.backup;

import io.fencelog.protocol.Generation;
import io.fencelog.replica.state.AbandonedRecords;
import io.fencelog.storage.file.TaskRunner;
import io.fencelog.storage.segment.HistoryGap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** What a backup directory lacks, judging by its manifests and the names of its other files. */
public final class BackupInventory {
    private static final int MAX_LISTED_RANGES = 10;

    final BackupDirectory directory;

    private final List<Backup> backups = new ArrayList<>();
    private final Set<String> problems = new LinkedHashSet<>();
    private final List<String> missedRecords = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();

    private enum Cause {
        TRIMMED("they were trimmed before the first backup"),
        MISSED("they were trimmed between two backups, which --keep-checkpoint prevents; continue in a new directory"),
        ABANDONED("the shard has lost and abandoned them"),
        CHECKPOINT_MOVED(
                "they were trimmed despite --keep-checkpoint, because the checkpoint was deleted, or moved by a backup into a copy of this directory; continue in a new directory"),
        FILE_MISSING("their files are missing; put them back, or continue in a new directory"),
        OLD_FILE_MISSING("the files of some or all of them are missing; put them back, or continue in a new directory");

        final String explanation;

        Cause(String explanation) {
            this.explanation = explanation;
        }
    }

    public BackupInventory(BackupDirectory directory) throws IOException {
        this.directory = directory;
        readManifests();
        for (int shard : getShards()) {
            checkShard(shard);
        }
        if (!backups.isEmpty()) {
            checkUnfinishedBackup(backups.get(backups.size() - 1));
        }
    }

    /** Returns the backups whose manifest is intact, in ascending order. */
    public List<Backup> getBackups() {
        return List.copyOf(backups);
    }

    /** Returns one sentence for each thing that the directory should hold and does not. */
    public List<String> getProblems() {
        return List.copyOf(problems);
    }

    /** Returns one sentence for each shard that trimmed records between two backups. Every backup still restores. */
    public List<String> getMissedRecords() {
        return List.copyOf(missedRecords);
    }

    /** Returns one sentence for each omission that no backup could have avoided. */
    public List<String> getNotes() {
        return List.copyOf(notes);
    }

    List<Integer> getShards() {
        return directory.selectShards(
                backups.isEmpty() ? 0 : backups.get(0).getManifest().cuts().size());
    }

    private void readManifests() throws IOException {
        collectProblem(directory::readLatestBackup);
        long expectedNumber = directory.pruning.firstNumber();
        long firstKeptNumber = expectedNumber;
        for (long number : directory.getBackupNumbers()) {
            if (number > expectedNumber) {
                problems.add(directory.formatFinding(
                        "lacks the manifests of backups %d through %d; put the missing files back, or continue in a new directory"
                                .formatted(expectedNumber, number - 1)));
            }
            expectedNumber = number + 1;
            if (number >= firstKeptNumber) {
                try {
                    backups.add(directory.readBackup(number));
                } catch (BackupException e) {
                    // A prune may have deleted it since the listing.
                    firstKeptNumber = directory.readLatestPruning().firstNumber();
                    if (number >= firstKeptNumber) {
                        problems.add(String.valueOf(e.getMessage()));
                    }
                }
            }
        }
        for (long number : directory.pruning.boundaryNumbers()) {
            collectProblem(() -> {
                Backup pruned = directory.readBackup(number);
                directory.selectShards(pruned.getManifest().cuts().size()).forEach(pruned::checkArchive);
            });
        }
    }

    /** Each backup accounts for the offsets from the previous cut to its own. */
    private void checkShard(int shard) throws IOException {
        Map<Cause, List<RangeSet.Range>> gapsByCause = new EnumMap<>(Cause.class);
        List<RangeSet.Range> gaps = List.of();
        // Without the pruned manifests, only the count of the records tells a lost file from an early trim.
        Cause trimCause = directory.pruning.firstNumber() > 1 && backups.get(0).lacksRecords(shard)
                ? Cause.OLD_FILE_MISSING
                : Cause.TRIMMED;
        AbandonedRecords abandoned = AbandonedRecords.NONE;
        long generation = Generation.UNSPECIFIED;
        long fromOffset = 0;
        long previousIndex = 0;
        long newestNumber = backups.get(backups.size() - 1).getManifest().number();
        for (Backup backup : backups) {
            BackupManifest.ShardCut cut = backup.getCut(shard);
            ShardFiles files = backup.getShardFiles(shard);
            if (cut.generation() != generation || !cut.abandoned().equals(abandoned)) {
                abandoned = cut.abandoned();
                gaps = files.findOffsetGaps(abandoned);
            }
            if (cut.generation() != generation) {
                generation = cut.generation();
                previousIndex = 0;
                // The backups up to the one that shares the regained records account for them.
                BackupManifest.RegainedRecords regained = backup.getManifest().findRegainedRecords(shard);
                long regainedOffset = regained == null ? 0 : regained.endOffset();
                fromOffset = Math.min(Math.max(fromOffset, regainedOffset), cut.trimOffset());
                List<Long> survivingOffsets = backup.getManifest().survivingOffsets();
                if (!survivingOffsets.isEmpty()) {
                    // The previous backup holds other, lost records at these offsets.
                    addGaps(
                            gapsByCause,
                            Cause.MISSED,
                            gaps,
                            Math.max(survivingOffsets.get(shard), regainedOffset),
                            fromOffset);
                }
            }
            long retainedOffset = Math.max(fromOffset, cut.trimOffset());
            addGaps(gapsByCause, trimCause, gaps, fromOffset, retainedOffset);
            addGaps(gapsByCause, Cause.FILE_MISSING, gaps, retainedOffset, cut.endOffset());
            if (!gapsByCause.isEmpty() && !gapsByCause.containsKey(Cause.FILE_MISSING)) {
                // A backup may have copied records that were trimmed before its cut.
                collectProblem(() -> backup.checkArchive(shard));
            }
            // A full check takes time in proportion to all files, so only suspect backups get one.
            // The newest backup may have copied the missing last files of its predecessor again, under other names.
            boolean isSuspect = !files.hasEntries(Math.max(previousIndex, cut.snapshotIndex()), cut)
                    || backup.getManifest().number() == newestNumber - 1;
            if (!files.snapshots.containsKey(cut.snapshotIndex())
                    || (isSuspect && !gapsByCause.containsKey(Cause.FILE_MISSING))) {
                collectProblem(() -> backup.checkComplete(shard));
            }
            fromOffset = cut.endOffset();
            previousIndex = cut.index();
            trimCause = backup.getManifest().keepsCheckpoint() ? Cause.CHECKPOINT_MOVED : Cause.MISSED;
        }
        for (HistoryGap gap : abandoned.gaps()) {
            addGaps(
                    gapsByCause,
                    Cause.ABANDONED,
                    directory.getShardFiles(shard, generation).findOffsetGaps(AbandonedRecords.NONE),
                    gap.fromOffset(),
                    gap.endOffset());
        }
        gapsByCause.forEach((cause, ranges) -> selectFindings(cause).add(describeGaps(shard, cause, ranges)));
    }

    private Collection<String> selectFindings(Cause cause) {
        return switch (cause) {
            case TRIMMED, ABANDONED -> notes;
            case MISSED -> missedRecords;
            case CHECKPOINT_MOVED, FILE_MISSING, OLD_FILE_MISSING -> problems;
        };
    }

    private static void addGaps(
            Map<Cause, List<RangeSet.Range>> gapsByCause,
            Cause cause,
            List<RangeSet.Range> gaps,
            long fromOffset,
            long endOffset) {
        for (RangeSet.Range gap : gaps) {
            RangeSet.Range overlap = gap.intersect(fromOffset, endOffset);
            if (overlap.getLength() > 0) {
                gapsByCause.computeIfAbsent(cause, unused -> new ArrayList<>()).add(overlap);
            }
        }
    }

    private String describeGaps(int shard, Cause cause, List<RangeSet.Range> ranges) {
        int omittedCount = Math.max(0, ranges.size() - MAX_LISTED_RANGES);
        return directory.formatFinding("lacks %d records of shard=%d, at offsets %s%s: %s"
                .formatted(
                        ranges.stream().mapToLong(RangeSet.Range::getLength).sum(),
                        shard,
                        ranges.stream()
                                .skip(omittedCount)
                                .map(range -> range.start() + " through " + (range.end() - 1))
                                .collect(Collectors.joining(", ")),
                        omittedCount == 0 ? "" : " and in " + omittedCount + " earlier ranges",
                        cause.explanation));
    }

    private void checkUnfinishedBackup(Backup latest) {
        if (getShards().stream()
                .anyMatch(shard -> latest.getShardFiles(shard)
                                .records
                                .higherKey(latest.getCut(shard).index())
                        != null)) {
            notes.add(directory.formatFinding(
                    "has entries that no backup restores, and the manifest of backup=%d is missing: that backup is running, was interrupted, or has lost the file"
                            .formatted(latest.getManifest().number() + 1)));
        }
    }

    private void collectProblem(TaskRunner.IoTask check) throws IOException {
        try {
            check.run();
        } catch (BackupException e) {
            problems.add(String.valueOf(e.getMessage()));
        }
    }
}
