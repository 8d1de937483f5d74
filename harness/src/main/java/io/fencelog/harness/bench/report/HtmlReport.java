package io.fencelog.harness.bench.report;

import io.fencelog.harness.bench.report.BenchResult.Second;
import io.fencelog.harness.bench.report.TimelineChart.Series;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Writes a run's summary and charts as one HTML file, with no script and no external resource. */
public final class HtmlReport {
    private static final Pattern SPECIAL_CHARACTER = Pattern.compile("[&<>\"']");
    private static final String BLUE = "#0072b2";
    private static final String RED = "#d55e00";
    private static final String GRAY = "#8c8c8c";

    private HtmlReport() {}

    public static void write(BenchResult result, Path file) throws IOException {
        List<Series> latency = List.of(
                new Series("max", GRAY, Second::maxMs),
                new Series("p99.9", RED, Second::p999Ms),
                new Series("p99", "#009e73", Second::p99Ms),
                new Series("p99 until the payee has the money", "#cc79a7", Second::creditP99Ms),
                new Series("p50", BLUE, Second::p50Ms));
        List<Series> throughput = List.of(
                new Series("offered", GRAY, Second::offered),
                new Series("refused by the client", RED, Second::refused),
                new Series("committed within the timeout", "#009e73", Second::goodput),
                new Series("committed", BLUE, Second::committed));

        Files.writeString(file, """
                <!DOCTYPE html>
                <html lang="en">
                <meta charset="utf-8">
                <meta name="viewport" content="width=device-width, initial-scale=1">
                <meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
                <title>fencelog bench: %1$s</title>
                <style>
                body { font: 15px system-ui, sans-serif; color: #222; max-width: 960px; margin: 2em auto; padding: 0 1em }
                h1 { font-size: 1.4em } h2 { font-size: 1.1em; margin-bottom: 0.4em }
                pre { background: #f5f5f5; padding: 1em; overflow-x: auto; font-size: 13px }
                .legend { border-left: 1em solid; padding: 0 1.2em 0 0.4em; font-size: 13px }
                svg { margin-top: 0.5em } text { font-size: 12px; fill: #555 }
                .grid { stroke: #ddd } .series { fill: none; stroke-width: 1.6; stroke-linecap: round; stroke-linejoin: round }
                .warmup rect { fill: #0000000d } .fault rect { fill: #d55e0022 } .fault text { fill: #a04000 }
                .row1 text { transform: translateY(19px) } .row2 text { transform: translateY(33px) }
                </style>
                <h1>fencelog bench: %1$s (%2$s)</h1>
                <pre>%3$s</pre>
                <h2>Milliseconds from intended send time to commit, by second of commit</h2>
                %4$s
                <h2>Transfers per second</h2>
                %5$s
                </html>
                """.formatted(
                        escapeText(result.name()),
                        result.isPassed() ? "passed" : "FAILED",
                        escapeText(result.formatSummary()),
                        TimelineChart.renderChart(result, true, latency),
                        TimelineChart.renderChart(result, false, throughput)));
    }

    private static String escapeText(String text) {
        return SPECIAL_CHARACTER
                .matcher(text)
                .replaceAll(match -> "&#" + match.group().codePointAt(0) + ";");
    }
}
