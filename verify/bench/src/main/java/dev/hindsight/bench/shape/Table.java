package dev.hindsight.bench.shape;

import dev.hindsight.bench.answer.Fingerprint;
import dev.hindsight.bench.graph.Domain.Form;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.graph.Terms;
import dev.hindsight.bench.graph.Text;
import dev.hindsight.bench.shape.Shape.Output;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rows that a query returns: its solutions after grouping, projection, order and limit. */
final class Table {
  private static final long[] QUALIFIERS =
      Stream.of(Form.values())
          .mapToLong(
              form ->
                  form == Form.IRI
                      ? Fingerprint.IRI
                      : Fingerprint.literal(form.language, form.datatype))
          .toArray();
  private static final int[] CELL_BYTES =
      Stream.of(Form.values()).mapToInt(form -> emptyCell(form).length()).toArray();
  private static final int FRAME_BYTES =
      "{\"head\":{\"vars\":[]},\"results\":{\"bindings\":[]}}".length();

  private final Graph graph;
  private final Shape shape;
  private final Map<Long, String> spellings = new HashMap<>();
  private List<long[]> rows = new ArrayList<>();

  Table(Graph graph, Shape shape, List<long[]> solutions) {
    this.graph = graph;
    this.shape = shape;
    Output output = shape.output();
    if (output.counted() >= 0) {
      count(solutions, output);
    } else {
      Set<LongBuffer> seen = new HashSet<>();
      for (long[] solution : solutions) {
        long[] projected = project(solution);
        if (!output.distinct() || seen.add(LongBuffer.wrap(projected))) {
          rows.add(projected);
        }
      }
    }
    if (output.ordered()) {
      rows = first(output.limit());
    }
  }

  int size() {
    return rows.size();
  }

  Evaluator.Outcome outcome(int entries) {
    List<String> names =
        IntStream.of(shape.output().columns()).mapToObj(shape.slots()::get).toList();
    long[] variables = names.stream().mapToLong(Fingerprint::hash).toArray();
    int bytes = FRAME_BYTES + names.stream().mapToInt(name -> name.length() + 3).sum();
    Fingerprint fingerprint = new Fingerprint();
    Text text = new Text();
    for (long[] row : rows) {
      for (int column = 0; column < row.length; column++) {
        if (row[column] != 0) {
          int form = graph.schema().domainOf(row[column]).form().ordinal();
          graph.spell(row[column], text.clear());
          long spelling = Fingerprint.hash(text.bytes(), 0, text.length());
          fingerprint.cell(variables[column], spelling, QUALIFIERS[form]);
          bytes += CELL_BYTES[form] + names.get(column).length() + text.length();
        }
      }
      fingerprint.endRow();
      bytes += 2;
    }
    return new Evaluator.Outcome(fingerprint.answer(), entries, bytes);
  }

  private void count(List<long[]> solutions, Output output) {
    Map<LongBuffer, Set<Long>> groups = new HashMap<>();
    for (long[] solution : solutions) {
      groups
          .computeIfAbsent(LongBuffer.wrap(project(solution)), _ -> new HashSet<>())
          .add(solution[output.counted()]);
    }
    groups.forEach(
        (key, members) -> {
          long[] row = key.array();
          row[0] = Terms.of(graph.schema().integers, members.size());
          rows.add(row);
        });
  }

  private List<long[]> first(int limit) {
    PriorityQueue<long[]> lastOnTop = new PriorityQueue<>((a, b) -> compareRows(b, a));
    for (long[] row : rows) {
      if (lastOnTop.size() < limit) {
        lastOnTop.add(row);
      } else if (compareRows(row, lastOnTop.element()) < 0) {
        lastOnTop.remove();
        lastOnTop.add(row);
      }
    }
    return lastOnTop.stream().sorted(this::compareRows).toList();
  }

  private long[] project(long[] solution) {
    int[] columns = shape.output().columns();
    long[] projected = new long[columns.length];
    for (int column = 0; column < columns.length; column++) {
      projected[column] = solution[columns[column]];
    }
    return projected;
  }

  private int compareRows(long[] left, long[] right) {
    for (int column = 0; column < shape.output().sortKeys(); column++) {
      if (left[column] != right[column]) {
        int order = compareTerms(left[column], right[column]);
        return column == 0 ? -order : order;
      }
    }
    return 0;
  }

  /** SPARQL's order for two different terms of one column, which holds one form or nothing. */
  private int compareTerms(long left, long right) {
    if (left == 0 || right == 0 || graph.schema().domainOf(left).form().isQuantity()) {
      return Long.compare(left, right);
    }
    return spelling(left).compareTo(spelling(right));
  }

  private String spelling(long term) {
    return spellings.computeIfAbsent(term, _ -> graph.spell(term, new Text()).toString());
  }

  private static String emptyCell(Form form) {
    return "'':{'type':'%s','value':''%s%s},"
        .formatted(
            form == Form.IRI ? "uri" : "literal",
            form.language.isEmpty() ? "" : ",'xml:lang':'" + form.language + "'",
            form.datatype.isEmpty() ? "" : ",'datatype':'" + form.datatype + "'");
  }
}
