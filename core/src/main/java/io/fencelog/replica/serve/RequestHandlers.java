package io.fencelog.replica.serve;

import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The handler of each type of valid request at a serving leader. */
public final class RequestHandlers {
    /** Answers {@code callback} exactly once. {@code isReplay} marks an administrator's {@link Request.Replay}. */
    public interface Handler<R extends Request> {
        void handleRequest(R request, boolean isReplay, Consumer<Reply> callback);
    }

    private final Map<Class<?>, Handler<Request>> handlers = new HashMap<>();
    private final Handler<Request> defaultHandler;

    public RequestHandlers(BiConsumer<Request, Consumer<Reply>> defaultHandler) {
        this.defaultHandler = (request, isReplay, callback) -> defaultHandler.accept(request, callback);
    }

    /** Sets the handler of {@code type}, or of each of its subtypes if it is sealed. */
    public <R extends Request> void add(Class<R> type, BiConsumer<R, Consumer<Reply>> handler) {
        addReplayable(type, (request, isReplay, callback) -> handler.accept(request, callback));
    }

    /** As {@link #add}, for a type that an administrator can replay. */
    public <R extends Request> void addReplayable(Class<R> type, Handler<R> handler) {
        putHandler(
                type, (request, isReplay, callback) -> handler.handleRequest(type.cast(request), isReplay, callback));
    }

    public void handleRequest(Request request, boolean isReplay, Consumer<Reply> callback) {
        handlers.getOrDefault(request.getClass(), defaultHandler).handleRequest(request, isReplay, callback);
    }

    private void putHandler(Class<?> type, Handler<Request> handler) {
        if (type.isSealed()) {
            for (Class<?> subtype : type.getPermittedSubclasses()) {
                putHandler(subtype, handler);
            }
        } else if (handlers.put(type, handler) != null) {
            throw new IllegalStateException("request type=" + type.getName() + " has two handlers");
        }
    }
}
