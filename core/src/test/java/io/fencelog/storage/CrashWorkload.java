package io.fencelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.SessionId;
import io.fencelog.raft.DiskTrust;
import io.fencelog.raft.HardState;
import io.fencelog.storage.disk.MemoryDisk;
import io.fencelog.storage.file.StorageOptions;
import io.fencelog.storage.segment.HistoryGap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/** Applies random operations to a storage and to a {@link StorageModel}, and compares them after every crash. */
final class CrashWorkload {
    private static final int SHARD_COUNT = 3;
    private static final int EXECUTOR_COUNT = 5;

    private final StorageFixture fixture;
    private final RandomGenerator random;
    private final StorageModel model = new StorageModel();
    private final Map<Integer, Integer> appliedIndexes = new TreeMap<>();
    private long term = 1;
    private int stalledExecutor = -1;

    private int crashCount;

    CrashWorkload(long seed, StorageOptions options, IntPredicate crashPoints) {
        fixture = new StorageFixture(new MemoryDisk(), seed);
        fixture.options = options;
        random = fixture.random;
        fixture.crashBefore(crashPoints);
    }

    /** Returns the number of injected crashes. One more crash and comparison end the run. */
    int runSteps(int stepCount) throws IOException {
        restart();
        for (int step = 0; step < stepCount; step++) {
            try {
                runOperation();
                runBackgroundTasks();
            } catch (StorageFixture.CrashError e) {
                crashCount++;
                restart();
            }
        }
        restart();
        return crashCount;
    }

    private void restart() throws IOException {
        long durableWriteId = fixture.storage == null ? 0 : fixture.storage.getDurableWriteId();
        while (true) {
            if (random.nextInt(3) == 0) {
                fixture.disk.killProcess();
            } else {
                fixture.disk.crash(random);
            }
            try {
                fixture.open();
                assertThat(DirectoryInspector.inspectDirectory(fixture.disk).shards())
                        .flatMap(shard -> shard.history().damage())
                        .isEmpty();
                compareLogs(durableWriteId);
                model.getCurrent().replicas().forEach(this::compareHistory);
                return;
            } catch (StorageFixture.CrashError e) {
                crashCount++;
            }
        }
    }

    private void compareLogs(long durableWriteId) throws IOException {
        Map<Integer, StorageFixture.Recovered> recovered = new TreeMap<>();
        for (int shard : fixture.storage.getShards().keySet()) {
            recovered.put(shard, fixture.recoverShard(shard));
            appliedIndexes.put(shard, (int) recovered.get(shard).appliedIndex());
        }
        byte[] nodeValue = fixture.storage.getNodeValue(NodeValue.DISK_PROBE);
        assertThat(nodeValue).isEqualTo(TestEntries.createBytes(nodeValue.length, nodeValue.length));
        model.rollBackTo(recovered, nodeValue.length, durableWriteId);
    }

    /** Every untrimmed record is readable, unless an installed snapshot skipped it and a gap says so. */
    private void compareHistory(int shard, StorageModel.Replica replica) {
        ShardStore store = getStore(shard);
        StorageModel.Decisions decisions = replica.decisions();
        store.setTrimOffset(decisions.trimOffset);
        long offset = decisions.trimOffset;
        while (offset < TestEntries.getEndOffset(appliedIndexes.get(shard))) {
            List<HistoryGap> gaps = store.getGaps();
            List<AppliedEntry> entries = fixture.readFrom(store, offset);
            for (AppliedEntry applied : entries) {
                int index = (int) applied.entry().index();
                assertThat(offset).isBetween(applied.firstOffset(), applied.getEndOffset() - 1);
                assertThat(TestEntries.describeApplied(applied))
                        .isEqualTo(TestEntries.describeApplied(createCommitted(decisions, index)));
                offset = applied.getEndOffset();
            }
            if (entries.isEmpty()) {
                long missingOffset = offset;
                HistoryGap gap = gaps.stream()
                        .filter(candidate -> candidate.endOffset() > missingOffset)
                        .findFirst()
                        .orElseThrow();
                assertThat(gap.fromOffset()).isLessThanOrEqualTo(offset);
                assertThat(gap.toIndex()).isLessThanOrEqualTo(decisions.installedIndex);
                offset = gap.endOffset();
            } else {
                compareSequenceLookup(store, entries.get(random.nextInt(entries.size())));
            }
        }
    }

