package io.fencelog.protocol;

import io.fencelog.api.Limits;
import io.fencelog.api.MessageStream;
import io.fencelog.api.RequestId;
import java.util.HexFormat;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A request that takes effect through the log. Each record has a constant in {@link CommandType}. */
public sealed interface Command extends Request {
    default CommandType getType() {
        return CommandType.ofCommand(this);
    }

    /** Returns this command's bytes in a log entry; see {@link CommandLayout}. */
    default byte[] encodeBody() {
        return getType().encodeBody(this);
    }

    /**
     * Throws {@link IllegalArgumentException} with the field, value and limit that make this command invalid. A leader calls
     * it before it proposes the command, and apply calls it again for control commands.
     */
    default void checkFields() {}

    private static void checkSequences(SessionId session, long firstSequence, int count) {
        checkSession(session);
        Limits.checkRange("count", count, 1, RecordBatch.MAX_RECORDS);
        Limits.checkRange("sequence", firstSequence, 1, RequestId.MAX_NUMBER - count + 1);
    }

    private static void checkSession(SessionId session) {
        Limits.checkName("clientId", session.clientId());
        Limits.checkRange("epoch", session.epoch(), 1, RequestId.MAX_NUMBER);
    }

    /**
     * Appends a {@link RecordBatch}. Answered with {@link Reply.Applied} if this attempt applied every record, and with
     * {@link Reply.Verdicts} if some were settled before.
     */
    record Append(byte[] batch) implements Command {
        @Override
        public CommandType getType() {
            return CommandType.APPEND;
        }

        /** Returns {@code batch} itself, which equals the derived layout, to save a copy. */
        @Override
        public byte[] encodeBody() {
            return batch;
        }

        @Override
        public void checkFields() {
            RecordBatch.checkLayout(batch);
            // The request ID of a keyed record is that of its key.
            if (!KeyedBatch.isKeyed(batch)) {
                RecordBatch records = new RecordBatch().wrap(batch, 0);
                checkSequences(records.decodeSession(), records.getFirstSequence(), records.getRecordCount());
            }
        }
    }

    /**
     * Settles {@code count} sequences, fencing through the last if needed; answered with {@link Reply.Verdicts}.
     *
     * @param key null unless the caller named the request by its idempotency key
     */
    record Resolve(
            SessionId session,
            long firstSequence,
            int count,
            @CommandLayout.Unlogged @Nullable IdempotencyKey key) implements Command {
        public Resolve(SessionId session, long firstSequence, int count) {
            this(session, firstSequence, count, null);
        }

        @Override
        public void checkFields() {
            checkSequences(session, firstSequence, count);
            if (session.isKeyed()) {
                Limits.checkRange("count with an idempotency key", count, 1, 1);
                KeyId.checkSession(session);
            }
            if (key != null) {
                key.checkId(session, firstSequence);
            }
        }
    }

    /** Requests the epoch after {@code expectedEpoch} on the client's home shard; answered with {@link Reply.Epoch}. */
    record GrantEpoch(String clientId, long expectedEpoch, String nonce) implements Command {
        public static final int MAX_NONCE_LENGTH = 256;

        @Override
        public void checkFields() {
            Limits.checkName("clientId", clientId);
            Limits.checkRange("expectedEpoch", expectedEpoch, 0, RequestId.MAX_NUMBER - 1);
            Limits.checkRange("nonce length", nonce.length(), 1, MAX_NONCE_LENGTH);
        }
    }

    /** Opens a granted epoch and closes lower ones; answered with {@link Reply.Done} or {@code FENCED}. */
    record Open(SessionId session) implements Command {
        @Override
        public void checkFields() {
            checkSession(session);
        }
    }

    /** Makes every unsettled sequence never; answered with {@link Reply.Done}. */
    record Close(SessionId session) implements Command {
        @Override
        public void checkFields() {
            checkSession(session);
        }
    }

    /**
     * Raises the trim offset, at most to the lowest checkpoint; answered with {@link Reply.ShardInfo}.
     *
     * @param generation in which the sender read {@code beforeOffset}; offsets repeat after a loss of history
     */
    record Trim(
            long beforeOffset,
            @CommandLayout.Unlogged(Generation.UNSPECIFIED) long generation) implements Command {
        /** Creates a trim as the log stores it. */
        public Trim(long beforeOffset) {
            this(beforeOffset, Generation.UNSPECIFIED);
        }

        @Override
        public void checkFields() {
            Limits.checkRange("generation", generation, Generation.UNSPECIFIED, Generation.MAX);
            Limits.checkRange("beforeOffset", beforeOffset, 0, Long.MAX_VALUE);
        }
    }

