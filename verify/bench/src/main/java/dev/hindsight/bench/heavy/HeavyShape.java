package dev.hindsight.bench.heavy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.hindsight.bench.answer.Fingerprint;
import dev.hindsight.bench.graph.Attribute;
import dev.hindsight.bench.graph.Dice;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.graph.Kind;
import dev.hindsight.bench.graph.Link;
import dev.hindsight.bench.graph.Schema;
import dev.hindsight.bench.graph.Step;
import dev.hindsight.bench.graph.Terms;
import dev.hindsight.bench.graph.Text;
import dev.hindsight.bench.heavy.Parser.Span;
import dev.hindsight.bench.shape.Constants;
import dev.hindsight.bench.shape.Evaluator.Outcome;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One shape of the heavy workload, on one graph. The head of {@code shapes.rq} has the format. */
public final class HeavyShape {
  private static final Pattern PARAMETER = Pattern.compile("\\$\\w+");

  /** A constant: an entity, or its value for an attribute plus an offset. */
  private record Parameter(
      int slot, String entity, Step step, @Nullable Attribute attribute, int offset) {}

  private final Graph graph;
  private final String name;
  private final List<String> names;
  private final Element.Select query;
  private final String template;
  private final long[] fixed;
  private final List<Parameter> parameters = new ArrayList<>();

  private HeavyShape(Graph graph, String name, String text) {
    Parser parser = new Parser(graph.schema(), text);
    this.graph = graph;
    this.name = name;
    this.query = parser.query();
    this.names = parser.names;
    Random random = new Random(Dice.roll(graph.seed(), Fingerprint.hash(name)));
    this.template = prefixes(graph.schema(), text) + shuffled(text, parser.runs, random);
    this.fixed = names.stream().mapToLong(it -> fixed(graph.schema(), it)).toArray();
    for (int slot = 0; slot < names.size(); slot++) {
      if (names.get(slot).startsWith("$")) {
        parameters.add(
            parameter(graph.schema(), slot, names.get(slot).substring(1).split("_", -1)));
      }
    }
  }

  /** All shapes, kind by kind, and the most popular of each kind first. */
  public static List<HeavyShape> all(Graph graph) {
    try (InputStream in = requireNonNull(HeavyShape.class.getResourceAsStream("shapes.rq"))) {
      return Stream.of(new String(in.readAllBytes(), UTF_8).split("\n## "))
          .skip(1)
          .map(entry -> entry.split("\n", 2))
          .map(entry -> new HeavyShape(graph, entry[0], entry[1].strip() + "\n"))
          .toList();
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  public String name() {
    return name;
  }

  /** The first word of its name. */
  public String kind() {
    return name.substring(0, name.indexOf('-'));
  }

  public boolean ordered() {
    return !query.order().isEmpty();
  }

  /** The links whose predicates it reads. */
  public List<Link> links() {
    return graph.schema().links().stream()
        .filter(link -> template.matches("(?s).*" + link.property().name() + "\\b.*"))
        .toList();
  }

  /** A row of constants, all of one unit, or null if two coincide or a value is missing. */
  public long @Nullable [] draw(Constants constants, SplittableRandom random) {
    long[] row = fixed.clone();
    Map<String, Long> entities = new HashMap<>();
    int unit = -1;
    for (Parameter parameter : parameters) {
      long popular = constants.popular(parameter.step, random.nextDouble(), random);
      unit = unit < 0 ? Terms.unit(popular) : unit;
      long drawn = Terms.entity(parameter.step.start(), unit, Terms.place(popular));
      long entity = entities.computeIfAbsent(parameter.entity, _ -> drawn);
      long term = parameter.attribute == null ? entity : graph.value(parameter.attribute, entity);
      if (term == 0) {
        return null;
      }
      row[parameter.slot] = term + parameter.offset;
    }
    return Set.copyOf(entities.values()).size() == entities.size() ? row : null;
  }

  /** The query with a row's constants. */
  public String text(long[] row) {
    return PARAMETER
        .matcher(template)
        .replaceAll(it -> graph.write(row[names.indexOf(it.group())], new Text()).toString());
  }

  /** The model's answer, or null if that is too large or takes more entries than allowed. */
  public @Nullable Outcome answer(long[] row, long mostEntries) {
    return Model.answer(graph, query, names, row, mostEntries);
  }

  /** The rows that a random plausible join order lists if it merges none, up to a limit. */
  public long rowsListed(long[] row, SplittableRandom random, long most) {
    return Model.rowsListed(graph, query, row, random, most);
  }

  private static long fixed(Schema schema, String token) {
    if (Parser.isVariable(token) || token.startsWith("$")) {
      return 0;
    }
    if (token.startsWith("\"")) {
      return schema.category(token.replace("\"", "")).terms()[0];
    }
    return token.startsWith("v:")
        ? schema.type(token.substring(2)).terms()[0]
        : Terms.of(schema.integers, Long.parseLong(token));
  }

  private static Parameter parameter(Schema schema, int slot, String[] words) {
    Kind kind =
        schema.kinds().stream()
            .filter(it -> words[0].matches(it.name() + "\\d?"))
            .findFirst()
            .orElseThrow();
    Step step =
        schema.links().stream()
            .flatMap(link -> Stream.of(link.forward(), link.backward()))
            .filter(it -> it.start().equals(kind))
            .findFirst()
            .orElseThrow();
    Attribute attribute =
        words.length == 1
            ? null
            : schema.attributes().stream()
                .filter(
                    it -> it.kind().equals(kind) && it.property().name().endsWith(":" + words[1]))
                .findFirst()
                .orElseThrow();
    return new Parameter(
        slot, words[0], step, attribute, words.length > 2 ? Integer.parseInt(words[2]) : 0);
  }

  private static String prefixes(Schema schema, String text) {
    return schema.prefixes().entrySet().stream()
        .filter(prefix -> text.contains(prefix.getKey() + ":"))
        .map(prefix -> "PREFIX %s: <%s>\n".formatted(prefix.getKey(), prefix.getValue()))
        .collect(Collectors.joining());
  }

  /**
   * The text with each run's patterns in a random order and its filters last, so that it does not
   * give the model's plan away. Runs come inner ones first, and moving them keeps every length.
   */
  private static String shuffled(String text, List<List<Span>> runs, Random random) {
    StringBuilder out = new StringBuilder(text);
    for (List<Span> run : runs) {
      String before = out.toString();
      List<String> statements = new ArrayList<>();
      run.forEach(span -> statements.add(before.substring(span.start(), span.end())));
      Collections.shuffle(statements, random);
      statements.sort((a, b) -> Boolean.compare(a.startsWith("FILTER"), b.startsWith("FILTER")));
      for (int i = run.size() - 1; i >= 0; i--) {
        out.replace(run.get(i).start(), run.get(i).end(), statements.get(i));
      }
    }
    return out.toString();
  }
}
