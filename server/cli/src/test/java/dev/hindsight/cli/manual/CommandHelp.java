package dev.hindsight.cli.manual;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.partitioningBy;

import dev.hindsight.cli.Main;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Writes the commands' own help as Markdown. Options that many commands share appear once. */
final class CommandHelp {
  /** Tools for testing, whose many options are left to {@code --help}. */
  private static final Set<String> TOOLS = Set.of("bench", "faults");

  private final CommandSpec program;
  private final List<String> client;
  private final List<String> folder;
  private final List<String> layout;
  private final List<String> live;
  private final List<String> settings;

  CommandHelp() {
    CommandLine line = new CommandLine(Main.class);
    Main.COMMANDS.forEach(line::addSubcommand);
    program = line.getCommandSpec();
    CommandSpec cluster = subcommand(program, "cluster");
    CommandSpec init = subcommand(cluster, "init");
    client = items(subcommand(program, "export"));
    folder = items(subcommand(cluster, "down"));
    layout = items(mixin(init, "topology"));
    settings = items(mixin(init, "settings"));
    live = items(mixin(mixin(init, "settings"), "policy"));
  }

  String settings() {
    return section("Layout of a new cluster", layout)
        + section("Settings that apply at once", live)
        + section(
            "Settings that apply when a node starts",
            settings.stream().filter(item -> !live.contains(item)).toList());
  }

  String commands() {
    return section("Client options", client) + commandsOf(program);
  }

  private String commandsOf(CommandSpec parent) {
    Map<Boolean, List<CommandSpec>> byIsGroup =
        parent.subcommands().values().stream()
            .map(CommandLine::getCommandSpec)
            .collect(partitioningBy(each -> !each.subcommands().isEmpty() && !isTool(each)));
    return section(
            parent.qualifiedName(),
            requireNonNull(byIsGroup.get(false)).stream().map(this::summary).toList())
        + requireNonNull(byIsGroup.get(true)).stream().map(this::commandsOf).collect(joining());
  }

  private String summary(CommandSpec command) {
    String synopsis = command.name() + (isTool(command) ? " ..." : arguments(command));
    return "- `%s`\\\n  %s\n".formatted(synopsis, prose(command.usageMessage().description()));
  }

  private String arguments(CommandSpec command) {
    List<String> shared =
        Stream.of(client, folder, layout, settings).flatMap(List::stream).toList();
    Stream<OptionSpec> own = options(command).filter(option -> !shared.contains(item(option)));
    return Stream.<ArgSpec>concat(command.positionalParameters().stream(), own)
            .map(argument -> (argument.required() ? " %s" : " [%s]").formatted(usage(argument)))
            .collect(joining())
        + (items(command).containsAll(layout) ? " [LAYOUT...]" : "")
        + (items(command).containsAll(settings) ? " [SETTING...]" : "");
  }

  private static boolean isTool(CommandSpec command) {
    return TOOLS.contains(command.name());
  }

  private static String section(String title, List<String> items) {
    return "\n## " + title + "\n\n" + String.join("", items);
  }

  private static Stream<OptionSpec> options(CommandSpec command) {
    return command.options().stream()
        .filter(option -> !option.usageHelp() && !option.versionHelp() && !option.hidden());
  }

  private static List<String> items(CommandSpec command) {
    return options(command).map(CommandHelp::item).toList();
  }

  private static String item(OptionSpec option) {
    return "- `%s`: %s\n".formatted(usage(option), prose(option.description()));
  }

  private static String usage(ArgSpec argument) {
    if (argument instanceof OptionSpec option) {
      String value = " " + option.paramLabel() + (option.splitRegex().isEmpty() ? "" : ",...");
      return option.longestName() + (option.arity().max() == 0 ? "" : value);
    }
    return argument.paramLabel() + (argument.isMultiValue() ? "..." : "");
  }

  private static String prose(String[] lines) {
    return String.join(" ", lines).replaceAll("[*<]", "\\\\$0");
  }

  private static CommandSpec subcommand(CommandSpec command, String name) {
    return requireNonNull(command.subcommands().get(name), name).getCommandSpec();
  }

  private static CommandSpec mixin(CommandSpec command, String field) {
    return requireNonNull(command.mixins().get(field), field);
  }
}
