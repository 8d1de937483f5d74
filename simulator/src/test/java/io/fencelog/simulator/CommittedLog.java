package io.fencelog.simulator;

import io.fencelog.api.StateMachine;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.node.metadata.MetadataMachine;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.AppliedRecordCursor;
import io.fencelog.protocol.ClusterMetadata;
import io.fencelog.protocol.CommandCursor;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.NodeInfo;
import io.fencelog.protocol.ReplicatedFormat;
import io.fencelog.replica.state.ShardState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;

/** One shard's committed entries, taken from the first replica that commits each, and the states that they produce. */
final class CommittedLog {
    private final int shard;
    private final Coverage coverage;
    private final StateMachine machine;

    /** Never restored from a snapshot, so a replica differs from it if a snapshot omits anything. */
    private final ShardState state;

    private final RecordHistory history;
    private final FenceModel fences;
    private final KeyExpiryModel keyExpiries;
    private final List<LogEntry> entries = new ArrayList<>();
    private final LongArrayList stateHashes = new LongArrayList();
    private final LongArrayList endOffsets = new LongArrayList();
    private final LongArrayList keyCounts = new LongArrayList();
    private final NavigableMap<Long, Integer> leaderByTerm = new TreeMap<>();

    /** By uncommitted index and then by term: the nodes that have fsynced that entry. */
    private final Map<Long, Map<Long, BitSet>> durableHolders = new HashMap<>();

    /** The highest commit index of any leader so far. */
    private long leaderCommitIndex;

    private long firstOwedOffset;
    private long firstFormat3Index = Long.MAX_VALUE;
    private Membership membership = Membership.EMPTY;

    CommittedLog(int shard, int shardCount, Coverage coverage) {
        this.shard = shard;
        this.coverage = coverage;
        machine = shard == ClusterMetadata.METADATA_SHARD
                ? new MetadataMachine()
                : DivergentMachine.wrap(new LedgerStateMachine(), () -> {});
        machine.initialize(shard, shardCount);
        state = new ShardState(shard, shardCount, machine);
        history = new RecordHistory(shard, new LedgerModel(shard, shardCount), coverage);
        fences = new FenceModel(coverage);
        keyExpiries = new KeyExpiryModel(history);
        recordState();
    }

    long getLastIndex() {
        return entries.size();
    }

    List<LogEntry> getEntriesThrough(long index) {
        return entries.subList(0, (int) index);
    }

    long getStateHash(long index) {
        return stateHashes.getLong((int) index);
    }

    long getTerm(long index) {
        return entries.get((int) index - 1).term();
    }

    long getFirstFormat3Index() {
        return firstFormat3Index;
    }

    long getEndOffset(long index) {
        return endOffsets.getLong((int) index);
    }

    KeyExpiryModel getKeyExpiries() {
        return keyExpiries;
    }

    long getKeyCount(long index) {
        return keyCounts.getLong((int) index);
    }

    StateMachine getMachine() {
        return machine;
    }

    ShardState getState() {
        return state;
    }

    RecordHistory getHistory() {
        return history;
    }

    FenceModel getFences() {
        return fences;
    }

    /** Returns the offset from which every transfer must be credited. */
    long getFirstOwedOffset() {
        return firstOwedOffset;
    }

    /** Accepts that the transfers which are trimmed by now may stay uncredited. */
    void excuseTrimmedTransfers() {
        firstOwedOffset = state.getTrimOffset();
    }

    Membership getMembership() {
        return membership;
    }

    void recordLeader(long term, int nodeId) {
        int firstLeaderId = leaderByTerm.computeIfAbsent(term, key -> nodeId);
        if (firstLeaderId != nodeId) {
            throw new Violation(
                    "one-leader-per-term",
                    "nodes %d and %d lead shard=%d in term=%d".formatted(firstLeaderId, nodeId, shard, term));
        }
        if (term < leaderByTerm.lastKey()) {
            coverage.count(RareState.TWO_LEADERS_IN_DIFFERENT_TERMS);
        }
    }

    void recordLeaderCommit(long commitIndex) {
        leaderCommitIndex = Math.max(leaderCommitIndex, commitIndex);
    }

    /** Returns the end of the records that a client can know of. Followers may have committed further ones, but only leaders answer. */
    long getVisibleEndOffset() {
        return getEndOffset(Math.min(leaderCommitIndex, getLastIndex()));
    }

    /** Notes that {@code nodeId} has fsynced an uncommitted entry. Returns false if that was known. */
    boolean recordDurableEntry(int nodeId, LogEntry entry) {
        BitSet holders = durableHolders
                .computeIfAbsent(entry.index(), index -> new TreeMap<>())
                .computeIfAbsent(entry.term(), term -> new BitSet());
        boolean added = !holders.get(nodeId);
        holders.set(nodeId);
        return added;
    }

