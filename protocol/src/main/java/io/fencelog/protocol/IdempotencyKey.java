package io.fencelog.protocol;

import io.fencelog.api.Limits;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * An idempotency key as its caller spelled it, and the key of the record that it identifies.
 *
 * @param createdAtMillis when the caller created the request, or {@link KeyTimes#NO_TIME}. It is no part of the identity
 */
public record IdempotencyKey(byte[] recordKey, String text, long createdAtMillis) {
    private static final Pattern UUID_OR_ULID = Pattern.compile(
            "[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-7][0-9a-hjkmnp-tv-z]{25}", Pattern.CASE_INSENSITIVE);

    public IdempotencyKey(byte[] recordKey, String text) {
        this(recordKey, text, KeyTimes.NO_TIME);
    }

    /** Returns a UUID or a ULID in lower case, and any other key as it is. This is part of a request's identity, so it never changes. */
    static String normalizeCase(String text) {
        String lowerCase = text.toLowerCase(Locale.ROOT);
        return lowerCase.equals(text) || isUuidOrUlid(text) ? lowerCase : text;
    }

    static boolean isUuidOrUlid(String text) {
        return UUID_OR_ULID.matcher(text).matches();
    }

    /** Throws {@link IllegalArgumentException} if either key is invalid. */
    public KeyId getId() {
        return KeyId.of(recordKey, text);
    }

    /** Returns the distinct IDs under which replicated format 2 may hold this key: as spelled, in lower case and in upper case. */
    public List<KeyId> listSpellingIds() {
        Stream<String> spellings = isUuidOrUlid(text)
                ? Stream.of(text, text.toLowerCase(Locale.ROOT), text.toUpperCase(Locale.ROOT))
                : Stream.of(text);
        return spellings
                .distinct()
                .map(spelling -> KeyId.ofSpelling(recordKey, spelling))
                .toList();
    }

    /** Returns whether {@link #listSpellingIds} of another spelling lacks the ID of this one. */
    public boolean isMixedCaseUuidOrUlid() {
        return !text.equals(text.toUpperCase(Locale.ROOT)) && !text.equals(normalizeCase(text));
    }

    public Command.Resolve createResolve() {
        KeyId id = getId();
        return new Command.Resolve(id.getSession(), id.getSequence(), 1, this);
    }

    public Request.LookUpKey createLookup() {
        KeyId id = getId();
        return new Request.LookUpKey(id.getSession(), id.getSequence(), this);
    }

    /** Throws {@link IllegalArgumentException} unless this key is valid and has {@code session} and {@code sequence}. */
    public void checkId(SessionId session, long sequence) {
        Limits.checkKeyTime("createdAtMillis", createdAtMillis);
        if (!getId().equals(KeyId.of(session, sequence))) {
            throw new IllegalArgumentException("epoch=" + session.epoch() + " and sequence=" + sequence
                    + " are not those of idempotencyKey=" + text);
        }
    }
}