    /**
     * Registers, moves or deletes a consumer's checkpoint; answered with {@link Reply.ShardInfo}.
     *
     * @param readIndex {@link Reply.ShardInfo#getCheckpointCondition}, read before the first attempt. The leader answers
     *     {@code FENCED} to a change that deletes or lowers the checkpoint if it was saved since, and to a save if
     *     it was deleted or lowered since
     * @param generation from the page that ended at {@code offset}
     */
    record SetCheckpoint(
            String consumer,
            long offset,
            @CommandLayout.Unlogged(Long.MAX_VALUE) long readIndex,
            @CommandLayout.Unlogged(0) long generation)
            implements Command {
        /** The {@code offset} that deletes the checkpoint. */
        public static final long DELETE = -1;

        /** The {@code readIndex} of a sender that has read nothing. It may register a checkpoint that was never reset. */
        public static final long NO_READ = 0;

        /** Creates an unconditional change, as the log stores it and as clients before 0.3.0 send it. */
        public SetCheckpoint(String consumer, long offset) {
            this(consumer, offset, Long.MAX_VALUE);
        }

        public SetCheckpoint(String consumer, long offset, long readIndex) {
            this(consumer, offset, readIndex, 0);
        }

        public boolean isDeletion() {
            return offset == DELETE;
        }

        @Override
        public void checkFields() {
            Limits.checkName("consumer", consumer);
            Limits.checkRange("offset", offset, DELETE, Long.MAX_VALUE);
            Generation.checkRange(generation);
        }
    }

    /** An idempotent change on the metadata shard, without a session or offset; answered with {@link Reply.Value}. */
    record Administer(byte[] change) implements Command {}

    /** A change for {@link io.fencelog.api.StateMachine#applyChange} on a data shard; answered with {@link Reply.Value}. */
    record ChangeMachine(byte[] change) implements Command {
        private static final int MAX_CHANGE_BYTES = 256;

        @Override
        public void checkFields() {
            Limits.checkRange("change length", change.length, 1, MAX_CHANGE_BYTES);
        }

        /** Includes the bytes, for the audit log. */
        @Override
        public String toString() {
            return "ChangeMachine[change="
                    + HexFormat.of().formatHex(change, 0, Math.min(change.length, MAX_CHANGE_BYTES)) + "]";
        }
    }

    /**
     * Makes every replica record its state hash at this entry. Leaders of release 0.3.0 add their own {@code stateHash} at
     * the previous check, at {@code index}, and its replicas halt if theirs differs.
     */
    record CheckHash(long index, long stateHash) implements Command {
        /** Names no previous check, so that no replica of any release halts on it. */
        public static final CheckHash WITHOUT_HASH = new CheckHash(-1, 0);
    }

    /** Proposed by leaders only. Reports its entry's time to a state machine whose deadline has passed. */
    record AdvanceTime() implements Command {}

    /** Proposed by leaders only, once every replica supports both versions. */
    record RaiseVersion(int formatVersion, int machineVersion) implements Command {}

    /** Proposed by leaders only. With {@code historyLost}, entries that once followed the preceding ones may be gone. */
    record StartGeneration(long generation, boolean historyLost) implements Command {}

    /**
     * Restarts the shard's message streams in both directions, as a loss of history does, so that stopped pairs continue
     * from where they are; answered with {@link Reply.ShardInfo}.
     *
     * @param trimBeforeOffset as in {@link Trim}, except that the undelivered messages stored before it are abandoned
     */
    record ResumeMessages(
            long trimBeforeOffset,
            @CommandLayout.Unlogged(Generation.UNSPECIFIED) long generation) implements Command {
        /** Creates a command without the {@code generation} of {@link Trim}, as the log stores it. */
        public ResumeMessages(long trimBeforeOffset) {
            this(trimBeforeOffset, Generation.UNSPECIFIED);
        }

        @Override
        public void checkFields() {
            Limits.checkRange("generation", generation, Generation.UNSPECIFIED, Generation.MAX);
            Limits.checkRange("trimBeforeOffset", trimBeforeOffset, 0, Long.MAX_VALUE);
        }
    }

