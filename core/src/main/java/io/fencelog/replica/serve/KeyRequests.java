package io.fencelog.replica.serve;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.AppliedRecordCursor;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.Setting;
import io.fencelog.replica.core.ReplicaContext;
import io.fencelog.replica.core.ReplicaCore;
import io.fencelog.replica.serve.KeyReservations.Holder;
import io.fencelog.replica.state.ShardState;
import io.fencelog.storage.keys.KeyIndex;
import io.fencelog.storage.keys.KeyLookup;
import io.fencelog.storage.keys.PayloadHash;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the appends, Resolves and lookups with an idempotency key, for one term after its term fence.
 *
 * <p>Invariant: from before its lookup until its entry is applied and indexed, a key is reserved by one attempt or batch. An entry
 * commits only after the prefix that its leader had, so no committed log holds a key twice, unless it has expired.
 */
public final class KeyRequests implements LeaderTask {
    private final ReplicaCore replica;
    private final ReplicaContext context;
    private final KeyIndex index;
    private final ShardState state;
    private final ProposalQueue proposals;
    private final ReadQueue reads;
    private final GrowthFilter growth;
    private final AbsentKeyPolicy losses;
    private final KeyTimeRules times;
    private final KeyReservations reservations;
    private final RecordBatch cursor = new RecordBatch();
    private Reply.@Nullable Failure stopFailure;

    /** An upper bound of the times of the keys of format 2. */
    private long maxCaseSensitiveTimeMillis = Long.MAX_VALUE;

    public KeyRequests(
            ReplicaCore replica,
            ReplicaContext context,
            ProposalQueue proposals,
            ReadQueue reads,
            GrowthFilter growth,
            AbsentKeyPolicy losses) {
        this.replica = replica;
        this.context = context;
        this.proposals = proposals;
        this.reads = reads;
        this.growth = growth;
        index = replica.getKeyIndex();
        state = replica.getState();
        this.losses = losses;
        reservations = new KeyReservations(context.time().getMonotonicNanos());
        times = new KeyTimeRules(replica, context, proposals);
    }

    public void append(
            Command.Append append,
            DestinationChecks.@Nullable Refusal destinationRefusal,
            boolean isReplay,
            Consumer<Reply> callback) {
        new Attempt(
                        KeySearch.ofBatch(append.batch(), state.getKeySpellings()),
                        KeyedBatch.normalizeCase(append),
                        destinationRefusal,
                        isReplay,
                        callback)
                .start();
    }

    public void resolve(Command.Resolve resolve, boolean isReplay, Consumer<Reply> callback) {
        KeyId id = KeyId.of(resolve.session(), resolve.firstSequence());
        new Attempt(KeySearch.of(id, resolve.key(), state.getKeySpellings()), resolve, null, isReplay, callback)
                .start();
    }

    /**
     * Returns {@code FENCED} if the applied state shows that {@code append} cannot commit, or null. Apply repeats this check; this one
     * keeps an ended session from logging anything, a stored refusal included.
     */
    public Reply.@Nullable Failure findSenderFence(Command.Append append) {
        cursor.wrap(append.batch(), 0).next();
        int senderIndex = KeyedBatch.findSenderIndex(cursor, append.batch().length);
        return senderIndex == KeyedBatch.NO_SENDER ? null : state.findSenderFence(append.batch(), senderIndex);
    }

    /** Like {@link #findSenderFence}, for an absent key. It may have committed and expired, so a refusal of its time comes first. */
    private Reply.@Nullable Failure findFenceOrExpiry(Command.Append append) {
        Reply.Failure fence = findSenderFence(append);
        return fence == null ? null : Objects.requireNonNullElse(findTimeRefusal(append), fence);
    }

    Reply.@Nullable Failure findTimeRefusal(Command.Append append) {
        KeySearch search = KeySearch.ofBatch(append.batch(), state.getKeySpellings());
        return findTimeRefusal(search.id(), search.createdAtMillis());
    }

