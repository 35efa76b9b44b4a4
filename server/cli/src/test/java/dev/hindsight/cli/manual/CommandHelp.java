package dev.hindsight.cli.manual;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.hindsight.cli.Main;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Writes the commands' own help as Markdown. Options that several commands share appear once. */
final class CommandHelp {
  /** Tools for testing, whose many options are left to {@code --help}. */
  private static final Set<String> TOOLS = Set.of("bench", "faults");

  private final CommandLine program = new CommandLine(Main.class);
  private final List<String> client;
  private final List<String> folder;
  private final List<String> layout;
  private final List<String> live;
  private final List<String> atStart;

  CommandHelp() {
    Main.COMMANDS.forEach(program::addSubcommand);
    CommandSpec cluster = subcommand(program.getCommandSpec(), "cluster");
    CommandSpec init = subcommand(cluster, "init");
    CommandSpec settings = mixin(init, "settings");
    client = rows(subcommand(program.getCommandSpec(), "export"));
    folder = rows(subcommand(cluster, "down"));
    layout = rows(mixin(init, "topology"));
    live = rows(mixin(settings, "policy"));
    atStart = rows(settings).stream().filter(row -> !live.contains(row)).toList();
  }

  String settings() {
    return section("Layout of a new cluster", layout)
        + section("Settings that apply at once", live)
        + section("Settings that apply when a node starts", atStart);
  }

  String commands() {
    return section("Client options", client)
        + program.getSubcommands().values().stream()
            .map(command -> describe(command.getCommandSpec(), "##"))
            .collect(joining());
  }

  private String describe(CommandSpec command, String heading) {
    String name = command.qualifiedName().substring("hindsight ".length());
    String summary = prose(command.usageMessage().description());
    String operands =
        command.positionalParameters().stream()
            .map(operand -> (operand.required() ? " %s" : " [%s]").formatted(usage(operand)))
            .collect(joining());
    StringBuilder text = new StringBuilder("\n%s `%s%s`\n\n".formatted(heading, name, operands));
    if (TOOLS.contains(name)) {
      return text + "%s See `hindsight %s --help`.\n".formatted(summary, name);
    }
    List<String> rows = new ArrayList<>(rows(command));
    rows.removeAll(client);
    rows.removeAll(folder);
    text.append(summary);
    if (rows.containsAll(layout) && rows.removeAll(layout)) {
      text.append(" It takes the [layout options](settings.md#layout-of-a-new-cluster).");
    }
    if (rows.containsAll(live) && rows.removeAll(live) && rows.removeAll(atStart)) {
      text.append(" It takes all [settings](settings.md#settings-that-apply-at-once).");
    }
    text.append('\n').append(list(rows));
    for (CommandLine subcommand : command.subcommands().values()) {
      text.append(describe(subcommand.getCommandSpec(), heading + "#"));
    }
    return text.toString();
  }

  private static String section(String title, List<String> rows) {
    return "\n## " + title + "\n" + list(rows);
  }

  private static String list(List<String> rows) {
    return rows.isEmpty() ? "" : "\n" + String.join("", rows);
  }

  private static List<String> rows(CommandSpec command) {
    Stream<OptionSpec> options =
        command.options().stream().filter(option -> !option.usageHelp() && !option.versionHelp());
    return Stream.<ArgSpec>concat(command.positionalParameters().stream(), options)
        .filter(
            argument ->
                !argument.hidden() && (argument.isOption() || argument.description().length > 0))
        .map(CommandHelp::row)
        .toList();
  }

  private static String row(ArgSpec argument) {
    String required = argument.isOption() && argument.required() ? " Required." : "";
    return "- `%s`: %s%s\n".formatted(usage(argument), prose(argument.description()), required);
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