    private void compareSequenceLookup(ShardStore store, AppliedEntry expected) {
        SessionId session = TestEntries.getSession(expected.entry().index());
        List<AppliedEntry> found =
                fixture.awaitResult(callback -> store.readBySequence(session, expected.getEndOffset(), 1, callback));
        assertThat(found).map(TestEntries::describeApplied).isEqualTo(List.of(TestEntries.describeApplied(expected)));
    }

    private void runOperation() throws IOException {
        int shard = random.nextInt(SHARD_COUNT) - 1;
        StorageModel.Replica replica = getReplica(shard);
        int choice = random.nextInt(200);
        if (replica == null) {
            fixture.storage.createShard(shard);
            appliedIndexes.put(shard, 0);
            model.recordReplica(
                    StorageModel.UNKNOWN_WRITE_ID,
                    shard,
                    new StorageModel.Replica(HardState.EMPTY, List.of(), new StorageModel.Decisions()));
        } else if (choice < 70) {
            for (int count = random.nextInt(1, 6); count > 0; count--) {
                appendEntry(shard, getReplica(shard).terms().size() + 1, term);
            }
        } else if (choice < 80) {
            appendEntry(
                    shard,
                    random.nextInt(
                            appliedIndexes.get(shard) + 1, replica.terms().size() + 2),
                    ++term);
        } else if (choice < 130) {
            applyEntries(shard, random.nextInt(1, 9));
        } else if (choice < 145) {
            HardState state = new HardState(++term, random.nextInt(5), DiskTrust.INTACT);
            model.recordReplica(
                    getStore(shard).saveHardState(state),
                    shard,
                    new StorageModel.Replica(state, replica.terms(), replica.decisions()));
        } else if (choice < 153) {
            int length = random.nextInt(6000);
            model.recordNodeValue(
                    fixture.storage.putNodeValue(NodeValue.DISK_PROBE, TestEntries.createBytes(length, length)),
                    length);
        } else if (choice < 165) {
            saveSnapshot(shard, replica.decisions());
        } else if (choice < 173) {
            long offset = random.nextLong(TestEntries.getEndOffset(appliedIndexes.get(shard)) + 1);
            replica.decisions().trimOffset = Math.max(replica.decisions().trimOffset, offset);
            getStore(shard).setTrimOffset(offset);
        } else if (choice < 177) {
            installSnapshot(shard, replica);
        } else if (choice < 191) {
            importHistory(shard, replica.decisions());
        } else if (choice < 195) {
            compareHistory(shard, replica);
        } else if (choice < 199) {
            fixture.disk.setCapacityBytes(
                    random.nextInt(3) > 0 ? Long.MAX_VALUE : fixture.disk.getUsedBytes() + random.nextInt(9000));
        } else {
            fixture.storage.deleteShard(shard);
            model.recordReplica(StorageModel.UNKNOWN_WRITE_ID, shard, null);
        }
    }

    /** Stalls one executor at times, so that the others get far ahead of it. */
    private void runBackgroundTasks() {
        if (random.nextInt(20) == 0) {
            stalledExecutor = random.nextInt(2 * EXECUTOR_COUNT);
        }
        if (random.nextBoolean()) {
            fixture.tick(random.nextInt(50) == 0 ? 31_000 : random.nextInt(150));
        }
        for (int count = random.nextInt(60); count > 0; count--) {
            int executor = random.nextInt(EXECUTOR_COUNT);
            if (executor != stalledExecutor) {
                fixture.runTask(executor);
            }
        }
    }