    /** See {@link KeyTimeRules#findAbsenceRefusal}. It precedes the proposal of every absent key. */
    Reply.@Nullable Failure findTimeRefusal(KeyId id, long createdAtMillis) {
        return times.findAbsenceRefusal(id, createdAtMillis);
    }

    /**
     * Passes {@code failure} to {@code callback}. A deposed leader may lack a key that has a verdict, so the refusal of an absent key
     * first waits for a read round, and yields to the failure of that round.
     */
    void confirmRefusal(Reply.Failure failure, Consumer<? super Reply.Failure> callback) {
        if (failure.code() != ErrorCode.INVALID_REQUEST && failure.code() != ErrorCode.KEY_EXPIRED) {
            callback.accept(failure);
        } else if (stopFailure != null) {
            callback.accept(stopFailure);
        } else {
            reads.add(
                    new Request.Describe(),
                    reply -> callback.accept(reply instanceof Reply.Failure readFailure ? readFailure : failure));
            replica.requestFlush();
        }
    }

    /** As {@link #storeLostKey(KeyId, Consumer)}, for the key of {@code append} in any spelling. */
    public void storeLostKey(Command.Append append, Consumer<Reply> callback) {
        KeySearch search = KeySearch.ofBatch(append.batch(), state.getKeySpellings());
        new Attempt(search, new Command.StoreLostKey(search.id()), null, false, callback).start();
    }

    /** Answers with {@link Reply.Done} once the key of an orphan cannot commit any more. */
    public void storeLostKey(KeyId id, Consumer<Reply> callback) {
        new Attempt(new KeySearch(id, List.of(id), true), new Command.StoreLostKey(id), null, false, callback).start();
    }

    /** Follows a confirmed read round. */
    public void lookUpKey(Request.LookUpKey request, Consumer<Reply> callback) {
        KeySearch search =
                KeySearch.of(KeyId.of(request.session(), request.sequence()), request.key(), state.getKeySpellings());
        findVerdict(
                search,
                true,
                lookup -> callback.accept(
                        stopFailure != null ? stopFailure : createLookupReply(search, lookup, request.key())));
    }

    /** Discards the answers of the lookups in progress, because another leader may settle their keys. */
    @Override
    public void failAll(Reply.Failure failure) {
        stopFailure = failure;
        reservations.failHolders(failure);
    }

    /** Returns whether {@code holder} has reserved {@code id}, and must release it or pass it to {@link #continueAppend}. */
    boolean tryReserveKey(KeyId id, Holder holder) {
        return stopFailure == null && reservations.reserveKey(id.lowBits(), holder) == null;
    }

    void releaseKey(KeyId id, Holder holder) {
        reservations.releaseKey(id.lowBits());
        if (!holder.waiters.isEmpty()) {
            holder.takeWaiters(id.lowBits()).forEach(Attempt::start);
        }
    }

    /** Takes over the reservation under which {@code holder} has found {@code lookup}, and answers {@code append} as {@link #append} does. */
    void continueAppend(Holder holder, Command.Append append, KeyLookup lookup, Consumer<Reply> callback) {
        KeySearch search = KeySearch.ofBatch(append.batch(), state.getKeySpellings());
        Attempt attempt = new Attempt(search, KeyedBatch.normalizeCase(append), null, false, callback);
        reservations.transferKey(attempt.getLowBits(), holder, attempt);
        attempt.addMissingDigest(lookup);
    }

    /** Every spelling of a key has the same time, so a key with a later time needs no scan for spellings. */
    private long findMaxCaseSensitiveTimeMillis() {
        if (maxCaseSensitiveTimeMillis == Long.MAX_VALUE && replica.hasAllKeys()) {
            maxCaseSensitiveTimeMillis = index.findMaxTimeMillis();
        }
        return maxCaseSensitiveTimeMillis;
    }

