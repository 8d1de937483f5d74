package io.fencelog.node.delivery;

import io.fencelog.api.Limits;
import io.fencelog.api.ShardMessage;
import io.fencelog.api.internal.MachineFailures;
import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.core.MessageRecovery;
import io.fencelog.replica.messages.MessageQueue;
import io.fencelog.replica.state.ShardState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers from a shard's records the messages that destinations lack and the outbox does not hold: those from before an
 * upgrade, and those that a destination acknowledged before it lost history.
 *
 * <p>All destinations share a pass over the log. The missing messages are usually recent, so the first pass reads only the
 * tail, and each further one eight times as much. Only a pass that has seen every retained record in which a message could
 * be may skip that message. A page takes effect only once a majority has rebuilt the same messages from it.
 */
final class Backfill {
    private static final Logger LOG = LoggerFactory.getLogger(Backfill.class);
    private static final long FIRST_PASS_RECORDS = 1024;
    private static final int PAGE_RECORDS = 1024;
    private static final long RETRY_MILLIS = 250;
    private static final long FAILURE_RETRY_MILLIS = 5000;

    private final ShardSender source;
    private final Set<PairSender> waitingSenders = new LinkedHashSet<>();
    private final SortedMap<Integer, Participant> participantsByDestination = new TreeMap<>();
    private long passRecords = FIRST_PASS_RECORDS;
    private long nextOffset;
    private long endOffset;
    private long retryMillis;
    private boolean reading;

    /** One pair in the current pass. */
    private static final class Participant {
        final PairSender sender;
        final long lastNumber;

        /** The recovered messages that are not transmitted yet. */
        MessageQueue messages;

        /** Whether the pass began before any retained record that sent the next message. */
        boolean complete;

        Participant(PairSender sender, boolean complete) {
            this.sender = sender;
            this.complete = complete;
            lastNumber = sender.pair.getDroppedCount();
            messages = new MessageQueue(sender.getNextNumber());
        }

        /** Returns false once the pair is served, or a receipt or timeout has moved its sender. */
        boolean isCurrent() {
            return sender.needsBackfill()
                    && sender.getNextNumber() == messages.getFirstNumber()
                    && sender.getNextNumber() <= lastNumber;
        }
    }

    Backfill(ShardSender source) {
        this.source = source;
    }

    void add(PairSender sender) {
        waitingSenders.add(sender);
    }

    /** Reads the next page, if one is needed and every pair of the pass has room in its window. */
    void advance() {
        if (reading || source.host.getNowMillis() < retryMillis) {
            return;
        }
        if (participantsByDestination.isEmpty() && waitingSenders.isEmpty()) {
            passRecords = FIRST_PASS_RECORDS;
            return;
        }
        removeParticipants(participant -> !participant.isCurrent());
        if (participantsByDestination.isEmpty()) {
            startPass();
        } else if (participantsByDestination.values().stream()
                .allMatch(participant -> participant.sender.hasWindow())) {
            reading = true;
            nextOffset = source.replica.getState().getAbandonedRecords().findNextOffset(nextOffset);
            source.readEntries(nextOffset, PAGE_RECORDS, this::onPageRead);
        }
    }

    private void startPass() {
        ShardState state = source.replica.getState();
        endOffset = state.getEndOffset();
        nextOffset = Math.max(state.getTrimOffset(), endOffset - passRecords);
        boolean complete = nextOffset == state.getTrimOffset();
        passRecords *= complete ? 1 : 8;
        for (PairSender sender : waitingSenders) {
            if (sender.needsBackfill()) {
                participantsByDestination.put(sender.route.destinationShard, new Participant(sender, complete));
            }
        }
        waitingSenders.clear();
    }

