package io.fencelog.protocol;

import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Measures the arrays and strings of a record by reflection, so that no type of request can omit a field. */
final class FieldSizes {
    private static final ClassValue<List<Method>> REFERENCE_ACCESSORS = new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> type) {
            return Stream.of(type.getRecordComponents())
                    .filter(component -> !component.getType().isPrimitive())
                    .map(RecordComponent::getAccessor)
                    .toList();
        }
    };

    private FieldSizes() {}

    /** Returns the most heap that the contents of {@code value} take: a byte array, a string, or a record of those. */
    static int countBytes(@Nullable Object value) {
        if (value == null) {
            return 0;
        } else if (value instanceof byte[] bytes) {
            return bytes.length;
        } else if (value instanceof String text) {
            return Character.BYTES * text.length();
        }
        int byteCount = 0;
        for (Method accessor : REFERENCE_ACCESSORS.get(value.getClass())) {
            try {
                byteCount += countBytes(accessor.invoke(value));
            } catch (ReflectiveOperationException exception) {
                throw new LinkageError("cannot call " + accessor, exception);
            }
        }
        return byteCount;
    }
}
