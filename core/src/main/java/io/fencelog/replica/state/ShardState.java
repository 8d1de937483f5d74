package io.fencelog.replica.state;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.MessageStream;
import io.fencelog.api.MigrationHooks;
import io.fencelog.api.RequestId;
import io.fencelog.api.Sharding;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.Hashing;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.AppliedRecordCursor;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.PairRanges;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import io.fencelog.raft.InvariantViolationError;
import io.fencelog.replica.messages.Outbox;
import io.fencelog.replica.messages.ShardMessages;
import io.fencelog.storage.keys.KeyLookup;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Everything that the committed log of one shard determines, as a list of {@link StateSection}s. Two replicas at one index have equal states. */
public final class ShardState {
    /** The reply to an Append whose remaining records need another entry, because this one has sent too many messages. */
    public static final Reply DEFERRED =
            new Reply.Failure(ErrorCode.OVERLOADED, "the entry has reached its limit of messages");

    static {
        // Links the lambdas of snapshot() during start-up. Otherwise the first snapshot stalls the event loop for 5 ms.
        ShardState state = new ShardState(0, 1, new LogStateMachine());
        state.snapshot();
        state.sections.createCommandTable().checkRules();
        // Likewise for the derivation of the command layouts.
        CommandType.ofId(CommandCursor.BATCH_TYPE);
    }

    private final int shard;
    private final int shardCount;
    private final StateMachine machine;
    private final Versions versions;
    private final LogPosition position;
    private final Retention retention;
    private final ShardMessages messages;
    private final SessionTable sessions = new SessionTable();
    private final GenerationHistory generations = new GenerationHistory(sessions);
    private final EpochGrants grants = new EpochGrants();
    private final KeyState keys = new KeyState();
    private final CommittedTerms terms = new CommittedTerms();
    private final OrphanState orphans = new OrphanState();
    private final MachineVersionHistory machineVersions = new MachineVersionHistory();
    private final HashCheck hashCheck = new HashCheck(this::getStateHash);
    private final KeySection keySection;
    private final RecoverySection recovery;
    private final AbandonedSection abandoned;
    private final RecordApplier recordApplier;
    private final DeadlineSection deadlines;

    private final SectionList sections;
    private final CommandDispatcher dispatcher;
    private final SessionUsage sessionUsage;

    private boolean isLent;

    /** Creates the state of an empty log. {@link StateMachine#initialize} must have been called. */
    public ShardState(int shard, int shardCount, StateMachine machine) {
        this.shard = shard;
        this.shardCount = shardCount;
        this.machine = machine;
        MigrationHooks migration = MigrationHooks.of(machine);
        messages = new ShardMessages(shard, shardCount, machine);
        Outbox outbox = messages.getOutbox();
        versions = new Versions(machine.getSupportedVersion(), migration, this::notifySections);
        position = new LogPosition(versions);
        retention = new Retention(migration.getInitialConsumers());
        keySection = new KeySection(keys, versions, position);
        recovery = new RecoverySection(shard != ClusterMetadata.METADATA_SHARD, versions, generations, keys, orphans);
        abandoned = new AbandonedSection(outbox);
        recordApplier = new RecordApplier(machine, versions, position, sessions, keys, messages);
        deadlines = new DeadlineSection(machine, position, recovery);
        StateSection retentionSection = new RetentionSection(retention, versions, position, outbox, migration);
        StateSection sessionSection = new SessionSection(sessions, grants, versions, generations, keys);
        StateSection messageSection = new MessageSection(messages, versions, migration);
        StateSection generationSection = new GenerationSection(generations, position, retention, outbox, recovery);
        StateSection machineVersionSection = new MachineVersionSection(machineVersions, versions, position);
        // A new section precedes the last one, the machine, which may read to the end of a snapshot.
        List<StateSection> snapshotOrder = List.of(
                versions,
                position,
                hashCheck,
                retentionSection,
                sessionSection,
                messageSection,
                generationSection,
                keySection,
                recovery,
                new TermSection(terms),
                abandoned,
                new OrphanSection(orphans, shardCount, versions, generations, recovery, outbox),
                machineVersionSection,
                deadlines,
                new TermSection.Leaders(terms),
                recordApplier);
        // Formats 1 to 4 hash these first, in an order that differs from their snapshots'. This list does not grow.
        List<StateSection> hashedFirst = List.of(
                position,
                sessionSection,
                generationSection,
                retentionSection,
                messageSection,
                keySection,
                recovery,
                abandoned,
                machineVersionSection);
        sections = new SectionList(versions, snapshotOrder, hashedFirst);
        dispatcher = new CommandDispatcher(versions, position, deadlines, recordApplier, sections.createCommandTable());
        sessionUsage = new SessionUsage(sessions, grants, shardCount);
    }

