package io.fencelog.harness.bench.workload;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One of the {@code count} processes that together offer a workload; {@code index} starts at 0. */
public record GeneratorShare(int index, int count) {
    public static final GeneratorShare WHOLE = new GeneratorShare(0, 1);

    /** A transfer has its generator's index in one byte. */
    private static final int MAX_COUNT = 256;

    private static final Pattern SYNTAX = Pattern.compile("(\\d{1,3})/(\\d{1,3})");

    /** Parses {@code I/N}, where I is 1 to N. So that a script can count from 0 too, 0 is the same as N. */
    public static GeneratorShare parse(String text) {
        Matcher matcher = SYNTAX.matcher(text.strip());
        int count = matcher.matches() ? Integer.parseInt(matcher.group(2)) : 0;
        if (count < 1 || count > MAX_COUNT || Integer.parseInt(matcher.group(1)) > count) {
            throw new IllegalArgumentException("generator=" + JsonSection.quoteText(text)
                    + " is invalid; expected I/N with I from 1 to N, and N at most " + MAX_COUNT);
        }
        return new GeneratorShare(Math.floorMod(Integer.parseInt(matcher.group(1)) - 1, count), count);
    }

    /** Returns how many of {@code total} things the generators before this one take. */
    public int getStart(int total) {
        return (int) ((long) total * index / count);
    }

    /** Returns how many of {@code total} things this generator takes. */
    public int getSize(int total) {
        return (int) ((long) total * (index + 1) / count) - getStart(total);
    }

    @Override
    public String toString() {
        return (index + 1) + "/" + count;
    }
}
