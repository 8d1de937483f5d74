package io.fencelog.replica.state;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.MessageStream;
import io.fencelog.api.MigrationHooks;
import io.fencelog.api.RecordView;
import io.fencelog.api.RequestId;
import io.fencelog.api.Sharding;
import io.fencelog.api.StateMachine;
import io.fencelog.api.internal.MachineFailures;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.AppliedRecordCursor;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.EntryCompression;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.PairRanges;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Results;
import io.fencelog.protocol.SessionId;
import io.fencelog.raft.InvariantViolationError;
import io.fencelog.replica.messages.MessageCommands;
import io.fencelog.replica.messages.OutboundPair;
import io.fencelog.replica.messages.Outbox;
import io.fencelog.replica.messages.OutputHash;
import io.fencelog.replica.messages.ShardMessages;
import io.fencelog.storage.keys.KeyLookup;
import io.fencelog.storage.keys.PayloadHash;
import io.fencelog.storage.segment.HistoryGap;
import io.fencelog.storage.segment.SequenceRows;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Everything that the committed log of one shard determines. Two replicas at one index have equal states. */
public final class ShardState {
    /** The reply to an Append whose remaining records need another entry, because this one has sent too many messages. */
    public static final Reply DEFERRED =
            new Reply.Failure(ErrorCode.OVERLOADED, "the entry has reached its limit of messages");

    static {
        // Links the lambdas of snapshot() during start-up. Otherwise the first snapshot stalls the event loop for 5 ms.
        new ShardState(0, 1, new LogStateMachine()).snapshot();
        // Likewise for the derivation of the command layouts.
        CommandType.ofId(CommandCursor.BATCH_TYPE);
    }

    private final boolean isDataShard;
    private final int shard;
    private final int shardCount;
    private final StateMachine machine;
    private final MigrationHooks migration;
    private final Versions versions;
    private final Retention retention;
    private final ShardMessages messages;
    private final SessionTable sessions = new SessionTable();
    private final GenerationHistory generations = new GenerationHistory(sessions);
    private final EpochGrants grants = new EpochGrants();
    private final KeyState keys = new KeyState();
    private final CommittedTerms terms = new CommittedTerms();
    private final RecoveryState recovery = new RecoveryState();
    private final OrphanState orphans = new OrphanState();
    private final MachineVersionHistory machineVersions = new MachineVersionHistory();
    private final HashCheck hashCheck = new HashCheck();

    /** The number of keys that were settled in format 2, or -1 unless the shard has left that format. */
    private long caseSensitiveKeyCount = -1;

    private AbandonedRecords abandoned = AbandonedRecords.NONE;
    private long endOffset;

    /** The highest timestamp so far. Only leaders before release 0.4.0 log a lower one. */
    private long timestampMillis;

    /** Covers every result so far, so that replicas detect divergence in a machine without a hash of its own. */
    private long resultsHash;
    /** Read after each entry, so that an exception in the machine halts only this shard. */
    private long machineBytes;

    private int lastCommandCount;
    private long lastSentBytes;
    private boolean isLent;

    // The compressed entry that was applied last.
    private byte[] decompressionBuffer = new byte[0];
    private CommandCursor decompressedCommands = new CommandCursor(decompressionBuffer);
    private long decompressedIndex = -1;

    private final RecordBatch batch = new RecordBatch();

    private final MutableRecordView view = new MutableRecordView();
    private final RecordPrefetcher prefetcher;
    private final ResultBuffer results = new ResultBuffer();
    private final SequenceRows sequenceRows = new SequenceRows();
    private final CRC32C checksum = new CRC32C();

    /** Creates the state of an empty log. {@link StateMachine#initialize} must have been called. */
    public ShardState(int shard, int shardCount, StateMachine machine) {
        isDataShard = shard != ClusterMetadata.METADATA_SHARD;
        this.shard = shard;
        this.shardCount = shardCount;
        this.machine = machine;
        migration = MigrationHooks.of(machine);
        prefetcher = new RecordPrefetcher(machine, view);
        messages = new ShardMessages(shard, shardCount, machine);
        versions = new Versions(machine.getSupportedVersion());
        retention = new Retention(migration.getInitialConsumers());
    }

