package io.fencelog.protocol.codec;

import io.fencelog.protocol.HashVote;
import io.fencelog.protocol.PeerMessage;
import io.fencelog.protocol.StateDigest;
import io.fencelog.protocol.codec.sbe.HashReportDecoder;
import io.fencelog.protocol.codec.sbe.HashReportEncoder;
import java.util.SortedMap;
import java.util.TreeMap;

/** Maps a {@link PeerMessage.HashReport} to its SBE message. */
final class HashReportCodec {
    private HashReportCodec() {}

    static void encode(PeerMessage.HashReport report, MessageOutput output) {
        HashReportEncoder.DigestsEncoder group = output.begin(new HashReportEncoder())
                .digestsCount(report.votesByShard().size());
        report.votesByShard()
                .forEach((shard, vote) -> group.next()
                        .shard(shard)
                        .entryIndex(vote.digest().index())
                        .term(vote.digest().term())
                        .entryChecksum(vote.digest().entryChecksum())
                        .stateHash(vote.digest().stateHash())
                        .copied(MessageOutput.toFlag(vote.copied()))
                        .confirmed(MessageOutput.toFlag(vote.confirmed()))
                        .replayMismatch(MessageOutput.toFlag(vote.replayMismatch()))
                        .outvoted(MessageOutput.toFlag(vote.outvoted())));
    }

    static PeerMessage.HashReport decode(MessageInput input) {
        HashReportDecoder.DigestsDecoder group =
                input.begin(new HashReportDecoder()).digests();
        MessageInput.checkBlockLength(group.actingBlockLength(), HashReportDecoder.DigestsDecoder.sbeBlockLength());
        SortedMap<Integer, HashVote> votesByShard = new TreeMap<>();
        while (group.hasNext()) {
            group.next();
            StateDigest digest =
                    new StateDigest(group.entryIndex(), group.term(), group.entryChecksum(), group.stateHash());
            votesByShard.put(
                    group.shard(),
                    new HashVote(
                            digest,
                            group.copied() != 0,
                            group.confirmed() != 0,
                            group.replayMismatch() != 0,
                            group.outvoted() != 0));
        }
        return new PeerMessage.HashReport(votesByShard);
    }
}
