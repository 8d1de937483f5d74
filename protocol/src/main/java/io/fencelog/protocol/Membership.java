package io.fencelog.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The replicas of one shard. A replica uses the last membership in its log, committed or not.
 *
 * @param metadataVersion the version of the placement that this membership moves toward; a leader with older metadata
 *     changes nothing
 * @param isSwapping whether the last voter replaces the one before it, in an odd number of voters. The others are the common voters
 */
public record Membership(long metadataVersion, List<Integer> voters, List<Integer> learners, boolean isSwapping) {
    /** A bit of the encoded voter count, from {@link ReplicatedFormat#V5} on. */
    private static final int SWAP_FLAG = 1 << 30;

    /** The membership of a replica with an empty log. */
    public static final Membership EMPTY = new Membership(0, List.of(), List.of());

    public Membership {
        voters = List.copyOf(voters);
        learners = List.copyOf(learners);
    }

    public Membership(long metadataVersion, List<Integer> voters, List<Integer> learners) {
        this(metadataVersion, voters, learners, false);
    }

    /** Returns the membership that starts a generation, in which the other {@code memberIds} are learners. */
    public static Membership ofSoleVoter(long metadataVersion, int voterId, List<Integer> memberIds) {
        return new Membership(
                metadataVersion,
                List.of(voterId),
                memberIds.stream().filter(nodeId -> nodeId != voterId).toList());
    }

    /** Reverses {@link #encode}. */
    public static Membership decode(byte[] data) {
        ByteBuffer input = LittleEndian.wrap(data);
        long metadataVersion = input.getLong();
        int flaggedCount = input.getInt();
        int voterCount = flaggedCount & ~SWAP_FLAG;
        List<Integer> members = new ArrayList<>();
        while (input.hasRemaining()) {
            members.add(input.getInt());
        }
        return new Membership(
                metadataVersion,
                members.subList(0, voterCount),
                members.subList(voterCount, members.size()),
                flaggedCount != voterCount);
    }

    /** Returns int64 metadataVersion, int32 voterCount and an int32 per voter and learner, little-endian. */
    public byte[] encode() {
        List<Integer> members = getMembers();
        byte[] data = new byte[Long.BYTES + Integer.BYTES * (1 + members.size())];
        ByteBuffer output =
                LittleEndian.wrap(data).putLong(metadataVersion).putInt(voters.size() | (isSwapping ? SWAP_FLAG : 0));
        members.forEach(output::putInt);
        return data;
    }

    /** Returns the voters, then the learners. */
    public List<Integer> getMembers() {
        return learners.isEmpty()
                ? voters
                : Stream.concat(voters.stream(), learners.stream()).toList();
    }

    public int getMajority() {
        return voters.size() / 2 + 1;
    }

    /** Returns the same members, of which only a majority is a quorum. Clients get this form. */
    public Membership withoutSwap() {
        return new Membership(metadataVersion, voters, learners);
    }

    /**
     * Returns whether the voters that pass {@code isIncluded} can elect a leader and commit. In a swap, those are a majority of both the
     * old and the new voters (Raft section 6): any majority of all, or one fewer of the common voters. So two zones of three remain a quorum.
     */
    public boolean isQuorum(IntPredicate isIncluded) {
        int count = 0;
        for (int index = 0; index < voters.size(); index++) {
            count += isIncluded.test(voters.get(index)) ? 1 : 0;
            if (isSwapping && index < voters.size() - 2 && count == getMajority() - 1) {
                return true;
            }
        }
        return count >= getMajority();
    }

    /** Returns the highest value that a {@linkplain #isQuorum quorum} has reached. Takes one value per voter, in their order, and sorts them. */
    public long selectQuorumValue(long[] values) {
        long commonValue = Long.MIN_VALUE;
        if (isSwapping) {
            int commonCount = values.length - 2;
            Arrays.sort(values, 0, commonCount);
            commonValue = values[commonCount - (getMajority() - 1)];
        }
        Arrays.sort(values);
        return Math.max(commonValue, values[values.length - getMajority()]);
    }
}