    /** Reverses {@link #snapshot}, on any thread. Throws {@link IllegalStateException} for an unsupported version. */
    public static ShardState restore(int shard, int shardCount, StateMachine freshMachine, InputStream stream)
            throws IOException {
        ShardState state = new ShardState(shard, shardCount, freshMachine);
        DataInput input = new DataInputStream(stream);
        state.versions.restore(input);
        state.endOffset = input.readLong();
        state.timestampMillis = input.readLong();
        state.resultsHash = input.readLong();
        state.hashCheck.restore(input);
        state.retention.restore(input, state.getFormatVersion());
        state.sessions.restore(input);
        state.grants.restore(input);
        if (state.hasMessages()) {
            state.messages.getInbox().setFormatVersion(state.getFormatVersion());
            state.messages.getOutbox().setFormatVersion(state.getFormatVersion());
            state.messages.restore(input);
            state.view.setFormatVersion(state.getFormatVersion());
        }
        if (state.supports(CommandType.START_GENERATION)) {
            state.generations.restore(input);
            state.retention.setGeneration(state.getLostGeneration());
        }
        if (state.hasKeys()) {
            state.keys.restore(input, state.getFormatVersion());
        }
        if (state.normalizesKeys()) {
            state.caseSensitiveKeyCount = input.readLong();
        }
        if (state.hasRecoveryStage()) {
            state.recovery.restore(input);
        }
        if (state.getFormatVersion() >= ReplicatedFormat.V3) {
            state.terms.restore(input);
        }
        if (state.supports(CommandType.ABANDON_RECORDS)) {
            state.abandoned = AbandonedRecords.decode(input);
        }
        if (state.getFormatVersion() >= ReplicatedFormat.V4) {
            state.orphans.restore(input);
            state.machineVersions.restore(input);
            state.terms.restoreLeaders(input);
        }
        freshMachine.restore(stream);
        state.machineBytes = freshMachine.getHeapBytes();
        return state;
    }

    /** Returns a frozen view of the whole state. The machine comes last, so it may read to the end of the stream. */
    public StateMachine.Snapshot snapshot() {
        byte[] abandonedBytes = supports(CommandType.ABANDON_RECORDS) ? abandoned.encode() : new byte[0];
        return StateMachine.Snapshot.concat(
                versions.snapshot(),
                StateMachine.Snapshot.ofLongs(endOffset, timestampMillis, resultsHash),
                hashCheck.snapshot(),
                retention.snapshot(),
                sessions.snapshot(),
                grants.snapshot(),
                hasMessages() ? messages.snapshot() : StateMachine.Snapshot.ofLongs(),
                supports(CommandType.START_GENERATION) ? generations.snapshot() : StateMachine.Snapshot.ofLongs(),
                hasKeys() ? keys.snapshot() : StateMachine.Snapshot.ofLongs(),
                normalizesKeys()
                        ? StateMachine.Snapshot.ofLongs(caseSensitiveKeyCount)
                        : StateMachine.Snapshot.ofLongs(),
                hasRecoveryStage() ? recovery.snapshot() : StateMachine.Snapshot.ofLongs(),
                getFormatVersion() >= ReplicatedFormat.V3 ? terms.snapshot() : StateMachine.Snapshot.ofLongs(),
                output -> output.write(abandonedBytes),
                getFormatVersion() >= ReplicatedFormat.V4
                        ? StateMachine.Snapshot.concat(
                                orphans.snapshot(), machineVersions.snapshot(), terms.snapshotLeaders())
                        : StateMachine.Snapshot.ofLongs(),
                machine.snapshot());
    }

    /**
     * Applies the next committed entry, of any kind.
     *
     * @param replies if not null, receives one element per {@link Command}: its reply, or null for a Resolve and for an Append
     *     that this entry neither wholly applied nor {@link #DEFERRED}; {@link RecordReader#findVerdicts} answers those
     * @throws RuntimeException if the machine throws or returns too long a result, a state hash differs, or a version is
     *     unsupported; the state is then undefined, and the caller must halt the shard
     */
    public AppliedEntry apply(LogEntry entry, @Nullable List<@Nullable Reply> replies) {
        long firstOffset = endOffset;
        retention.beginEntry(entry.index());
        view.setOutbox(messages.getOutbox());
        CommandCursor commands = new CommandCursor(entry, decompressionBuffer);
        if (EntryCompression.isCompressed(entry)) {
            decompressionBuffer = commands.getData();
            decompressedCommands = commands.copyRemaining();
            decompressedIndex = entry.index();
            // Other entries have few commands for their size, and so few cache misses in these tables.
            sessions.prefetchRows(EntryCompression.countRecords(entry));
            messages.prefetchPairs(EntryCompression.countRecords(entry));
        }
        prefetcher.startEntry(commands.copyRemaining());
        for (lastCommandCount = 0; commands.next(); lastCommandCount++) {
            timestampMillis = Math.max(timestampMillis, commands.getTimestampMillis());
            if (hasMessages() && MessageCommands.isMessageCommand(commands)) {
                applyMessageCommand(commands);
            } else if (commands.getType() == CommandCursor.BATCH_TYPE) {
                applyAppend(commands, replies);
            } else {
                Command command = CommandType.ofId(commands.getType())
                        .decodeBody(commands.getData(), commands.getBodyIndex(), commands.getBodyLength());
                Reply reply = applyControl(command, entry);
                if (replies != null) {
                    replies.add(reply);
                }
            }
        }
        recordLastEntry(entry.index(), entry.term());
        terms.recordLeader(entry);
        machineBytes = machine.getHeapBytes();
        lastSentBytes = view.getEntrySentBytes();
        view.setOutbox(null);
        AppliedEntry applied = new AppliedEntry(
                entry, firstOffset, (int) (endOffset - firstOffset), results.copyFrom(0), sequenceRows.takeRows());
        results.clear();
        return messages.getOutbox().spillInto(applied, timestampMillis, getFormatVersion());
    }

