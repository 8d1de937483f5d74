package io.fencelog.replica.dataloss;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.serve.KeySearch;
import io.fencelog.replica.serve.ProposalQueue;
import io.fencelog.storage.keys.KeyLookup;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Proposes a leader's {@link Command.StoreKey}s for the IDs that its index or a follower's may lack, and repeats those that fail.
 *
 * <p>It needs no reservation, because no caller can settle such an ID meanwhile: {@code KeyRequests} refuses absent keys while
 * the index has a gap or lacks spellings, and no request has the ID of a replay marker.
 */
final class KeyRepairs {
    private static final int MAX_RUNNING_REPAIRS = 512;
    private static final long RETRY_MILLIS = 100;

    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final ProposalQueue proposals;
    private final long term;
    private final Map<KeyId, Repair> waitingRepairs = new LinkedHashMap<>();
    private int runningCount;
    private long resumeMillis = Long.MIN_VALUE;

    private record Repair(KeyId id, Command command, List<KeyId> searchedIds, Condition condition) {}

    /** What must hold for the searched IDs. */
    private enum Condition {
        NOT_FOUND,
        /** Like {@link #NOT_FOUND}, but a verdict that the index has is stored again. */
        NOT_EXPIRED,
        /** The repair waits until the index has no gap, which could hold a verdict. */
        ABSENT,
        /** Like {@link #ABSENT}, but the repair is dropped if the index has abandoned keys. */
        NEVER_SETTLED
    }

    KeyRepairs(ReplicaCore replica, ReplicaContext context, ProposalQueue proposals) {
        this.replica = replica;
        this.context = context;
        this.proposals = proposals;
        term = replica.getTerm();
    }

    /** Stores the verdict that a retained entry gave to {@code id}. */
    void restoreVerdict(KeyId id, KeyLookup.Settled verdict) {
        addRepair(id, verdict, List.of(id), Condition.NOT_FOUND);
    }

    /** Like {@link #restoreVerdict}, but also logs the verdict that this index has for {@code id}, since a follower may lack it. */
    void replicateVerdict(KeyId id, KeyLookup.Settled verdict) {
        addRepair(id, verdict, List.of(id), Condition.NOT_EXPIRED);
    }

    /** Stores the verdict of a mixed-case key under the lower case, unless that or the upper case has its own. */
    void storeLowerCase(IdempotencyKey key, KeyLookup.Settled verdict) {
        List<KeyId> spellingIds = key.listSpellingIds();
        addRepair(key.getId(), verdict, spellingIds.subList(1, spellingIds.size()), Condition.ABSENT);
    }

    /** Stores that only a replay may settle {@code id}. If its entry {@code mayHaveSurvived}, the index must disprove that, or the replay would pay again. */
    void storeReplayMarker(KeyId id, boolean mayHaveSurvived) {
        addRepair(
                id.toReplayMarker(),
                KeyLookup.Settled.LOST,
                List.of(id, id.toReplayMarker()),
                mayHaveSurvived ? Condition.NEVER_SETTLED : Condition.NOT_FOUND);
    }

    /** Returns whether every repair so far is applied, or was not needed. */
    boolean isIdle() {
        return runningCount == 0 && waitingRepairs.isEmpty();
    }

    void tick() {
        if (runningCount > 0 || waitingRepairs.isEmpty() || context.getNowMillis() < resumeMillis) {
            return;
        }
        List<Repair> repairs =
                waitingRepairs.values().stream().limit(MAX_RUNNING_REPAIRS).toList();
        runningCount = repairs.size();
        for (Repair repair : repairs) {
            new KeySearch(repair.id(), repair.searchedIds(), true)
                    .findVerdict(this::searchIndex, lookup -> onLookup(repair, lookup));
        }
    }

    private void addRepair(KeyId id, KeyLookup.Settled verdict, List<KeyId> searchedIds, Condition condition) {
        // A later entry may have settled an expired key again, and this verdict would displace that one.
        if (!verdict.isExpired(replica.getKeyIndex().getHorizonMillis())) {
            waitingRepairs.putIfAbsent(id, new Repair(id, verdict.toCommand(id), searchedIds, condition));
        }
    }

    /** Drops {@code callback} once the term has ended, because the store may then be closed. */
    private void searchIndex(KeyId id, Consumer<KeyLookup> callback) {
        replica.getKeyIndex().lookUpKey(id, lookup -> {
            if (replica.isServing() && replica.getTerm() == term) {
                callback.accept(lookup);
            }
        });
    }

    private void onLookup(Repair repair, KeyLookup lookup) {
        if (repair.condition() == Condition.NOT_EXPIRED && lookup instanceof KeyLookup.Settled settled) {
            proposeRepair(repair, settled.toCommand(repair.id()));
            return;
        }
        // The stored expiry of a hold's key outlasts the time in its ID.
        boolean isAbsent = lookup == KeyLookup.Missing.ABSENT
                || ((lookup == KeyLookup.Missing.EXPIRED || lookup == KeyLookup.Missing.EXPIRED_OR_UNKNOWN)
                        && repair.command() instanceof Command.StoreTimedKey);
        boolean isNeeded = isAbsent
                ? repair.condition() != Condition.NEVER_SETTLED
                        || !replica.getKeyIndex().hasAbandonedKeys()
                : lookup == KeyLookup.Missing.UNKNOWN
                        && (repair.condition() == Condition.NOT_FOUND || repair.condition() == Condition.NOT_EXPIRED);
        if (isNeeded) {
            proposeRepair(repair, repair.command());
        } else {
            finishRepair(repair, lookup != KeyLookup.Missing.UNKNOWN);
        }
    }

    private void proposeRepair(Repair repair, Command command) {
        proposals.add(command, reply -> finishRepair(repair, reply instanceof Reply.Done));
        replica.requestFlush();
    }

    private void finishRepair(Repair repair, boolean hasSucceeded) {
        runningCount--;
        if (hasSucceeded) {
            waitingRepairs.remove(repair.id());
        } else {
            resumeMillis = context.getNowMillis() + RETRY_MILLIS;
        }
    }
}
