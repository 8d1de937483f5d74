package io.fencelog.backup;

/** Identifies one history of a shard. A recovery reuses offsets, so they have a meaning only within one generation. */
record ShardGeneration(int shard, long generation) {
    static ShardGeneration of(BackupFile file) {
        return new ShardGeneration((int) file.getShard(), file.getGeneration());
    }

    String getRecordsPrefix() {
        return getPrefix(BackupFile.Kind.RECORDS);
    }

    String getPrefix(BackupFile.Kind kind) {
        return kind.getPrefix() + shard + "_" + generation + "_";
    }
}