    /**
     * Returns the highest settled sequence of an open session; -1 if the shard has seen neither this epoch nor a higher
     * one; and {@link Long#MAX_VALUE} if the session is closed or below the current epoch.
     */
    public long getSettledThrough(SessionId session) {
        checkNotLent();
        return session.isMessageStream()
                ? messages.getInbox().getSettledThrough(MessageStream.ofEpoch(session.epoch()))
                : sessions.getSettledThrough(session);
    }

    /** Returns the highest generation of the cluster that this shard has logged. */
    public long getGeneration() {
        return generations.getGeneration();
    }

    /** Returns the last generation at whose start this shard may have lost history, or 0. Pages carry this one. */
    public long getLostGeneration() {
        checkNotLent();
        return generations.getLostGeneration();
    }

    /** Returns every {@link #getLostGeneration} of this shard's history. */
    public List<Long> listLostGenerations() {
        checkNotLent();
        return generations.listLostGenerations();
    }

    /** Returns whether {@link Command.RecordRecoveryTime} is applied for {@link #getLostGeneration}. */
    public boolean hasRecoveryTime() {
        checkNotLent();
        return generations.hasRecoveryTime();
    }

    /** Returns a time that follows every request that this shard has lost through {@code maxGeneration}. */
    public long getRecoveryMillis(long maxGeneration) {
        checkNotLent();
        return generations.getRecoveryMillis(maxGeneration);
    }

    /** Returns the time of the latest loss of keys, or 0. A skipped destination counts as one, also if it was only unreachable. */
    public long getLatestKeyLossMillis() {
        long skipMillis = getOrphans().getSkippedShards().isEmpty() ? 0 : getLatestRecoveryMillis();
        return orphans.getKeyLosses().values().stream().reduce(skipMillis, Math::max);
    }

    public long getLatestRecoveryMillis() {
        return getRecoveryMillis(getLostGeneration());
    }

    public RecoveryStage getRecoveryStage() {
        return recovery.getStage();
    }

    public MachineVersionHistory getMachineVersions() {
        return machineVersions;
    }

    public OrphanState getOrphans() {
        checkNotLent();
        return orphans;
    }

    /** See {@link GenerationHistory#findLoss}. A leader calls it before it looks up a verdict. */
    public Reply.@Nullable Failure findLoss(SessionId session, long firstSequence, int count) {
        return generations.findLoss(session, firstSequence, count);
    }

    /** Returns why a reader whose last page had {@code generation} cannot continue at {@code offset}, or null. */
    public Reply.@Nullable Failure findOffsetRefusal(long generation, long offset) {
        return generations.findRefusal(generation, offset, endOffset);
    }

    /** Returns the last epoch that its home shard granted to {@code clientId}, or 0. Another shard knows only those that it opened. */
    public long getGrantedEpoch(String clientId) {
        return Sharding.getHomeShard(clientId, shardCount) == shard
                ? grants.getGrantedEpoch(clientId)
                : sessions.getLatestEpoch(clientId);
    }

    public ClientIdCounts getClientIdCounts() {
        return grants.getClientIdCounts();
    }

    /** Returns the heap size of the sessions and grants. */
    public long getSessionBytes() {
        return sessions.getHeapBytes() + grants.getHeapBytes();
    }

    /** Returns the heap for a session on every shard of each client ID whose home is this shard. */
    public long getGrantedSessionBytes() {
        return getClientIdCounts().getSessionBytesPerShard() * shardCount;
    }

    /** Returns the part of {@link #getGrantedSessionBytes} for the client IDs that format 4 or later has granted. */
    public long getReservedSessionBytes() {
        return getClientIdCounts().getReservedBytesPerShard() * shardCount;
    }

    /** Returns the part of {@link #getSessionBytes} that holds the latest session of each client ID. */
    public long getLatestSessionBytes() {
        return sessions.getLatestHeapBytes();
    }

    /** See {@link StateMachine#getHeapBytes}. */
    public long getMachineBytes() {
        return machineBytes;
    }

