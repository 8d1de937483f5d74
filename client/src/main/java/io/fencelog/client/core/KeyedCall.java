package io.fencelog.client.core;

import io.fencelog.client.core.KeyedAppendGroup.Member;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keyed appends that share one {@link RetriedCall}, with its timer, attempts and window. A failure of the whole call repeats it whole.
 * An append with a retriable failure of its own continues alone, and inherits the count of attempts that may have committed it.
 */
final class KeyedCall implements Consumer<Reply> {
    private final KeyedBatcher batcher;
    private final List<Member> members = new ArrayList<>(4);
    private int byteCount;
    private @Nullable RetriedCall call;

    KeyedCall(KeyedBatcher batcher) {
        this.batcher = batcher;
    }

    int getAppendCount() {
        return members.size();
    }

    /** A replay shares no call, since the audit log names each. */
    boolean hasRoomFor(Member member) {
        return member.request instanceof Command.Append append
                && KeyedAppends.hasRoom(members.size(), byteCount, append);
    }

    void addAppend(Member member) {
        members.add(member);
        member.call = this;
        byteCount += member.request.getPayloadBytes();
    }

    void start(long startMillis) {
        if (!members.isEmpty()) {
            call = batcher.context.startCall(batcher.route.shard, createRequest(), startMillis, this);
            batcher.addStartedCount(members.size());
        }
    }

    /** A call that has started is replaced, so that no further attempt carries those appends. */
    void removeCancelledAppends() {
        List<Member> previous = List.copyOf(members);
        members.clear();
        byteCount = 0;
        KeyedCall remainder = call == null ? this : new KeyedCall(batcher);
        for (Member member : previous) {
            member.call = null;
            if (!member.isCancelled) {
                remainder.addAppend(member);
            }
        }
        if (call != null) {
            batcher.addStartedCount(-previous.size());
            call.cancel();
            remainder.continueCall(call, null);
        }
    }

    @Override
    public void accept(Reply reply) {
        if (members.isEmpty()) {
            return;
        }
        RetriedCall ended = Objects.requireNonNull(call);
        batcher.addStartedCount(-members.size());
        // A callback may cancel the appends after its own.
        for (Member member : members) {
            member.call = null;
        }
        List<Reply> replies = KeyedAppends.splitReply(reply, members.size());
        for (int index = 0; index < members.size(); index++) {
            Member member = members.get(index);
            Reply part = replies.get(index);
            if (member.isCancelled) {
                continue;
            }
            if (reply instanceof Reply.Parts
                    && part instanceof Reply.Failure failure
                    && failure.code().isRetriable()) {
                KeyedCall single = new KeyedCall(batcher);
                single.addAppend(member);
                single.continueCall(ended, failure);
            } else {
                member.finish(reply instanceof Reply.Parts ? ended.qualifyFence(part) : part);
            }
        }
    }

    private void continueCall(RetriedCall ended, Reply.@Nullable Failure failure) {
        if (!members.isEmpty()) {
            call = ended.startRemainder(createRequest(), failure, this);
            batcher.addStartedCount(members.size());
        }
    }

    private Request createRequest() {
        if (members.size() == 1) {
            return members.get(0).request;
        }
        List<Command.Append> appends = new ArrayList<>(members.size());
        for (Member member : members) {
            appends.add((Command.Append) member.request);
        }
        return new KeyedAppends(appends);
    }
}
