package io.fencelog.harness.bench.workload;

import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/** Strict, typed access to one JSON object. Each error names the key's path, its value and the limit. */
public final class JsonSection {
    private static final Pattern WORD_START = Pattern.compile("_(.)");

    private final JsonNode object;
    private final String keyPrefix;

    /** Refuses a key that is not in {@code allowedKeys}. {@code path} is empty for the root. */
    JsonSection(JsonNode object, String path, List<String> allowedKeys) {
        this.object = object;
        keyPrefix = path.isEmpty() ? "" : path + ".";
        if (!object.isObject()) {
            throw new IllegalArgumentException("%s=%.80s is not a JSON object"
                    .formatted(path.isEmpty() ? "content" : path, object.isMissingNode() ? "\"\"" : object));
        }
        for (String key : object.propertyNames()) {
            if (!allowedKeys.contains(key)) {
                throw new IllegalArgumentException(
                        "unknown key " + quoteText(keyPrefix + key) + "; expected one of " + allowedKeys);
            }
        }
    }

    /** Returns {@code text} as a JSON string, cut to a length that suits an error message. */
    public static String quoteText(String text) {
        return "%.80s".formatted(StringNode.valueOf(text));
    }

    /** Returns the name of a constant in lower camel case, as JSON spells it. */
    public static String formatConstant(Enum<?> constant) {
        return WORD_START
                .matcher(constant.name().toLowerCase(Locale.ROOT))
                .replaceAll(match -> match.group(1).toUpperCase(Locale.ROOT));
    }

    boolean hasKey(String key) {
        return object.has(key);
    }

    String getText(String key) {
        return getValue(key, value -> value.isString() && !value.asString().isBlank(), "a non-empty string")
                .asString();
    }

    long getLong(String key, long minimum, long maximum) {
        return getValue(
                        key,
                        value -> value.canConvertToExactIntegral()
                                && value.canConvertToLong()
                                && value.asLong() >= minimum
                                && value.asLong() <= maximum,
                        "an integer from " + minimum + " to " + maximum)
                .asLong();
    }

    int getInt(String key, int minimum, int maximum) {
        return (int) getLong(key, minimum, maximum);
    }

    double getDouble(String key, int maximum) {
        return getValue(
                        key,
                        value -> value.isNumber()
                                && value.numberValue().doubleValue() >= 0
                                && value.numberValue().doubleValue() <= maximum,
                        "a number from 0 to " + maximum)
                .asDouble();
    }

    <E extends Enum<E>> E getConstant(String key, Class<E> type) {
        List<String> names = Stream.of(type.getEnumConstants())
                .map(JsonSection::formatConstant)
                .toList();
        String name = getValue(key, value -> value.isString() && names.contains(value.asString()), "one of " + names)
                .asString();
        return type.getEnumConstants()[names.indexOf(name)];
    }

    JsonSection getSection(String key, List<String> allowedKeys) {
        return new JsonSection(object.path(key), keyPrefix + key, allowedKeys);
    }

    List<JsonSection> getSections(String key, List<String> allowedKeys) {
        JsonNode array = getValue(key, JsonNode::isArray, "an array of objects with the keys " + allowedKeys);
        return IntStream.range(0, array.size())
                .mapToObj(index -> new JsonSection(array.get(index), keyPrefix + key + "[" + index + "]", allowedKeys))
                .toList();
    }

    /** Returns the error for a value that is not {@code expected}. */
    IllegalArgumentException createError(String key, String expected) {
        String actual = hasKey(key) ? "=%.80s is invalid".formatted(object.get(key)) : " is missing";
        return new IllegalArgumentException(keyPrefix + key + actual + "; expected " + expected);
    }

    private JsonNode getValue(String key, Predicate<JsonNode> isValid, String expected) {
        JsonNode value = object.path(key);
        if (!isValid.test(value)) {
            throw createError(key, expected);
        }
        return value;
    }
}