    /** Returns the indexes in a valid batch for which {@link StateMachine#growsState} holds or throws. */
    public BitSet findGrowingRecords(byte[] records) {
        BitSet growing = new BitSet();
        view.setContext(records, timestampMillis, versions.getMachineVersion());
        batch.wrap(records, 0);
        for (int index = 0; batch.next(); index++) {
            try {
                growing.set(index, machine.growsState(view.setRecord(-1, batch)));
            } catch (Throwable exception) {
                MachineFailures.rethrowIfFatal(exception);
                growing.set(index);
            }
        }
        return growing;
    }

    /** Returns why the machine refuses the record of a valid keyed batch, or null. */
    public Reply.@Nullable Failure findKeyedRefusal(byte[] records, boolean isReplay) {
        view.setContext(records, timestampMillis, versions.getMachineVersion());
        batch.wrap(records, 0).next();
        return runMachineCheck(() -> {
            machine.checkKeyedRecord(view.setRecord(-1, batch));
            machine.checkRecordKey(view.copyKey());
            if (isReplay) {
                machine.checkReplay(view);
            }
        });
    }

    /** Returns why {@link StateMachine#checkRecordKey} refuses {@code recordKey}, or null. */
    public Reply.@Nullable Failure findRecordKeyRefusal(byte[] recordKey) {
        return runMachineCheck(() -> machine.checkRecordKey(recordKey));
    }

    private static Reply.@Nullable Failure runMachineCheck(Runnable check) {
        try {
            check.run();
            return null;
        } catch (Throwable exception) {
            MachineFailures.rethrowIfFatal(exception);
            return new Reply.Failure(
                    ErrorCode.INVALID_REQUEST,
                    Objects.requireNonNullElseGet(exception.getMessage(), exception::toString));
        }
    }

    /** Returns whether the shard's format has messages between shards. */
    public boolean hasMessages() {
        return getFormatVersion() >= ReplicatedFormat.V2;
    }

    /** Returns whether the shard's format has idempotency keys. */
    public boolean hasKeys() {
        return supports(CommandType.EXPIRE_KEYS);
    }

    /** Adds the last entry that this state covers to {@link #getTerms}. */
    public void recordLastEntry(long index, long term) {
        terms.addEntry(index, term, resultsHash);
    }

    /** Returns a hash of all results and sent messages. */
    public long getOutputHash() {
        return Hashing.combine(terms.getLastResultsHash(), messages.getOutbox().getContentHash());
    }

    public CommittedTerms getTerms() {
        return terms;
    }

    public AbandonedRecords getAbandonedRecords() {
        return abandoned;
    }

    public KeyState getKeys() {
        checkNotLent();
        return keys;
    }

    /** Returns whether a mixed-case key of format 2 may still be absent in lower case; see {@link Command.AdvanceSpellingScan}. */
    public boolean needsSpellingScan() {
        return caseSensitiveKeyCount > 0
                && supports(CommandType.ADVANCE_SPELLING_SCAN)
                && keys.getSpellingScanIndex() != Command.AdvanceSpellingScan.FINISHED;
    }

    public long getCaseSensitiveKeyCount() {
        return caseSensitiveKeyCount;
    }

    public KeySpellings getKeySpellings() {
        return KeySpellings.of(caseSensitiveKeyCount);
    }

    public ShardMessages getMessages() {
        checkNotLent();
        return messages;
    }

    /** See {@link io.fencelog.protocol.Request.DescribePair}. */
    public PairRanges describePair(int otherShard) {
        return new PairRanges(
                getLostGeneration(),
                orphans.hasSettledRanges(),
                orphans.getUnmatchedRanges(otherShard),
                messages.getOutbox().getPair(otherShard).getSentRanges(),
                messages.getInbox().getReceivedRanges(otherShard),
                messages.getInbox().getSkippedRanges(otherShard),
                orphans.getRepairedRanges(otherShard));
    }

    /** Returns the calls of the machine that find messages without applying a record. */
    public MessageFinder createMessageFinder() {
        return new MessageFinder(machine, timestampMillis, getMachineVersion(), getFormatVersion(), machineVersions);
    }

    /** See {@link StateMachine#query}. */
    public byte[] query(byte[] query) {
        return machine.query(query);
    }

    public Reply.ShardInfo describe() {
        return retention.describe(endOffset);
    }

    /** Returns whether a leader must refuse {@code change}, because it could undo a later one. */
    public boolean isStale(Command.SetCheckpoint change) {
        return retention.isStale(change);
    }

    /** Makes the main accessors throw while another thread may apply entries, so that a simulation finds a data race. */
    public void setLent(boolean lent) {
        isLent = lent;
    }

