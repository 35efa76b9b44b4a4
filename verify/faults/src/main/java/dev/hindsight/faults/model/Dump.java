package dev.hindsight.faults.model;

import dev.hindsight.faults.history.Backup;
import dev.hindsight.faults.history.Digest;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.View.Shape;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Answers, from a backup's N-Quads, queries that between them read every entry and balance. */
public final class Dump {
  private static final Pattern QUAD =
      Pattern.compile("<((?:entry|cell)/\\d+)> <(about|cites|note|value)> [<\"]([^>\"]*)[>\"].*");

  private final Map<View, Digest> answers = new LinkedHashMap<>();
  private final Map<String, Map<String, List<String>>> subjects = new HashMap<>();

  private final Homes homes;

  private Dump(Homes homes) {
    this.homes = homes;
    Entries.everything().forEach(view -> answers.put(view, Digest.NONE));
  }

  /** The lines come with the run's prefix taken out. */
  public static List<Backup.Answer> answers(Stream<String> lines, Homes homes) {
    Dump dump = new Dump(homes);
    lines.map(QUAD::matcher).filter(Matcher::matches).forEach(dump::add);
    dump.subjects.forEach(dump::join);
    return dump.answers.entrySet().stream()
        .map(answer -> new Backup.Answer(answer.getKey(), answer.getValue()))
        .toList();
  }

  private void add(Matcher quad) {
    String subject = quad.group(1);
    String object = quad.group(3);
    subjects
        .computeIfAbsent(subject, _ -> new HashMap<>())
        .computeIfAbsent(quad.group(2), _ -> new ArrayList<>())
        .add(object);
    switch (quad.group(2)) {
      case "note" -> row(View.SCAN, subject + "," + object);
      case "value" -> row(View.BALANCES, subject + "," + object);
      case "cites" -> row(new View(Shape.COUNT, number(object)), "1");
      default -> {}
    }
  }

  /** A part that is missing, or there too often, spoils the entry's row. */
  private void join(String entry, Map<String, List<String>> parts) {
    List<String> topics = parts.getOrDefault("about", List.of());
    if (!topics.isEmpty()) {
      String source = String.join("", parts.getOrDefault("cites", List.of()));
      int length = String.join("", parts.getOrDefault("note", List.of())).length();
      boolean whole =
          topics.size()
              == Homes.ofTopic(number(entry)).stream().map(homes::store).distinct().count();
      row(
          new View(Shape.PARTS, number(topics.getFirst())),
          whole ? entry + "," + source + "," + length : entry);
    }
  }

  private void row(View view, String row) {
    answers.merge(view, Effects.ofRow(view, row), Digest::plus);
  }

  private static long number(String name) {
    return Long.parseLong(name.substring(name.indexOf('/') + 1));
  }
}