    /**
     * Only release 0.4.0 logged it, after the log from which a generation started.
     * Up to {@code recordCount} of its last records were not known to be
     * committed, so in the lost history other records may have had their offsets.
     */
    record MarkUncommitted(long recordCount) implements Command {}

    /**
     * Gives up the entries from {@code fromIndex} through {@code toIndex}, with their records below {@code endOffset}; answered
     * with {@link Reply.Done}. The leader accepts only a range that its status lists as lost.
     */
    record AbandonRecords(long fromIndex, long toIndex, long fromOffset, long endOffset) implements Command {}

    /**
     * Proposed by leaders only. Sets the shard's key clock, or stops it with 0, and expires the idempotency keys whose time is
     * more than {@code retentionMillis} before it.
     */
    record ExpireKeys(long clockMillis, long retentionMillis) implements Command {}

    /**
     * Opens a shard after its loss of history at {@code generation}; answered with {@link Reply.Done}.
     *
     * @param abandonedCount 0, except in entries before format 4, which used this command for {@link AbandonKeys} too
     */
    record ReconcileKeys(long generation, long abandonedCount) implements Command {
        @Override
        public void checkFields() {
            Limits.checkRange("abandonedCount", abandonedCount, 0, Long.MAX_VALUE);
        }
    }

    /**
     * A {@link ReconcileKeys} with what only the operator knows.
     *
     * @param newKeysSinceMillis absent keys that contain at least this time count as new; 0 for the time of the recovery
     * @param lostNodes the comma-separated IDs of the nodes whose {@code lost-history} files are not awaited
     */
    record OpenShard(long generation, long newKeysSinceMillis, String lostNodes) implements Command {
        private static final int MAX_LOST_NODES_LENGTH = 8192;

        /** Returns a {@link ReconcileKeys} if that is equivalent, because every format with keys has it. */
        public static Command createCommand(long generation, long newKeysSinceMillis, Set<Integer> lostNodeIds) {
            return newKeysSinceMillis == 0 && lostNodeIds.isEmpty()
                    ? new ReconcileKeys(generation, 0)
                    : new OpenShard(
                            generation,
                            newKeysSinceMillis,
                            lostNodeIds.stream().sorted().map(String::valueOf).collect(Collectors.joining(",")));
        }

        public Set<Integer> parseLostNodeIds() {
            return lostNodes.isEmpty()
                    ? Set.of()
                    : Stream.of(lostNodes.split(",", -1)).map(Integer::valueOf).collect(Collectors.toSet());
        }

        @Override
        public void checkFields() {
            Limits.checkRange("newKeysSinceMillis", newKeysSinceMillis, 0, Long.MAX_VALUE);
            Limits.checkRange("lostNodes length", lostNodes.length(), 0, MAX_LOST_NODES_LENGTH);
            parseLostNodeIds().forEach(nodeId -> Limits.checkRange("lost node", nodeId, 1, Integer.MAX_VALUE));
        }
    }

    /**
     * Gives up those of the shard's first {@code abandonedCount} keys that neither a replica's index nor a retained entry has;
     * answered with {@link Reply.Done}. It opens no shard.
     *
     * @param readIndex from a {@link Reply.ShardInfo} that the sender read before its first attempt. The leader answers
     *     {@code FENCED} if it found keys missing after that
     */
    record AbandonKeys(long generation, long abandonedCount, long readIndex) implements Command {
        @Override
        public void checkFields() {
            Limits.checkRange("abandonedCount", abandonedCount, 1, Long.MAX_VALUE);
        }
    }

    /** Proposed by leaders only. Adds a verdict that a stored entry shows, and that the key index lacks under {@code id}. */
    record StoreKey(KeyId id, long offset, byte[] payloadHash, byte[] result) implements Command {}

    /** Like {@link StoreKey}, for a verdict with times. */
    record StoreTimedKey(StoreKey verdict, long createdAtMillis, long expiryMillis) implements Command {}

    /** Proposed by leaders only, in place of a {@link Resolve} that gives a time to an absent key without one. Answered as that is. */
    record FenceKey(KeyId id, long createdAtMillis, boolean canExpire) implements Command {}

