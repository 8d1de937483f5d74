package io.fencelog.harness.bench.workload;

import io.fencelog.api.Routing;
import io.fencelog.api.TimeoutPolicy;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The contents of a workload file. {@code durationSeconds} and the times of steps and faults include the warm-up. */
public record Workload(
        String name,
        long seed,
        double durationSeconds,
        double warmupSeconds,
        RateSchedule rate,
        Data data,
        Clients clients,
        OptionalLong retentionBytes,
        List<Fault> faults) {
    /** One week, which keeps every time of a history within 31 bits of milliseconds. */
    public static final int MAX_SECONDS = 604_800;

    /** The distribution of accounts, record sizes and operations. */
    public record Data(
            int accounts,
            double zipfExponent,
            List<RecordSize> recordBytes,
            @Nullable HotAccounts hotAccounts,
            @Nullable HotAccounts hotPayees,
            double cardShare) {}

    /** A payload size and its relative frequency. */
    public record RecordSize(int size, double weight) {}

    /** Accounts that together take {@code share} of the draws. With {@code rotateEverySeconds} 0 they are fixed. */
    public record HotAccounts(int count, double share, double rotateEverySeconds) {}

    /** The number and the behavior of the clients. */
    public record Clients(
            int count,
            double restartsPerSecond,
            double readsPerWrite,
            double resolvesPerWrite,
            ResolveAge resolveAge,
            int subscribers,
            int timeoutMillis,
            TimeoutPolicy onTimeout,
            Routing routing,
            SenderWait senderWait,
            KeyMode idempotencyKeys,
            double duplicatesPerWrite,
            OptionalInt transports) {
        private Clients selectShare(GeneratorShare share) {
            return new Clients(
                    Math.max(1, share.getSize(count)),
                    restartsPerSecond / share.count(),
                    readsPerWrite,
                    resolvesPerWrite,
                    resolveAge,
                    share.getSize(subscribers),
                    timeoutMillis,
                    onTimeout,
                    routing,
                    senderWait,
                    idempotencyKeys,
                    duplicatesPerWrite,
                    transports);
        }
    }

    /**
     * How the threads that send transfers wait for the next arrival. {@link #SPIN} removes about 75 microseconds of median send
     * lag, and milliseconds of its tail on a busy machine. It is not the default because it takes a core per sender and
     * the peers' load driver parks; use it when {@code sendLag} is a large part of the latency (journal/bench.md).
     */
    public enum SenderWait {
        PARK,
        SPIN
    }

    /** The settled requests from which {@code resolvesPerWrite} draws. */
    public enum ResolveAge {
        ANY,
        RECENT
    }

    /** Returns the defaults, with a new seed. */
    public static Workload createPeak() {
        return createPeak(drawSeed());
    }

    public static Workload createPeak(long seed) {
        return parse("{\"name\": \"peak\", \"seed\": " + seed + "}");
    }

    /** Returns a new seed. It has at most 53 bits, so that every JSON reader keeps it exact. */
    public static long drawSeed() {
        return ThreadLocalRandom.current().nextLong(1L << 53);
    }

    /** Reads a workload file, or throws {@link IllegalArgumentException} with the key, the value and the limit. */
    public static Workload read(Path file) {
        return read(file, drawSeed());
    }

    /** Like {@link #read(Path)}, with the seed for a file that has none. */
    public static Workload read(Path file, long defaultSeed) {
        try (InputStream input = Files.newInputStream(file)) {
            return WorkloadParser.parseWorkload(input, defaultSeed);
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "cannot read workload file=" + file + ": " + e.getClass().getSimpleName(), e);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("workload file=" + file + ": " + e.getMessage(), e);
        }
    }

    /** Parses the text of a workload file, as {@link #read} does. */
    public static Workload parse(String json) {
        return WorkloadParser.parseWorkload(
                new ByteArrayInputStream(json.getBytes(StandardCharsets.UTF_8)), drawSeed());
    }

    public Workload withRate(double writesPerSecond) {
        checkRange("rate", writesPerSecond, RateSchedule.MAX_RATE);
        return withRate(RateSchedule.of(writesPerSecond));
    }

    public Workload withRate(RateSchedule rate) {
        return new Workload(name, seed, durationSeconds, warmupSeconds, rate, data, clients, retentionBytes, faults);
    }

    public Workload withTimes(double durationSeconds, double warmupSeconds) {
        checkRange("durationSeconds", durationSeconds, MAX_SECONDS);
        checkRange("warmupSeconds", warmupSeconds, MAX_SECONDS);
        return new Workload(name, seed, durationSeconds, warmupSeconds, rate, data, clients, retentionBytes, faults);
    }

    public Workload withFaults(List<Fault> faults) {
        return new Workload(
                name, seed, durationSeconds, warmupSeconds, rate, data, clients, retentionBytes, List.copyOf(faults));
    }

    /** Returns the part of the rate, the clients and the subscribers that one generator has. The first one injects the faults. */
    public Workload selectShare(GeneratorShare share) {
        return new Workload(
                name,
                seed,
                durationSeconds,
                warmupSeconds,
                rate.scaleBy(1.0 / share.count()),
                data,
                clients.selectShare(share),
                retentionBytes,
                share.index() == 0 ? faults : List.of());
    }

    /**
     * Throws {@link IllegalArgumentException} if a run would measure nothing or skip a fault. This is separate from
     * parsing because options can override the times and the rate.
     */
    public void checkRunnable() {
        if (warmupSeconds >= durationSeconds) {
            throw new IllegalArgumentException(
                    "warmupSeconds=%s must be below durationSeconds=%s, which includes the warm-up"
                            .formatted(warmupSeconds, durationSeconds));
        }
        if (rate.integrateRate(warmupSeconds, durationSeconds) == 0) {
            throw new IllegalArgumentException(
                    "rate=0 from warmupSeconds=%s to durationSeconds=%s; expected a positive writesPerSecond"
                            .formatted(warmupSeconds, durationSeconds));
        }
        for (Fault fault : faults) {
            if (fault.atSecond() >= durationSeconds) {
                throw new IllegalArgumentException("atSecond=%s of the fault \"%s\" must be below durationSeconds=%s"
                        .formatted(fault.atSecond(), fault.formatLabel(), durationSeconds));
            }
        }
    }

    private static void checkRange(String field, double value, int maximum) {
        if (!(value >= 0 && value <= maximum)) {
            throw new IllegalArgumentException(
                    field + "=" + value + " is invalid; expected a number from 0 to " + maximum);
        }
    }
}
