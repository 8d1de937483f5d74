package io.fencelog.api.internal.text;

/** Prepares text from users and peers for messages and logs. */
public final class Texts {
    private Texts() {}

    /** Replaces each control or format character with {@code ?}, so that it cannot forge a log line or reach a terminal. */
    public static String replaceControlCharacters(String text) {
        return text.replaceAll("\\p{C}", "?");
    }
}
