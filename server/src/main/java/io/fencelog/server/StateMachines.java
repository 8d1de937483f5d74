package io.fencelog.server;

import io.fencelog.api.MigrationHooks;
import io.fencelog.api.StateMachine;
import io.fencelog.ledger.LedgerStateMachine;
import io.fencelog.replica.state.LogStateMachine;
import io.fencelog.server.config.ClusterConfig;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the state machine that a configuration names. */
public final class StateMachines {
    private StateMachines() {}

    /** Creates one instance as a check, so that a wrong name or jar stops start-up with the cause. */
    static Supplier<StateMachine> loadFactory(ClusterConfig config) throws IOException {
        return loadFactory(config.stateMachine(), config.stateMachineJar());
    }

    public static Supplier<StateMachine> loadFactory(String name, @Nullable Path jar) throws IOException {
        return switch (name) {
            case "log" -> LogStateMachine::new;
            case LedgerStateMachine.NAME -> LedgerStateMachine::new;
            default -> loadClass(name, jar);
        };
    }

    private static Supplier<StateMachine> loadClass(String className, @Nullable Path jar) throws IOException {
        ClassLoader loader = StateMachines.class.getClassLoader();
        if (jar != null) {
            if (!Files.isReadable(jar)) {
                throw new IOException("stateMachineJar=" + jar + " does not exist or is not readable");
            }
            loader = new URLClassLoader(new URL[] {jar.toUri().toURL()}, loader);
        }
        try {
            Constructor<? extends StateMachine> constructor = Class.forName(className, true, loader)
                    .asSubclass(StateMachine.class)
                    .getConstructor();
            checkMigrationHooks(constructor.newInstance());
            return () -> createInstance(constructor);
        } catch (ReflectiveOperationException | ClassCastException | LinkageError e) {
            throw new IOException(
                    "cannot load stateMachine=%s (stateMachineJar=%s): %s; expected log, ledger, or a public class that implements %s and has a public no-argument constructor"
                            .formatted(
                                    className,
                                    jar == null ? "none" : jar,
                                    Objects.requireNonNullElse(e.getCause(), e),
                                    StateMachine.class.getName()),
                    e);
        }
    }

    /** These methods belonged to {@link StateMachine} in release 0.4.0. Ignoring one would change the state that a replay computes. */
    private static void checkMigrationHooks(StateMachine machine) throws IOException {
        if (machine instanceof MigrationHooks) {
            return;
        }
        for (Method method : machine.getClass().getMethods()) {
            if (Arrays.stream(MigrationHooks.class.getMethods())
                    .anyMatch(hook -> hook.isDefault() && hook.getName().equals(method.getName()))) {
                throw new IOException("stateMachine=%s declares %s, so it must implement %s"
                        .formatted(machine.getClass().getName(), method.getName(), MigrationHooks.class.getName()));
            }
        }
    }

    private static StateMachine createInstance(Constructor<? extends StateMachine> constructor) {
        try {
            return constructor.newInstance();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot create stateMachine=" + constructor.getName(), e);
        }
    }
}
