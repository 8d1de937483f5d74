package io.fencelog.simulator;

import io.fencelog.protocol.CatchUpMessage;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.ChunkRequest.FetchSnapshot;

/** Classifies the messages of chunk transfers. */
final class ChunkMessages {
    private ChunkMessages() {}

    static boolean isFetch(Object message, Class<?> requestType) {
        return message instanceof CatchUpMessage.ChunkFetch fetch && requestType.isInstance(fetch.request());
    }

    static boolean isReply(Object message, Class<?> requestType) {
        return message instanceof CatchUpMessage.ChunkReply reply && requestType.isInstance(reply.request());
    }

    /** Returns the position of a snapshot's fetch or reply, or -1 for any other message. */
    static long getSnapshotPosition(Object message) {
        ChunkRequest request = message instanceof CatchUpMessage.ChunkFetch fetch
                ? fetch.request()
                : message instanceof CatchUpMessage.ChunkReply reply ? reply.request() : null;
        return request instanceof FetchSnapshot snapshot ? snapshot.position() : -1;
    }
}
