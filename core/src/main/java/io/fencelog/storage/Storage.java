package io.fencelog.storage;

import io.fencelog.storage.file.DiskScheduler;
import java.util.List;
import java.util.SortedMap;

/** The data directory of one node. Only the event loop calls it, and no method blocks. */
public interface Storage {
    /**
     * Returns the random, nonzero ID that the directory got when it was formatted. Restarts, upgrades and copies keep it;
     * a wiped directory has another.
     */
    long getDirectoryId();

    /** Returns whether this boot discarded an invalid last WAL frame, which may have been acknowledged before it was damaged. */
    boolean hasDiscardedFrame();

    /** Returns the stored replicas by shard. */
    SortedMap<Integer, ShardStore> getShards();

    /** Adds a replica with an empty log and {@code HardState.EMPTY}. It needs no {@link ShardStore#recover}. */
    ShardStore createShard(int shard);

    /** Deletes a replica atomically across a crash. Its pending callbacks may never run. */
    void deleteShard(int shard);

    LostHistory getLostHistory();

    /** Returns the files that may hold the only copy of lost records or keys, and that no operator has removed yet. */
    List<String> getPreservedFiles();

    /** Returns the last value stored under {@code name}, or an empty array. */
    byte[] getNodeValue(NodeValue name);

    /** Stores a node-level value in order with all other writes, and returns its write ID. */
    long putNodeValue(NodeValue name, byte[] value);

    /** Starts to raise the directory's format, if that is lower. Releases without {@code formatVersion} then refuse the directory. */
    void raiseDirectoryFormat(int formatVersion);

    /** Submits the writes since the last call as one group. Called at the end of each event loop iteration. */
    void flush();

    /** Returns the highest write ID that is fsynced. It advances in a task on the event loop. */
    long getDurableWriteId();

    /** Returns the ID of the latest write that changed a replica, durable or not, or 0. */
    long getLastReplicaWriteId();

    /** Returns the bytes that wait in memory for the write-ahead log or for segments. */
    long getBacklogBytes();

    /** Returns the part of {@link #getBacklogBytes} that the next commit waits for. */
    long getWalBacklogBytes();

    /** Returns the age of the oldest write that is not durable, or 0. */
    long getLagMillis();

    /** Returns for how long writes have waited without any of them becoming durable, or 0. A slow disk has a lag, but no stall. */
    long getStallMillis();

    /** Returns the scheduler that all background work on this disk shares. */
    DiskScheduler getScheduler();

    /** Returns whether free space is below the reserve. */
    default boolean isFull() {
        return !hasSpaceFor(ReserveLevel.APPENDS);
    }

    boolean hasSpaceFor(ReserveLevel level);

    /** Returns the free space above the reserve, which is negative if {@link #isFull}. */
    long getSpareBytes();

    /** See {@link io.fencelog.storage.disk.Disk#getVolumeId}. */
    long getVolumeId();

    /** Returns whether {@code bytes} fit in {@code level}. If so, they count as used until the next measurement. */
    boolean tryClaimSpace(ReserveLevel level, long bytes);

    /** Starts background work that is due. Called every few milliseconds. */
    void tick();
}
