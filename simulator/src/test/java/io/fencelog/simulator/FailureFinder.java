package io.fencelog.simulator;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.EngineFilter;
import org.junit.platform.launcher.MethodFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * Runs checks in order for {@code simulator/run-mutants}, and stops at the first failure. A check is {@code scenarios},
 * {@code CLASS#METHOD}, {@code MIX:SEED} or {@code MIX:FIRST_SEED-LAST_SEED}. Standard output receives the check that
 * repeats the failure, or nothing if all pass.
 */
public final class FailureFinder implements TestExecutionListener {
    private static final String PACKAGE = FailureFinder.class.getPackageName();
    private static final Pattern SEED_RANGE = Pattern.compile("(\\w+):(\\d+)(?:-(\\d+))?");

    private FailureFinder() {}

    public static void main(String[] checks) {
        for (String check : checks) {
            Matcher range = SEED_RANGE.matcher(check);
            if (range.matches()) {
                runSeeds(
                        SeedRunner.Mix.valueOf(range.group(1).toUpperCase(Locale.ROOT)),
                        Long.parseLong(range.group(2)),
                        Long.parseLong(range.group(range.group(3) == null ? 2 : 3)));
            } else if (check.equals("scenarios")) {
                runTests(MethodFilter.excludeMethodNamePatterns(RandomFaultTest.class.getName() + "#.*"));
            } else if (check.contains("#")) {
                runTests(MethodFilter.includeMethodNamePatterns(Pattern.quote(PACKAGE + "." + check)));
            } else {
                throw new IllegalArgumentException(
                        "check=" + check + " is not scenarios, CLASS#METHOD, MIX:SEED or MIX:FIRST_SEED-LAST_SEED");
            }
        }
    }

    @Override
    public void executionFinished(TestIdentifier test, TestExecutionResult result) {
        if (result.getStatus() == TestExecutionResult.Status.FAILED
                && test.getSource().orElse(null) instanceof MethodSource method) {
            reportAndExit(
                    method.getClassName().substring(PACKAGE.length() + 1) + "#" + method.getMethodName(),
                    result.getThrowable().orElseThrow());
        }
    }

    private static void runTests(MethodFilter filter) {
        LauncherFactory.create()
                .execute(
                        LauncherDiscoveryRequestBuilder.request()
                                .selectors(DiscoverySelectors.selectPackage(PACKAGE))
                                .filters(EngineFilter.includeEngines("junit-jupiter"), filter)
                                .build(),
                        new FailureFinder());
    }

    private static void runSeeds(SeedRunner.Mix mix, long firstSeed, long lastSeed) {
        LongStream.rangeClosed(firstSeed, lastSeed).parallel().forEach(seed -> {
            try {
                SeedRunner.runSeed(mix, seed);
            } catch (AssertionError failure) {
                reportAndExit(mix.getName() + ":" + seed, failure);
            }
        });
    }

    /** Synchronized so that only one of several failing threads reports. */
    @SuppressWarnings("SystemExitOutsideMain")
    private static synchronized void reportAndExit(String check, Throwable failure) {
        failure.printStackTrace();
        System.out.println(check);
        System.exit(0);
    }
}
