package io.fencelog.simulator;

import io.fencelog.api.MessageStream;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.protocol.Command;
import io.fencelog.protocol.Generation;
import io.fencelog.protocol.IdempotencyKey;
import io.fencelog.protocol.KeyedAppends;
import io.fencelog.protocol.KeyedBatch;
import io.fencelog.protocol.RecordBatch;
import io.fencelog.protocol.Request;
import io.fencelog.protocol.SessionId;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Builds requests of every type by reflection, from plausible values and those at the limits of their types. */
record RequestGenerator(SimulationContext context) {
    private static final List<Long> LIMIT_VALUES = List.of(
            -2L,
            -1L,
            10_000L,
            (long) Integer.MAX_VALUE,
            (long) Integer.MIN_VALUE,
            Generation.MIN,
            Generation.getBase(Generation.MAX),
            Long.MAX_VALUE - 1,
            Long.MAX_VALUE,
            Long.MIN_VALUE);

    Request generateRequest() {
        while (true) {
            try {
                return (Request) generateValue(Request.class);
            } catch (InvocationTargetException refused) {
                // No frame decodes to this request either.
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("cannot construct a request", e);
            }
        }
    }

    private Object generateValue(Class<?> type) throws ReflectiveOperationException {
        if (type.isSealed()) {
            return generateValue(context.drawElement(findRecordTypes(type).toList()));
        }
        if (type == KeyedAppends.class) {
            return generateKeyedAppends();
        }
        if (context.drawChance(0.7)) {
            KeyedPayment keyed = KeyedPayment.draw(context, createPayment());
            if (type == SessionId.class) {
                return drawSession(keyed);
            } else if (type == Command.Append.class && context.drawChance(0.5)) {
                return new Command.Append(changeBytes(((Command.Append) keyed.createAppend()).batch()));
            } else if (type == Command.Resolve.class && context.drawChance(0.3)) {
                return keyed.createResolve();
            }
        }
        return switch (type.getSimpleName()) {
            case "boolean" -> context.drawChance(0.5);
            case "int" -> (int) drawNumber();
            case "long" -> drawNumber();
            case "String" -> context.drawElement(List.of("", "scenario", "key", "engine", "\u00e9 :", "x".repeat(300)));
            case "byte[]" -> changeBytes(drawBytes());
            default -> generateRecord(type);
        };
    }

    private KeyedAppends generateKeyedAppends() {
        return new KeyedAppends(Stream.generate(() -> changeBytes(KeyedPayment.draw(context, createPayment())
                        .createAppend()
                        .batch()))
                .filter(KeyedBatch::isKeyed)
                .limit(context.random().nextInt(1, 5))
                .map(Command.Append::new)
                .toList());
    }

    private Object generateRecord(Class<?> type) throws ReflectiveOperationException {
        Class<?>[] componentTypes = Stream.of(type.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new);
        Object[] arguments = new Object[componentTypes.length];
        for (int index = 0; index < arguments.length; index++) {
            boolean isOmitted = componentTypes[index] == IdempotencyKey.class && context.drawChance(0.8);
            arguments[index] = isOmitted ? null : generateValue(componentTypes[index]);
        }
        return type.getConstructor(componentTypes).newInstance(arguments);
    }

    private static Stream<Class<?>> findRecordTypes(Class<?> type) {
        return !type.isSealed()
                ? Stream.of(type)
                : Stream.of(type.getPermittedSubclasses()).flatMap(RequestGenerator::findRecordTypes);
    }

    private long drawNumber() {
        if (context.drawChance(0.7)) {
            return context.random().nextLong(context.drawChance(0.7) ? 3 : 100);
        }
        return context.drawChance(0.1) ? drawStream().getEpoch() : context.drawElement(LIMIT_VALUES);
    }

    private MessageStream drawStream() {
        return new MessageStream(context.random().nextInt(4), context.drawChance(0.8) ? 0 : Generation.MIN);
    }

    private SessionId drawSession(KeyedPayment keyed) {
        return context.drawElement(
                List.of(Scenario.SESSION, SessionId.of(keyed.getRequestId()), SessionId.of(drawStream())));
    }

    private Payment createPayment() {
        long[] payers = LedgerModel.findAccounts(0, 2);
        long[] payees = LedgerModel.findAccounts(1, 2);
        return context.drawChance(0.5)
                ? Payment.createDeposit(context, 0, 0)
                : Payment.create(context, new LedgerOperation.Transfer(payers[0], payees[0], 1), 0);
    }

    private byte[] drawBytes() {
        Payment payment = createPayment();
        SessionId session = drawSession(KeyedPayment.draw(context, payment));
        return context.drawElement(List.of(
                new byte[] {(byte) drawNumber()},
                payment.payload(),
                RecordBatch.encode(session, drawNumber(), List.of(payment, payment))));
    }

    private byte[] changeBytes(byte[] valid) {
        byte[] bytes = Arrays.copyOf(
                valid, context.drawChance(0.1) ? context.random().nextInt(valid.length + 9) : valid.length);
        while (bytes.length > 0 && context.drawChance(0.4)) {
            bytes[context.random().nextInt(bytes.length)] = (byte) drawNumber();
        }
        return bytes;
    }
}