    private void onPageRead(Reply reply) {
        reading = false;
        if (!(reply instanceof Reply.Entries page)) {
            nextOffset = Math.max(nextOffset, source.replica.getState().getTrimOffset());
            retryMillis = source.host.getNowMillis() + RETRY_MILLIS;
            return;
        }
        List<ShardMessage> messages = new ArrayList<>();
        byte[] hash;
        try {
            hash = MessageRecovery.recoverPage(source.replica.getState(), page.entries(), message -> {
                if (participantsByDestination.containsKey(message.destinationShard())) {
                    Limits.checkRecord(message.key().length, message.payload().length);
                    // The machine may reuse its arrays.
                    messages.add(new ShardMessage(
                            message.destinationShard(),
                            message.pairNumber(),
                            message.key().clone(),
                            message.payload().clone()));
                }
            });
        } catch (Throwable exception) {
            MachineFailures.rethrowIfFatal(exception);
            LOG.error(
                    "shard={}: recoverMessages failed in the page at offset={}",
                    source.getShard(),
                    nextOffset,
                    exception);
            // The call changes no state, and would fail on the next leader too. So only these pairs wait, and the pass
            // is repeated.
            removeParticipants(participant -> true);
            retryMillis = source.host.getNowMillis() + FAILURE_RETRY_MILLIS;
            return;
        }
        reading = true;
        source.replica.getConfirmation().confirmRecovery(page.entries(), hash, isConfirmed -> {
            reading = false;
            if (isConfirmed && !source.isClosed()) {
                transmitPage(page.entries(), messages);
            } else {
                retryMillis = source.host.getNowMillis() + RETRY_MILLIS;
            }
        });
    }

    private void transmitPage(List<AppliedEntry> entries, List<ShardMessage> messages) {
        removeParticipants(participant -> !participant.isCurrent());
        messages.forEach(this::onMessageRecovered);
        if (!entries.isEmpty()) {
            nextOffset = entries.get(entries.size() - 1).getEndOffset();
        }
        for (Participant participant : participantsByDestination.values()) {
            transmitRecovered(participant);
            if (nextOffset >= endOffset && participant.complete) {
                skipThrough(participant, participant.lastNumber);
            }
        }
        removeParticipants(participant -> nextOffset >= endOffset);
    }

    private void onMessageRecovered(ShardMessage message) {
        Participant participant = participantsByDestination.get(message.destinationShard());
        if (participant == null) {
            return;
        }
        long expectedNumber = participant.messages.getLastNumber() + 1;
        participant.complete |= message.pairNumber() <= expectedNumber;
        if (!participant.complete || message.pairNumber() < expectedNumber) {
            return;
        }
        skipThrough(participant, Math.min(participant.lastNumber, message.pairNumber() - 1));
        if (message.pairNumber() <= participant.lastNumber) {
            participant.messages.add(message.key(), message.key().length, message.payload(), message.payload().length);
        }
    }

    private void skipThrough(Participant participant, long lastNumber) {
        if (lastNumber > participant.messages.getLastNumber()) {
            transmitRecovered(participant);
            LOG.warn(
                    "shard={}: skipping messages {} through {} to shard={}, which no retained record holds",
                    source.getShard(),
                    participant.sender.getNextNumber(),
                    lastNumber,
                    participant.sender.route.destinationShard);
            participant.sender.transmitSkip(lastNumber);
            participant.messages = new MessageQueue(lastNumber + 1);
        }
    }

    private static void transmitRecovered(Participant participant) {
        while (participant.messages.contains(participant.sender.getNextNumber())) {
            participant.sender.transmitBatch(participant.messages);
        }
        participant.messages = new MessageQueue(participant.sender.getNextNumber());
    }

    private void removeParticipants(Predicate<Participant> condition) {
        for (Participant participant : List.copyOf(participantsByDestination.values())) {
            if (condition.test(participant)) {
                participantsByDestination.remove(participant.sender.route.destinationShard);
                waitingSenders.add(participant.sender);
                participant.sender.route.addReady(participant.sender);
            }
        }
    }
}
