package io.fencelog.replica.core;

import io.fencelog.api.StateMachine;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.storage.LostHistory;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the node offers to the parts of its replicas. */
public interface ReplicaHost {
    /** Returns this node's copy, which may be stale. An irreversible step needs {@link #readMetadata}. */
    ClusterMetadata getMetadata();

    /** Reads the metadata linearizably. {@code callback} runs exactly once, later, and receives null if the read failed. */
    void readMetadata(Consumer<@Nullable ClusterMetadata> callback);

    /** Creates an empty state machine for {@code shard}. Called from any thread. */
    StateMachine createMachine(int shard);

    /** Asks the client's home shard for its last granted epoch. {@code callback} runs exactly once. */
    void fetchGrantedEpoch(int openingShard, String clientId, Consumer<Reply> callback);

    /** Returns why the leader {@code replica} must refuse {@code growth}, or null. */
    @Nullable
    String findStateRefusal(ReplicaCore replica, StateGrowth growth);

    /** Returns whether any shard is known to be at its state limit. Takes constant time. */
    boolean isAnyStateFull();

    /** Returns whether {@code shard}, which this node need not host, is known to be at its state limit. */
    boolean isStateFull(int shard);

    /** Asks {@code shard} which messages would grow it. {@code callback} runs exactly once. */
    void checkGrowth(int shard, Request.CheckGrowth request, Consumer<Reply> callback);

    /** Sends one attempt to the leader of {@code shard}. {@code callback} runs exactly once. */
    void callShard(int shard, Request request, Consumer<Reply> callback);

    TimestampSource getTimestampSource();

    /** Returns how many replicas need chunks of a snapshot, of history or of keys. */
    int countFetchingReplicas();

    CopyQueue getCopyQueue();

    /** Returns how many client IDs one identity may have in the cluster. */
    long getClientIdQuota();

    /** Returns all replicas of this node. */
    List<? extends ReplicaCore> getReplicas();

    /** See {@link PeerNetwork#usesTls}. */
    boolean usesTls();

    /** See {@link io.fencelog.storage.LostHistory#saveEntries}. */
    void saveLostHistory(int shard, long fromIndex, long toIndex, Consumer<Boolean> callback);

    /** See {@link io.fencelog.storage.LostHistory#saveUnappliedEntries}. */
    void saveUnappliedEntries(int shard, List<LogEntry> entries, Consumer<Boolean> callback);

    LostHistory getLostHistory();

    StateVerifier getStateVerifier();

    /** Returns the size of the committed entries that the node's followers had not applied at the last tick. */
    long getUnappliedBytes();

    /** See {@link io.fencelog.raft.RaftOwner#getElectionDelayMillis}. */
    long getElectionDelayMillis(int shard);
}
