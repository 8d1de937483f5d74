package io.fencelog.checker;

import io.fencelog.checker.history.Answer;
import io.fencelog.checker.history.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one shard by offset, from the start of the history. Retained offsets come from the final log, and
 * trimmed ones from the clients' answers. A trimmed offset that no answer names is unobserved.
 */
final class ObservedLog {
    private final Event.ShardStart start;
    private final Event.ShardEnd end;
    private final Violations violations;
    private final @Nullable RequestState[] requests;
    private final List<RequestState> requestsWithoutOffset = new ArrayList<>();
    private long unobservedCount;

    /** Records the offset of every committed request, and reports those that the log has lost. */
    ObservedLog(Event.ShardStart start, Event.ShardEnd end, RequestTable table, Violations violations) {
        this.start = start;
        this.end = end;
        this.violations = violations;
        requests = new RequestState[Math.toIntExact(end.toOffset() - start.fromOffset())];
        for (RequestState request : table.getRequests()) {
            // A request that was only resolved may precede the history, but a later offset must be in the final log.
            boolean expected =
                    request.hasOperation() || request.offset >= Math.max(start.toOffset(), end.retainedOffset());
            // Retention can overtake the final scan. The credits read until then precede a gap, so they count as
            // trimmed.
            boolean trimmedCredit = request.isCredit() && request.offset < end.retainedOffset();
            if (expected && !trimmedCredit && request.state == Answer.State.COMMITTED) {
                insertRequest(request);
            }
        }
        for (long offset = getStartOffset(); offset < getEndOffset(); offset++) {
            if (findRequest(offset) == null) {
                unobservedCount++;
                if (offset >= end.retainedOffset()) {
                    violations.add(Promise.DURABILITY, "the final log has no record at offset=" + offset, end);
                }
            }
        }
        if (requestsWithoutOffset.size() > unobservedCount) {
            violations.add(
                    Promise.DURABILITY,
                    "%d requests were answered committed and trimmed, but only %d trimmed offsets can hold them"
                            .formatted(requestsWithoutOffset.size(), unobservedCount),
                    requestsWithoutOffset.get(0),
                    end);
        }
    }

    Event.ShardStart getStart() {
        return start;
    }

    Event.ShardEnd getEnd() {
        return end;
    }

    long getStartOffset() {
        return start.fromOffset();
    }

    long getEndOffset() {
        return end.toOffset();
    }

    /** Returns the request at {@code offset}, or null if the offset is unobserved or out of range. */
    @Nullable
    RequestState findRequest(long offset) {
        return containsOffset(offset) ? requests[(int) (offset - getStartOffset())] : null;
    }

    /** Returns the committed requests whose details were trimmed before a client received them. */
    List<RequestState> getRequestsWithoutOffset() {
        return requestsWithoutOffset;
    }

    /** Returns the number of offsets whose request is not known. */
    long getUnobservedCount() {
        return unobservedCount;
    }

    /** Returns the number of trimmed offsets that no recorded request can hold. */
    long countUnexplainedOffsets() {
        return unobservedCount - requestsWithoutOffset.size();
    }

    /** Reports offsets that contradict a client's sequence order or real time. */
    void checkOrder() {
        Map<String, RequestState> lastByClient = new HashMap<>();
        RequestState lastInvoked = null;
        for (RequestState request : requests) {
            if (request == null || request.isCredit()) {
                continue;
            }
            RequestState previous =
                    request.getKey().hasIdempotencyKey() ? null : lastByClient.put(request.session.clientId(), request);
            if (previous != null
                    && (previous.session.epoch() == request.session.epoch()
                            ? previous.sequence > request.sequence
                            : previous.session.epoch() > request.session.epoch())) {
                violations.add(
                        Promise.ORDER,
                        "a request was applied after a higher epoch or sequence of its client",
                        previous,
                        request);
            }
            if (lastInvoked != null && request.settledMicros < lastInvoked.invokeMicros) {
                violations.add(
                        Promise.ORDER,
                        "a request was applied before one that was acknowledged before it was sent",
                        lastInvoked,
                        request);
            }
            if (request.written && (lastInvoked == null || request.invokeMicros > lastInvoked.invokeMicros)) {
                lastInvoked = request;
            }
        }
    }

    private boolean containsOffset(long offset) {
        return offset >= getStartOffset() && offset < getEndOffset();
    }

    private void insertRequest(RequestState request) {
        RequestState occupant = findRequest(request.offset);
        if (request.offset == Answer.NO_OFFSET) {
            requestsWithoutOffset.add(request);
        } else if (occupant != null) {
            violations.add(
                    Promise.DURABILITY, "another request holds the offset of a committed request", request, occupant);
        } else if (!containsOffset(request.offset) || (!request.logged && request.offset >= end.retainedOffset())) {
            violations.add(Promise.DURABILITY, "a committed request is missing from the final log", request, end);
        } else {
            requests[(int) (request.offset - getStartOffset())] = request;
        }
    }
}
