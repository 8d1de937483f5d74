package io.fencelog.replica.serve;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.state.KeySpellings;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.keys.KeyIndex;
import io.fencelog.storage.keys.KeyLookup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reserves, looks up, proposes and answers the keyed appends of one call together, for one term. It only ever accepts an append whose
 * key is new. Every other answer is decided for its append alone, by {@link KeyRequests} and the checks before it. See
 * journal/keyed-batches.md.
 */
public final class KeyedAppendBatches {
    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final ShardState state;
    private final KeyIndex keyIndex;
    private final RequestValidator validator;
    private final ProposalQueue proposals;
    private final KeyRequests keys;
    private final AbsentKeyPolicy losses;
    private final BiConsumer<Command.Append, Consumer<Reply>> singleAppender;
    private final RecordBatch cursor = new RecordBatch();
    private int prerequisiteCount;
    private final ObjIntConsumer<IdempotencyKey> prerequisiteCounter = this::countPrerequisite;

    /** {@code singleAppender} validates and serves one append with every check. */
    public KeyedAppendBatches(
            ReplicaCore replica,
            ReplicaContext context,
            RequestValidator validator,
            ProposalQueue proposals,
            KeyRequests keys,
            AbsentKeyPolicy losses,
            BiConsumer<Command.Append, Consumer<Reply>> singleAppender) {
        this.replica = replica;
        this.context = context;
        this.validator = validator;
        this.proposals = proposals;
        this.keys = keys;
        this.losses = losses;
        this.singleAppender = singleAppender;
        state = replica.getState();
        keyIndex = replica.getKeyIndex();
    }

    /** Answers with {@link KeyedAppends#joinReplies} once every append has its reply. */
    public void append(KeyedAppends request, Consumer<Reply> callback) {
        new Batch(request.getAppends(), callback).start(request.findValidIds());
    }

    /** Returns whether one lookup shows that a key is new, and no record needs a check of the state that it adds. */
    private boolean isOrdinaryShard() {
        return losses.hasLostNothing()
                && state.getKeySpellings() != KeySpellings.CASE_SENSITIVE_ENTRIES
                && !context.host().isAnyStateFull();
    }

    private boolean hasNoPrerequisite(Command.Append append) {
        prerequisiteCount = 0;
        return state.findPrerequisiteKeys(append.batch(), prerequisiteCounter) == null && prerequisiteCount == 0;
    }

    private RecordBatch moveToRecord(Command.Append append) {
        cursor.wrap(append.batch(), 0).next();
        return cursor;
    }

    private void countPrerequisite(IdempotencyKey key, int recordIndex) {
        prerequisiteCount++;
    }

    private final class Batch extends KeyReservations.Holder implements KeyLookup.Listener, ProposalQueue.Completion {
        private final List<Command.Append> appends;
        private final Consumer<Reply> callback;

        /** Null where this batch does not hold the reservation. */
        private final @Nullable KeyId[] reservedIds;

        private final KeyLookup[] lookups;
        private final Reply[] replies;

        /** By the position in the proposal: the index in {@link #appends}. */
        private final int[] proposedIndexes;

        /** One more than the lookups in progress until all have started. */
        private int pendingLookupCount = 1;

        private int pendingReplyCount;

        Batch(List<Command.Append> appends, Consumer<Reply> callback) {
            this.appends = appends;
            this.callback = callback;
            pendingReplyCount = appends.size();
            reservedIds = new KeyId[appends.size()];
            lookups = new KeyLookup[appends.size()];
            replies = new Reply[appends.size()];
            proposedIndexes = new int[appends.size()];
        }

        void start(@Nullable KeyId[] ids) {
            boolean isOrdinary = isOrdinaryShard();
            for (int index = 0; index < ids.length; index++) {
                Command.Append append = appends.get(index);
                KeyId id = ids[index];
                if (isOrdinary
                        && id != null
                        && validator.hasOwnRecordKey(append)
                        && hasNoPrerequisite(append)
                        && keys.tryReserveKey(id, this)) {
                    reservedIds[index] = id;
                } else {
                    singleAppender.accept(append, createCallback(index));
                }
            }
            keyIndex.prefetchKeys(reservedIds);
            for (int index = 0; index < ids.length; index++) {
                KeyId id = reservedIds[index];
                if (id != null) {
                    startLookup(id, index);
                }
            }
            finishLookup();
        }

        private void startLookup(KeyId id, int index) {
            pendingLookupCount++;
            KeyLookup lookup = keyIndex.lookUpKey(id.timeMillis(), id.highBits(), id.lowBits(), this, index);
            if (lookup != null) {
                onLookup(index, lookup);
            }
        }

        @Override
        public void onLookup(int index, KeyLookup lookup) {
            lookups[index] = lookup;
            finishLookup();
        }

        private void finishLookup() {
            if (--pendingLookupCount == 0) {
                proposeNewKeys();
            }
        }

        /** After the end of the term, this batch holds no reservation, and so proposes nothing. */
        private void proposeNewKeys() {
            List<Command.Append> accepted = new ArrayList<>(reservedIds.length);
            boolean isAdmitted = false;
            for (int index = 0; index < reservedIds.length; index++) {
                KeyId id = reservedIds[index];
                if (id == null) {
                    continue;
                }
                isAdmitted = isAdmitted
                        || (isOrdinaryShard() && context.admission().findRefusal(replica.getMembership()) == null);
                Command.Append append = appends.get(index);
                if (isAdmitted && lookups[index] == KeyLookup.Missing.ABSENT && isAcceptable(id, append)) {
                    proposedIndexes[accepted.size()] = index;
                    accepted.add(KeyedBatch.normalizeCase(append));
                } else {
                    reservedIds[index] = null;
                    keys.continueAppend(this, append, lookups[index], createCallback(index));
                }
            }
            if (!accepted.isEmpty()) {
                proposals.addAppends(accepted, this);
                replica.requestFlush();
            }
        }

        private boolean isAcceptable(KeyId id, Command.Append append) {
            return keys.findSenderFence(append) == null
                    && keys.findTimeRefusal(
                                    id, KeyedBatch.getCreatedAtMillis(moveToRecord(append), append.batch().length))
                            == null
                    && state.findKeyedRefusal(append.batch(), false) == null;
        }

        @Override
        public void complete(@Nullable Reply reply) {
            completeCommand(0, reply);
        }

        @Override
        public void completeCommand(int commandIndex, @Nullable Reply reply) {
            finishReserved(proposedIndexes[commandIndex], Objects.requireNonNull(reply));
        }

        @Override
        void fail(Reply.Failure failure) {
            for (int index = 0; index < reservedIds.length && pendingReplyCount > 0; index++) {
                finishReserved(index, failure);
            }
        }

        private void finishReserved(int index, Reply reply) {
            KeyId id = reservedIds[index];
            if (id != null) {
                reservedIds[index] = null;
                keys.releaseKey(id, this);
                setReply(index, reply);
            }
        }

        private Consumer<Reply> createCallback(int index) {
            return reply -> setReply(index, reply);
        }

        private void setReply(int index, Reply reply) {
            replies[index] = reply;
            if (--pendingReplyCount == 0) {
                callback.accept(KeyedAppends.joinReplies(Arrays.asList(replies)));
            }
        }
    }
}
