package io.fencelog.replica.dataloss;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.AppliedRecordCursor;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.history.HistoryScan;
import io.fencelog.replica.history.LostRecords;
import io.fencelog.replica.serve.LeaderTask;
import io.fencelog.replica.serve.ProposalQueue;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.ReserveLevel;
import io.fencelog.storage.keys.KeyLookup;

/**
 * Stores the lower case of each UUID and ULID that replicated format 2 stored in mixed case, which only its record reveals. It
 * runs once per shard, and each leader continues from the logged progress.
 */
final class SpellingScan implements LeaderTask {
    private static final long PROGRESS_INTERVAL_MILLIS = 1000;

    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final ShardState state;
    private final ProposalQueue proposals;
    private final KeyRepairs repairs;
    private final HistoryScan scan;
    private long keyedRecordCount;
    private long proposalMillis;
    private boolean isProposing;

    SpellingScan(ReplicaCore replica, LostRecords lostRecords, ReplicaContext context, ProposalQueue proposals) {
        this.replica = replica;
        this.context = context;
        this.proposals = proposals;
        state = replica.getState();
        repairs = new KeyRepairs(replica, context, proposals);
        scan = new HistoryScan(replica, lostRecords, context, state.getKeys().getSpellingScanIndex(), this::visitEntry);
        proposalMillis = context.getNowMillis();
    }

    @Override
    public void tick() {
        if (!state.needsSpellingScan() || isProposing) {
            return;
        }
        if (!repairs.isIdle()) {
            repairs.tick();
        } else if (scan.isFinished() || keyedRecordCount >= state.getCaseSensitiveKeyCount()) {
            proposeProgress(Command.AdvanceSpellingScan.FINISHED);
        } else if (context.getNowMillis() - proposalMillis >= PROGRESS_INTERVAL_MILLIS
                && scan.getNextIndex() > state.getKeys().getSpellingScanIndex()) {
            proposeProgress(scan.getNextIndex());
        } else {
            scan.readNextChunk(this::tick);
        }
    }

    /** On a full disk, the scan may need the space that a trim frees. */
    boolean blocksTrims() {
        return state.needsSpellingScan() && replica.findDiskRefusal(ReserveLevel.FENCES) == null;
    }

    Reply.Failure createTrimRefusal() {
        return new Reply.Failure(
                ErrorCode.UNAVAILABLE,
                "a trim waits until the leader has read the idempotency keys of release 0.4.0 from the records; "
                        + scan.describeProgress());
    }

    private void visitEntry(AppliedEntry applied) {
        for (AppliedRecordCursor records = new AppliedRecordCursor(applied); records.next(); ) {
            if (KeyId.isKeyEpoch(records.getBatch().getEpoch())) {
                keyedRecordCount++;
                IdempotencyKey key = KeyedBatch.decodeKey(records.getBatch());
                if (key.isMixedCaseUuidOrUlid()) {
                    repairs.storeLowerCase(key, KeyLookup.Settled.ofRecord(records));
                }
            }
        }
    }

    private void proposeProgress(long nextIndex) {
        isProposing = true;
        proposals.add(new Command.AdvanceSpellingScan(nextIndex), reply -> {
            isProposing = false;
            proposalMillis = context.getNowMillis();
        });
        replica.requestFlush();
    }
}