    /** Reverses {@link #snapshot}, on any thread. Throws {@link IllegalStateException} for an unsupported version. */
    public static ShardState restore(int shard, int shardCount, StateMachine freshMachine, InputStream stream)
            throws IOException {
        ShardState state = new ShardState(shard, shardCount, freshMachine);
        state.sections.restore(new DataInputStream(stream));
        return state;
    }

    /** Returns a frozen view of the whole state. */
    public StateMachine.Snapshot snapshot() {
        checkNotLent();
        return sections.snapshot();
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
        checkNotLent();
        retention.beginEntry(entry.index());
        dispatcher.applyCommands(entry, replies);
        // Completes the hash of the results, which the entry's term records.
        AppliedEntry applied = recordApplier.finishEntry(entry);
        recordLastEntry(entry.index(), entry.term());
        terms.recordLeader(entry);
        deadlines.finishEntry();
        return applied;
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

    int getShard() {
        return shard;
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

    public GenerationHistory getGenerations() {
        checkNotLent();
        return generations;
    }

    /** Returns the time of the latest loss of keys, or 0. A skipped destination counts as one, also if it was only unreachable. */
    public long getLatestKeyLossMillis() {
        long skipMillis = getOrphans().getSkippedShards().isEmpty() ? 0 : getLatestRecoveryMillis();
        return orphans.getKeyLosses().values().stream().reduce(skipMillis, Math::max);
    }

    public long getLatestRecoveryMillis() {
        return generations.getRecoveryMillis(getLostGeneration());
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

    /** Returns {@code FENCED} if {@code session} was closed or superseded here, or predates a loss of history; otherwise null. */
    public Reply.@Nullable Failure findFence(SessionId session) {
        return getSessions().findFence(session);
    }

    /** As {@link #findFence}, for the sender at {@code senderIndex} of a keyed batch. An open session costs no allocation. */
    public Reply.@Nullable Failure findSenderFence(byte[] batch, int senderIndex) {
        return getSessions().hasSenderEnded(batch, senderIndex)
                ? findFence(KeyedBatch.decodeSender(batch, senderIndex))
                : null;
    }

    /** Returns why a reader whose last page had {@code generation} cannot continue at {@code offset}, or null. */
    public Reply.@Nullable Failure findOffsetRefusal(long generation, long offset) {
        return generations.findRefusal(generation, offset, position.getEndOffset());
    }

    /** Returns the last epoch that its home shard granted to {@code clientId}, or 0. Another shard knows only those that it opened. */
    public long getGrantedEpoch(String clientId) {
        return Sharding.getHomeShard(clientId, shardCount) == shard
                ? grants.getGrantedEpoch(clientId)
                : sessions.getLatestEpoch(clientId);
    }

    public SessionUsage getSessionUsage() {
        return sessionUsage;
    }

    /** See {@link StateMachine#getHeapBytes}. */
    public long getMachineBytes() {
        return recordApplier.getMachineBytes();
    }

    /** See {@link StateMachine#getNextDeadlineMillis}. It is current once this state has applied an entry. */
    public long getMachineDeadlineMillis() {
        return deadlines.getNextDeadlineMillis();
    }

    /** See {@link RecordApplier#findPrerequisiteKeys}. */
    public Reply.@Nullable Failure findPrerequisiteKeys(byte[] records, ObjIntConsumer<IdempotencyKey> consumer) {
        return recordApplier.findPrerequisiteKeys(records, consumer);
    }

    /** See {@link RecordApplier#findGrowingRecords}. */
    public BitSet findGrowingRecords(byte[] records) {
        return recordApplier.findGrowingRecords(records);
    }

    /** See {@link RecordApplier#findKeyedRefusal}. */
    public Reply.@Nullable Failure findKeyedRefusal(byte[] records, boolean isReplay) {
        return recordApplier.findKeyedRefusal(records, isReplay);
    }

    /** See {@link RecordApplier#findRecordKeyRefusal}. */
    public Reply.@Nullable Failure findRecordKeyRefusal(byte[] recordKey) {
        return recordApplier.findRecordKeyRefusal(recordKey);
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
        terms.addEntry(index, term, position.getResultsHash());
    }

    /** Returns a hash of all results and sent messages. */
    public long getOutputHash() {
        return Hashing.combine(terms.getLastResultsHash(), messages.getOutbox().getContentHash());
    }

    public CommittedTerms getTerms() {
        return terms;
    }

    public AbandonedRecords getAbandonedRecords() {
        return abandoned.getRecords();
    }

    public KeyState getKeys() {
        checkNotLent();
        return keys;
    }

    /** Returns whether a mixed-case key of format 2 may still be absent in lower case; see {@link Command.AdvanceSpellingScan}. */
    public boolean needsSpellingScan() {
        return keySection.getCaseSensitiveKeyCount() > 0
                && supports(CommandType.ADVANCE_SPELLING_SCAN)
                && keys.getSpellingScanIndex() != Command.AdvanceSpellingScan.FINISHED;
    }

    public long getCaseSensitiveKeyCount() {
        return keySection.getCaseSensitiveKeyCount();
    }

    /** Returns the verdict that applying the current record of {@code records} gave to its idempotency key. */
    public KeyLookup.Settled createKeyVerdict(AppliedRecordCursor records) {
        long format5Offset = keySection.getFormat5Offset();
        KeyLookup.Settled verdict =
                KeyLookup.Settled.ofRecord(records, machineVersions.getStartOffset(), format5Offset);
        return records.getOffset() < format5Offset
                ? verdict
                : recordApplier.addKeyTimes(
                        verdict, records, machineVersions.findVersion(records.getOffset(), getMachineVersion()));
    }

    public KeySpellings getKeySpellings() {
        return KeySpellings.of(keySection.getCaseSensitiveKeyCount());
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
        return new MessageFinder(
                machine, position.getTimestampMillis(), getMachineVersion(), getFormatVersion(), machineVersions);
    }

    /** See {@link StateMachine#query}. */
    public byte[] query(byte[] query) {
        return machine.query(query);
    }

    public Reply.ShardInfo describe() {
        return retention.describe(position.getEndOffset());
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
        return dispatcher.getLastCommandCount();
    }

    /** Returns the size of the messages that the last entry sent. */
    public long getLastSentBytes() {
        return recordApplier.getLastSentBytes();
    }

    public long getEndOffset() {
        checkNotLent();
        return position.getEndOffset();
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
        checkNotLent();
        return sections.computeHash();
    }

    public HashCheck getHashCheck() {
        return hashCheck;
    }

    public long getTimestampMillis() {
        return position.getTimestampMillis();
    }

    /** Returns whether the shard's replicated format has commands of {@code type}. */
    public boolean supports(CommandType type) {
        return type.getMinFormatVersion() <= getFormatVersion();
    }

    /** Returns the retriable refusal of a command for which {@link #supports} is false. */
    public Reply.Failure createUnsupportedFailure(CommandType type) {
        return dispatcher.createUnsupportedFailure(type);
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
        return dispatcher.openCommands(entry);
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

    private void notifySections(int previousFormatVersion, int previousMachineVersion) {
        sections.onVersionsRaised(previousFormatVersion, previousMachineVersion);
    }

    private void checkNotLent() {
        if (isLent) {
            throw new InvariantViolationError(
                    "the state at endOffset=" + position.getEndOffset() + " is lent to an apply worker");
        }
    }
}