    private void findVerdict(KeySearch search, boolean checksMarkers, Consumer<KeyLookup> callback) {
        // Taken before the search, which misses a spelling that is stored meanwhile.
        boolean lacksSpellings = search.spellingIds().size() > 1
                && state.needsSpellingScan()
                && search.id().timeMillis() <= findMaxCaseSensitiveTimeMillis();
        boolean mayHaveMarker = checksMarkers && state.getLostGeneration() != 0;
        search.findVerdict(this::searchIndex, lookup -> {
            if (lookup == KeyLookup.Missing.ABSENT && lacksSpellings) {
                callback.accept(KeyLookup.Missing.UNKNOWN);
            } else if (lookup == KeyLookup.Missing.ABSENT && mayHaveMarker) {
                search.toMarkerSearch()
                        .findVerdict(
                                this::searchIndex,
                                marker -> callback.accept(
                                        marker instanceof KeyLookup.Settled
                                                ? KeyLookup.Missing.AWAITING_REPLAY
                                                : marker));
            } else {
                callback.accept(lookup);
            }
        });
    }

    /** The store may be closed once the term has ended. */
    public void searchIndex(KeyId id, Consumer<KeyLookup> callback) {
        if (stopFailure == null) {
            index.lookUpKey(id, callback);
        } else {
            callback.accept(KeyLookup.Missing.UNKNOWN);
        }
    }

    private Reply createLookupReply(KeySearch search, KeyLookup lookup, @Nullable IdempotencyKey key) {
        Reply reply = search.findSpellingRefusal(lookup);
        reply = reply == null ? findReply(search, lookup, null, false) : reply;
        reply = reply == null ? findRecordKeyRefusal(key) : reply;
        reply = reply == null ? losses.findLookupRefusal(search.id(), search.getTimeMillis(), key) : reply;
        return reply == null ? new Reply.Done() : reply;
    }

    /** Returns null if the key is absent, and may be settled. */
    private @Nullable Reply findReply(KeySearch search, KeyLookup lookup, @Nullable Command command, boolean isReplay) {
        KeyId id = search.id();
        if (command instanceof Command.StoreLostKey && lookup != KeyLookup.Missing.UNKNOWN) {
            return lookup == KeyLookup.Missing.ABSENT ? null : new Reply.Done();
        }
        boolean isUnknown = lookup == KeyLookup.Missing.UNKNOWN || lookup == KeyLookup.Missing.EXPIRED_OR_UNKNOWN;
        Reply.Failure expiry = isUnknown ? null : times.findExpiry(search, lookup);
        if (expiry != null) {
            return expiry;
        }
        if (lookup instanceof KeyLookup.Settled settled && settled.isLost()) {
            return losses.createLostKeyFailure(id);
        }
        if (lookup instanceof KeyLookup.Settled settled) {
            return new Reply.Verdicts(false, List.of(createVerdict(settled, search, command)));
        }
        if (isUnknown) {
            return new Reply.Failure(
                    ErrorCode.UNAVAILABLE,
                    "the leader of shard=" + replica.getShard()
                            + (state.needsSpellingScan() && replica.isHistoryComplete()
                                    ? " is reading the idempotency keys of release 0.4.0 from its records"
                                    : index.needsRestoration() && replica.hasAllKeys()
                                            ? " restores abandoned idempotency keys from its records, once all replicas are upgraded"
                                            : " lacks idempotency keys, which it fetches from its peers"),
                    new FailureDetails.ClosedShard());
        }
        if (!search.provesAbsence()) {
            return new Reply.Failure(
                    ErrorCode.INVALID_REQUEST,
                    "requestId=" + id.toRequestId(replica.getShard())
                            + " has no verdict, but release 0.4.0 gave each spelling of a key its own request ID;"
                            + " pass the idempotency key with its account or record key instead");
        }
        Reply.Failure refusal = findTimeRefusal(id, search.createdAtMillis());
        return refusal == null ? losses.findRefusal(id, search.getTimeMillis(), lookup, isReplay) : refusal;
    }

    private Reply.@Nullable Failure findRecordKeyRefusal(@Nullable IdempotencyKey key) {
        return key == null ? null : state.findRecordKeyRefusal(key.recordKey());
    }

