package io.fencelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencelog.api.ErrorCode;
import io.fencelog.api.FencelogException;
import io.fencelog.api.RequestId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LedgerCommandTest {
    @ParameterizedTest
    @CsvSource({"UNAVAILABLE, committed", "HISTORY_LOST, unknown"})
    void failedWaitForACreditConfirmsTheTransferUnlessHistoryWasLost(ErrorCode code, String expectedOutcome) {
        FencelogException failure = new FencelogException(code, "no credit", new IllegalStateException("scripted"));

        String output = CommandRunner.captureOutput(
                ExitCodes.UNKNOWN,
                "ledger transfer",
                () -> PostingOptions.printCreditFailure(
                        new RecordFormat(true), new Output(), new RequestId("engine", 0, 1, 1), failure));

        assertThat(output).startsWith(expectedOutcome + " ");
    }
}
