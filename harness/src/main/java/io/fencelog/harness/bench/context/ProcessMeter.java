package io.fencelog.harness.bench.context;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Samples the CPU time and the resident memory of a changing set of processes. It belongs to one thread. */
public final class ProcessMeter {
    private static final Pattern RESIDENT_KIB = Pattern.compile("VmRSS:\\s+(\\d+) kB");

    private final Map<Long, Duration> cpuTimesByPid = new HashMap<>();

    /** Returns the CPU seconds that the processes used since their previous sample, or since they started. */
    public double takeCpuSeconds(List<ProcessHandle> processes) {
        long nanos = 0;
        for (ProcessHandle process : processes) {
            Duration previous = cpuTimesByPid.getOrDefault(process.pid(), Duration.ZERO);
            Duration total = process.info().totalCpuDuration().orElse(previous);
            cpuTimesByPid.put(process.pid(), total);
            nanos += total.minus(previous).toNanos();
        }
        return nanos / 1e9;
    }

    /** Returns 0 for a process that has ended, and on a system without {@code /proc}. */
    public static long readResidentMiB(ProcessHandle process) {
        Matcher matcher = RESIDENT_KIB.matcher(readStatus(process));
        return matcher.find() ? Long.parseLong(matcher.group(1)) / 1024 : 0;
    }

    public static boolean isPaused(ProcessHandle process) {
        return readStatus(process).contains("\nState:\tT");
    }

    private static String readStatus(ProcessHandle process) {
        try {
            return Files.readString(Path.of("/proc", Long.toString(process.pid()), "status"));
        } catch (IOException e) {
            return "";
        }
    }
}
