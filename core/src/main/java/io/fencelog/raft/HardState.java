package io.fencelog.raft;

import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.NodeInfo;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a replica stores besides its log.
 *
 * @param votedFor {@link NodeInfo#NO_NODE} before it votes in {@code term}
 */
public record HardState(long term, int votedFor, DiskTrust trust, List<LateSuffix> lateSuffixes) {
    /** The state of a replica with no stored data. */
    public static final HardState EMPTY = new HardState(0, NodeInfo.NO_NODE, DiskTrust.LOST);

    /** The replica stored the entries of {@code term} from {@code firstIndex} on in a later term, so their leader never counted it. */
    public record LateSuffix(long term, long firstIndex) {
        /** The {@code firstIndex} of a term of which any entry may be late. */
        static final long UNKNOWN_INDEX = 0;
    }

    public HardState(long term, int votedFor, DiskTrust trust) {
        this(term, votedFor, trust, List.of());
    }

    public HardState withVote(long newTerm, int candidateId) {
        return new HardState(newTerm, candidateId, trust, lateSuffixes);
    }

    public HardState withTrust(DiskTrust newTrust) {
        return new HardState(term, votedFor, newTrust, lateSuffixes);
    }

    /** For a {@code tail} that a release without such marks stored: any entry of an earlier term may have arrived late. */
    public HardState withEarlierTermsLate(List<LogEntry> tail) {
        Stream<LateSuffix> added = tail.stream()
                .filter(entry -> entry.term() < term)
                .map(entry -> new LateSuffix(entry.term(), LateSuffix.UNKNOWN_INDEX));
        return new HardState(
                term,
                votedFor,
                trust,
                Stream.concat(lateSuffixes.stream(), added).distinct().toList());
    }

    /** Also removes the suffixes before {@code committedTerm}, whose entries are committed or replaced. */
    HardState withLateSuffix(LateSuffix added, long committedTerm) {
        Stream<LateSuffix> retained = lateSuffixes.stream().filter(suffix -> suffix.term() >= committedTerm);
        return new HardState(
                term, votedFor, trust, Stream.concat(retained, Stream.of(added)).toList());
    }

    /** Returns {@link Long#MAX_VALUE} if {@code entryTerm} has no {@link LateSuffix}. */
    long findFirstLateIndex(long entryTerm) {
        return lateSuffixes.stream()
                .filter(suffix -> suffix.term() == entryTerm)
                .mapToLong(LateSuffix::firstIndex)
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