    private static RecordVerdict createVerdict(KeyLookup.Settled settled, KeySearch search, @Nullable Command command) {
        if (settled.isFence()) {
            return RecordVerdict.of(RecordVerdict.Status.NEVER);
        }
        if (command instanceof Command.Append append) {
            RecordBatch batch = new RecordBatch().wrap(append.batch(), 0);
            boolean hasOtherTime = settled.createdAtMillis() != KeyTimes.NO_TIME
                    && search.createdAtMillis() != KeyTimes.NO_TIME
                    && search.createdAtMillis() != settled.createdAtMillis();
            if (hasOtherTime || (batch.next() && !PayloadHash.matchesPayload(settled.payloadHash(), batch))) {
                return RecordVerdict.of(RecordVerdict.Status.PAYLOAD_MISMATCH);
            }
        }
        return new RecordVerdict(RecordVerdict.Status.DUPLICATE, settled.offset(), settled.result());
    }

    /** One Append or Resolve. */
    final class Attempt extends Holder implements ProposalQueue.Completion {
        private final KeySearch search;
        private final Command command;
        private final DestinationChecks.@Nullable Refusal destinationRefusal;
        private final boolean isReplay;
        private final Consumer<Reply> callback;

        /** The setting {@code acceptedKeyLossMillis} by a linearizable read that began after this attempt's arrival. */
        private OptionalLong acceptedLossMillis = OptionalLong.empty();

        Attempt(
                KeySearch search,
                Command command,
                DestinationChecks.@Nullable Refusal destinationRefusal,
                boolean isReplay,
                Consumer<Reply> callback) {
            this.search = search;
            this.command = command;
            this.destinationRefusal = destinationRefusal;
            this.isReplay = isReplay;
            this.callback = callback;
        }

        long getLowBits() {
            return search.id().lowBits();
        }

        void start() {
            if (stopFailure != null) {
                callback.accept(stopFailure);
                return;
            }
            Holder holder = reservations.reserveKey(getLowBits(), this);
            if (holder == null) {
                startLookup();
            } else {
                holder.waiters.add(this);
            }
        }

        private void startLookup() {
            findVerdict(search, !isReplay && command.settlesKey(), this::addMissingDigest);
        }

        @Override
        public void complete(@Nullable Reply reply) {
            if (stopFailure == null) {
                finish(Objects.requireNonNull(reply));
            }
        }

        /** A caller can forge the checksum of a key from before format 4, so an append is compared with the retained record. */
        private void addMissingDigest(KeyLookup lookup) {
            // Precedes the read, because format 3 logged every spelling in lower case.
            Reply.Failure spellingRefusal = search.findSpellingRefusal(lookup);
            if (spellingRefusal != null) {
                complete(spellingRefusal);
                return;
            }
            if (stopFailure != null
                    || !(command instanceof Command.Append)
                    || !(lookup instanceof KeyLookup.Settled settled)
                    || !settled.lacksDigest()
                    || settled.offset() < state.getTrimOffset()) {
                onLookup(lookup);
                return;
            }
            replica.getStore().readByOffset(settled.offset(), 1, 1, entries -> {
                for (AppliedEntry entry : entries) {
                    for (AppliedRecordCursor records = new AppliedRecordCursor(entry); records.next(); ) {
                        if (records.getOffset() == settled.offset()) {
                            onLookup(KeyLookup.Settled.ofRecord(records));
                            return;
                        }
                    }
                }
                onLookup(replica.getStore().getGaps().isEmpty() ? settled : KeyLookup.Missing.UNKNOWN);
            });
        }

