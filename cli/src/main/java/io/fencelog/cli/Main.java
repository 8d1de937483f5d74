package io.fencelog.cli;

import io.fencelog.api.RequestId;
import io.fencelog.api.Version;
import io.fencelog.api.internal.Futures;
import io.fencelog.server.status.StatusClient;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The root command. */
@Command(
        name = "fencelog",
        description = "A sharded, replicated log that settles every request as committed or never.",
        mixinStandardHelpOptions = true,
        version = "fencelog " + Version.CURRENT,
        scope = CommandLine.ScopeType.INHERIT,
        showDefaultValues = true,
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {"0:success or committed", "1:failure or a violated check", "2:usage", "3:never", "4:unknown"})
public final class Main {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            InitCommand.class,
            ServerCommand.class,
            CertCommand.class,
            StatusCommand.class,
            BenchCommand.class,
            ChaosCommand.class,
            CheckCommand.class,
            AppendCommand.class,
            ResolveCommand.class,
            KeysCommand.class,
            ReadCommand.class,
            TailCommand.class,
            TrimCommand.class,
            MessagesCommand.class,
            ClientCommand.class,
            ConsumerCommand.class,
            LedgerCommand.class,
            NodeCommand.class,
            LeaderCommand.class,
            InspectCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            ConfirmCopyCommand.class,
            UnsafeRecoverCommand.class,
            UpgradeCommand.class,
            ConfigCommand.class);

    private static final List<String> HELP_OPTIONS = List.of("-h", "--help", "-V", "--version");

    private Main() {}

    public static void main(String[] arguments) {
        if (arguments.length > 0 && arguments[0].equals(StatusCommand.NAME)) {
            StatusClient.preloadDecoder();
        }
        System.exit(execute(arguments));
    }

    /** Runs one command and returns its exit code. */
    static int execute(String... arguments) {
        CommandLine commandLine = new CommandLine(new Main());
        // Building the model of every subcommand would take longer than most commands run.
        List<Class<?>> named = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        (named.isEmpty() ? SUBCOMMANDS : named).forEach(commandLine::addSubcommand);
        return commandLine
                .setExpandAtFiles(false)
                .setPosixClusteredShortOptionsAllowed(false)
                .setExecutionStrategy(Main::executeParsedCommand)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(String.class, Main::checkText)
                .registerConverter(Duration.class, Main::parseDuration)
                .registerConverter(RequestId.class, Main::parseRequestId)
                .setExecutionExceptionHandler((exception, failed, parseResult) -> reportFailure(exception))
                .execute(arguments);
    }

    /** A key or payload can equal a help option, and exit code 0 would then report a write that was never sent. */
    private static int executeParsedCommand(CommandLine.ParseResult parsed) {
        if (!CommandLine.printHelpIfRequested(parsed)) {
            return new CommandLine.RunLast().execute(parsed);
        }
        // The root command has no argument, so equal sizes leave one argument besides the names of subcommands.
        if (parsed.originalArgs().size() == parsed.asCommandLineList().size()
                && parsed.originalArgs().stream().anyMatch(HELP_OPTIONS::contains)) {
            return ExitCodes.SUCCESS;
        }
        Output.printProgress(
                "error: the command was not executed, because it has --help or --version beside other arguments; put -- before a parameter that starts with a hyphen");
        return CommandLine.ExitCode.USAGE;
    }

    private static int reportFailure(Exception exception) {
        Throwable cause = Futures.unwrapFailure(exception);
        Output.printProgress("error: " + describeFailure(cause));
        return cause instanceof UsageException ? CommandLine.ExitCode.USAGE : ExitCodes.FAILURE;
    }

    /** The message of a file system exception is only the path. */
    private static String describeFailure(Throwable cause) {
        String message = cause.getMessage();
        if (cause instanceof UncheckedIOException wrapper
                && wrapper.getCause() != null
                && wrapper.getCause().toString().equals(message)) {
            return describeFailure(wrapper.getCause());
        }
        if (cause instanceof NoSuchFileException) {
            return "no such file: " + message;
        }
        return message == null || cause instanceof FileSystemException ? cause.toString() : message;
    }

    /** The JVM decodes invalid bytes as U+FFFD, which would silently change a key or a payload. */
    private static String checkText(String text) {
        if (text.contains("\uFFFD")) {
            throw new CommandLine.TypeConversionException("not valid UTF-8; pass a binary payload on standard input");
        }
        return text;
    }

    private static RequestId parseRequestId(String text) {
        try {
            return RequestId.parse(text);
        } catch (IllegalArgumentException e) {
            throw new CommandLine.TypeConversionException(e.getMessage());
        }
    }

    private static Duration parseDuration(String text) {
        Matcher matcher = Pattern.compile("([1-9]\\d{0,8})(ms|s|m|h|d)").matcher(text);
        if (!matcher.matches()) {
            throw new CommandLine.TypeConversionException(
                    "'" + text + "' is not a duration such as 500ms, 2s, 1m, 12h or 30d");
        }
        long unitMillis = switch (matcher.group(2)) {
            case "ms" -> 1;
            case "s" -> 1000;
            case "m" -> 60_000;
            case "h" -> 3_600_000;
            default -> 86_400_000;
        };
        return Duration.ofMillis(Long.parseLong(matcher.group(1)) * unitMillis);
    }
}
