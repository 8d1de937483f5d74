package io.fencelog.replica;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.BackupRequest;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.admin.MetadataChange;
import io.fencelog.raft.Leader;
import io.fencelog.raft.RaftLog;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.segment.HistoryGap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the requests of one term, from the application of its term fence until the replica stops leading. */
final class LeaderService {
    final Leader leader;
    final ProposalQueue proposals;
    final ReadQueue reads;
    final DeliveryWaits deliveryWaits;
    final KeyExpiry keyExpiry;
    final KeyAbandonment keyAbandonment;
    final SpellingScan spellingScan;
    final LostKeyImport lostKeys;
    final OrphanSearch orphans;
    final OpeningReport openingReport;
    final BackupCuts backupCuts;
    private final BackupDonor backupDonor;

    private final Replica replica;
    private final RaftLog log;
    private final ShardState state;
    private final RequestValidator validator;
    private final SessionOpener opener;
    private final SessionRequests sessions;
    private final KeyRequests keys;
    private final OrphanFilter orphanFilter;
    private final GrowthFilter growth;
    private final DestinationChecks destinations;
    private final CheckpointRequests checkpoints;

    LeaderService(Replica replica, ReplicaContext context, AppliedState applied, Leader leader) {
        this.leader = leader;
        this.replica = replica;
        log = replica.getRaft().getLog();
        state = applied.state;
        validator = new RequestValidator(
                replica.getShard(), context.host().getMetadata().shardCount());
        proposals = new ProposalQueue(context, leader, log, state);
        reads = new ReadQueue(context, applied, leader, log);
        checkpoints = new CheckpointRequests(applied.state, proposals, reads);
        opener = new SessionOpener(replica.getShard(), context.host(), proposals, replica::requestFlush);
        growth = new GrowthFilter(replica, context.host());
        sessions = new SessionRequests(replica, context, applied, proposals, opener, growth);
        keys = new KeyRequests(replica, context, proposals, growth);
        openingReport = new OpeningReport(replica, context);
        orphans = new OrphanSearch(replica, context, proposals, keys);
        orphanFilter = new OrphanFilter(replica, context, proposals, keys, sessions, orphans);
        keyExpiry = new KeyExpiry(replica, context, proposals);
        keyAbandonment = new KeyAbandonment(replica, context, proposals);
        spellingScan = new SpellingScan(replica, context, proposals);
        lostKeys = new LostKeyImport(replica, context, proposals);
        destinations = new DestinationChecks(replica, context);
        deliveryWaits = new DeliveryWaits(replica, context, applied);
        backupCuts = new BackupCuts(replica, context, proposals, reads);
        backupDonor = new BackupDonor(replica);
    }

    void serve(Request request, Consumer<Reply> callback) {
        if (request instanceof Request.Replay replay) {
            serve(replay.request(), true, callback);
        } else {
            serve(request, false, callback);
        }
    }

    private void serve(Request request, boolean isReplay, Consumer<Reply> callback) {
        if (!isReplay && request instanceof Command.AbandonRecords command) {
            // Precedes the next check: a confirmed copy awaits its learners, which cannot vote while they have a gap.
            abandonRecords(command, callback);
            return;
        }
        if (replica.isAwaitingGeneration()) {
            callback.accept(new Reply.Failure(
                    ErrorCode.UNAVAILABLE, "shard=" + replica.getShard() + " is starting a new generation"));
            return;
        }
        try {
            validator.checkRequest(request);
            if (isReplay) {
                RequestValidator.checkReplayable(request);
            }
        } catch (IllegalArgumentException exception) {
            callback.accept(new Reply.Failure(ErrorCode.INVALID_REQUEST, String.valueOf(exception.getMessage())));
            return;
        }
        if (request instanceof Command.Append append) {
            DestinationChecks.Appender appender =
                    (checked, refusal, consumer) -> append(checked, refusal, isReplay, consumer);
            destinations.append(append, appender, callback);
        } else if (request instanceof Command command && !state.supports(command.getType())) {
            callback.accept(state.createUnsupportedFailure(command.getType()));
        } else if (request instanceof Command.Resolve resolve
                && resolve.session().isMessageStream()) {
            deliveryWaits.awaitAtDestination(resolve, callback);
        } else if (request instanceof Command.Administer administer
                && MetadataChange.getMinFormatVersion(administer.change()) > state.getFormatVersion()) {
            callback.accept(new Reply.Failure(
                    ErrorCode.UNAVAILABLE, "this change needs release 0.4.0 on every replica of the metadata shard"));
        } else if (request instanceof Command.Resolve resolve
                && resolve.session().isKeyed()) {
            keys.resolve(resolve, isReplay, callback);
        } else if (request instanceof Command.ReconcileKeys reconciliation) {
            reconcileKeys(reconciliation, reconciliation.generation(), Set.of(), callback);
        } else if (request instanceof Command.OpenShard opening) {
            openShard(opening, callback);
        } else if (request instanceof Command.AbandonKeys abandonment) {
            keyAbandonment.abandonKeys(abandonment, callback);
        } else if (request instanceof Command.Trim && spellingScan.blocksTrims()) {
            callback.accept(spellingScan.createTrimRefusal());
        } else if (request instanceof Command.Trim && keyAbandonment.blocksTrims()) {
            callback.accept(new Reply.Failure(
                    ErrorCode.UNAVAILABLE,
                    "a trim waits until the leader has restored the abandoned idempotency keys from the records"));
        } else if (request instanceof Command.FinishOrphans finish) {
            orphans.skipOrphans(finish, callback);
        } else if (request instanceof Command.RestartStream && backupCuts.isHoldingMessages()) {
            callback.accept(new Reply.Failure(
                    ErrorCode.UNAVAILABLE, "a backup holds the messages of shard=" + replica.getShard()));
        } else if (request instanceof Request.LookUpKey lookup) {
            lookUpKey(lookup, callback);
        } else if (request instanceof Command.Resolve resolve) {
            sessions.resolve(resolve, callback);
        } else if (request instanceof Command.GrantEpoch grant) {
            sessions.grantEpoch(grant, callback);
        } else if (request instanceof Command.Open open) {
            sessions.open(open, callback);
        } else if (request instanceof Command.Close close) {
            sessions.close(close, callback);
        } else if (request instanceof Command.SetCheckpoint change) {
            checkpoints.add(change, callback);
        } else if (request instanceof Command command) {
            proposals.add(command, callback);
        } else if (request instanceof Request.AwaitDelivery delivery) {
            deliveryWaits.awaitAtSource(delivery, callback);
        } else if (request instanceof Request.AwaitReceipt receipt) {
            deliveryWaits.awaitReceipt(receipt, callback);
        } else if (request instanceof Request.CheckGrowth check) {
            callback.accept(growth.findGrowingMessages(check));
        } else if (request instanceof BackupRequest backup) {
            serveBackup(backup, callback);
        } else if (request instanceof Request.TransferLeader transfer) {
            serveTransfer(transfer.nodeId(), callback);
        } else {
            reads.add(request, callback);
        }
    }

