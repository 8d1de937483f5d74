import io.fencelog.api.FencelogException;
import io.fencelog.client.FencelogClient;
import io.fencelog.ledger.client.LedgerClient;
import io.fencelog.ledger.client.LedgerOutcome;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;

/**
 * Posts a transfer, sends a deposit during an outage, and resolves the transfer. It waits for a line of input between the steps.
 * Arguments: SERVERS PAYER PAYEE AMOUNT USES_NEW_CLIENT.
 */
public final class ResolveAfterRecovery {
    public static void main(String[] arguments) throws Exception {
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
        long payee = Long.parseLong(arguments[2]);
        LedgerClient ledger = connectLedger(arguments[0]);
        LedgerOutcome.Posted posted = (LedgerOutcome.Posted) ledger
                .transferAndCredit(Long.parseLong(arguments[1]), payee, Long.parseLong(arguments[3]))
                .join();
        System.out.println("result " + posted.requestId());
        input.readLine();
        System.out.println("result " + ledger.deposit(payee, 1).join().getClass().getSimpleName());
        input.readLine();
        LedgerClient resolver = Boolean.parseBoolean(arguments[4]) ? connectLedger(arguments[0]) : ledger;
        System.out.println("result " + resolver.resolve(posted.requestId())
                .handle((outcome, failure) -> failure == null
                        ? outcome.getClass().getSimpleName()
                        : ((FencelogException) failure.getCause()).getCode() + " " + failure.getCause().getMessage())
                .join());
        System.exit(0);
    }

    private static LedgerClient connectLedger(String servers) {
        return new LedgerClient(FencelogClient.builder().servers(servers).clientId("engine").deadline(Duration.ofSeconds(5)).connect());
    }
}
