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
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The apply rule of each {@link Command} but {@link Command.Append}. Each {@link StateSection} adds its own, and a shard keeps only those that it has used. */
final class CommandTable {
    private final List<StateSection> sections;
    private final Map<Class<? extends Command>, Rule<Command>> rulesByClass = new HashMap<>(2);

    /** The commands whose rules {@link #addWithEntry} keeps. */
    private Predicate<Class<?>> filter = type -> false;

    @FunctionalInterface
    interface Rule<C extends Command> {
        /** Returns the reply, or null if {@link RecordReader#findVerdicts} answers the command. */
        @Nullable
        Reply apply(C command, LogEntry entry);
    }

    CommandTable(List<StateSection> sections) {
        this.sections = sections;
    }

    /** Throws {@link IllegalStateException} unless the sections have exactly one rule for each command. */
    void checkRules() {
        collectRules(type -> true);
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
        if (filter.test(type)
                && rulesByClass.put(type, (command, entry) -> rule.apply(type.cast(command), entry)) != null) {
            throw new IllegalStateException("two sections have an apply rule for " + type);
        }
    }

    @Nullable
    Reply apply(Command command, LogEntry entry) {
        if (!rulesByClass.containsKey(command.getClass())) {
            collectRules(command.getClass()::equals);
        }
        return Objects.requireNonNull(rulesByClass.get(command.getClass())).apply(command, entry);
    }

    private void collectRules(Predicate<Class<?>> newFilter) {
        filter = newFilter;
        sections.forEach(section -> section.addCommands(this));
    }
}
