package io.fencelog.checker.history;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Encodes the fields of events. A number is a zigzag LEB128 varint; an enum constant is its declaration index. */
final class FieldBuffer {
    private static final List<Operation.Kind> KINDS = List.of(Operation.Kind.values());
    private static final List<Answer.State> STATES = List.of(Answer.State.values());
    private static final List<Answer.Result> RESULTS = List.of(Answer.Result.values());
    private static final List<FaultEffect> EFFECTS = List.of(FaultEffect.values());

    /** Set beside the kind of an operation whose details follow its other fields. */
    private static final int DETAILS_FLAG = 1 << 5;

    private final ByteBuffer bytes;

    FieldBuffer(ByteBuffer bytes) {
        this.bytes = bytes;
    }

    ByteBuffer getBytes() {
        return bytes;
    }

    FieldBuffer put(long value) {
        long remainder = (value << 1) ^ (value >> 63);
        for (; (remainder & ~0x7FL) != 0; remainder >>>= 7) {
            bytes.put((byte) (remainder | 0x80));
        }
        bytes.put((byte) remainder);
        return this;
    }

    FieldBuffer put(boolean value) {
        return put(value ? 1 : 0);
    }

    FieldBuffer put(FaultEffect effect) {
        return put(EFFECTS.indexOf(effect));
    }

    FieldBuffer put(List<Integer> values) {
        put(values.size());
        values.forEach(this::put);
        return this;
    }

    FieldBuffer put(String text) {
        put(text.length());
        for (int index = 0; index < text.length(); index++) {
            bytes.put((byte) text.charAt(index));
        }
        return this;
    }

    FieldBuffer put(RequestKey request) {
        return put(request.clientId()).put(request.shard()).put(request.epoch()).put(request.sequence());
    }

    FieldBuffer put(Operation operation) {
        Operation.Details details = operation.details();
        boolean hasDetails = !details.equals(Operation.Details.NONE);
        put(KINDS.indexOf(operation.kind()) | (hasDetails ? DETAILS_FLAG : 0))
                .put(operation.account())
                .put(operation.counterparty());
        put(operation.amount()).put(operation.pairNumber()).put(operation.checksum());
        if (hasDetails) {
            put(details.currency()).put(details.legs().size());
            details.legs().forEach(leg -> put(leg.account()).put(leg.amount()));
            put(details.holdId());
        }
        return this;
    }

    FieldBuffer put(Answer answer) {
        put(STATES.indexOf(answer.state())).put(answer.offset());
        put(RESULTS.indexOf(answer.result()));
        List<Long> numbers = answer.pairNumbers();
        if (numbers.size() <= 1) {
            return put(answer.pairNumber());
        }
        // No pair number is negative, so a negated count introduces several.
        put(-numbers.size());
        numbers.forEach(this::put);
        return this;
    }

    long getLong() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes.get();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return (value >>> 1) ^ -(value & 1);
            }
        }
    }

    int getInt() {
        return Math.toIntExact(getLong());
    }

    boolean getBoolean() {
        return getLong() != 0;
    }

    FaultEffect getEffect() {
        return EFFECTS.get(getInt());
    }

    List<Integer> getInts() {
        return IntStream.range(0, getInt()).mapToObj(index -> getInt()).toList();
    }

    String getText() {
        byte[] text = new byte[getInt()];
        bytes.get(text);
        return new String(text, StandardCharsets.ISO_8859_1);
    }

    RequestKey getRequest() {
        return new RequestKey(getText(), getInt(), getLong(), getLong());
    }

    Operation getOperation() {
        int kindAndFlag = getInt();
        return new Operation(
                KINDS.get(kindAndFlag & ~DETAILS_FLAG),
                getLong(),
                getLong(),
                getLong(),
                getLong(),
                getInt(),
                (kindAndFlag & DETAILS_FLAG) == 0 ? Operation.Details.NONE : getDetails());
    }

    private Operation.Details getDetails() {
        return new Operation.Details(
                getText(),
                IntStream.range(0, getInt())
                        .mapToObj(index -> new Operation.Leg(getLong(), getLong()))
                        .toList(),
                getLong());
    }

    Answer getAnswer() {
        return new Answer(STATES.get(getInt()), getLong(), RESULTS.get(getInt()), getPairNumbers());
    }

    private List<Long> getPairNumbers() {
        long numberOrCount = getLong();
        if (numberOrCount < 0) {
            return LongStream.range(0, -numberOrCount)
                    .mapToObj(index -> getLong())
                    .toList();
        }
        return numberOrCount == 0 ? List.of() : List.of(numberOrCount);
    }
}
