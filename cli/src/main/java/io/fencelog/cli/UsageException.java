package io.fencelog.cli;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Invalid arguments that the parser cannot detect. The command exits with 2, and has changed nothing. */
final class UsageException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    UsageException(@Nullable String message) {
        super(message);
    }

    /** Runs a validating constructor. Call it before connecting, which fences other users of the client ID. */
    static void checkArguments(Supplier<?> constructor) {
        try {
            var unused = constructor.get();
        } catch (IllegalArgumentException e) {
            throw new UsageException(e.getMessage());
        }
    }

    /** Throws this exception unless {@code value} of the argument {@code name} is at least {@code minValue}. */
    static void checkMinimum(String name, long value, long minValue) {
        if (value < minValue) {
            throw new UsageException(name + "=" + value + " is below the minimum of " + minValue);
        }
    }
}
