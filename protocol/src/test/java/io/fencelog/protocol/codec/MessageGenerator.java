package io.fencelog.protocol.codec;

import io.fencelog.protocol.Chunk;
import io.fencelog.protocol.ChunkRequest;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyId;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Message;
import io.fencelog.protocol.RaftMessage;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Builds random messages by reflection, so that a new subtype or field is tested without a change here. */
final class MessageGenerator {
    private static final int[] CODE_POINTS = "az09._-: \0\né€😀".codePoints().toArray();

    private final Random random;

    MessageGenerator(long seed) {
        random = new Random(seed);
    }

    /** Returns the record classes that implement the sealed {@code type}, ordered by name. */
    static List<Class<?>> findRecordTypes(Class<?> type) {
        if (!type.isSealed()) {
            return List.of(type);
        }
        return Stream.of(type.getPermittedSubclasses())
                .flatMap(subtype -> findRecordTypes(subtype).stream())
                .distinct()
                .sorted(Comparator.comparing(Class::getName))
                .toList();
    }

    /** Returns one message of each type, a call for each request type and a call reply for each reply type. */
    List<Message> generateEveryType() {
        List<Message> messages = new ArrayList<>();
        findRecordTypes(Message.class).stream()
                .filter(type -> !RaftMessage.Row.class.isAssignableFrom(type))
                .forEach(type -> messages.add((Message) generateValue(type)));
        for (Class<?> type : findRecordTypes(Request.class)) {
            messages.add(new Message.Call(random.nextLong(), random.nextInt(), (Request) generateValue(type)));
        }
        for (Class<?> type : findRecordTypes(Reply.class)) {
            messages.add(new Message.CallReply(random.nextLong(), (Reply) generateValue(type)));
        }
        return messages;
    }

    Object generateValue(Type type) {
        if (type instanceof ParameterizedType collection) {
            Type[] elementTypes = collection.getActualTypeArguments();
            List<Object> elements = Stream.generate(() -> generateValue(elementTypes[0]))
                    .limit(random.nextInt(4))
                    .toList();
            if (collection.getRawType().equals(List.class)) {
                return elements;
            }
            SortedMap<Object, Object> map = new TreeMap<>();
            elements.forEach(key -> map.put(key, generateValue(elementTypes[1])));
            return map;
        }
        Class<?> valueClass = (Class<?>) type;
        if (valueClass.isEnum()) {
            return chooseElement(List.of(valueClass.getEnumConstants()));
        }
        return switch (valueClass.getSimpleName()) {
            case "boolean" -> random.nextBoolean();
            case "int", "Integer" -> random.nextInt();
            case "long", "Long" -> random.nextLong();
            case "String" -> generateText();
            case "byte[]" -> generateBytes();
            // The sequence rows of an applied entry are not sent.
            case "long[]" -> null;
            default -> generateRecord(chooseElement(findRecordTypes(valueClass)));
        };
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private String generateText() {
        StringBuilder text = new StringBuilder();
        for (int remaining = random.nextInt(8); remaining > 0; remaining--) {
            text.appendCodePoint(CODE_POINTS[random.nextInt(CODE_POINTS.length)]);
        }
        return text.toString();
    }

    private byte[] generateBytes() {
        byte[] bytes = new byte[random.nextInt(1 << random.nextInt(8))];
        random.nextBytes(bytes);
        return bytes;
    }

    private List<LogEntry> generateEntriesAfter(long previousIndex) {
        List<LogEntry> entries = new ArrayList<>();
        for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
            LogEntry.Kind kind = chooseElement(List.of(LogEntry.Kind.values()));
            entries.add(new LogEntry(previousIndex + entries.size() + 1, random.nextLong(), kind, generateBytes()));
        }
        return entries;
    }

    private Object generateRecord(Class<?> type) {
        if (type == Request.Relay.class) {
            return new Request.Relay(random.nextInt(), (Request) generateValue(Command.class));
        }
        if (type == Request.Replay.class) {
            return new Request.Replay((Request) generateValue(Command.class));
        }
        if (type == KeyedAppends.class) {
            KeyedAppends request = new KeyedAppends(Stream.generate(this::generateBytes)
                    .limit(random.nextInt(1, 4))
                    .map(payload -> KeyedBatch.createAppend(KeyId.of(payload, "key"), payload, payload, "key"))
                    .toList());
            request.findValidIds();
            return request;
        }
        if (type == Reply.Parts.class) {
            return new Reply.Parts(Stream.of(Reply.Applied.class, Reply.Verdicts.class, Reply.Failure.class)
                    .map(part -> (Reply) generateValue(part))
                    .toList());
        }
        if (type == Chunk.class) {
            ChunkRequest next = (ChunkRequest) generateValue(ChunkRequest.class);
            return Chunk.of(random.nextLong(), random.nextLong(), random.nextBoolean() ? next : null, generateBytes());
        }
        if (type == LogEntry.class) {
            return new LogEntry(
                    random.nextLong(),
                    random.nextLong(),
                    chooseElement(List.of(LogEntry.Kind.values())),
                    generateBytes());
        }
        RecordComponent[] components = type.getRecordComponents();
        Class<?>[] parameterTypes =
                Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        Object[] arguments = Stream.of(components)
                .map(component -> generateValue(component.getGenericType()))
                .toArray();
        if (type == RaftMessage.AppendEntries.class) {
            arguments[arguments.length - 1] = generateEntriesAfter((Long) arguments[2]);
        }
        try {
            return type.getConstructor(parameterTypes).newInstance(arguments);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("cannot construct " + type, exception);
        }
    }
}
