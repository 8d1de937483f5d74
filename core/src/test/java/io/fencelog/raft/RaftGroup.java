package io.fencelog.raft;

import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Membership;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.TrafficClass;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One shard's Raft instances, with messages, disks and time under the test's control. */
final class RaftGroup {
    private static final int TICK_MILLIS = 5;

    private final SortedMap<Integer, Member> members = new TreeMap<>();
    private final Queue<Envelope> network = new ArrayDeque<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Integer> nodeIds;
    private Predicate<Envelope> filter = envelope -> true;
    private int candidateId;
    private long nowMillis;

    record Envelope(int senderId, int receiverId, RaftMessage message) {}

    RaftGroup(int size) {
        nodeIds = IntStream.rangeClosed(1, size).boxed().toList();
        for (int nodeId : nodeIds) {
            Member member = new Member(nodeId);
            Raft.bootstrap(member, new Membership(1, nodeIds, List.of()), List.of());
            member.durableCount = member.writes.size();
            member.restart();
            members.put(nodeId, member);
        }
        run(200);
    }

    Member get(int nodeId) {
        return members.get(nodeId);
    }

    /** Delivers only the messages between the given nodes from now on. */
    void connectOnly(Integer... connectedIds) {
        List<Integer> connected = List.of(connectedIds);
        filter = envelope -> connected.contains(envelope.senderId()) && connected.contains(envelope.receiverId());
    }

    void dropAlso(Predicate<Envelope> dropped) {
        filter = filter.and(dropped.negate());
    }

    /** Lets only {@code nodeId} campaign for three seconds, and returns whether it leads afterwards. */
    boolean tryElect(int nodeId) {
        candidateId = nodeId;
        run(3000);
        candidateId = 0;
        return get(nodeId).raft.getLeader() != null;
    }

    long propose(int leaderId) {
        long index = get(leaderId).raft.getLeader().propose(new byte[8]);
        run(50);
        return index;
    }

    void run(long millis) {
        for (long endMillis = nowMillis + millis; nowMillis < endMillis; nowMillis += TICK_MILLIS) {
            members.values().forEach(Member::tick);
            do {
                for (Envelope envelope = network.poll(); envelope != null; envelope = network.poll()) {
                    if (filter.test(envelope)) {
                        get(envelope.receiverId()).raft.onMessage(envelope.senderId(), envelope.message());
                    }
                }
                members.values().forEach(Member::flush);
            } while (!network.isEmpty());
        }
    }

    /** A replica with its disk, which is the list of its writes. */
    final class Member implements RaftStore, RaftOwner, Peers {
        final List<Object> writes = new ArrayList<>();
        final List<Long> forkIndexes = new ArrayList<>();
        Raft raft;
        int durableCount;
        boolean diskHung;
        boolean readingWal;
        private final int nodeId;

        Member(int nodeId) {
            this.nodeId = nodeId;
        }

        /** Starts again from the first {@code durableCount} writes. */
        void restart() {
            writes.subList(durableCount, writes.size()).clear();
            HardState hardState = HardState.EMPTY;
            List<LogEntry> entries = new ArrayList<>();
            for (Object write : writes) {
                if (write instanceof LogEntry entry) {
                    entries.subList((int) entry.index() - 1, entries.size()).clear();
                    entries.add(entry);
                } else {
                    hardState = (HardState) write;
                }
            }
            RaftLog log = new RaftLog(this);
            entries.forEach(entry -> log.restore(entry, false));
            RaftContext context = new RaftContext(nodeId, () -> nowMillis, random, this, 150, 500, 4096, 1, 1 << 20);
            raft = new Raft(0, random.nextLong(), context, this, this, log, hardState);
        }

        long getCommitIndex() {
            return raft.getLog().getCommitIndex();
        }

        private void tick() {
            raft.tick();
            for (Member peer : members.values()) {
                if (raft.getLeader() != null && peer != this && filter.test(new Envelope(nodeId, peer.nodeId, null))) {
                    peer.raft.onLeaderHeartbeat(nodeId, raft.getTerm());
                }
            }
        }

        private void flush() {
            durableCount = diskHung ? durableCount : writes.size();
            raft.flush(durableCount);
        }

        @Override
        public long appendLastEntry(EntryChunk chunk) {
            LogEntry entry = chunk.getSlice(chunk.getLastIndex()).detachData();
            writes.add(entry);
            return writes.size();
        }

        @Override
        public long saveHardState(HardState state) {
            writes.add(state);
            return writes.size();
        }

        @Override
        public void send(int receiverId, RaftMessage message) {
            network.add(new Envelope(nodeId, receiverId, message));
        }

        @Override
        public long getElectionDelayMillis() {
            return nodeId == candidateId ? 0 : Integer.MAX_VALUE;
        }

        @Override
        public List<Integer> getPlacement() {
            return nodeIds;
        }

        @Override
        public void fetchSnapshot(int donorId, boolean urgent) {
            throw new AssertionError("no entry is evicted in these tests");
        }

        @Override
        public boolean isReceivingSnapshot() {
            return false;
        }

        @Override
        public long getTrimIndex() {
            return 0;
        }

        @Override
        public boolean prepareSnapshot(long index) {
            throw new AssertionError("no entry is trimmed, but index=" + index + " was requested");
        }

        @Override
        public boolean isOutOfSpace(int peerId) {
            return false;
        }

        @Override
        public void readAppliedEntries(long previousIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
            throw new AssertionError("no entry is evicted, but previousIndex=" + previousIndex + " was read");
        }

        @Override
        public boolean isLogReplacingSnapshot(long previousIndex) {
            return false;
        }

        @Override
        public long getAppliedIndex() {
            return getCommitIndex();
        }

        @Override
        public boolean isLogCheaperThanSnapshot(long previousIndex) {
            throw new AssertionError("no entry is evicted, but previousIndex=" + previousIndex + " was estimated");
        }

        @Override
        public long findTermEndIndex(long term) {
            throw new AssertionError("no entry is evicted, but term=" + term + " was searched");
        }

        @Override
        public boolean verifyDonor(int donorId) {
            return raft.getLog().getBaseIndex() == 0;
        }

        @Override
        public boolean trySaveForkedEntries(long fromIndex) {
            forkIndexes.add(fromIndex);
            return false;
        }

        @Override
        public boolean isStateDisputed() {
            return false;
        }

        @Override
        public boolean isHistoryComplete() {
            return true;
        }

        @Override
        public void onTruncated(long entryCount) {}

        @Override
        public void onRecovered(boolean rejoined) {}

        @Override
        public boolean isConnectionCongested(int peerId, TrafficClass trafficClass) {
            return false;
        }

        @Override
        public boolean isCongested(int peerId) {
            return false;
        }

        @Override
        public boolean isConnectionReceiving(int nodeId, TrafficClass trafficClass) {
            return false;
        }

        @Override
        public long getSilenceMillis(int peerId) {
            return 0;
        }

        @Override
        public long getDiskStallMillis() {
            return 0;
        }

        @Override
        public long getFailureTimeoutMillis(int peerId) {
            return 150;
        }

        @Override
        public long getRoundTripMillis(int nodeId) {
            return 0;
        }

        @Override
        public double getMinRoundTripMillis(int nodeId) {
            return 0;
        }

        @Override
        public double getBaseRoundTripMillis(int nodeId) {
            return 0;
        }

        @Override
        public long getObservedDiskPosition(int peerId) {
            return 0;
        }

        @Override
        public boolean isReadingWal(int peerId) {
            return get(peerId).readingWal;
        }

        @Override
        public boolean isAlive(int peerId) {
            return true;
        }
    }
}
