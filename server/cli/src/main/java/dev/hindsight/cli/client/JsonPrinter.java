package dev.hindsight.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hindsight.node.config.ConfigJson;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** Prints a gateway's JSON: as it is for programs, and as an indented outline for people. */
final class JsonPrinter {
  enum Format {
    TEXT,
    JSON
  }

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "text or json. Default: text on a terminal, and otherwise json.")
  Format format = Progress.onTerminal() ? Format.TEXT : Format.JSON;

  void print(JsonNode value) {
    System.out.print(format == Format.JSON ? ConfigJson.pretty(value) + "\n" : text(value));
  }

  static String text(JsonNode value) {
    StringBuilder text = new StringBuilder();
    if (value.isObject()) {
      value.forEachEntry(
          (name, member) -> text.append(entry(TextTable.printable(name), text(member))));
    } else if (value.isArray() && isTabular(value)) {
      List<String> columns = value.get(0).propertyStream().map(Map.Entry::getKey).toList();
      TextTable table = new TextTable(columns.toArray(String[]::new));
      value.forEach(
          row -> table.add(columns.stream().map(key -> row.path(key).asText()).toArray()));
      text.append(table);
    } else if (value.isArray()) {
      value.forEach(item -> text.append("- ").append(text(item).indent(2).stripLeading()));
    } else if (!value.isNull()) {
      value.asText().lines().forEach(line -> text.append(TextTable.printable(line)).append('\n'));
    }
    return text.toString();
  }

  private static String entry(String name, String text) {
    if (text.isEmpty()) {
      return "";
    }
    boolean inline = text.lines().count() == 1 && !text.startsWith("- ");
    return inline ? name + ": " + text : name + ":\n" + text.indent(2);
  }

  /** Whether it lists flat objects that all have the first one's members. */
  private static boolean isTabular(JsonNode array) {
    return !array.isEmpty()
        && array
            .valueStream()
            .allMatch(
                row ->
                    row.isObject()
                        && row.propertyStream()
                            .allMatch(
                                cell ->
                                    array.get(0).has(cell.getKey())
                                        && cell.getValue().isValueNode()
                                        && !cell.getValue().asText().contains("\n")));
  }
}