    /** Proposed by leaders only. Applies the setting {@code requireKeyTime} of {@code metadataVersion}, unless a later one is applied. */
    record RequireKeyTime(boolean isRequired, long metadataVersion) implements Command {}

    /** Proposed by leaders only. Each mixed-case key in a retained entry below {@code nextIndex} is stored in lower case too. */
    record AdvanceSpellingScan(long nextIndex) implements Command {
        /** The {@code nextIndex} of a finished scan. */
        public static final long FINISHED = Long.MAX_VALUE;
    }

    /**
     * Only format 3 logged it. Makes a destination refuse further messages of the streams of {@code sourceShard} before {@code generation}, if it has
     * their last surviving message, {@code previousNumber} of {@code previousGeneration}; answered with {@link Reply.Done}.
     */
    record CloseStreams(int sourceShard, long generation, long previousNumber, long previousGeneration)
            implements Command {
        public MessageStream getNewStream() {
            return new MessageStream(sourceShard, generation);
        }

        @Override
        public void checkFields() {
            Limits.checkRange(
                    "previousGeneration", previousGeneration, 0, getNewStream().generation() - 1);
            Limits.checkRange("previousNumber", previousNumber, 0, RequestId.MAX_NUMBER);
        }
    }

    /**
     * Moves a destination to the stream of {@code sourceShard} in {@code generation}, if it is still at the end
     * of {@code received}, through which the source has examined its orphans; answered with {@link Reply.Done} in either case.
     *
     * @param disputed the source's messages that are not delivered, because an orphan may have had their effect. It ends at the
     *     new position also if it is empty, and has the generation of its last message
     * @param lastHash the source's running hash at the new position, or 0
     */
    record RestartStream(int sourceShard, long generation, MessageRange received, MessageRange disputed, long lastHash)
            implements Command {
        @Override
        public void checkFields() {
            MessageStream stream = new MessageStream(sourceShard, generation);
            Limits.checkRange("received generation", received.generation(), 0, stream.generation() - 1);
            Limits.checkRange("disputed lastNumber", disputed.lastNumber(), 0, RequestId.MAX_NUMBER);
            Limits.checkRange("disputed firstNumber", disputed.firstNumber(), 1, disputed.lastNumber() + 1);
        }
    }

    /** Proposed by leaders only. Excludes the orphans in {@code range} from later searches. */
    record SettleOrphans(int destinationShard, MessageRange range) implements Command {}

    /** Proposed by leaders only. Until the next recovery, any replay that sends to {@code destinationShard} may repeat an orphan. */
    record SkipOrphans(int destinationShard) implements Command {}

    /** Proposed by leaders only. The shard's history sends the messages of the orphans in {@code range} under other pair numbers. */
    record MatchOrphans(int destinationShard, MessageRange range) implements Command {}

    /**
     * Proposed by leaders only. Requests from before {@code lossMillis} that sent a message to {@code destinationShard} have taken
     * effect, and their idempotency keys are unknown.
     *
     * <p>A negative {@code destinationShard} logs no loss. {@code OrphanState} defines such values for a bound of the times in
     * the shard's keys, and for the end of a restoration of abandoned keys.
     */
    record RecordKeyLoss(int destinationShard, long lossMillis) implements Command {
        /** The {@code destinationShard} of a loss that concerns all requests, also those without a message. */
        public static final int ALL_REQUESTS = Integer.MAX_VALUE;
    }

    /**
     * Proposed by leaders only. The voters' clocks showed {@code wallMillis} after the loss of history at {@code generation}, which
     * derives from an operator's clock. Only the first such command of a generation has an effect.
     */
    record RecordRecoveryTime(long generation, long wallMillis) implements Command {}

    /** Proposed by leaders only. An operator may have made up for the lost orphans of {@code sourceShard} in {@code range}. */
    record RecordRepair(int sourceShard, MessageRange range) implements Command {}

    /** Proposed by leaders only. Settles the absent key of a lost request whose message another shard has applied. */
    record StoreLostKey(KeyId id) implements Command {}

    /**
     * Ends the search for the orphans of {@code generation}, and so allows replays; answered with {@link Reply.Done}. An
     * administrator sends it to go on without the orphans that cannot be identified.
     */
    record FinishOrphans(long generation) implements Command {}
}
