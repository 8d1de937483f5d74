import io.fencelog.api.FencelogException;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.FencelogTransport;
import io.fencelog.ledger.client.KeyedLedgerClient;
import io.fencelog.ledger.client.LedgerClient;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.concurrent.CompletionException;

/** Connects as arguments[1], makes one call per line of standard input, and prints its outcome type or error code. */
public class FencedEngine {
    public static void main(String[] arguments) throws Exception {
        FencelogTransport transport = FencelogClient.builder().servers(arguments[0]).connectTransport();
        FencelogClient client = transport.connectClient(arguments[1]).join();
        System.out.println("result " + client.getEpoch());
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            try {
                System.out.println("result " + runCall(client, line.split(" ")).getClass().getSimpleName());
            } catch (CompletionException | FencelogException e) {
                System.out.println("result " + ((FencelogException) (e instanceof CompletionException ? e.getCause() : e)).getCode());
            }
        }
    }

    private static Object runCall(FencelogClient client, String[] fields) {
        long account = Long.parseLong(fields[1]);
        return switch (fields[0]) {
            case "deposit" -> new LedgerClient(client).deposit(account, 1).join();
            case "keyed-deposit" -> new KeyedLedgerClient(client).deposit(fields[2], account, 100).join();
            case "balance" -> new LedgerClient(client).getBalance(account).join();
            default -> throw new IllegalArgumentException("unknown call=" + fields[0]);
        };
    }
}
