package io.fencelog.replica.dataloss;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.confirm.Confirmation;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.history.LostRecords;
import io.fencelog.replica.serve.DestinationChecks;
import io.fencelog.replica.serve.KeyExpiry;
import io.fencelog.replica.serve.KeyRequests;
import io.fencelog.replica.serve.LeaderTask;
import io.fencelog.replica.serve.ProposalQueue;
import io.fencelog.replica.serve.RequestHandlers;
import io.fencelog.replica.serve.SessionRequests;
import io.fencelog.replica.state.ShardState;
import io.fencelog.replica.transfer.CatchUp;
import io.fencelog.storage.segment.HistoryGap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A leader's handling of lost records, lost keys and orphans, for one term. */
public final class DataLossService {
    private final ReplicaCore replica;
    private final ShardState state;
    private final ProposalQueue proposals;
    private final LostRecords lostRecords;
    private final KeyExpiry keyExpiry;
    private final KeyAbandonment keyAbandonment;
    private final SpellingScan spellingScan;
    private final LostKeyImport lostKeys;
    private final OrphanSearch orphans;
    private final OrphanFilter orphanFilter;
    private final OpeningReport openingReport;

    public DataLossService(
            ReplicaCore replica,
            ReplicaContext context,
            CatchUp catchUp,
            Confirmation confirmation,
            ProposalQueue proposals,
            KeyRequests keys,
            KeyExpiry keyExpiry,
            SessionRequests sessions) {
        this.replica = replica;
        this.proposals = proposals;
        this.keyExpiry = keyExpiry;
        state = replica.getState();
        lostRecords = catchUp.getLostRecords();
        openingReport = new OpeningReport(replica, context);
        orphans = new OrphanSearch(replica, confirmation, context, proposals, keys);
        orphanFilter = new OrphanFilter(replica, context, proposals, keys, sessions, orphans);
        keyAbandonment = new KeyAbandonment(replica, catchUp, context, proposals);
        spellingScan = new SpellingScan(replica, lostRecords, context, proposals);
        lostKeys = new LostKeyImport(replica, catchUp.getLostKeyDonor(), context, proposals);
    }

    public List<LeaderTask> getTasks() {
        return List.of(keyAbandonment, spellingScan, lostKeys, orphans, openingReport);
    }

    public void addHandlers(RequestHandlers handlers) {
        handlers.add(
                Command.ReconcileKeys.class,
                (command, callback) -> reconcileKeys(command, command.generation(), Set.of(), callback));
        handlers.add(Command.OpenShard.class, this::openShard);
        handlers.add(Command.AbandonKeys.class, keyAbandonment::abandonKeys);
        handlers.add(Command.FinishOrphans.class, orphans::skipOrphans);
    }

    /** As {@link KeyRequests#append}, but first stores the key as lost if {@code append} could repeat an orphan. */
    public void appendKeyed(
            Command.Append append,
            DestinationChecks.@Nullable Refusal refusal,
            boolean isReplay,
            Consumer<Reply> callback) {
        orphanFilter.append(append, refusal, isReplay, callback);
    }

    /** Returns a refusal while the records are the only source of some idempotency keys, or null. */
    public Reply.@Nullable Failure findTrimRefusal() {
        if (spellingScan.blocksTrims()) {
            return spellingScan.createTrimRefusal();
        }
        return keyAbandonment.blocksTrims()
                ? new Reply.Failure(
                        ErrorCode.UNAVAILABLE,
                        "a trim waits until the leader has restored the abandoned idempotency keys from the records")
                : null;
    }

    public void abandonRecords(Command.AbandonRecords command, Consumer<Reply> callback) {
        Reply.Failure refusal = lostRecords.findRefusal(HistoryGap.of(command));
        if (refusal == null) {
            proposals.add(command, callback);
        } else {
            callback.accept(refusal);
        }
    }

    public void onReply(int senderId, CatchUpMessage.ChunkReply reply) {
        lostKeys.onReply(senderId, reply);
    }

    /** Examines the orphans at {@code destinationShard}, and then restarts the pair's stream. */
    public void reviewPair(int destinationShard) {
        orphans.reviewPair(destinationShard);
    }

    public @Nullable OrphanStatus findOrphanStatus() {
        return orphans.findStatus();
    }

    private void openShard(Command.OpenShard opening, Consumer<Reply> callback) {
        reconcileKeys(opening, opening.generation(), opening.parseLostNodeIds(), reply -> {
            Reply refusal = reply instanceof Reply.Done
                    ? state.getKeys().findIgnoredTime(replica.getShard(), opening.newKeysSinceMillis())
                    : null;
            callback.accept(refusal == null ? reply : refusal);
        });
    }

    private void reconcileKeys(Command command, long generation, Set<Integer> lostNodeIds, Consumer<Reply> callback) {
        Reply.Failure refusal = lostKeys.findOpeningRefusal(lostNodeIds);
        if (refusal == null) {
            keyExpiry.restoreHorizon(
                    generation,
                    callback,
                    () -> proposals.add(command, reply -> openingReport.sendReport(() -> callback.accept(reply))));
        } else {
            callback.accept(refusal);
        }
    }
}
