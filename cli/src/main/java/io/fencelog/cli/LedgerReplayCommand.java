package io.fencelog.cli;

import io.fencelog.cli.admin.PaymentReplayer;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import io.fencelog.server.http.PaymentLines;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "replay",
        description =
                "Replays a file of lost payments after a restore or a recovery: each payer's in order, and payers in parallel. Needs the role admin.",
        footer = "Example: fencelog ledger replay lost.jsonl")
final class LedgerReplayCommand implements Callable<Integer> {
    private static final int MAX_PRINTED_PROBLEMS = 20;
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    @Parameters(
            paramLabel = "FILE",
            description = "JSON Lines: the body of each HTTP call, with its operation and idempotencyKey.")
    Path file;

    @Mixin
    ClusterOptions cluster = new ClusterOptions();

    @Mixin
    Output output = new Output();

    @Override
    public Integer call() throws IOException {
        try (FencelogTransport transport = cluster.connectTransport()) {
            KeyedLedgerClient ledger = new KeyedLedgerClient(transport.withReplays());
            PaymentReplayer replayer = new PaymentReplayer(line -> sendLine(ledger, line), cluster.timeout);
            readLines(replayer);
            PaymentReplayer.Result result = ProgressPrinter.runWithProgress(replayer::describeProgress, () -> {
                try {
                    return replayer.replayLines();
                } catch (InterruptedException e) {
                    throw new InterruptedIOException("the replay was interrupted; run it again");
                }
            });
            output.printResult(result, formatResult(result));
            return ExitCodes.of(result.problems().isEmpty());
        }
    }

    /** A mistake in any line is found before the first is sent. */
    private void readLines(PaymentReplayer replayer) throws IOException {
        long number = 1;
        boolean isEmpty = true;
        try (BufferedReader reader = Files.newBufferedReader(file)) {
            for (String text = reader.readLine(); text != null; text = reader.readLine(), number++) {
                String line = (text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text).strip();
                if (!line.isEmpty()) {
                    isEmpty = false;
                    replayer.addLine(number, PaymentLines.parseLine(line));
                }
            }
        } catch (CharacterCodingException e) {
            throw new UsageException("file=" + file + " is not UTF-8; nothing was replayed");
        } catch (IllegalArgumentException e) {
            throw new UsageException(
                    "file=%s, line %d: %s; nothing was replayed".formatted(file, number, e.getMessage()));
        }
        // After a failed export, a script would go on to open the shards.
        if (isEmpty) {
            throw new UsageException("file=" + file + " has no line to replay");
        }
    }

    private static CompletableFuture<LedgerOutcome> sendLine(KeyedLedgerClient ledger, PaymentLines.Line line) {
        LedgerOperation operation = line.operation();
        KeyedLedgerClient timedLedger = ledger.withCreatedAtMillis(line.createdAtMillis());
        return operation == null
                ? timedLedger.resolve(line.idempotencyKey(), line.account())
                : timedLedger.post(line.idempotencyKey(), operation, line.memo());
    }

    private static String formatResult(PaymentReplayer.Result result) {
        int omittedCount = result.problems().size() - MAX_PRINTED_PROBLEMS;
        return Stream.of(
                        Stream.of("Replayed %,d of %,d lines in %,.1f s."
                                .formatted(result.settledCount(), result.lineCount(), result.elapsedMillis() / 1000.0)),
                        result.problems().stream().limit(MAX_PRINTED_PROBLEMS).map(LedgerReplayCommand::formatProblem),
                        Stream.ofNullable(
                                omittedCount > 0
                                        ? "%,d more lines have a problem; --json lists all.".formatted(omittedCount)
                                        : null))
                .flatMap(lines -> lines)
                .collect(Collectors.joining("\n"));
    }

    private static String formatProblem(PaymentReplayer.Problem problem) {
        return "line " + problem.line() + ": " + problem.cause()
                + (problem.skippedCount() == 0
                        ? ""
                        : "; %,d later lines of account=%d were not sent"
                                .formatted(problem.skippedCount(), problem.account()));
    }
}
