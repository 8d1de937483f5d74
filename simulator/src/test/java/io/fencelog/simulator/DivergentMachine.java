package io.fencelog.simulator;

import io.fencelog.api.StateMachine;
import io.fencelog.replica.Replica;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;

/** Wraps a state machine so that a fault can falsify its hash. No snapshot holds the error, so a restart removes it. */
final class DivergentMachine implements InvocationHandler {
    private final StateMachine delegate;
    private long hashError;

    private DivergentMachine(StateMachine delegate) {
        this.delegate = delegate;
    }

    static StateMachine wrap(StateMachine delegate) {
        return (StateMachine) Proxy.newProxyInstance(
                StateMachine.class.getClassLoader(),
                new Class<?>[] {StateMachine.class},
                new DivergentMachine(delegate));
    }

    /** Adds {@code hashError} to every later state hash of a data shard's {@code replica}. */
    static void injectError(Replica replica, long hashError) {
        ((DivergentMachine) Proxy.getInvocationHandler(replica.getMachine())).hashError = hashError;
    }

    static boolean hasDiverged(Replica replica) {
        return replica.getMachine() instanceof Proxy proxy
                && ((DivergentMachine) Proxy.getInvocationHandler(proxy)).hashError != 0;
    }

    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
        try {
            Object result = method.invoke(delegate, arguments);
            return method.getName().equals("getStateHash") ? (Object) ((Long) result + hashError) : result;
        } catch (InvocationTargetException exception) {
            throw exception.getCause();
        }
    }
}
