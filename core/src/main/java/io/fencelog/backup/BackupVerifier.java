package io.fencelog.backup;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Checks every byte of a backup directory, and that each of its backups has all its files. */
public final class BackupVerifier {
    private BackupVerifier() {}

    /** Returns one sentence for each damaged file and each incomplete backup. {@code progress} receives the bytes read. */
    public static List<String> findProblems(BackupDirectory directory, LongConsumer progress) throws IOException {
        Set<String> problems = new LinkedHashSet<>();
        collectProblems(
                directory.getFiles(),
                problems,
                file -> directory.readFrames(file, frame -> progress.accept(frame.length)));
        collectProblems(List.of(directory), problems, BackupDirectory::readLatestBackup);
        collectProblems(directory.getBackupNumbers(), problems, number -> {
            Backup backup = directory.readBackup(number);
            backup.checkComplete();
            IntStream.range(0, backup.getManifest().cuts().size()).forEach(backup::checkArchive);
        });
        return List.copyOf(problems);
    }

    private static <T> void collectProblems(List<T> subjects, Set<String> problems, BackupDirectory.Visitor<T> check)
            throws IOException {
        for (T subject : subjects) {
            try {
                check.visit(subject);
            } catch (BackupException e) {
                problems.add(String.valueOf(e.getMessage()));
            }
        }
    }
}