    /** Answers every waiting request. Proposed commands may still commit under the next leader. */
    void stop(Reply.Failure failure) {
        destinations.failAll(failure);
        deliveryWaits.failAll(failure);
        opener.failAll(failure);
        checkpoints.failAll(failure);
        keys.failAll(failure);
        keyAbandonment.failAll(failure);
        proposals.failAll(failure);
        reads.failAll(failure);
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

    private void abandonRecords(Command.AbandonRecords command, Consumer<Reply> callback) {
        Reply.Failure refusal = replica.getCatchUp().getLostRecords().findRefusal(HistoryGap.of(command));
        if (refusal == null) {
            proposals.add(command, callback);
        } else {
            callback.accept(refusal);
        }
    }

    private void serveBackup(BackupRequest request, Consumer<Reply> callback) {
        if (!state.hasMessages()) {
            callback.accept(
                    new Reply.Failure(ErrorCode.UNAVAILABLE, "a backup needs release 0.4.0 or later on every node"));
        } else if (request instanceof BackupRequest.HoldMessages hold) {
            callback.accept(backupCuts.holdMessages(hold));
        } else if (request instanceof BackupRequest.TakeCut cut) {
            backupCuts.takeCut(cut, callback);
        } else {
            backupDonor.serveRequest((BackupRequest.OfGeneration) request, callback);
        }
    }

    private void append(
            Command.Append append,
            DestinationChecks.@Nullable Refusal refusal,
            boolean isReplay,
            Consumer<Reply> callback) {
        if (KeyedBatch.isKeyed(append.batch())) {
            orphanFilter.append(append, refusal, isReplay, callback);
        } else {
            sessions.append(append, refusal, callback);
        }
    }

    /** Any linearizable read confirms that the index holds every key that was committed before. */
    private void lookUpKey(Request.LookUpKey lookup, Consumer<Reply> callback) {
        reads.add(new Request.Describe(), reply -> {
            if (reply instanceof Reply.Failure) {
                callback.accept(reply);
            } else {
                keys.lookUpKey(lookup, callback);
            }
        });
    }

    /** A deposed leader must not report that it leads. */
    private void serveTransfer(int nodeId, Consumer<Reply> callback) {
        if (nodeId == leader.getLeaderId()) {
            reads.add(
                    new Request.Describe(),
                    reply -> callback.accept(reply instanceof Reply.Failure ? reply : new Reply.Done()));
        } else {
            callback.accept(transferTo(nodeId));
        }
    }

    private Reply transferTo(int nodeId) {
        List<Integer> voters = log.getMembership().voters();
        if (!voters.contains(nodeId)) {
            return new Reply.Failure(
                    ErrorCode.INVALID_REQUEST, "node=" + nodeId + " is not one of the voters " + voters);
        }
        return leader.transferTo(nodeId) || leader.isTransferring()
                ? new Reply.Failure(ErrorCode.LEADER_CHANGED, "a leadership transfer is in progress")
                : new Reply.Failure(ErrorCode.UNAVAILABLE, "node=" + nodeId + " is unreachable or has not caught up");
    }
}
