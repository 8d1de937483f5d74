package io.fencelog.client.core;

import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The pending keyed appends of one client or transport, which waits for them when it closes, or cancels them. All groups share calls. */
final class KeyedAppendGroup {
    private final ClientContext context;
    private final Consumer<Reply> replyListener;
    private final Queue<Runnable> emptyListeners = new ArrayDeque<>(0);
    private @Nullable Member newest;

    /** {@code replyListener} sees each reply before its append's callback. */
    KeyedAppendGroup(ClientContext context, Consumer<Reply> replyListener) {
        this.context = context;
        this.replyListener = replyListener;
    }

    boolean isEmpty() {
        return newest == null;
    }

    /** {@code request} is a keyed append, or the replay of one. Its deadline counts from {@code startMillis}. */
    void sendAppend(int shard, Request request, long startMillis, Consumer<Reply> callback) {
        Member member = new Member(request, callback);
        member.older = newest;
        if (newest != null) {
            newest.newer = member;
        }
        newest = member;
        context.router().getRoute(shard).getKeyedBatcher(context).addAppend(member, startMillis);
    }

    /** Runs {@code listener} once, as soon as no append is pending. */
    void runWhenEmpty(Runnable listener) {
        emptyListeners.add(listener);
        notifyIfEmpty();
    }

    /** Fails every pending append, oldest first. None is sent again, and the others of its call continue. */
    void cancelAppends() {
        List<Member> members = new ArrayList<>();
        for (Member member = newest; member != null; member = member.older) {
            member.isCancelled = true;
            members.add(member);
        }
        for (int index = members.size() - 1; index >= 0; index--) {
            Member member = members.get(index);
            if (member.call != null) {
                member.call.removeCancelledAppends();
            }
            member.finish(RetriedCall.CLOSED);
        }
    }

    private void notifyIfEmpty() {
        while (!emptyListeners.isEmpty() && isEmpty()) {
            emptyListeners.remove().run();
        }
    }

    /** One pending append. */
    final class Member {
        final Request request;

        /** The call that carries it, which may still be collecting appends. */
        @Nullable
        KeyedCall call;

        boolean isCancelled;
        private final Consumer<Reply> callback;
        private @Nullable Member older;
        private @Nullable Member newer;

        private Member(Request request, Consumer<Reply> callback) {
            this.request = request;
            this.callback = callback;
        }

        /** Called once. */
        void finish(Reply reply) {
            if (older != null) {
                older.newer = newer;
            }
            if (newer == null) {
                newest = older;
            } else {
                newer.older = older;
            }
            // A finished append that is still referenced must not keep all later ones alive.
            older = null;
            newer = null;
            replyListener.accept(reply);
            callback.accept(reply);
            notifyIfEmpty();
        }
    }
}
