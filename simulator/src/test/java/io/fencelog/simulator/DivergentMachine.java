package io.fencelog.simulator;

import io.fencelog.api.RecordView;
import io.fencelog.api.StateMachine;
import io.fencelog.api.table.LongTable;
import io.fencelog.ledger.LedgerOperation;
import io.fencelog.replica.Replica;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Consumer;

/** Wraps the ledger so that a fault can falsify its hash, its results or its memory, and adds {@link FanOut}. */
final class DivergentMachine implements InvocationHandler {
    private static final byte INSUFFICIENT_FUNDS_CODE = 1;

    private final StateMachine delegate;
    private final Runnable applyListener;
    private Release release = Release.CURRENT;
    private long hashError;
    private int snapshotPaddingBytes;
    private boolean invertsTransfers;
    private boolean corrupted;
    private boolean failsRecovery;
    private boolean omitsRecoveredMessages;
    private Consumer<byte[]> queryResultListener = result -> {};

    private DivergentMachine(StateMachine delegate, Runnable applyListener) {
        this.delegate = delegate;
        this.applyListener = applyListener;
    }

    static StateMachine wrap(StateMachine delegate, Runnable applyListener) {
        return wrap(delegate, applyListener, false, Release.CURRENT);
    }

    static StateMachine wrap(StateMachine delegate, Runnable applyListener, boolean invertsTransfers, Release release) {
        DivergentMachine handler = new DivergentMachine(delegate, applyListener);
        handler.invertsTransfers = invertsTransfers;
        handler.release = release;
        return (StateMachine) Proxy.newProxyInstance(
                StateMachine.class.getClassLoader(), delegate.getClass().getInterfaces(), handler);
    }

    /** Adds {@code hashError} to every later state hash of {@code replica}. No snapshot holds it, so a restart removes it. */
    static void injectError(Replica replica, long hashError) {
        of(replica).hashError = hashError;
    }

    /** Makes {@code replica} refuse the transfers of an odd amount that have funds, and post those that have none. */
    static void invertOddTransfers(Replica replica) {
        of(replica).invertsTransfers = true;
    }

    /** Sets whether {@link StateMachine#recoverMessages} throws. */
    static void setRecoveryFailure(Replica replica, boolean failsRecovery) {
        of(replica).failsRecovery = failsRecovery;
    }

    /** Makes {@link StateMachine#recoverMessages} find no messages. */
    static void omitRecoveredMessages(Replica replica) {
        of(replica).omitsRecoveredMessages = true;
    }

    /** Appends {@code paddingBytes} zeros to each later snapshot of {@code replica}, as if its state were that large. */
    static void padSnapshots(Replica replica, int paddingBytes) {
        of(replica).snapshotPaddingBytes = paddingBytes;
    }

    static void observeQueryResults(Replica replica, Consumer<byte[]> listener) {
        of(replica).queryResultListener = listener;
    }

    /** Inverts one bit of a balance and, like faulty memory, leaves the table's hash unchanged. */
    static void flipBalanceBit(Replica replica, long account, int bitIndex) {
        LongTable balances = of(replica).getBalances();
        long contentHash = balances.getContentHash();
        balances.put(account, balances.get(account) ^ (1L << bitIndex));
        findField(LongTable.class, "contentHash", long.class).set(balances, contentHash);
        of(replica).corrupted = true;
    }

    static boolean hasDiverged(Replica replica) {
        return replica.getMachine() instanceof Proxy
                && (of(replica).hashError != 0 || of(replica).invertsTransfers || of(replica).corrupted);
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
        if (method.getName().equals("apply")) {
            applyListener.run();
            FanOut.sendMessage((RecordView) arguments[0]);
        }
        if (release != Release.CURRENT && method.getName().equals("getSupportedVersion")) {
            return 1;
        }
        if (failsRecovery && method.getName().equals("recoverMessages")) {
            throw new IllegalStateException("injected failure of recoverMessages");
        }
        if (omitsRecoveredMessages && method.getName().equals("recoverMessages")) {
            return List.of();
        }
        if (invertsTransfers
                && method.getName().equals("apply")
                && LedgerOperation.decode(((RecordView) arguments[0]).copyPayload())
                        instanceof LedgerOperation.Transfer transfer
                && transfer.amount() % 2 == 1) {
            boolean funded = getBalances().get(transfer.debitAccount()) >= transfer.amount();
            if (funded) {
                return new byte[] {INSUFFICIENT_FUNDS_CODE};
            }
            getBalances().put(transfer.debitAccount(), getBalances().get(transfer.debitAccount()) + transfer.amount());
        }
        try {
            Object result = method.invoke(delegate, arguments);
            if (method.getName().equals("query")) {
                queryResultListener.accept((byte[]) result);
            }
            if (snapshotPaddingBytes > 0 && result instanceof StateMachine.Snapshot snapshot) {
                return StateMachine.Snapshot.concat(snapshot, output -> output.write(new byte[snapshotPaddingBytes]));
            }
            return method.getName().equals("getStateHash") ? (Object) ((Long) result + hashError) : result;
        } catch (InvocationTargetException exception) {
            throw exception.getCause();
        }
    }

    private static DivergentMachine of(Replica replica) {
        return (DivergentMachine) Proxy.getInvocationHandler(replica.getMachine());
    }

    private LongTable getBalances() {
        try {
            Object owner = delegate;
            for (String name : List.of("state", "books", "unnamed", "balances")) {
                Field field = owner.getClass().getDeclaredField(name);
                field.setAccessible(true);
                owner = field.get(owner);
            }
            Method method = owner.getClass().getDeclaredMethod("allocateTable");
            method.setAccessible(true);
            return (LongTable) method.invoke(owner);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("cannot reach the balances of " + delegate.getClass(), exception);
        }
    }

    private static VarHandle findField(Class<?> owner, String name, Class<?> type) {
        try {
            return MethodHandles.privateLookupIn(owner, MethodHandles.lookup()).findVarHandle(owner, name, type);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError(owner + " has no field " + name, exception);
        }
    }
}
