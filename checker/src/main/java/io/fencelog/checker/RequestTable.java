package io.fencelog.checker;

import io.fencelog.checker.RequestState.Session;
import io.fencelog.checker.history.Answer;
import io.fencelog.checker.history.Event;
import io.fencelog.checker.history.RequestKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;

/** Merges the log's records and the clients' answers of one shard by request ID, and reports where they disagree. */
final class RequestTable {
    private final Map<Session, SessionRequests> sessions = new HashMap<>();
    private final Map<RequestKey, RequestState> keyedRequests = new HashMap<>();
    private final List<RequestState> requests = new ArrayList<>();
    private final Violations violations;

    RequestTable(Violations violations) {
        this.violations = violations;
    }

    List<RequestState> getRequests() {
        return requests;
    }

    /** Adds a record of the final log. All of them must be added before any write or Resolve. */
    void addLogged(Event.Logged record) {
        RequestState request = getOrCreate(record.request());
        if (request.logged) {
            violations.add(Promise.AT_MOST_ONCE, "the log holds one request ID at two offsets", request, record);
            request = new RequestState(request.session, request.sequence);
            requests.add(request);
        }
        request.logged = true;
        request.setOperation(record.operation());
        request.setAnswer(record.answer());
    }

    void addWrite(Event.Write write) {
        RequestState request = getOrCreate(write.request());
        if (!request.logged) {
            request.setOperation(write.operation());
        } else if (!request.getOperation().equals(write.operation())) {
            violations.add(Promise.DURABILITY, "the logged record differs from the one that was sent", request, write);
        }
        addAnswer(request, write.answer(), write.completeMicros(), write);
        request.written = true;
        request.transferId = write.transferId();
        request.invokeMicros = Math.min(request.invokeMicros, write.invokeMicros());
    }

    void addResolve(Event.Resolve resolve) {
        RequestState request = getOrCreate(resolve.request());
        if (resolve.answer().state() == Answer.State.UNKNOWN && request.settledMicros < resolve.invokeMicros()) {
            violations.add(Promise.LINEARIZABLE_READ, "a lookup missed a key that had a verdict", request, resolve);
        }
        addAnswer(request, resolve.answer(), resolve.completeMicros(), resolve);
    }

    /** Returns when a client first received the verdict of a request that was added. */
    long getSettledMicros(RequestKey key) {
        return getOrCreate(key).settledMicros;
    }

    long countUnsettled() {
        return requests.stream()
                .filter(request -> request.written && request.settledMicros == RequestState.NO_TIME)
                .count();
    }

    /** Reports each logged record of a recorded session that its client did not send. */
    void checkLoggedWereSent() {
        for (SessionRequests session : sessions.values()) {
            Collection<RequestState> members = session.bySequence.values();
            if (members.stream().anyMatch(request -> request.written)) {
                members.stream()
                        .filter(request -> request.logged && !request.written)
                        .forEach(request -> violations.add(
                                Promise.AT_MOST_ONCE, "the log holds a request that its client did not send", request));
            }
        }
    }

    /** Reports each transfer that committed under more than one request ID. */
    void checkTransfersCommitOnce() {
        List<RequestState> committed = requests.stream()
                .filter(request -> request.written && request.state == Answer.State.COMMITTED)
                .sorted(Comparator.comparingLong(request -> request.transferId))
                .toList();
        for (int index = 1; index < committed.size(); index++) {
            RequestState previous = committed.get(index - 1);
            RequestState request = committed.get(index);
            if (previous.transferId == request.transferId) {
                violations.add(Promise.AT_MOST_ONCE, "one transfer committed under two request IDs", previous, request);
            }
        }
    }

    private void addAnswer(RequestState request, Answer answer, long completeMicros, Event source) {
        if (answer.state() == Answer.State.UNKNOWN) {
            return;
        }
        if (request.state != Answer.State.UNKNOWN && request.state != answer.state()) {
            String message = request.logged
                    ? "the log holds a request that was answered never"
                    : "one request was answered both committed and never";
            violations.add(Promise.FINAL_VERDICT, message, request, source);
        } else if (request.offset == Answer.NO_OFFSET) {
            request.setAnswer(answer);
        } else if (answer.offset() != Answer.NO_OFFSET && !answer.equals(request.getAnswer())) {
            violations.add(
                    Promise.FINAL_VERDICT, "the offset or result of a committed request changed", request, source);
        }
        request.settledMicros = Math.min(request.settledMicros, completeMicros);
    }

    private RequestState getOrCreate(RequestKey key) {
        if (key.hasIdempotencyKey()) {
            return keyedRequests.computeIfAbsent(key, unused -> {
                requests.add(new RequestState(new Session(key.clientId(), key.shard(), key.epoch()), key.sequence()));
                return requests.get(requests.size() - 1);
            });
        }
        SessionRequests session = sessions.computeIfAbsent(
                new Session(key.clientId(), key.shard(), key.epoch()),
                id -> new SessionRequests(id, new Long2ObjectHashMap<>()));
        RequestState request = session.bySequence.get(key.sequence());
        if (request == null) {
            request = new RequestState(session.id, key.sequence());
            session.bySequence.put(key.sequence(), request);
            requests.add(request);
        }
        return request;
    }

    private record SessionRequests(Session id, Long2ObjectHashMap<RequestState> bySequence) {}
}
