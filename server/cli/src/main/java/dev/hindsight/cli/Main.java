package dev.hindsight.cli;

import static java.util.Objects.requireNonNull;

import dev.hindsight.bench.BenchCommand;
import dev.hindsight.cli.admin.ClusterCommand;
import dev.hindsight.cli.admin.NodeCommand;
import dev.hindsight.cli.backup.BackupCommand;
import dev.hindsight.cli.backup.PromoteCommand;
import dev.hindsight.cli.backup.RestoreCommand;
import dev.hindsight.cli.backup.StandbyCommand;
import dev.hindsight.cli.client.ApiCommand;
import dev.hindsight.cli.client.ChangesCommand;
import dev.hindsight.cli.client.CopiesCommand;
import dev.hindsight.cli.client.ExplainCommand;
import dev.hindsight.cli.client.ExportCommand;
import dev.hindsight.cli.client.LoadCommand;
import dev.hindsight.cli.client.QueriesCommand;
import dev.hindsight.cli.client.QueryCommand;
import dev.hindsight.cli.client.RollbackCommand;
import dev.hindsight.cli.client.ShapesCommand;
import dev.hindsight.cli.client.SourceCommand;
import dev.hindsight.cli.client.StoresCommand;
import dev.hindsight.cli.client.TokenCommand;
import dev.hindsight.cli.client.UpdateCommand;
import dev.hindsight.core.Release;
import dev.hindsight.faults.FaultsCommand;
import dev.hindsight.node.HeapTarget;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The {@code hindsight} command. A failure ends it with one line that names the cause. */
@Command(
    name = "hindsight",
    description = "A distributed SPARQL engine that learns its plans from past runs.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    usageHelpWidth = 100,
    versionProvider = Main.Version.class)
public final class Main {
  /** What a driver starts with, so that it leaves the memory to the cluster beside it. */
  private static final long DRIVER_HEAP_BYTES = 3L << 30;

  private static final int USAGE_STATUS = 2;

  /** In the order in which the help and the manual list them. */
  public static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          LoadCommand.class,
          QueryCommand.class,
          UpdateCommand.class,
          ExplainCommand.class,
          ExportCommand.class,
          ChangesCommand.class,
          BackupCommand.class,
          RestoreCommand.class,
          StandbyCommand.class,
          PromoteCommand.class,
          RollbackCommand.class,
          SourceCommand.class,
          StoresCommand.class,
          CopiesCommand.class,
          ApiCommand.class,
          ShapesCommand.class,
          QueriesCommand.class,
          TokenCommand.class,
          BenchCommand.class,
          FaultsCommand.class);

  private Main() {}

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"hindsight " + Release.OWN.name()};
    }
  }

  public static void main(String[] arguments) {
    // Formatted numbers go into file names and queries, so no locale may give them its own digits.
    Locale.setDefault(Locale.ROOT);
    if (arguments.length > 0 && List.of("bench", "faults").contains(arguments[0])) {
      HeapTarget.follow(DRIVER_HEAP_BYTES);
    }
    System.exit(run(arguments));
  }

  /** Runs one command, and returns its exit status. */
  public static int run(String... arguments) {
    // The JVM puts this character for each byte that the locale cannot decode.
    if (Stream.of(arguments).anyMatch(argument -> argument.indexOf('\uFFFD') >= 0)) {
      Usage.report(
          Usage.error(
              "an argument is not in the locale's encoding; use a UTF-8 locale, or --file"));
      return USAGE_STATUS;
    }
    CommandLine line = new CommandLine(new Main());
    // Describing a command to picocli is slow, so only the one that is asked for is described.
    List<Class<?>> named =
        COMMANDS.stream()
            .filter(
                command ->
                    arguments.length > 0
                        && requireNonNull(command.getAnnotation(Command.class))
                            .name()
                            .equals(arguments[0]))
            .toList();
    (named.isEmpty() ? COMMANDS : named).forEach(line::addSubcommand);
    if (named.contains(BenchCommand.class)) {
      // With it, 'bench failover' and 'bench restart' start the nodes that they kill.
      line.addSubcommand(ClusterCommand.class);
    }
    int status =
        line.setCaseInsensitiveEnumValuesAllowed(true)
            .setExpandAtFiles(false)
            .registerConverter(Duration.class, Main::duration)
            .setParameterExceptionHandler(Main::misused)
            .setExecutionExceptionHandler((failure, _, _) -> Usage.report(failure))
            .execute(arguments);
    return status == 0 && System.out.checkError()
        ? Usage.report(new IOException("cannot write to standard output"))
        : status;
  }

  private static int misused(CommandLine.ParameterException failure, String[] arguments) {
    CommandLine command = failure.getCommandLine();
    if (failure.getMessage() != null && failure.getMessage().startsWith("Missing required subc")) {
      command.usage(System.err);
    } else {
      Usage.report(
          Usage.error(
              "%s (see '%s --help')"
                  .formatted(failure.getMessage(), command.getCommandSpec().qualifiedName())));
    }
    return USAGE_STATUS;
  }

  private static Duration duration(String text) {
    if (!text.matches("[0-9]{1,9}(\\.[0-9]{1,3})?s?|[0-9]{1,6}[mh]")) {
      throw new CommandLine.TypeConversionException("'" + text + "' is not like 60s, 10m or 1h");
    }
    return Duration.parse(
        "PT" + text + (Character.isDigit(text.charAt(text.length() - 1)) ? "s" : ""));
  }
}
