package io.fencelog.server.config;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/** Typed access to one YAML mapping. Errors name the line, and text such as {@code 007} is never read as a number. */
final class YamlSection {
    private final Node mapping;
    private final Map<String, Node> values = new HashMap<>();

    /** Refuses a key that is repeated or is not in {@code allowedKeys}. A key without a value counts as absent. */
    YamlSection(Node node, List<String> allowedKeys) {
        mapping = node;
        if (!(node instanceof MappingNode entries)) {
            throw createError(node, "expected a mapping with the keys " + allowedKeys);
        }
        for (NodeTuple entry : entries.getValue()) {
            String key = toText("a key", entry.getKeyNode());
            if (!allowedKeys.contains(key)) {
                throw createError(entry.getKeyNode(), "unknown key \"" + key + "\"; expected one of " + allowedKeys);
            }
            if (values.put(key, entry.getValueNode()) != null) {
                throw createError(entry.getKeyNode(), "duplicate key " + key);
            }
        }
        values.values().removeIf(value -> value.getTag().equals(Tag.NULL));
    }

    boolean hasKey(String key) {
        return values.containsKey(key);
    }

    String getText(String key) {
        return toText(key, getValue(key));
    }

    String getText(String key, String defaultValue) {
        return hasKey(key) ? getText(key) : defaultValue;
    }

    long getLong(String key) {
        try {
            return Long.parseLong(getText(key));
        } catch (NumberFormatException e) {
            throw createError(getValue(key), "%s=\"%s\" is not a 64-bit decimal integer".formatted(key, getText(key)));
        }
    }

    int getInt(String key) {
        long value = getLong(key);
        if (value != (int) value) {
            throw createError(getValue(key), key + "=" + value + " is outside the 32-bit integer range");
        }
        return (int) value;
    }

    int getInt(String key, int defaultValue) {
        return hasKey(key) ? getInt(key) : defaultValue;
    }

    /** Returns false for an absent key. */
    boolean getBoolean(String key) {
        String text = getText(key, "false");
        if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
            throw createError(getValue(key), "%s=\"%s\" is not true or false".formatted(key, text));
        }
        return Boolean.parseBoolean(text);
    }

    Optional<YamlSection> findSection(String key, List<String> allowedKeys) {
        return Optional.ofNullable(values.get(key)).map(value -> new YamlSection(value, allowedKeys));
    }

    /** Returns an empty list if {@code key} is absent. */
    List<String> getTexts(String key) {
        return hasKey(key)
                ? getList(key).stream().map(node -> toText(key, node)).toList()
                : List.of();
    }

    List<YamlSection> getSections(String key, List<String> allowedKeys) {
        return getList(key).stream()
                .map(item -> new YamlSection(item, allowedKeys))
                .toList();
    }

    /** Runs a validating constructor, and adds this section's line to an error that has none. */
    <T> T construct(Supplier<T> constructor) {
        try {
            return constructor.get();
        } catch (LocatedException e) {
            throw e;
        } catch (IllegalArgumentException e) {
            throw new LocatedException("section at line " + getLine(mapping) + ": " + e.getMessage());
        }
    }

    private List<Node> getList(String key) {
        if (!(getValue(key) instanceof SequenceNode sequence)) {
            throw createError(getValue(key), key + " must be a list");
        }
        return sequence.getValue();
    }

    private Node getValue(String key) {
        Node value = values.get(key);
        if (value == null) {
            throw new LocatedException("section at line " + getLine(mapping) + ": " + key + " is required");
        }
        return value;
    }

    private static String toText(String field, Node node) {
        if (!(node instanceof ScalarNode scalar)) {
            throw createError(node, field + " must be a scalar value");
        }
        return scalar.getValue();
    }

    private static LocatedException createError(Node node, String message) {
        return new LocatedException("line " + getLine(node) + ": " + message);
    }

    private static int getLine(Node node) {
        return node.getStartMark().orElseThrow().getLine() + 1;
    }

    private static final class LocatedException extends IllegalArgumentException {
        LocatedException(String message) {
            super(message);
        }
    }
}
