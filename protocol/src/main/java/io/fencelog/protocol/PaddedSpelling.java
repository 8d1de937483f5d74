package io.fencelog.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The letter case of a {@link LookalikeKey} that starts with ten zeros, as the key entries of replicated format 4 store it.
 * Each mask has one bit for each of the 16 digits after the time.
 */
public record PaddedSpelling(int letterMask, int upperCaseMask) {
    /** Stands for any spelling. It is also the mask of 16 upper-case letters, which therefore conflicts with none. */
    public static final int UNKNOWN_MASK = 0xFFFF;

    private static final String ZERO_TIME = "0000000000";

    /** Returns null for any other key. */
    public static @Nullable PaddedSpelling parseKey(@Nullable String text) {
        if (text == null || !text.startsWith(ZERO_TIME) || !IdempotencyKey.isUuidOrUlid(text)) {
            return null;
        }
        int letterMask = 0;
        int upperCaseMask = 0;
        for (int index = ZERO_TIME.length(); index < text.length(); index++) {
            letterMask = (letterMask << 1) | (Character.isLetter(text.charAt(index)) ? 1 : 0);
            upperCaseMask = (upperCaseMask << 1) | (Character.isUpperCase(text.charAt(index)) ? 1 : 0);
        }
        return letterMask == 0 ? null : new PaddedSpelling(letterMask, upperCaseMask);
    }

    /** Returns whether {@code storedMask} is the {@code upperCaseMask} of another spelling of this key. */
    public boolean conflictsWith(int storedMask) {
        return storedMask != UNKNOWN_MASK && storedMask != upperCaseMask && (storedMask & ~letterMask) == 0;
    }
}
