import io.fencelog.api.FencelogException;
import io.fencelog.api.Outcome;
import io.fencelog.client.FencelogClient;
import io.fencelog.client.PreparedAppend;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Per input line: "append" sends a session append, "await" prints all outcomes, and "resolve" resolves the first append. Argument: the servers. */
public class ResolveAfterUnknown {
    public static void main(String[] arguments) throws Exception {
        FencelogClient client = FencelogClient.builder().servers(arguments[0]).clientId("engine").connect();
        List<PreparedAppend> appends = new ArrayList<>();
        System.out.println("connected");
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            if (line.equals("append")) {
                appends.add(client.prepare(new byte[1], new byte[1]));
                appends.get(appends.size() - 1).send();
            } else if (line.equals("await")) {
                System.out.println(appends.stream().map(append -> describeResult(append.send())).toList());
            } else {
                System.out.println(describeResult(client.resolve(appends.get(0).id())));
            }
        }
    }

    private static String describeResult(CompletableFuture<? extends Outcome> call) {
        return call.thenApply(outcome -> outcome.getClass().getSimpleName())
                .exceptionally(failure -> ((FencelogException) failure.getCause()).getCode().name()).join();
    }
}
