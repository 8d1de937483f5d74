package io.fencelog.replica.state;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;

/** Finds where two committed logs part from their {@link CommittedTerms}, which cover the entries that neither replica stores. */
public final class TermComparison {
    private TermComparison() {}

    public static byte[] encodeTerms(CommittedTerms terms) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            terms.snapshot().writeTo(output);
            terms.snapshotLeaders().writeTo(output);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return output.toByteArray();
    }

    /** Returns the last index that has the same term in both tables, or 0 if there is none or they name different leaders. */
    public static long findMatchIndex(CommittedTerms own, byte[] encodedPeerTerms) {
        CommittedTerms peer = new CommittedTerms();
        DataInputStream input = new DataInputStream(new ByteArrayInputStream(encodedPeerTerms));
        try {
            peer.restore(input);
            peer.restoreLeaders(input);
        } catch (IOException e) {
            return 0;
        }
        long matchIndex = 0;
        LongBuffer fields = ByteBuffer.wrap(encodedPeerTerms).asLongBuffer();
        for (int row = 0; row < fields.get(0); row++) {
            long term = fields.get(2 + 3 * row);
            if (own.hasTermAfter(0, term)) {
                matchIndex = Math.min(own.findEndIndex(term), peer.findEndIndex(term));
            }
        }
        return own.hasOtherLeaderThan(peer) ? 0 : matchIndex;
    }
}