        private void onLookup(KeyLookup lookup) {
            if (stopFailure != null) {
                return;
            }
            boolean isAbsent = lookup == KeyLookup.Missing.ABSENT || lookup == KeyLookup.Missing.AWAITING_REPLAY;
            Reply reply = isAbsent && command instanceof Command.Append append ? findFenceOrExpiry(append) : null;
            reply = reply == null ? findReply(search, lookup, command, isReplay) : reply;
            reply = reply == null ? findRefusal() : reply;
            // `--new-keys-since` ends the refusal of a key by its time, but that of a possible orphan must be
            // permanent.
            boolean needsStoredRefusal = !isReplay
                    && lookup == KeyLookup.Missing.ABSENT
                    && reply instanceof Reply.Failure failure
                    && failure.code() == ErrorCode.HISTORY_LOST
                    && losses.mayRepeatLatestOrphan(command);
            OptionalLong lossMillis = reply == null || needsStoredRefusal
                    ? losses.findLossMillis(search.getTimeMillis(), command, isReplay)
                    : OptionalLong.empty();
            if (lossMillis.isPresent() && acceptedLossMillis.isEmpty()) {
                replica.readMetadata(this::repeatLookup);
            } else if (lossMillis.isPresent() && lossMillis.getAsLong() > acceptedLossMillis.getAsLong()) {
                refuseKey(lossMillis.getAsLong());
            } else if (reply == null) {
                proposals.addAttempt(times.toLoggedCommand(search, command), this);
                replica.requestFlush();
            } else if (lookup instanceof KeyLookup.Settled settled
                    && (command instanceof Command.Append || !settled.lacksDigest())) {
                // With one lookup each, retries could arrive faster than a slow disk answers them.
                List<Attempt> repetitions =
                        waiters.stream().filter(this::hasSameSearch).toList();
                waiters.removeIf(this::hasSameSearch);
                finish(reply);
                repetitions.forEach(attempt -> attempt.sendReply(
                        Objects.requireNonNull(findReply(search, lookup, attempt.command, attempt.isReplay))));
            } else {
                finish(reply);
            }
        }

        /** A refusal is permanent, so it must not rest on this node's copy of the metadata, which may lack an acceptance. */
        private void repeatLookup(@Nullable ClusterMetadata metadata) {
            if (metadata == null) {
                complete(new Reply.Failure(
                        ErrorCode.UNAVAILABLE,
                        "shard=%d may have lost this idempotency key, and cannot read %s from the metadata shard"
                                .formatted(replica.getShard(), Setting.ACCEPTED_KEY_LOSS_MILLIS.getKey())));
            } else if (stopFailure == null) {
                acceptedLossMillis = OptionalLong.of(metadata.getSetting(Setting.ACCEPTED_KEY_LOSS_MILLIS));
                startLookup();
            }
        }

        /** Stores the refusal, so that no delayed copy commits once an operator has accepted the loss. */
        private void refuseKey(long lossMillis) {
            Reply.Failure unstoredRefusal = isReplay ? losses.findUnstoredRefusal(search.id(), lossMillis) : null;
            if (unstoredRefusal != null) {
                finish(unstoredRefusal);
                return;
            }
            Reply refusal = losses.createStoredRefusal(search.id(), lossMillis);
            proposals.add(
                    new Command.StoreLostKey(search.id()),
                    reply -> complete(reply instanceof Reply.Done ? refusal : reply));
            replica.requestFlush();
        }

        private Reply.@Nullable Failure findRefusal() {
            if (!(command instanceof Command.Append append)) {
                return command instanceof Command.Resolve resolve ? findRecordKeyRefusal(resolve.key()) : null;
            }
            Reply.Failure refusal = state.findKeyedRefusal(append.batch(), isReplay);
            if (refusal != null) {
                return refusal;
            }
            refusal = isReplay ? losses.findReplayRefusal(append) : null;
            refusal = refusal == null ? context.admission().findRefusal(replica.getMembership()) : refusal;
            return refusal == null ? growth.findRefusal(append, 1, 0, destinationRefusal) : refusal;
        }

        @Override
        void fail(Reply.Failure failure) {
            finish(failure);
        }

        private boolean hasSameSearch(Attempt other) {
            return other.search.equals(search);
        }

        private void finish(Reply reply) {
            reservations.releaseKey(getLowBits());
            sendReply(reply);
            waiters.forEach(Attempt::start);
        }

        private void sendReply(Reply reply) {
            context.metrics().countNeverVerdicts(reply);
            if (reply instanceof Reply.Failure failure) {
                confirmRefusal(failure, callback);
            } else {
                callback.accept(reply);
            }
        }
    }
}
