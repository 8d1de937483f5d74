package io.fencelog.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The replicas of one shard. A replica uses the last membership in its log, committed or not.
 *
 * @param metadataVersion the version of the placement that this membership moves toward; a leader with older metadata
 *     changes nothing
 */
public record Membership(long metadataVersion, List<Integer> voters, List<Integer> learners) {
    /** The membership of a replica with an empty log. */
    public static final Membership EMPTY = new Membership(0, List.of(), List.of());

    public Membership {
        voters = List.copyOf(voters);
        learners = List.copyOf(learners);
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
        int voterCount = input.getInt();
        List<Integer> members = new ArrayList<>();
        while (input.hasRemaining()) {
            members.add(input.getInt());
        }
        return new Membership(
                metadataVersion, members.subList(0, voterCount), members.subList(voterCount, members.size()));
    }

    /** Returns int64 metadataVersion, int32 voterCount and an int32 per voter and learner, little-endian. */
    public byte[] encode() {
        List<Integer> members = getMembers();
        byte[] data = new byte[Long.BYTES + Integer.BYTES * (1 + members.size())];
        ByteBuffer output = LittleEndian.wrap(data).putLong(metadataVersion).putInt(voters.size());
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
}
