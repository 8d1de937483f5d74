package io.fencelog.node.delivery;

import io.fencelog.protocol.AppliedEntry;
import io.fencelog.protocol.Reply;
import io.fencelog.replica.messages.MessageQueue;
import io.fencelog.replica.messages.Outbox;
import io.fencelog.replica.messages.SpilledChunk;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The spilled messages that one pair transmits next. It loads all its chunks of an entry together, because a read returns the whole entry. */
final class LoadedChunks implements ChunkBudget.Holder {
    private final PairSender sender;
    private final ChunkBudget<LoadedChunks> budget;
    private final Queue<MessageQueue> queues = new ArrayDeque<>(0);

    /** The chunks that wait for the budget or for their read. */
    private List<SpilledChunk> requestedChunks = List.of();

    LoadedChunks(PairSender sender, ChunkBudget<LoadedChunks> budget) {
        this.sender = sender;
        this.budget = budget;
    }

    ShardSender getSource() {
        return sender.source;
    }

    /** Returns the loaded chunk with message {@code number}, or null. */
    @Nullable
    MessageQueue findQueue(long number) {
        return queues.stream()
                .filter(queue -> queue.contains(number))
                .findFirst()
                .orElse(null);
    }

    /** Releases the chunks before the one with message {@code number}, and all if none has it. */
    void retainFrom(long number) {
        if (queues.isEmpty()) {
            return;
        }
        while (!queues.isEmpty() && !queues.element().contains(number)) {
            queues.remove();
        }
        if (queues.isEmpty()) {
            budget.release(this);
        } else {
            budget.resize(this, getHeapBytes());
        }
    }

    void clear() {
        retainFrom(0);
    }

    /** Loads the chunk with the spilled message {@code number}, unless a load is in progress. It may finish before this returns. */
    void load(long number) {
        if (requestedChunks.isEmpty()) {
            clear();
            requestedChunks = sender.pair.listChunksOfEntry(number);
            int earlierBytes = requestedChunks.get(requestedChunks.size() - 1).resultIndex()
                    - requestedChunks.get(0).resultIndex();
            budget.request(this, (long) earlierBytes + Outbox.MAX_CHUNK_BYTES);
        }
    }

    @Override
    public void onGranted() {
        sender.source.readEntries(requestedChunks.get(0).offset(), 1, this::onEntryRead);
    }

    @Override
    public void onRevoked() {
        queues.clear();
    }

    private void onEntryRead(Reply reply) {
        List<SpilledChunk> chunks = requestedChunks;
        requestedChunks = List.of();
        if (reply instanceof Reply.Entries page) {
            AppliedEntry entry = page.entries().get(0);
            chunks.forEach(chunk -> queues.add(chunk.decodeMessages(entry)));
            budget.resize(this, getHeapBytes());
            budget.markLoaded(this, sender.source.host.getNowMillis());
            sender.route.addReady(sender);
        } else {
            budget.release(this);
            // The entry lies in a gap that peers have yet to fill. The probes pace the next attempts.
            sender.startProbing();
        }
    }

    private long getHeapBytes() {
        return queues.stream().mapToLong(MessageQueue::getUsedBytes).sum();
    }
}
