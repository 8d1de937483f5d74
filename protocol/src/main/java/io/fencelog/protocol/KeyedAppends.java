package io.fencelog.protocol;

import io.fencelog.api.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends with idempotency keys to one shard, from any senders, in one call. Each gets the answer that it would get alone, and
 * {@link #joinReplies} makes one reply of those. The log stores each as a command of its own.
 */
public final class KeyedAppends implements Request {
    public static final int MAX_APPENDS = RecordBatch.CUT_RECORD_COUNT;

    /** Where senders cut a batch. It joins one entry, which can be compressed if it exceeds its own cut by no more than this. */
    public static final int CUT_BYTES = 10 << 10;

    private final List<Command.Append> appends;
    private final int payloadBytes;
    private @Nullable KeyId @Nullable [] ids;

    /** Throws {@link IllegalArgumentException} if there are too few or too many {@code appends}, or one belongs to a session. */
    public KeyedAppends(List<Command.Append> appends) {
        Limits.checkRange("count of keyed appends", appends.size(), 1, MAX_APPENDS);
        long byteCount = 0;
        for (int index = 0; index < appends.size(); index++) {
            byte[] batch = appends.get(index).batch();
            // A caller may send any key, but only its own sessions' requests.
            if (!KeyedBatch.isKeyed(batch)) {
                throw new IllegalArgumentException("the append at index=" + index + " has no idempotency key");
            }
            byteCount += batch.length;
        }
        Limits.checkRange("bytes of keyed appends", byteCount, 0, RecordBatch.MAX_BYTES);
        this.appends = appends;
        payloadBytes = (int) byteCount;
    }

    /** Returns a batch of one {@code append} that has passed {@link Command#checkFields}. */
    public static KeyedAppends ofCheckedAppend(Command.Append append) {
        KeyedAppends request = new KeyedAppends(List.of(append));
        request.ids = new KeyId[] {KeyId.of(new RecordBatch().wrap(append.batch(), 0))};
        return request;
    }

    /** Returns the request for {@code appends}, which is the append itself if there is only one. */
    public static Request createRequest(List<Command.Append> appends) {
        return appends.size() == 1 ? appends.get(0) : new KeyedAppends(appends);
    }

    /** Returns whether a batch with {@code appendCount} appends of {@code byteCount} bytes may take {@code next} too. */
    public static boolean hasRoom(int appendCount, int byteCount, Command.Append next) {
        return appendCount < MAX_APPENDS && byteCount + next.batch().length <= CUT_BYTES;
    }

    public List<Command.Append> getAppends() {
        return appends;
    }

    @Override
    public boolean settlesKey() {
        return true;
    }

    @Override
    public int getPayloadBytes() {
        return payloadBytes;
    }

    /**
     * Returns the ID of each append, or null for an invalid one. The first call computes a digest per append, so the thread that
     * decodes the request makes it. The array must not be changed.
     */
    public @Nullable KeyId[] findValidIds() {
        if (ids == null) {
            @Nullable KeyId[] found = new KeyId[appends.size()];
            RecordBatch batch = new RecordBatch();
            for (int index = 0; index < found.length; index++) {
                try {
                    appends.get(index).checkFields();
                    found[index] = KeyId.of(batch.wrap(appends.get(index).batch(), 0));
                } catch (IllegalArgumentException invalid) {
                    // The leader repeats the check, and answers this append with its message.
                }
            }
            ids = found;
        }
        return ids;
    }

    /**
     * Returns one {@link Reply.Applied} if {@code replies} are such at consecutive offsets, one failure if all are that failure,
     * the reply of a single append as it is, and otherwise {@link Reply.Parts}.
     */
    public static Reply joinReplies(List<Reply> replies) {
        Reply first = replies.get(0);
        if (replies.size() == 1
                || (first instanceof Reply.Failure && Collections.frequency(replies, first) == replies.size())) {
            return first;
        }
        if (!(first instanceof Reply.Applied firstApplied)) {
            return new Reply.Parts(replies);
        }
        int length = 0;
        for (int index = 0; index < replies.size(); index++) {
            if (!(replies.get(index) instanceof Reply.Applied applied)
                    || applied.firstOffset() != firstApplied.firstOffset() + index) {
                return new Reply.Parts(replies);
            }
            length += applied.results().length;
        }
        byte[] results = new byte[length];
        for (int index = 0, resultIndex = 0; index < replies.size(); index++) {
            byte[] result = ((Reply.Applied) replies.get(index)).results();
            System.arraycopy(result, 0, results, resultIndex, result.length);
            resultIndex += result.length;
        }
        return new Reply.Applied(firstApplied.firstOffset(), results);
    }

    /** Reverses {@link #joinReplies} for a request with {@code appendCount} appends. */
    public static List<Reply> splitReply(Reply reply, int appendCount) {
        if (reply instanceof Reply.Parts parts) {
            Limits.checkRange("count of replies", parts.replies().size(), appendCount, appendCount);
            return parts.replies();
        }
        if (appendCount == 1 || !(reply instanceof Reply.Applied applied)) {
            return Collections.nCopies(appendCount, reply);
        }
        List<Reply> replies = new ArrayList<>(appendCount);
        for (int index = 0, resultIndex = 0; index < appendCount; index++) {
            int endIndex = Results.getEndIndex(applied.results(), resultIndex);
            replies.add(new Reply.Applied(
                    applied.firstOffset() + index, Arrays.copyOfRange(applied.results(), resultIndex, endIndex)));
            resultIndex = endIndex;
        }
        return replies;
    }

    @Override
    public String toString() {
        return "KeyedAppends[appendCount=" + appends.size() + ", payloadBytes=" + payloadBytes + "]";
    }
}
