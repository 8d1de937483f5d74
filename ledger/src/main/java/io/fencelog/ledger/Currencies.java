package io.fencelog.ledger;

import io.fencelog.api.internal.text.Texts;
import org.jspecify.annotations.Nullable;

/**
 * Converts between the name of a currency, which is null for the unnamed one, and its code in records and in the state. A code is
 * the name as a number in base 37, with the digits 1 to 36.
 */
public final class Currencies {
    static final long UNNAMED = 0;

    private static final String ALPHABET = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";
    private static final int BASE = 37;
    private static final int MIN_LENGTH = 3;
    private static final int MAX_LENGTH = 12;

    private Currencies() {}

    /** Returns {@code currency}, or throws {@link IllegalArgumentException} unless it is null, or 3 to 12 capital letters or digits. */
    public static @Nullable String checkName(@Nullable String currency) {
        encodeName(currency);
        return currency;
    }

    static long encodeName(@Nullable String currency) {
        if (currency == null) {
            return UNNAMED;
        }
        boolean isValid = currency.length() >= MIN_LENGTH && currency.length() <= MAX_LENGTH;
        long code = 0;
        for (int index = 0; isValid && index < currency.length(); index++) {
            int digit = ALPHABET.indexOf(currency.charAt(index)) + 1;
            isValid = digit > 0;
            code = code * BASE + digit;
        }
        if (!isValid) {
            throw new IllegalArgumentException("currency=\"%s\" is not %d to %d capital letters or digits"
                    .formatted(Texts.replaceControlCharacters("%.40s".formatted(currency)), MIN_LENGTH, MAX_LENGTH));
        }
        return code;
    }

    /** Reverses {@link #encodeName}, or throws {@link IllegalArgumentException}. */
    static @Nullable String decodeName(long code) {
        if (!isValidCode(code)) {
            throw new IllegalArgumentException("currency code=" + code + " encodes no name");
        }
        StringBuilder name = new StringBuilder();
        for (long remainder = code; remainder > 0; remainder /= BASE) {
            name.append(ALPHABET.charAt((int) (remainder % BASE) - 1));
        }
        return code == UNNAMED ? null : name.reverse().toString();
    }

    static boolean isValidCode(long code) {
        int length = 0;
        long remainder = code;
        for (; remainder % BASE > 0; remainder /= BASE) {
            length++;
        }
        return code == UNNAMED || (remainder == 0 && length >= MIN_LENGTH && length <= MAX_LENGTH);
    }
}
