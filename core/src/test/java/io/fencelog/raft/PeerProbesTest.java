package io.fencelog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.protocol.Membership;
import io.fencelog.protocol.RaftMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerProbesTest {
    private long nowMillis = 7000;
    private final PeerProbes probes = new PeerProbes(0, 1L << 40, () -> nowMillis);

    @Test
    void answersToAnotherBootDoNotCount() {
        probes.onAnswer(2, answerProbe(new PeerProbes(0, 1L << 30, () -> nowMillis), 5));
        probes.onAnswer(3, answerProbe(new PeerProbes(0, 1L << 50, () -> nowMillis), 5));

        assertThat(probes.getAnswers()).isEmpty();
        assertThat(probes.getMaxFirstTerm()).isZero();
    }

    @Test
    void delayedAnswerDoesNotReplaceALaterOne() {
        RaftMessage.ProbeReply delayed = answerProbe(probes, 5);
        nowMillis += 100;
        RaftMessage.ProbeReply later = answerProbe(probes, 6);

        probes.onAnswer(2, later);
        probes.onAnswer(2, delayed);

        assertThat(probes.getAnswers().values()).containsExactly(later);
        assertThat(probes.getAnswerAgeMillis(2)).isZero();
    }

    @Test
    void answerToAProbeOfTheLoadCountsAfterTheLoad() {
        RaftMessage.ProbeReply answer = answerProbe(probes, 5);
        nowMillis += 300;
        probes.switchClock(() -> 0);

        probes.onAnswer(2, answer);

        assertThat(probes.getRoundTripMillis(2)).isEqualTo(300);
    }

    private static RaftMessage.ProbeReply answerProbe(PeerProbes sender, long term) {
        List<RaftMessage> sent = new ArrayList<>();
        sender.sendProbes(List.of(2), 0, (peerId, probe) -> sent.add(probe));
        long nonce = ((RaftMessage.Probe) sent.get(0)).nonce();
        return new RaftMessage.ProbeReply(
                0, term, nonce, 1, 1, 0, 0, false, false, Membership.EMPTY, RaftMessage.SenderState.RECOVERED);
    }
}