    /** Returns the number of commands in the entry that was applied last. */
    public int getLastCommandCount() {
        return lastCommandCount;
    }

    /** Returns the size of the messages that the last entry sent. */
    public long getLastSentBytes() {
        return lastSentBytes;
    }

    public long getEndOffset() {
        checkNotLent();
        return endOffset;
    }

    /** Returns the trim offset that a {@link Command.Trim} with {@code beforeOffset} would leave. */
    public long computeTrimOffset(long beforeOffset) {
        return retention.computeTrimOffset(beforeOffset, messages.getOutbox().getRetainedOffset());
    }

    public long getTrimOffset() {
        checkNotLent();
        return retention.getTrimOffset();
    }

    /** Returns a hash of the results, sessions, grants, checkpoints and machine. It scans no table. */
    public long getStateHash() {
        long hash = Hashing.combine(resultsHash, endOffset);
        hash = Hashing.combine(hash, sessions.getHash(getFormatVersion()));
        hash = Hashing.combine(hash, grants.getHash(getFormatVersion()));
        if (getGeneration() > 0) {
            hash = Hashing.combine(hash, generations.getContentHash());
        }
        hash = Hashing.combine(hash, retention.getContentHash());
        if (hasMessages()) {
            hash = Hashing.combine(hash, messages.getContentHash());
        }
        if (hasKeys()) {
            hash = Hashing.combine(hash, keys.getContentHash());
        }
        if (normalizesKeys()) {
            hash = Hashing.combine(hash, caseSensitiveKeyCount);
        }
        if (hasRecoveryStage()) {
            hash = Hashing.combine(hash, recovery.getContentHash());
        }
        if (!abandoned.gaps().isEmpty()) {
            hash = Hashing.combine(hash, Arrays.hashCode(abandoned.encode()));
        }
        if (getFormatVersion() >= ReplicatedFormat.V4) {
            hash = Hashing.combine(hash, machineVersions.getContentHash());
            hash = Hashing.combine(hash, orphans.getContentHash());
        }
        return Hashing.combine(hash, machine.getStateHash());
    }

    public HashCheck getHashCheck() {
        return hashCheck;
    }

    public long getTimestampMillis() {
        return timestampMillis;
    }

    /** Returns whether the shard's replicated format has commands of {@code type}. */
    public boolean supports(CommandType type) {
        return type.getMinFormatVersion() <= getFormatVersion();
    }

    /** Returns the retriable refusal of a command for which {@link #supports} is false. */
    public Reply.Failure createUnsupportedFailure(CommandType type) {
        return new Reply.Failure(
                ErrorCode.UNAVAILABLE,
                "command=%s needs formatVersion=%d, but the shard has formatVersion=%d until all its replicas are upgraded"
                        .formatted(type, type.getMinFormatVersion(), getFormatVersion()));
    }

    public int getFormatVersion() {
        checkNotLent();
        return versions.getFormatVersion();
    }

    public int getMachineVersion() {
        return versions.getMachineVersion();
    }

    /** Returns a cursor over an applied entry, valid until the next {@link #apply}. The latest is not decompressed again. */
    CommandCursor openCommands(LogEntry entry) {
        return entry.index() == decompressedIndex ? decompressedCommands.copyRemaining() : new CommandCursor(entry);
    }

    /** Returns whether this state has committed every session's request in {@code applied}. It cannot tell for keys and messages. */
    public boolean hasCommittedSessionRequests(AppliedEntry applied) {
        for (AppliedRecordCursor records = new AppliedRecordCursor(applied); records.next(); ) {
            SessionId session = records.getBatch().decodeSession();
            if (!session.isKeyed()
                    && !session.isMessageStream()
                    && sessions.findCommitted(session, records.getBatch().getSequence(), 1)
                            .isEmpty()) {
                return false;
            }
        }
        return true;
    }

    SessionTable getSessions() {
        checkNotLent();
        return sessions;
    }

    /** Returns whether {@code id}, a session's request to this shard, has committed. */
    public boolean isCommitted(RequestId id) {
        checkNotLent();
        return sessions.findCommitted(SessionId.of(id), id.sequence(), 1).get(0);
    }

    /** Returns which of {@code count} settled sequences are committed; bit 0 stands for {@code firstSequence}. */
    BitSet findCommitted(SessionId session, long firstSequence, int count) {
        return session.isMessageStream()
                ? messages.getInbox().findApplied(MessageStream.ofEpoch(session.epoch()), firstSequence, count)
                : sessions.findCommitted(session, firstSequence, count);
    }

