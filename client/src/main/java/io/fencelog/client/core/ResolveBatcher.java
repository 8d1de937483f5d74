package io.fencelog.client.core;

import io.fencelog.api.RequestId;
import io.fencelog.api.Verdict;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.RecordVerdict;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.SessionId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sends the Resolves of one flush as ranges. After an outage an application resolves every unknown request, and a leader
 * reads the same stored entry once per call. A range never includes a sequence that was not asked for.
 */
final class ResolveBatcher {
    private static final int MAX_RANGE_COUNT = 256;

    private final ClientContext context;
    private final Map<ShardSession, List<PendingResolve>> pendingBySession = new LinkedHashMap<>();

    private record ShardSession(int shard, SessionId session) {}

    record PendingResolve(RequestId id, Consumer<Verdict> onVerdict, Consumer<Reply.Failure> onFailure) {
        long getSequence() {
            return id.sequence();
        }
    }

    ResolveBatcher(ClientContext context) {
        this.context = context;
    }

    void add(PendingResolve resolve) {
        RequestId id = resolve.id();
        if (pendingBySession.isEmpty()) {
            context.scheduler().runAtFlush(this::sendPending);
        }
        pendingBySession
                .computeIfAbsent(new ShardSession(id.shard(), SessionId.of(id)), unused -> new ArrayList<>())
                .add(resolve);
    }

    private void sendPending() {
        pendingBySession.forEach((target, resolves) -> {
            resolves.sort(Comparator.comparingLong(PendingResolve::getSequence));
            // A leader holds a range of messages until its last one is delivered, and refuses it if one is disputed.
            int maxRangeCount = target.session().isMessageStream() ? 1 : MAX_RANGE_COUNT;
            int startIndex = 0;
            for (int endIndex = 1; endIndex <= resolves.size(); endIndex++) {
                if (endIndex == resolves.size()
                        || endIndex - startIndex == maxRangeCount
                        || resolves.get(endIndex).getSequence()
                                != resolves.get(endIndex - 1).getSequence() + 1) {
                    sendRange(target, resolves.subList(startIndex, endIndex), context.getNowMillis());
                    startIndex = endIndex;
                }
            }
        });
        pendingBySession.clear();
    }

    private void sendRange(ShardSession target, List<PendingResolve> range, long startMillis) {
        Consumer<Reply> onVerdicts = reply -> {
            List<RecordVerdict> verdicts = ((Reply.Verdicts) reply).verdicts();
            for (int index = 0; index < range.size(); index++) {
                PendingResolve resolve = range.get(index);
                resolve.onVerdict().accept(Replies.toVerdict(resolve.id(), verdicts.get(index)));
            }
        };
        RetriedCall call = context.startCall(
                target.shard(),
                new Command.Resolve(target.session(), range.get(0).getSequence(), range.size()),
                startMillis,
                Replies.splitReply(onVerdicts, failure -> failRange(target, range, startMillis, failure)));
        if (range.size() > 1) {
            call.failOnSelectiveRefusal();
        }
    }

    /** The sequences before the refused ones still have their verdicts. */
    private void failRange(ShardSession target, List<PendingResolve> range, long startMillis, Reply.Failure failure) {
        if (range.size() > 1 && Replies.isSelectiveRefusal(failure)) {
            range.forEach(resolve -> sendRange(target, List.of(resolve), startMillis));
            return;
        }
        int leadingCount = failure.getRefusedSequences().leadingCount();
        if (leadingCount > 0) {
            sendRange(target, range.subList(0, leadingCount), context.getNowMillis());
        }
        range.subList(leadingCount, range.size())
                .forEach(resolve -> resolve.onFailure().accept(failure));
    }
}
