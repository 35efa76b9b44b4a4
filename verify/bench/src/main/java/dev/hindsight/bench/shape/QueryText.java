package dev.hindsight.bench.shape;

import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.graph.Schema;
import dev.hindsight.bench.graph.Text;
import dev.hindsight.bench.shape.Shape.Filter;
import dev.hindsight.bench.shape.Shape.Output;
import dev.hindsight.bench.shape.Shape.Triple;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** Writes a shape as SPARQL. */
public final class QueryText {
  private final Shape shape;
  private final String[] terms;
  private final StringBuilder out = new StringBuilder(512);

  private QueryText(Shape shape, IntFunction<String> constant) {
    this.shape = shape;
    this.terms = shape.slots().stream().map(name -> "?" + name).toArray(String[]::new);
    shape.parameters().forEach(each -> terms[each.slot()] = constant.apply(each.slot()));
  }

  /** The query with the row's constants. */
  public static String of(Graph graph, Shape shape, long[] row) {
    return new QueryText(shape, slot -> graph.write(row[slot], new Text()).toString())
        .write(graph.schema());
  }

  /** The query with {@code $name} for each constant. */
  public static String template(Schema schema, Shape shape) {
    return new QueryText(shape, slot -> "$" + shape.slots().get(slot)).write(schema);
  }

  /** The text between the constants, alternating with the numbers of their slots. */
  public static String[] pieces(Schema schema, Shape shape) {
    return new QueryText(shape, slot -> "\0" + slot + "\0").write(schema).split("\0", -1);
  }

  private String write(Schema schema) {
    shape.triples().stream()
        .map(Triple::property)
        .map(property -> property.name().substring(0, property.name().indexOf(':')))
        .distinct()
        .forEach(prefix -> line("PREFIX " + prefix + ": <" + schema.prefixes().get(prefix) + ">"));
    Output output = shape.output();
    int[] columns = output.columns();
    String first = terms[columns[0]];
    String others = list(columns, 1, columns.length);
    if (output.counted() >= 0) {
      first = "(COUNT(DISTINCT " + terms[output.counted()] + ") AS " + first + ")";
    }
    line("SELECT " + (output.distinct() ? "DISTINCT " : "") + first + others + " WHERE {");
    where();
    line("}");
    if (output.counted() >= 0) {
      line("GROUP BY" + others);
    }
    if (output.ordered()) {
      line("ORDER BY DESC(" + terms[columns[0]] + ")" + list(columns, 1, output.sortKeys()));
      line("LIMIT " + output.limit());
    }
    return out.toString();
  }

  private void where() {
    int[] values = shape.values();
    if (values.length > 0) {
      line("  VALUES " + terms[values[0]] + " {" + list(values, 1, values.length) + " }");
    }
    shape.core().forEach(triple -> line("  " + pattern(triple)));
    if (!shape.union().isEmpty()) {
      line("  " + shape.union().stream().map(this::group).collect(Collectors.joining(" UNION ")));
    }
    shape.optionals().forEach(optional -> line("  OPTIONAL " + group(optional)));
    for (Filter filter : shape.filters()) {
      String operator = filter.below() ? " < " : " >= ";
      line("  FILTER(" + terms[filter.variable()] + operator + terms[filter.parameter()] + ")");
    }
    if (!shape.absent().isEmpty()) {
      line("  FILTER NOT EXISTS " + group(shape.absent()));
    }
  }

  private String group(List<Triple> triples) {
    return triples.stream().map(this::pattern).collect(Collectors.joining(" ", "{ ", " }"));
  }

  private String pattern(Triple triple) {
    String predicate = triple.property().name() + triple.repeat().symbol;
    return terms[triple.subject()] + " " + predicate + " " + terms[triple.object()] + " .";
  }

  private String list(int[] slots, int from, int to) {
    return Arrays.stream(slots, from, to)
        .mapToObj(slot -> " " + terms[slot])
        .collect(Collectors.joining());
  }

  private void line(String text) {
    out.append(text).append('\n');
  }
}
