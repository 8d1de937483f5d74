package io.fencelog.replica.state;

import io.fencelog.api.Limits;
import io.fencelog.api.table.Hashing;
import java.nio.charset.StandardCharsets;

/**
 * A reusable key of a {@link RowTable}: 63-bit words, of which only the last has its sign bit set. No key is a prefix
 * of another, so a comparison needs no stored length.
 */
final class RowKey {
    private static final int CHARACTER_BITS = 7;
    private static final int NOT_ASCII = 1 << CHARACTER_BITS;
    private static final int WORD_CHARACTERS = 9;
    private static final long LAST_WORD = Long.MIN_VALUE;

    private final long[] words = new long[Limits.MAX_NAME_LENGTH / WORD_CHARACTERS + 1];
    private final byte[] characters = new byte[Limits.MAX_NAME_LENGTH + 1];
    private int wordCount;

    RowKey setName(String name) {
        int length = Math.min(name.length(), characters.length);
        for (int index = 0; index < length; index++) {
            characters[index] = (byte) Math.min(name.charAt(index), NOT_ASCII);
        }
        return setName(characters, 0, length);
    }

    /** Packs a name without loss. An invalid name stays invalid, so it never equals a stored one. */
    RowKey setName(byte[] array, int startIndex, int length) {
        int endIndex = startIndex + Math.min(length, Limits.MAX_NAME_LENGTH + 1);
        int index = startIndex;
        wordCount = 0;
        do {
            long word = 0;
            for (int wordEnd = Math.min(endIndex, index + WORD_CHARACTERS); index < wordEnd; index++) {
                word = (word << CHARACTER_BITS) | (array[index] > 0 ? array[index] : '?');
            }
            words[wordCount++] = word;
        } while (index < endIndex);
        words[wordCount - 1] |= LAST_WORD;
        return this;
    }

    /** Sets this key to two non-negative numbers. */
    RowKey setPair(long first, long second) {
        words[0] = first;
        words[1] = second | LAST_WORD;
        wordCount = 2;
        return this;
    }

    /** Sets this key to the one that is stored at {@code address}. */
    RowKey readWords(SparseArena arena, long address) {
        wordCount = 0;
        do {
            words[wordCount] = arena.get(address + wordCount);
        } while (words[wordCount++] >= 0);
        return this;
    }

    /** Reverses {@link #setName}. */
    String decodeName() {
        int length = 0;
        for (int index = 0; index < wordCount; index++) {
            for (int shift = (WORD_CHARACTERS - 1) * CHARACTER_BITS; shift >= 0; shift -= CHARACTER_BITS) {
                byte character = (byte) ((words[index] >>> shift) & (NOT_ASCII - 1));
                if (character != 0) {
                    characters[length++] = character;
                }
            }
        }
        return new String(characters, 0, length, StandardCharsets.US_ASCII);
    }

    int getWordCount() {
        return wordCount;
    }

    long getWord(int index) {
        return words[index];
    }

    /** Returns a 62-bit hash, so that a probe sequence that counts up from it stays non-negative. */
    long computeHash() {
        long hash = 0;
        for (int index = 0; index < wordCount; index++) {
            hash = Hashing.mix(hash + words[index]);
        }
        return hash >>> 2;
    }
}
