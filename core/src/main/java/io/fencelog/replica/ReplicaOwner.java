package io.fencelog.replica;

/** The node that schedules a {@link Replica}, and reacts to its changes. */
public interface ReplicaOwner {
    /** Replaces {@code replica} and all of its stored data with an empty, untrusted replica. */
    void resetReplica(Replica replica);

    /** Schedules {@link ReplicaFlusher#beginFlush} and {@link ReplicaFlusher#finishFlush} for the end of this loop iteration. */
    void requestFlush(Replica replica);

    /** Has every tick visit {@code replica}, until {@link Replica#tryEndTickRequest}. */
    void requestTick(Replica replica);

    /** Has the committed entries of a follower applied, until {@link ApplyDriver#tryEndApplyRequest}. */
    void requestApply(Replica replica);

    /** Offers a follower whose results its leader awaits to the workers, which the node may decline for few entries unless {@code isLoopBusy}. */
    void offerToWorkers(Replica replica, boolean isLoopBusy);

    /** Reports that the replica's known leader changed, or that it started to serve. */
    void onLeaderChanged(Replica replica);
}