    private void applyMessageCommand(CommandCursor command) {
        if (command.getType() != CommandCursor.BATCH_TYPE) {
            messages.apply(command);
        } else if (view.getEntrySentBytes() < Outbox.MAX_SENT_BYTES_BEFORE_DELIVERY) {
            applyBatch(command, messages.apply(command), Outbox.MAX_SENT_BYTES_BEFORE_DELIVERY);
        } else {
            applyBatch(command, 0, 0);
            messages.getInbox().deferRecords(batch, 0);
        }
    }

    private void applyAppend(CommandCursor command, @Nullable List<@Nullable Reply> replies) {
        long firstOffset = endOffset;
        int resultIndex = results.getLength();
        batch.wrap(command.getData(), command.getBodyIndex());
        KeyId id = KeyId.isKeyEpoch(batch.getEpoch()) ? KeyId.of(batch) : null;
        Reply expiry = id == null ? null : keys.findExpiry(id);
        boolean isDeferred = view.getEntrySentBytes() >= Outbox.MAX_SENT_BYTES_BEFORE_APPEND;
        int newCount = 0;
        if (expiry == null && !isDeferred) {
            newCount = id == null ? sessions.commitBatch(batch) : 1;
        }
        applyBatch(command, newCount, Outbox.MAX_SENT_BYTES_BEFORE_APPEND);
        if (id != null && newCount > 0) {
            keys.settleKey(
                    id,
                    new KeyLookup.Settled(
                            endOffset - 1,
                            getFormatVersion() >= ReplicatedFormat.V4
                                    ? PayloadHash.computeDigest(batch)
                                    : PayloadHash.computeChecksum(batch),
                            Results.copyResult(results.getArray(), resultIndex)));
        }
        if (replies != null && (isDeferred || endOffset - firstOffset < newCount)) {
            replies.add(DEFERRED);
        } else if (replies != null) {
            replies.add(
                    endOffset - firstOffset == batch.getRecordCount()
                            ? new Reply.Applied(firstOffset, results.copyFrom(resultIndex))
                            : expiry);
        }
    }

    /** Applies the last {@code newCount} records of a batch until the entry has sent {@code maxSentBytes}, and skips the others. */
    private void applyBatch(CommandCursor command, int newCount, int maxSentBytes) {
        int resultIndex = results.getLength();
        batch.wrap(command.getData(), command.getBodyIndex());
        view.setContext(command.getData(), timestampMillis, versions.getMachineVersion());
        skipRecords(batch.getRecordCount() - newCount);
        int remainingCount = newCount;
        for (; view.getEntrySentBytes() < maxSentBytes && batch.next(); remainingCount--) {
            prefetcher.advanceRecord(endOffset);
            results.addResult(machine.apply(view.setRecord(endOffset++, batch)));
            sequenceRows.addRecord(batch);
        }
        if (remainingCount > 0) {
            deferRecords(remainingCount);
        }
        if (newCount > 0) {
            hashResults(results.getArray(), resultIndex, results.getLength() - resultIndex);
        }
    }

    private void deferRecords(int recordCount) {
        if (MessageStream.isStreamEpoch(batch.getEpoch())) {
            messages.getInbox().deferRecords(batch, recordCount);
        } else {
            sessions.deferRecords(batch, recordCount);
        }
        skipRecords(recordCount);
    }

    private void skipRecords(int recordCount) {
        for (int index = 0; index < recordCount; index++) {
            batch.next();
            prefetcher.advanceRecord(endOffset);
            results.addSkipped();
        }
    }

