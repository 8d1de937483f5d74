package io.fencelog.server.http;

import io.fencelog.api.ErrorCode;
import io.fencelog.protocol.FailureDetails;
import io.fencelog.protocol.Reply;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.function.Consumer;
import tools.jackson.databind.node.ObjectNode;

/** Ends a call with an error response: {@code {"error": NAME, "message": TEXT}} and any further fields. */
final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MAX_QUOTED_LENGTH = 80;

    private final transient HttpResponseStatus status;
    private final ObjectNode body;

    ApiException(HttpResponseStatus status, String error, String message) {
        super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
        this.status = status;
        body = Response.createObject().put("error", error).put("message", message);
    }

    ApiException(ErrorCode code, String message) {
        this(toStatus(code), code.name(), message);
    }

    static ApiException of(Reply.Failure failure) {
        ApiException exception = new ApiException(failure.code(), failure.message());
        if (failure.details() instanceof FailureDetails.RetainedRecords retained) {
            return exception.addField("trimOffset", retained.firstRetainedOffset());
        }
        if (failure.details() instanceof FailureDetails.SurvivingHistory surviving) {
            return exception
                    .addField("generation", surviving.generation())
                    .addField("survivingOffset", surviving.survivingOffset());
        }
        return exception;
    }

    /** Refuses a change without the query parameter {@code name}, and supplies it for the current state. */
    static ApiException ofMissingCondition(String name, long currentValue) {
        String condition = name + "=" + currentValue;
        ApiException exception = new ApiException(
                HttpResponseStatus.PRECONDITION_REQUIRED,
                "CONDITION_REQUIRED",
                "a delayed copy of this request could undo later changes; add ?" + condition
                        + " to the path, and keep that value in every attempt");
        exception.body.put("condition", condition);
        return exception;
    }

    /** Truncates a caller's text for use in a message. */
    static String abbreviate(String text) {
        return text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...";
    }

    ApiException addField(String name, long value) {
        body.put(name, value);
        return this;
    }

    ApiException addFields(Consumer<ObjectNode> writer) {
        writer.accept(body);
        return this;
    }

    long getField(String name, long defaultValue) {
        return body.path(name).asLong(defaultValue);
    }

    boolean hasCode(ErrorCode code) {
        return getError().equals(code.name());
    }

    String getError() {
        return body.required("error").asString();
    }

    boolean isRetriable() {
        return status.equals(HttpResponseStatus.SERVICE_UNAVAILABLE);
    }

    Response toResponse() {
        return Response.ofJson(status, body);
    }

    private static HttpResponseStatus toStatus(ErrorCode code) {
        return switch (code) {
            case PAYLOAD_MISMATCH, UNKNOWN_EPOCH, FENCED, STATE_FULL -> HttpResponseStatus.CONFLICT;
            case OFFSET_TRIMMED, HISTORY_LOST, KEY_EXPIRED -> HttpResponseStatus.GONE;
            case FORBIDDEN -> HttpResponseStatus.FORBIDDEN;
            default -> code.isRetriable() ? HttpResponseStatus.SERVICE_UNAVAILABLE : HttpResponseStatus.BAD_REQUEST;
        };
    }
}
