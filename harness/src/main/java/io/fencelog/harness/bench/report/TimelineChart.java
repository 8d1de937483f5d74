package io.fencelog.harness.bench.report;

import io.fencelog.harness.bench.report.BenchResult.Second;
import java.text.NumberFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/** Draws per-second series of a run as one SVG chart, with the warm-up and the faults shaded. */
final class TimelineChart {
    private static final int WIDTH = 960;
    private static final int HEIGHT = 290;
    private static final int LEFT = 76;
    private static final int RIGHT = WIDTH - 24;
    private static final int TOP = 20;
    private static final int BOTTOM = HEIGHT - 28;

    private final BenchResult result;
    private final StringBuilder svg = new StringBuilder();

    record Series(String label, String color, ToDoubleFunction<Second> value) {}

    private TimelineChart(BenchResult result) {
        this.result = result;
    }

    /** Returns the legend and the chart. A logarithmic chart leaves a gap where a value is 0. */
    static String renderChart(BenchResult result, boolean logarithmic, List<Series> series) {
        double[] values = series.stream()
                .flatMapToDouble(line -> result.timeline().stream().mapToDouble(line.value))
                .filter(value -> value > 0)
                .sorted()
                .toArray();
        double minimum = values.length == 0 ? 1 : values[0];
        double maximum = values.length == 0 ? 1 : values[values.length - 1];
        double step = computeTickStep(maximum / 5);
        double[] ticks = logarithmic
                ? DoubleStream.iterate(
                                Math.pow(10, Math.floor(Math.log10(minimum))),
                                tick -> tick <= maximum * 10,
                                tick -> tick * 10)
                        .toArray()
                : DoubleStream.iterate(0, tick -> tick < maximum + step, tick -> tick + step)
                        .toArray();
        DoubleUnaryOperator scale = logarithmic ? Math::log10 : value -> value;
        double low = scale.applyAsDouble(ticks[0]);
        double high = scale.applyAsDouble(ticks[ticks.length - 1]);
        DoubleUnaryOperator toY = scale.andThen(value -> BOTTOM - (BOTTOM - TOP) * (value - low) / (high - low));

        TimelineChart chart = new TimelineChart(result);
        series.forEach(line -> chart.appendMarkup(
                "<span class=\"legend\" style=\"border-color: %s\">%s</span>", line.color, line.label));
        chart.appendMarkup("<svg viewBox=\"0 0 %d %d\" role=\"img\">", WIDTH, HEIGHT);
        chart.drawSpans();
        chart.drawAxes(ticks, toY);
        series.forEach(line -> chart.drawSeries(line, toY));
        return chart.svg + "</svg>";
    }

    /** Returns the least of 1, 2 or 5 times a power of ten that is at least {@code minimumStep}. */
    private static double computeTickStep(double minimumStep) {
        double power = Math.pow(10, Math.floor(Math.log10(minimumStep)));
        return DoubleStream.of(1, 2, 5)
                .map(factor -> factor * power)
                .filter(step -> step >= minimumStep)
                .findFirst()
                .orElse(10 * power);
    }

    private void drawSpans() {
        if (result.warmupSeconds() > 0) {
            drawSpan("warmup", "warm-up", 0, result.warmupSeconds());
        }
        for (int index = 0; index < result.faults().size(); index++) {
            BenchResult.FaultSpan fault = result.faults().get(index);
            drawSpan("fault row" + index % 3, "fault " + (index + 1), fault.startSecond(), fault.endSecond());
        }
    }

    private void drawSpan(String styleClass, String label, double startSecond, double endSecond) {
        double left = toX(startSecond);
        appendMarkup(
                "<g class=\"%s\"><rect x=\"%.1f\" y=\"%d\" width=\"%.1f\" height=\"%d\"/><text x=\"%.1f\" y=\"%d\">%s</text></g>",
                styleClass, left, TOP, Math.max(1, toX(endSecond) - left), BOTTOM - TOP, left + 2, TOP - 6, label);
    }

    private void drawAxes(double[] ticks, DoubleUnaryOperator toY) {
        NumberFormat format = NumberFormat.getInstance(Locale.US);
        for (double tick : ticks) {
            double y = toY.applyAsDouble(tick);
            appendMarkup("<path class=\"grid\" d=\"M%d %.1fH%d\"/>", LEFT, y, RIGHT);
            appendMarkup(
                    "<text x=\"%d\" y=\"%.1f\" text-anchor=\"end\">%s</text>", LEFT - 8, y + 4, format.format(tick));
        }
        double step = computeTickStep(result.timeline().size() / 12.0);
        for (double second = 0; second <= result.timeline().size(); second += step) {
            appendMarkup(
                    "<text x=\"%.1f\" y=\"%d\" text-anchor=\"middle\">%s s</text>",
                    toX(second), BOTTOM + 18, format.format(second));
        }
    }

    private void drawSeries(Series line, DoubleUnaryOperator toY) {
        appendMarkup("<path class=\"series\" stroke=\"%s\" d=\"", line.color);
        boolean connected = false;
        for (Second sample : result.timeline()) {
            double y = toY.applyAsDouble(line.value.applyAsDouble(sample));
            if (Double.isFinite(y)) {
                appendMarkup("%s%.1f %.1fh0", connected ? "L" : "M", toX(sample.second() + 0.5), y);
            }
            connected = Double.isFinite(y);
        }
        svg.append("\"/>");
    }

    private double toX(double second) {
        return LEFT
                + (RIGHT - LEFT)
                        * Math.min(1, Math.max(0, second / result.timeline().size()));
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is in a library that the product does not ship.
    private void appendMarkup(String format, Object... arguments) {
        svg.append(String.format(Locale.ROOT, format, arguments));
    }
}