    private @Nullable Reply applyControl(Command command, LogEntry entry) {
        if (!supports(command.getType())) {
            return createUnsupportedFailure(command.getType());
        }
        try {
            command.checkFields();
        } catch (IllegalArgumentException invalid) {
            // An exception here would halt every replica, and again after each restart.
            return new Reply.Failure(ErrorCode.INVALID_REQUEST, String.valueOf(invalid.getMessage()));
        }
        return switch (command.getType()) {
            case APPEND -> throw new IllegalArgumentException("command=APPEND is not a control command");
            case RESOLVE -> fenceSequences((Command.Resolve) command);
            case GRANT_EPOCH -> grants.grantEpoch((Command.GrantEpoch) command, getGeneration(), getFormatVersion());
            case OPEN -> openSession(((Command.Open) command).session());
            case CLOSE -> closeSession(((Command.Close) command).session());
            case TRIM ->
                retention.trim(
                        ((Command.Trim) command).beforeOffset(),
                        endOffset,
                        messages.getOutbox().getRetainedOffset());
            case SET_CHECKPOINT ->
                isRetired(((Command.SetCheckpoint) command).consumer())
                        ? describe()
                        : retention.setCheckpoint((Command.SetCheckpoint) command, endOffset);
            case CHANGE_MACHINE -> changeMachine(((Command.ChangeMachine) command).change());
            case ADMINISTER -> applyChange(((Command.Administer) command).change(), machine::apply);
            case CHECK_HASH -> recordHash((Command.CheckHash) command, entry);
            case MARK_UNCOMMITTED ->
                generations.limitSurvivingOffset(
                        Math.max(getTrimOffset(), endOffset - ((Command.MarkUncommitted) command).recordCount()));
            case ABANDON_RECORDS -> abandonRecords((Command.AbandonRecords) command);
            case START_GENERATION -> startGeneration((Command.StartGeneration) command);
            case RESUME_MESSAGES -> resumeMessages((Command.ResumeMessages) command);
            case EXPIRE_KEYS -> keys.expireKeys((Command.ExpireKeys) command);
            case RECONCILE_KEYS -> reconcileKeys((Command.ReconcileKeys) command);
            case OPEN_SHARD -> openShard((Command.OpenShard) command);
            case STORE_KEY -> keys.storeKey((Command.StoreKey) command);
            case ADVANCE_SPELLING_SCAN -> keys.advanceSpellingScan((Command.AdvanceSpellingScan) command);
            // The leader then fills the gaps of its key index, which is no part of this state.
            case ABANDON_KEYS -> new Reply.Done();
            case CLOSE_STREAMS -> messages.closeStreams((Command.CloseStreams) command);
            case RESTART_STREAM -> messages.restartStream((Command.RestartStream) command);
            case SETTLE_ORPHANS -> orphans.settleOrphans((Command.SettleOrphans) command);
            case SKIP_ORPHANS -> orphans.skipOrphans((Command.SkipOrphans) command);
            case MATCH_ORPHANS -> orphans.matchOrphans((Command.MatchOrphans) command);
            case RECORD_RECOVERY_TIME -> generations.recordRecoveryTime((Command.RecordRecoveryTime) command);
            case RECORD_REPAIR -> orphans.recordRepair((Command.RecordRepair) command);
            case RECORD_KEY_LOSS -> orphans.recordKeyLoss((Command.RecordKeyLoss) command);
            case STORE_LOST_KEY -> keys.storeLostKey(((Command.StoreLostKey) command).id());
            case FINISH_ORPHANS -> finishOrphans(((Command.FinishOrphans) command).generation());
            case RAISE_VERSION -> raiseVersions((Command.RaiseVersion) command);
        };
    }

    private @Nullable Reply fenceSequences(Command.Resolve resolve) {
        if (resolve.session().isKeyed()) {
            return keys.fenceKey(KeyId.of(resolve.session(), resolve.firstSequence()));
        }
        sessions.fence(resolve.session(), resolve.firstSequence() + resolve.count() - 1);
        return null;
    }

    private Reply recordHash(Command.CheckHash check, LogEntry entry) {
        hashCheck.apply(check, entry, getStateHash());
        return new Reply.Done();
    }

    private Reply raiseVersions(Command.RaiseVersion raise) {
        int previousFormatVersion = getFormatVersion();
        int previousMachineVersion = getMachineVersion();
        versions.raise(raise.formatVersion(), raise.machineVersion());
        if (getFormatVersion() >= ReplicatedFormat.V4) {
            machineVersions.recordRaise(endOffset, previousMachineVersion, getMachineVersion());
        }
        retention.raiseFormat(getFormatVersion());
        messages.getInbox().setFormatVersion(getFormatVersion());
        messages.getOutbox().setFormatVersion(getFormatVersion());
        keys.raiseFormat(getFormatVersion());
        if (previousFormatVersion == ReplicatedFormat.V2 && normalizesKeys()) {
            caseSensitiveKeyCount = keys.getCount();
        }
        view.setFormatVersion(getFormatVersion());
        if (previousFormatVersion == ReplicatedFormat.V1 && getFormatVersion() > ReplicatedFormat.V1) {
            retention.removeConsumers(migration.getRetiredConsumers());
            messages.initialize();
            migration.onMessagesEnabled();
        }
        if (previousFormatVersion < ReplicatedFormat.V4
                && getFormatVersion() >= ReplicatedFormat.V4
                && isDataShard
                && getLostGeneration() > 0
                && getRecoveryStage() != RecoveryStage.ORPHANS) {
            orphans.recordUpgrade(
                    getLostGeneration(),
                    getGeneration(),
                    IntStream.range(0, shardCount).filter(this::hasBacklog));
        }
        return new Reply.Done();
    }

    private boolean hasBacklog(int destinationShard) {
        OutboundPair pair = messages.getOutbox().getPair(destinationShard);
        return pair.getAcknowledgedCount() < pair.getSentCount();
    }

    private boolean normalizesKeys() {
        return getFormatVersion() >= ReplicatedFormat.V3;
    }

