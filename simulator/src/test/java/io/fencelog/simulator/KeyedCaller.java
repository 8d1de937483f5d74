package io.fencelog.simulator;

import io.fencelog.api.ErrorCode;
import io.fencelog.client.core.ClientCore;
import io.fencelog.client.core.ClientEpoch;
import io.fencelog.client.core.ClientOptions;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.KeyTimes;
import io.fencelog.protocol.Reply;
import io.fencelog.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Sends, repeats, resolves and looks up payments through two engines. These also connect under one client ID, fence each other, and
 * keep sending in their ended sessions. {@link ReplyChecker} checks every reply. */
final class KeyedCaller {
    private static final int MAX_UNSETTLED_PAYMENTS = 30;
    private static final int MAX_SENDERS = 3;

    private final SimulationContext context;
    private final SimulatedCluster cluster;
    private final Supplier<ClientOptions> options;
    private final List<ClientProcess> engines = new ArrayList<>();
    private final List<ClientEpoch> senders = new ArrayList<>();
    private final List<KeyedPayment> payments = new ArrayList<>();
    private int unsettledCount;

    KeyedCaller(SimulationContext context, SimulatedCluster cluster, Supplier<ClientOptions> options) {
        this.context = context;
        this.cluster = cluster;
        this.options = options;
    }

    boolean isSettled() {
        return unsettledCount == 0;
    }

    boolean hasCapacity() {
        return unsettledCount < MAX_UNSETTLED_PAYMENTS;
    }

    /** Starts {@code payment} after {@code delayMillis}. Further requests about it may precede it. */
    void sendLater(KeyedPayment payment, long delayMillis) {
        payments.add(payment);
        unsettledCount++;
        context.events().scheduleMillis(delayMillis, () -> sendUntilSettled(payment));
    }

    /** Sends {@code next}, a further request about a payment, or both at once. */
    void runAction(Payment next) {
        if (context.drawChance(0.05)) {
            drawEngine().connectClient("keyed-engine", context.drawChance(0.5), this::addSender, failure -> {});
        }
        if (payments.isEmpty() || (hasCapacity() && context.drawChance(0.7))) {
            KeyedPayment payment = KeyedPayment.draw(context, next);
            payments.add(payment);
            unsettledCount++;
            sendUntilSettled(payment);
        }
        if (context.drawChance(0.6)) {
            KeyedPayment payment =
                    context.drawChance(0.4) ? payments.get(payments.size() - 1) : context.drawElement(payments);
            if (context.drawChance(0.1)) {
                // As a tool does that knows only the key.
                sendRequest(
                        payment.payment().shard(),
                        payment.withTime(KeyTimes.NO_TIME).createResolve(),
                        reply -> {});
            }
            Request request = switch (context.random().nextInt(6)) {
                case 0 -> payment.createResolve();
                case 1 -> payment.createConflictingAppend();
                case 2 -> payment.createLookup();
                default -> payment.createAppend();
            };
            sendRequest(payment.payment().shard(), request, reply -> {});
        }
    }

    private void sendUntilSettled(KeyedPayment payment) {
        sendRequest(payment.payment().shard(), payment.createAppend(), reply -> {
            if (reply instanceof Reply.Failure failure
                    && (failure.code().isRetriable() || failure.code() == ErrorCode.FENCED)) {
                sendUntilSettled(payment);
            } else {
                unsettledCount--;
            }
        });
    }

    private void sendRequest(int shard, Request request, Consumer<Reply> callback) {
        senders.removeIf(ClientEpoch::isFenced);
        if (request instanceof Command.Append append && !senders.isEmpty() && context.drawChance(0.6)) {
            context.drawElement(senders)
                    .sendKeyedAppend(shard, append, context.events().getNowMillis(), callback);
        } else if (request instanceof Command.Append) {
            drawEngine().sendKeyedAppend(shard, request, context.events().getNowMillis(), callback);
        } else {
            drawEngine().call(shard, request, callback);
        }
    }

    private void addSender(ClientEpoch sender) {
        senders.add(sender);
        if (senders.size() > MAX_SENDERS) {
            senders.remove(0).close(() -> {});
        }
    }

    private ClientCore drawEngine() {
        while (engines.size() < 2) {
            engines.add(new ClientProcess(context, cluster, options.get()));
        }
        return context.drawElement(engines).core;
    }
}
