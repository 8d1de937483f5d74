package io.fencelog.replica.state;

import io.fencelog.protocol.Command;
import io.fencelog.protocol.CommandType;
import io.fencelog.protocol.LogEntry;
import io.fencelog.protocol.Reply;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The apply rule of each {@link Command} but {@link Command.Append}. Each {@link StateSection} adds its own. */
final class CommandTable {
    private final Map<Class<? extends Command>, Rule<Command>> rulesByClass = new HashMap<>();

    @FunctionalInterface
    interface Rule<C extends Command> {
        /** Returns the reply, or null if {@link RecordReader#findVerdicts} answers the command. */
        @Nullable
        Reply apply(C command, LogEntry entry);
    }

    /** Throws {@link IllegalStateException} unless {@code sections} have exactly one rule for each command. */
    CommandTable(List<StateSection> sections) {
        sections.forEach(section -> section.addCommands(this));
        if (rulesByClass.size() != CommandType.values().length - 1) {
            throw new IllegalStateException("no section has an apply rule for one of "
                    + Arrays.stream(Command.class.getPermittedSubclasses())
                            .filter(type -> type != Command.Append.class && !rulesByClass.containsKey(type))
                            .toList());
        }
    }

    <C extends Command> void add(Class<C> type, Function<C, @Nullable Reply> rule) {
        addWithEntry(type, (command, entry) -> rule.apply(command));
    }

    /** Adds a rule that needs the entry that holds its command. */
    <C extends Command> void addWithEntry(Class<C> type, Rule<C> rule) {
        if (rulesByClass.put(type, (command, entry) -> rule.apply(type.cast(command), entry)) != null) {
            throw new IllegalStateException("two sections have an apply rule for " + type);
        }
    }

    @Nullable
    Reply apply(Command command, LogEntry entry) {
        return Objects.requireNonNull(rulesByClass.get(command.getClass())).apply(command, entry);
    }
}
