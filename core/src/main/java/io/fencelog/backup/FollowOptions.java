package io.fencelog.backup;

/**
 * The tuning of a {@link BackupFollower}; see journal/continuous-archive.md.
 *
 * @param intervalMillis the time from the start of one backup to that of the next
 * @param maxTailFiles the number of a shard's small files that are merged even if they do not fill a file
 * @param minReplayBytes the entries that must follow a shard's snapshot before a new one is copied
 */
public record FollowOptions(long intervalMillis, int maxTailFiles, long minReplayBytes) {
    public static final FollowOptions DEFAULT = new FollowOptions(2000, 256, 64 << 20);

    public FollowOptions withInterval(long millis) {
        return new FollowOptions(millis, maxTailFiles, minReplayBytes);
    }
}