    private Reply startGeneration(Command.StartGeneration start) {
        if (generations.startGeneration(start, endOffset)) {
            retention.setGeneration(start.generation());
            messages.getOutbox().startGeneration(start.generation());
            if (getRecoveryStage() == RecoveryStage.OPEN) {
                orphans.clearSkippedShards();
            }
            if (hasRecoveryStage()) {
                recovery.closeShard();
            }
        }
        return new Reply.Done();
    }

    private Reply finishOrphans(long generation) {
        if (generation != getLostGeneration()) {
            return new Reply.Failure(
                    ErrorCode.INVALID_REQUEST,
                    "generation=" + generation + " is not the shard's generation=" + getLostGeneration());
        }
        recovery.finishOrphans();
        return new Reply.Done();
    }

    private Reply reconcileKeys(Command.ReconcileKeys reconciliation) {
        // The abandoned keys have yet to be replayed.
        boolean opensShard = reconciliation.abandonedCount() == 0;
        if (opensShard && getRecoveryStage() == RecoveryStage.ORPHANS) {
            return new Reply.Failure(
                    ErrorCode.UNAVAILABLE,
                    "the shard has yet to identify the orphaned credits of generation=" + getLostGeneration());
        }
        Reply reply = keys.reconcileKeys(reconciliation, getLostGeneration());
        if (opensShard && reply instanceof Reply.Done) {
            recovery.openShard();
        }
        return reply;
    }

    private Reply openShard(Command.OpenShard opening) {
        Reply reply = reconcileKeys(new Command.ReconcileKeys(opening.generation(), 0));
        if (reply instanceof Reply.Done && getLostGeneration() != 0) {
            keys.acceptKeysSince(opening.newKeysSinceMillis());
        }
        return reply;
    }

    private boolean hasRecoveryStage() {
        return isDataShard && getFormatVersion() >= ReplicatedFormat.V3;
    }

    private Reply resumeMessages(Command.ResumeMessages resume) {
        Reply reply = retention.trim(resume.trimBeforeOffset(), endOffset, Long.MAX_VALUE);
        if (reply instanceof Reply.ShardInfo info) {
            messages.getOutbox().resumeStreams(info.trimOffset());
        }
        return reply;
    }

    private Reply abandonRecords(Command.AbandonRecords command) {
        abandoned = abandoned.withGap(HistoryGap.of(command));
        messages.getOutbox().abandonChunks(command.fromOffset(), command.endOffset());
        return new Reply.Done();
    }

    private Reply openSession(SessionId session) {
        return sessions.open(session)
                ? new Reply.Done()
                : createFailure(ErrorCode.FENCED, session, "is closed, or a higher epoch was opened");
    }

    private Reply closeSession(SessionId session) {
        if (sessions.getSettledThrough(session) == SessionTable.UNSEEN) {
            // Done would promise that nothing more commits, but a delayed Open could still open this epoch.
            return createFailure(ErrorCode.UNKNOWN_EPOCH, session, "was never opened on this shard");
        }
        sessions.close(session);
        return new Reply.Done();
    }

    /** Formats 2 and 3 acknowledged and ignored such a checkpoint. */
    private boolean isRetired(String consumer) {
        return getFormatVersion() > ReplicatedFormat.V1
                && getFormatVersion() < ReplicatedFormat.V4
                && migration.getRetiredConsumers().contains(consumer);
    }

    private Reply changeMachine(byte[] change) {
        try {
            return applyChange(change, machine::applyChange);
        } catch (IllegalArgumentException refusal) {
            return new Reply.Failure(ErrorCode.INVALID_REQUEST, String.valueOf(refusal.getMessage()));
        }
    }

    private Reply applyChange(byte[] change, Function<RecordView, byte[]> method) {
        view.setContext(change, timestampMillis, versions.getMachineVersion());
        byte[] result =
                method.apply(view.setRecord(endOffset, 0, 0, change.length)).clone();
        hashResults(result, 0, result.length);
        return new Reply.Value(result);
    }

    private void checkNotLent() {
        if (isLent) {
            throw new InvariantViolationError("the state at endOffset=" + endOffset + " is lent to an apply worker");
        }
    }

    private void hashResults(byte[] bytes, int startIndex, int length) {
        if (getFormatVersion() >= ReplicatedFormat.V4) {
            resultsHash = OutputHash.extend(resultsHash, bytes, startIndex, length);
            return;
        }
        checksum.reset();
        checksum.update(bytes, startIndex, length);
        resultsHash = Hashing.combine(resultsHash, checksum.getValue());
    }

    private static Reply createFailure(ErrorCode code, SessionId session, String reason) {
        return new Reply.Failure(
                code, "epoch=" + session.epoch() + " of clientId=" + session.clientId() + " " + reason);
    }
}
