package io.fencelog.protocol.codec;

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
                .digestsCount(report.digestsByShard().size());
        report.digestsByShard()
                .forEach((shard, digest) -> group.next()
                        .shard(shard)
                        .entryIndex(digest.index())
                        .term(digest.term())
                        .stateHash(digest.stateHash()));
    }

    static PeerMessage.HashReport decode(MessageInput input) {
        HashReportDecoder.DigestsDecoder group =
                input.begin(new HashReportDecoder()).digests();
        MessageInput.checkBlockLength(group.actingBlockLength(), HashReportDecoder.DigestsDecoder.sbeBlockLength());
        SortedMap<Integer, StateDigest> digestsByShard = new TreeMap<>();
        while (group.hasNext()) {
            group.next();
            digestsByShard.put(group.shard(), new StateDigest(group.entryIndex(), group.term(), group.stateHash()));
        }
        return new PeerMessage.HashReport(digestsByShard);
    }
}
