package io.fencelog.server.http;

import io.fencelog.api.Limits;
import io.fencelog.api.RequestId;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The fields of a request's JSON object. Nothing is coerced or ignored, because a misspelled or rounded field would move
 * the wrong amount. Every method throws {@link IllegalArgumentException} with the field and its value.
 */
final class JsonBody {
    /** Fits a full batch of transfers with four legs, and bounds the tree that a body of the maximum size can expand to. */
    private static final int MAX_TOKEN_COUNT = 42 * BatchRoutes.MAX_REQUESTS;

    private final JsonNode fields;

    private JsonBody(JsonNode fields) {
        this.fields = fields;
    }

    static JsonMapper createParser(int maxDepth) {
        JsonFactory factory = JsonFactory.builder()
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxNestingDepth(maxDepth)
                        .maxTokenCount(MAX_TOKEN_COUNT)
                        .build())
                .build();
        return JsonMapper.builder(factory)
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .build();
    }

    /** Parses an object that has no field outside {@code knownFields}. An empty body is an empty object. */
    static JsonBody parse(JsonMapper parser, byte[] bytes, List<String> knownFields) {
        return ofObject("body", parseTree(parser, bytes), knownFields);
    }

    /** For an object whose known fields depend on its text field {@code typeField}. */
    static JsonBody parse(
            JsonMapper parser, byte[] bytes, String typeField, Function<String, List<String>> knownFields) {
        JsonNode root = parseTree(parser, bytes);
        return ofObject(
                "body", root, root.isObject() ? knownFields.apply(new JsonBody(root).getText(typeField)) : List.of());
    }

    private static JsonNode parseTree(JsonMapper parser, byte[] bytes) {
        try {
            return bytes.length == 0 ? parser.createObjectNode() : parser.readTree(bytes);
        } catch (StreamConstraintsException e) {
            throw new IllegalArgumentException(
                    "body exceeds a limit, so split it if it is a batch: " + e.getOriginalMessage(), e);
        } catch (JacksonException e) {
            throw new IllegalArgumentException("body is not valid JSON: " + e.getOriginalMessage(), e);
        }
    }

    private static JsonBody ofObject(String objectName, JsonNode root, List<String> knownFields) {
        if (!root.isObject()) {
            throw createTypeError(objectName, root, "a JSON object");
        }
        for (String name : root.propertyNames()) {
            if (!knownFields.contains(name)) {
                throw new IllegalArgumentException("unknown field \"%s\" in %s; expected %s"
                        .formatted(ApiException.abbreviate(name), objectName, knownFields));
            }
        }
        return new JsonBody(root);
    }

    /** Returns an array of up to {@code maxCount} objects that have no field outside {@code knownFields}. */
    List<JsonBody> getObjects(String name, List<String> knownFields, int maxCount) {
        JsonNode array = getField(name);
        if (!array.isArray()) {
            throw createTypeError(name, array, "an array");
        }
        Limits.checkRange(name + " length", array.size(), 0, maxCount);
        return IntStream.range(0, array.size())
                .mapToObj(index -> ofObject(name + "[" + index + "]", array.get(index), knownFields))
                .toList();
    }

    /** Returns an optional array of node IDs, which is empty by default. */
    Set<Integer> getNodeIds(String name) {
        JsonNode array = fields.path(name);
        if (hasField(name) && !(array.isArray() && array.valueStream().allMatch(JsonNode::isInt))) {
            throw createTypeError(name, array, "an array of node IDs");
        }
        return array.valueStream().map(JsonNode::intValue).collect(Collectors.toSet());
    }

    static JsonBody ofParameters(Map<String, String> parameters) {
        return new JsonBody(Response.JSON.valueToTree(parameters));
    }

    boolean hasField(String name) {
        return fields.has(name);
    }

    long getLong(String name, long minimum, long maximum) {
        JsonNode value = getField(name);
        if (value.isString()) {
            return JsonIntegers.parseDecimal(name, value.stringValue(), minimum, maximum);
        }
        if (!value.isIntegralNumber() || !value.canConvertToLong()) {
            throw createTypeError(name, value, "an integer from " + minimum + " to " + maximum);
        }
        Limits.checkRange(name, value.longValue(), minimum, maximum);
        if (!JsonIntegers.isSafe(value.longValue())) {
            throw new IllegalArgumentException(name + "=" + value
                    + " is beyond 2^53 - 1, so the sender may have rounded it; send it as a decimal string");
        }
        return value.longValue();
    }

    /** Returns an optional boolean, which is false by default. */
    boolean isTrue(String name) {
        if (hasField(name) && !getField(name).isBoolean()) {
            throw createTypeError(name, getField(name), "true or false");
        }
        return fields.path(name).booleanValue(false);
    }

    long getLong(String name, long minimum) {
        return getLong(name, minimum, Long.MAX_VALUE);
    }

    /** Returns an optional time of an idempotency key, or 0 without the field. */
    long getKeyTime(String name) {
        return hasField(name) ? Limits.checkKeyTime(name, getLong(name, 1)) : 0;
    }

    int getInt(String name, int minimum, int maximum) {
        return (int) getLong(name, minimum, maximum);
    }

    String getText(String name) {
        JsonNode value = getField(name);
        if (!value.isString()) {
            throw createTypeError(name, value, "a string");
        }
        return value.stringValue();
    }

    /** Returns a client ID or consumer name. */
    String getName(String name) {
        String value = getText(name);
        Limits.checkName(name, value);
        return value;
    }

    byte[] getBytes(String name) {
        String text = getText(name);
        try {
            return Base64.getDecoder().decode(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    name + "=\"" + ApiException.abbreviate(text) + "\" is not base64: " + e.getMessage(), e);
        }
    }

    RequestId getRequestId() {
        return RequestId.parse(getText("requestId"));
    }

    private JsonNode getField(String name) {
        JsonNode value = fields.get(name);
        if (value == null) {
            throw new IllegalArgumentException("missing field \"" + name + "\"");
        }
        return value;
    }

    private static IllegalArgumentException createTypeError(String name, JsonNode value, String expected) {
        return new IllegalArgumentException(
                name + "=" + ApiException.abbreviate(value.toString()) + " is not " + expected);
    }
}