    private void appendEntry(int shard, int index, long entryTerm) {
        StorageModel.Replica replica = getReplica(shard);
        List<Long> terms = new ArrayList<>(replica.terms().subList(0, index - 1));
        terms.add(entryTerm);
        long writeId = getStore(shard)
                .appendEntry(TestEntries.createApplied(index, entryTerm).entry());
        model.recordReplica(writeId, shard, new StorageModel.Replica(replica.hardState(), terms, replica.decisions()));
    }

    private void applyEntries(int shard, int count) {
        StorageModel.Decisions decisions = getReplica(shard).decisions();
        int firstIndex = appliedIndexes.get(shard) + 1;
        for (int index = firstIndex;
                index < firstIndex + count && index <= getReplica(shard).terms().size();
                index++) {
            long storedTerm = getReplica(shard).terms().get(index - 1);
            if (index > decisions.committedTerms.size()) {
                decisions.committedTerms.add(storedTerm);
            } else if (decisions.committedTerms.get(index - 1) != storedTerm) {
                appendEntry(shard, index, decisions.committedTerms.get(index - 1));
            }
            getStore(shard).appendApplied(createCommitted(decisions, index));
            appliedIndexes.put(shard, index);
        }
    }

    private void saveSnapshot(int shard, StorageModel.Decisions decisions) {
        int index = appliedIndexes.get(shard);
        if (index > 0) {
            StorageFixture.startSnapshot(getStore(shard), index, decisions.committedTerms.get(index - 1), () -> {});
        }
    }

    private void installSnapshot(int shard, StorageModel.Replica replica) throws IOException {
        StorageModel.Decisions decisions = replica.decisions();
        int index = appliedIndexes.get(shard) + random.nextInt(1, 30);
        term++;
        while (decisions.committedTerms.size() < index) {
            decisions.committedTerms.add(term);
        }
        StorageFixture donor = new StorageFixture(new MemoryDisk(), 0);
        ShardStore source = createDonorStore(donor, shard, decisions);
        donor.awaitCallback(callback ->
                StorageFixture.startSnapshot(source, index, decisions.committedTerms.get(index - 1), callback));
        if (fixture.receiveSnapshot(getStore(shard), donor.readSnapshotFile(source))) {
            decisions.installedIndex = Math.max(decisions.installedIndex, index);
            List<Long> terms = List.copyOf(decisions.committedTerms.subList(0, index));
            model.recordReplica(
                    getStore(shard).installReceivedSnapshot(),
                    shard,
                    new StorageModel.Replica(replica.hardState(), terms, decisions));
            appliedIndexes.put(shard, index);
        }
    }

    private void importHistory(int shard, StorageModel.Decisions decisions) throws IOException {
        List<HistoryGap> gaps = getStore(shard).getGaps();
        if (!gaps.isEmpty()) {
            StorageFixture donor = new StorageFixture(new MemoryDisk(), 0);
            ShardStore source = createDonorStore(donor, shard, decisions);
            donor.runMillis(10L * random.nextInt(3));
            getStore(shard).importHistory(donor.exportGap(source, gaps.get(random.nextInt(gaps.size()))), () -> {});
        }
    }

    private static ShardStore createDonorStore(StorageFixture donor, int shard, StorageModel.Decisions decisions)
            throws IOException {
        donor.open();
        ShardStore store = donor.storage.createShard(shard);
        for (int index = 1; index <= decisions.committedTerms.size(); index++) {
            store.appendApplied(createCommitted(decisions, index));
        }
        return store;
    }

    private static AppliedEntry createCommitted(StorageModel.Decisions decisions, int index) {
        return TestEntries.createApplied(index, decisions.committedTerms.get(index - 1));
    }

    private StorageModel.Replica getReplica(int shard) {
        return model.getCurrent().replicas().get(shard);
    }

    private ShardStore getStore(int shard) {
        return fixture.storage.getShards().get(shard);
    }
}
