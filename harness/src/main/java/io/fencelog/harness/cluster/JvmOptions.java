package io.fencelog.harness.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Combines the default options of a child JVM with the user's, as bin/jvm-options.sh does for a command. */
final class JvmOptions {
    private static final Pattern COLLECTOR = Pattern.compile("-XX:\\+Use(Serial|Parallel|G1|Z|Epsilon|Shenandoah)GC");
    private static final String SHENANDOAH = "-XX:+UseShenandoahGC";
    private static final List<String> JVM_VARIABLES = List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");
    private static final Map<List<String>, Boolean> SUPPORT_BY_OPTIONS = new ConcurrentHashMap<>();

    private JvmOptions() {}

    static String getJavaCommand() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    /** Returns those of {@code options} with which this JVM starts in this environment. */
    static List<String> selectUsable(List<String> options) {
        String inheritedOptions = JVM_VARIABLES.stream()
                .map(name -> System.getenv().getOrDefault(name, ""))
                .collect(Collectors.joining(" "));
        return selectUsable(
                options,
                inheritedOptions,
                tested -> SUPPORT_BY_OPTIONS.computeIfAbsent(tested, JvmOptions::isSupported));
    }

    /** Keeps only the last collector that is selected, and only those Shenandoah options that the JVM has. */
    static List<String> selectUsable(
            List<String> options, String inheritedOptions, Predicate<List<String>> isSupported) {
        String collector = COLLECTOR
                .matcher(String.join(" ", options) + " " + inheritedOptions)
                .results()
                .map(MatchResult::group)
                .reduce("", (earlier, later) -> later);
        List<String> shenandoahOptions = options.stream()
                .filter(option -> option.matches("-XX:.*Shenandoah.*"))
                .toList();
        List<String> usable = new ArrayList<>(options);
        usable.removeIf(option -> COLLECTOR.matcher(option).matches() && !option.equals(collector));
        if (!collector.equals(SHENANDOAH)) {
            usable.removeAll(shenandoahOptions);
        } else if (!isSupported.test(shenandoahOptions)) {
            usable.removeIf(
                    option -> shenandoahOptions.contains(option) && !isSupported.test(List.of(SHENANDOAH, option)));
        }
        return usable;
    }

    private static boolean isSupported(List<String> options) {
        ProcessBuilder builder = new ProcessBuilder(
                        getJavaCommand(), "-Xmx32m", "-Xint", "-XX:+UnlockExperimentalVMOptions")
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD);
        builder.command().addAll(options);
        builder.command().add("-version");
        builder.environment().keySet().removeAll(JVM_VARIABLES);
        try {
            return builder.start().onExit().join().exitValue() == 0;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot run " + getJavaCommand() + ": " + e.getMessage(), e);
        }
    }
}
