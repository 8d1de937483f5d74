package io.fencelog.cli.admin;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.internal.Futures;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.Leg;
import io.fencelog.ledger.client.LedgerOutcome;
import io.fencelog.server.http.PaymentLines;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Replays lost payments: one at a time for each payer, in their order, and many payers at once.
 *
 * <p>A replay without funds stays unsettled, and is repeated. Other payers only add to a balance, so if the payments were all
 * posted in some order, the first unsettled one of that order always has its funds in the end.
 */
public final class PaymentReplayer {
    /** Below the number of replays that may wait for a node's audit log. */
    private static final int MAX_IN_FLIGHT = 2048;

    private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private final Function<PaymentLines.Line, CompletableFuture<LedgerOutcome>> sender;
    private final long timeoutNanos;
    private final Map<Long, Payer> payersByAccount = new LinkedHashMap<>();

    /** By line number, so that a payment tends to follow those that fund it. */
    private final Queue<Payer> readyPayers = new PriorityQueue<>(Comparator.comparingLong(Payer::getLineNumber));

    private final NavigableSet<Payer> waitingPayers = new TreeSet<>(
            Comparator.<Payer>comparingLong(payer -> payer.retryNanos).thenComparingLong(Payer::getLineNumber));
    private final BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();
    private final List<Problem> problems = new ArrayList<>();
    private final long startNanos = System.nanoTime();
    private long progressNanos;
    private int inFlightCount;
    private long lineCount;
    private volatile long settledCount;

    /** A line that has not got the answer which the file implies. {@code skippedCount} later lines of its payer were not sent. */
    public record Problem(long line, long account, String cause, int skippedCount) {}

    /** {@code settledCount} includes the lines whose verdict is one of {@code problems}. */
    public record Result(long lineCount, long settledCount, long elapsedMillis, List<Problem> problems) {}

    private record NumberedLine(long number, PaymentLines.Line line) {}

    private static final class Payer {
        final Queue<NumberedLine> lines = new ArrayDeque<>(1);
        long retryNanos;
        long retryDelayNanos = MIN_RETRY_NANOS;
        long attemptNanos;

        long getLineNumber() {
            return lines.element().number();
        }
    }

    /** It gives up on a line whose attempt fails although nothing had settled for {@code timeout} before it. */
    public PaymentReplayer(Function<PaymentLines.Line, CompletableFuture<LedgerOutcome>> sender, Duration timeout) {
        this.sender = sender;
        timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
    }

    /** Precedes {@link #replayLines}, in the order of the file. */
    public void addLine(long number, PaymentLines.Line line) {
        payersByAccount
                .computeIfAbsent(line.account(), unused -> new Payer())
                .lines
                .add(new NumberedLine(number, line));
        lineCount++;
    }

    /** Any thread may call this. */
    public String describeProgress() {
        return "replayed %,d of %,d lines".formatted(settledCount, lineCount);
    }

    public Result replayLines() throws InterruptedException {
        long firstNanos = getNowNanos();
        progressNanos = firstNanos;
        readyPayers.addAll(payersByAccount.values());
        while (inFlightCount > 0 || !readyPayers.isEmpty() || !waitingPayers.isEmpty()) {
            while (!waitingPayers.isEmpty() && waitingPayers.first().retryNanos <= getNowNanos()) {
                readyPayers.add(waitingPayers.pollFirst());
            }
            while (inFlightCount < MAX_IN_FLIGHT && !readyPayers.isEmpty()) {
                sendLine(readyPayers.remove());
            }
            long waitNanos =
                    waitingPayers.isEmpty() ? Long.MAX_VALUE : waitingPayers.first().retryNanos - getNowNanos();
            for (Runnable completion = completions.poll(waitNanos, TimeUnit.NANOSECONDS);
                    completion != null;
                    completion = completions.poll()) {
                completion.run();
            }
        }
        problems.sort(Comparator.comparingLong(Problem::line));
        return new Result(lineCount, settledCount, TimeUnit.NANOSECONDS.toMillis(getNowNanos() - firstNanos), problems);
    }

    private void sendLine(Payer payer) {
        inFlightCount++;
        payer.attemptNanos = getNowNanos();
        CompletableFuture.completedFuture(payer.lines.element().line())
                .thenCompose(sender)
                .whenComplete((outcome, failure) -> completions.add(() -> {
                    inFlightCount--;
                    finishAttempt(payer, outcome, failure);
                }));
    }

    private void finishAttempt(Payer payer, LedgerOutcome outcome, @Nullable Throwable failure) {
        if (failure != null) {
            Throwable cause = Futures.unwrapFailure(failure);
            // INVALID_REQUEST is also the answer to a replay without funds.
            boolean mayPass = cause instanceof FencelogException refusal
                    && (refusal.getCode().isRetriable() || refusal.getCode() == ErrorCode.INVALID_REQUEST);
            retryOrStop(payer, String.valueOf(cause.getMessage()), mayPass);
        } else if (outcome instanceof LedgerOutcome.Unknown unknown) {
            retryOrStop(payer, "the outcome is unknown: " + unknown.cause(), true);
        } else {
            settleLine(payer, outcome);
        }
    }

    /** A later line could take the funds of an unsettled one, so it stops the payer. */
    private void retryOrStop(Payer payer, String cause, boolean mayPass) {
        if (mayPass && payer.attemptNanos - progressNanos < timeoutNanos) {
            payer.retryNanos = getNowNanos() + payer.retryDelayNanos;
            payer.retryDelayNanos = Math.min(2 * payer.retryDelayNanos, timeoutNanos / 2);
            waitingPayers.add(payer);
        } else {
            NumberedLine first = payer.lines.element();
            problems.add(new Problem(first.number(), first.line().account(), cause, payer.lines.size() - 1));
            payer.lines.clear();
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only this thread writes.
    private void settleLine(Payer payer, LedgerOutcome outcome) {
        NumberedLine settled = payer.lines.remove();
        LedgerOperation operation = settled.line().operation();
        settledCount++;
        progressNanos = getNowNanos();
        if ((operation != null) != (outcome instanceof LedgerOutcome.Posted)) {
            problems.add(new Problem(settled.number(), settled.line().account(), describeVerdict(outcome), 0));
        }
        payer.retryDelayNanos = MIN_RETRY_NANOS;
        if (!payer.lines.isEmpty()) {
            readyPayers.add(payer);
        }
        if (operation instanceof LedgerOperation.Payment payment) {
            payment.legs().forEach(this::wakePayee);
        }
    }

    private void wakePayee(Leg leg) {
        Payer payee = payersByAccount.get(leg.creditAccount());
        if (payee != null && !payee.lines.isEmpty()) {
            payee.retryDelayNanos = MIN_RETRY_NANOS;
            if (waitingPayers.remove(payee)) {
                payee.retryNanos = Math.min(payee.retryNanos, getNowNanos() + MIN_RETRY_NANOS);
                waitingPayers.add(payee);
            }
        }
    }

    private static String describeVerdict(LedgerOutcome outcome) {
        return "its key is already settled as "
                + (outcome instanceof LedgerOutcome.Refused refused
                        ? refused.reason().getText()
                        : outcome instanceof LedgerOutcome.Never ? "never" : "posted");
    }

    private long getNowNanos() {
        return System.nanoTime() - startNanos;
    }
}
