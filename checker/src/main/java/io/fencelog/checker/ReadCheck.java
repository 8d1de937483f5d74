package io.fencelog.checker;

import io.fencelog.checker.history.Event;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.IntPredicate;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/**
 * Checks that the balance reads of one shard are linearizable. The log fixes the order of writes, so a read only needs
 * a position: the end offset of the state that it saw. Reads are taken in order of invocation, and each gets the lowest
 * position that has its balance and follows everything that completed before it. The lowest position constrains later
 * reads least, so this finds a linearization whenever one exists.
 *
 * <p>The offsets of trimmed credits are unknown, so a read before the retained log may include any part of their sum.
 */
final class ReadCheck {
    private final ObservedLog log;
    private final List<Event.Read> reads;
    private final Long2ObjectHashMap<Versions> versionsByAccount = new Long2ObjectHashMap<>();

    /** By account, the sum of its trimmed credits. */
    private final Long2LongHashMap trimmedAmounts = new Long2LongHashMap(LedgerModel.UNKNOWN);

    private final boolean hasTrimmedCredits;

    /** Must be created before {@code model} replays the log. */
    ReadCheck(ObservedLog log, List<Event.Read> reads, LedgerModel model) {
        this.log = log;
        this.reads = reads;
        hasTrimmedCredits = model.hasTrimmedCredits();
        reads.sort(Comparator.comparingLong(Event.Read::invokeMicros));
        for (Event.Read read : reads) {
            long balance = model.getBalance(read.account());
            if (balance != LedgerModel.UNKNOWN && !versionsByAccount.containsKey(read.account())) {
                versionsByAccount.put(read.account(), new Versions(new LongArrayList(), new LongArrayList()));
                addVersion(read.account(), log.getStartOffset() - 1, balance);
            }
        }
    }

    /** Notes the balance that the record at {@code offset} left. */
    void addVersion(long account, long offset, long balance) {
        Versions versions = versionsByAccount.get(account);
        if (versions != null) {
            versions.positions.addLong(offset + 1);
            versions.balances.addLong(balance);
        }
    }

    void setTrimmedAmount(long account, long amount) {
        if (amount != LedgerModel.UNKNOWN && versionsByAccount.containsKey(account)) {
            trimmedAmounts.put(account, amount);
        }
    }

    void checkReads(Violations violations) {
        long[] earliestSettledMicros = computeEarliestSettledMicros();
        long[] latestInvokeMicros = computeLatestInvokeMicros();
        Queue<PositionedRead> inFlight =
                new PriorityQueue<>(Comparator.comparingLong(entry -> entry.read.completeMicros()));
        long lowestPosition = log.getStartOffset();
        Object predecessor = log.getStart();
        for (Event.Read read : reads) {
            Versions versions = versionsByAccount.get(read.account());
            long trimmedAmount = hasTrimmedCredits ? trimmedAmounts.get(read.account()) : 0;
            if (versions == null || trimmedAmount == LedgerModel.UNKNOWN) {
                continue;
            }
            while (!inFlight.isEmpty() && inFlight.element().read.completeMicros() < read.invokeMicros()) {
                PositionedRead completed = inFlight.remove();
                if (completed.position > lowestPosition) {
                    lowestPosition = completed.position;
                    predecessor = completed.read;
                }
            }
            long settledPosition = log.getStartOffset()
                    + findFirstIndex(
                            earliestSettledMicros.length, index -> earliestSettledMicros[index] >= read.invokeMicros());
            if (settledPosition > lowestPosition) {
                lowestPosition = settledPosition;
                predecessor = Objects.requireNonNull(log.findRequest(settledPosition - 1));
            }
            long highestPosition = log.getStartOffset()
                    + findFirstIndex(
                            latestInvokeMicros.length, index -> latestInvokeMicros[index] > read.completeMicros());
            long position = versions.findPosition(
                    read.balance(), trimmedAmount, log.getEnd().retainedOffset(), lowestPosition, highestPosition);
            if (position >= 0) {
                inFlight.add(new PositionedRead(read, position));
            } else {
                violations.add(
                        Promise.LINEARIZABLE_READ,
                        "a read matches no state from endOffset=%d (balance=%d) to endOffset=%d"
                                .formatted(
                                        lowestPosition,
                                        versions.balances.getLong(versions.findIndex(lowestPosition)),
                                        highestPosition),
                        predecessor,
                        read);
            }
        }
    }

    /** Returns, for each offset, the earliest time at which it or a later offset was acknowledged. */
    private long[] computeEarliestSettledMicros() {
        long[] times = new long[(int) (log.getEndOffset() - log.getStartOffset())];
        long earliest = RequestState.NO_TIME;
        for (int index = times.length - 1; index >= 0; index--) {
            RequestState request = log.findRequest(log.getStartOffset() + index);
            earliest = request == null ? earliest : Math.min(earliest, request.settledMicros);
            times[index] = earliest;
        }
        return times;
    }

    /** Returns, for each offset, the latest time at which it or an earlier offset was sent. */
    private long[] computeLatestInvokeMicros() {
        long[] times = new long[(int) (log.getEndOffset() - log.getStartOffset())];
        long latest = 0;
        for (int index = 0; index < times.length; index++) {
            RequestState request = log.findRequest(log.getStartOffset() + index);
            latest = request == null || !request.written ? latest : Math.max(latest, request.invokeMicros);
            times[index] = latest;
        }
        return times;
    }

    /** Returns the first index for which a monotonic predicate holds, or {@code length}. */
    private static int findFirstIndex(int length, IntPredicate predicate) {
        int low = 0;
        int high = length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (predicate.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private record PositionedRead(Event.Read read, long position) {}

    /** The balances of one account, each with the position from which it holds. */
    private record Versions(LongArrayList positions, LongArrayList balances) {
        int findIndex(long position) {
            return findFirstIndex(positions.size(), index -> positions.getLong(index) > position) - 1;
        }

        /** Returns the lowest position in the inclusive range at which the account can have {@code balance}, or -1. */
        long findPosition(
                long balance, long trimmedAmount, long retainedOffset, long lowestPosition, long highestPosition) {
            for (int index = findIndex(lowestPosition);
                    index < positions.size() && positions.getLong(index) <= highestPosition;
                    index++) {
                long position = Math.max(lowestPosition, positions.getLong(index));
                long creditedAmount = balance - balances.getLong(index);
                if (creditedAmount >= (position < retainedOffset ? 0 : trimmedAmount)
                        && creditedAmount <= trimmedAmount) {
                    return position;
                }
            }
            return -1;
        }
    }
}