    /** Checks an entry that {@code nodeId} has committed under {@code quorum}, and adds it if it is the first to. */
    void recordCommittedEntry(int nodeId, LogEntry entry, Membership quorum) {
        if (entry.index() > getLastIndex()) {
            checkDurableOnMajority(nodeId, entry, quorum);
            if (entry.index() > leaderCommitIndex && leaderByTerm.getOrDefault(entry.term(), nodeId) != nodeId) {
                coverage.count(RareState.FOLLOWER_COMMITTED_BEFORE_LEADER);
            }
            applyEntry(entry);
            return;
        }
        LogEntry expected = entries.get((int) entry.index() - 1);
        if (expected.term() != entry.term()
                || expected.kind() != entry.kind()
                || !Arrays.equals(expected.data(), entry.data())) {
            throw new Violation(
                    "log-agreement",
                    "node=%d committed %s in shard=%d; expected %s".formatted(nodeId, entry, shard, expected));
        }
    }

    private void recordState() {
        stateHashes.addLong(state.getStateHash());
        endOffsets.addLong(state.getEndOffset());
        keyCounts.addLong(state.getKeys().getCount());
        if (state.getFormatVersion() >= ReplicatedFormat.V3) {
            firstFormat3Index = Math.min(firstFormat3Index, getLastIndex());
        }
    }

    /** Follows the definition of joint consensus, and so checks the shortcut of {@link Membership#isQuorum}. */
    private static boolean isHeldByQuorum(Membership membership, BitSet holders) {
        List<Integer> voters = membership.voters();
        List<Integer> omittedIds =
                membership.isSwapping() ? voters.subList(voters.size() - 2, voters.size()) : List.of(NodeInfo.NO_NODE);
        return omittedIds.stream().allMatch(omittedId -> {
            List<Integer> counted = voters.stream()
                    .filter(voterId -> !omittedId.equals(voterId))
                    .toList();
            return 2 * counted.stream().filter(holders::get).count() > counted.size();
        });
    }

    private void checkDurableOnMajority(int nodeId, LogEntry entry, Membership quorum) {
        Map<Long, BitSet> holdersByTerm = Objects.requireNonNullElse(durableHolders.remove(entry.index()), Map.of());
        List<Long> majorityTerms = holdersByTerm.keySet().stream()
                .filter(term -> isHeldByQuorum(quorum, holdersByTerm.get(term)))
                .toList();
        if (!majorityTerms.contains(entry.term())) {
            throw new Violation(
                    "fsynced-on-majority",
                    "node=%d committed %s in shard=%d with voters=%s; the holders by term are %s"
                            .formatted(nodeId, entry, shard, quorum.voters(), holdersByTerm));
        }
        if (majorityTerms.size() > 1) {
            coverage.count(RareState.MAJORITY_HELD_TAIL_TRUNCATED);
        }
    }

    private void applyEntry(LogEntry entry) {
        entries.add(entry);
        boolean hadMessages = state.hasMessages();
        int formatVersion = state.getFormatVersion();
        int machineVersion = state.getMachineVersion();
        AppliedEntry applied = state.apply(entry, null);
        if (state.hasMessages() && !hadMessages) {
            excuseTrimmedTransfers();
            history.getLedger().refuseClientCreditsFrom(findUpgradeOffset(applied));
        }
        history.addEntry(applied, machineVersion);
        fences.addEntry(applied);
        keyExpiries.addEntry(applied, formatVersion);
        recordState();
        if (state.getFormatVersion() == ReplicatedFormat.V1) {
            Release.checkV1Entry(shard, entry);
        }
        CommandCursor commands = new CommandCursor(entry);
        if (commands.next() && commands.getTimestampMillis() != state.getTimestampMillis()) {
            throw new Violation(
                    "timestamp-agreement",
                    "reads of shard=%d show timestampMillis=%d at index=%d, but apply saw %d"
                            .formatted(
                                    shard, commands.getTimestampMillis(), entry.index(), state.getTimestampMillis()));
        }
        if (entry.kind() == LogEntry.Kind.MEMBERSHIP) {
            membership = Membership.decode(entry.data());
        }
    }

    /** Returns the end offset at the command of {@code applied} that raises the format. */
    private static long findUpgradeOffset(AppliedEntry applied) {
        CommandCursor command = new CommandCursor(applied.entry());
        do {
            command.next();
        } while (command.getType() != CommandType.RAISE_VERSION.getId());
        for (AppliedRecordCursor records = new AppliedRecordCursor(applied); records.next(); ) {
            if (records.getBatch().getKeyIndex() > command.getBodyIndex()) {
                return records.getOffset();
            }
        }
        return applied.getEndOffset();
    }
}
