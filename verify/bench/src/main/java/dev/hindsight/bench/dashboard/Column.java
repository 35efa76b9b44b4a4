package dev.hindsight.bench.dashboard;

import static dev.hindsight.bench.dashboard.SafetyReport.ABSENT;

import dev.hindsight.bench.answer.Fingerprint;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;

/**
 * Something that a panel reads of each report: the SPARQL that binds it, and the model of that.
 *
 * @param select its variables, or an expression
 * @param order the place of a value under {@code ORDER BY}
 * @param scale for a number, its digits after the point
 */
record Column(
    String select,
    List<String> patterns,
    Values values,
    Cells cells,
    IntUnaryOperator order,
    int scale) {
  /** No report has more values than this in a column. */
  static final int MOST_VALUES = 256;

  /** The solutions of the patterns for one report. */
  @FunctionalInterface
  interface Values {
    /** Writes them and returns their number. */
    int of(SafetyReport report, int[] values);
  }

  /** Spells a value. */
  @FunctionalInterface
  interface Cells {
    void add(Fingerprint row, long variable, int value);
  }

  static Column number(
      String select, int scale, ToIntFunction<SafetyReport> value, String... patterns) {
    Cells cells = (row, name, it) -> row.number(name, BigDecimal.valueOf(it, scale), scale == 0);
    return new Column(select, List.of(patterns), single(value), cells, it -> it, scale);
  }

  /** Literals whose order is that of their values. */
  static Column literal(
      String select,
      String datatype,
      ToIntFunction<SafetyReport> value,
      IntFunction<String> text,
      String... patterns) {
    long qualifier = Fingerprint.literal("", datatype);
    Cells cells = (row, name, it) -> row.cell(name, Fingerprint.hash(text.apply(it)), qualifier);
    return new Column(select, List.of(patterns), single(value), cells, it -> it, 0);
  }

  static Column category(String name, List<String> options, ToIntFunction<SafetyReport> value) {
    List<String> sorted = options.stream().sorted().toList();
    int[] ranks = options.stream().mapToInt(sorted::indexOf).toArray();
    Column plain =
        literal("?" + name, "", value, options::get, "?report ae:" + name + " ?" + name + " .");
    return new Column(plain.select, plain.patterns, plain.values, plain.cells, it -> ranks[it], 0);
  }

  /** Entities, each beside its label. */
  static Column labelled(String name, Entities entities, Values values, String... patterns) {
    long label = Fingerprint.hash(name + "Name");
    return new Column(
        "?%s ?%sName".formatted(name, name),
        Where.concat(List.of(patterns), List.of("?%s rdfs:label ?%sName .".formatted(name, name))),
        values,
        (row, variable, it) -> entities.cells(row, variable, label, it),
        entities::rank,
        0);
  }

  /** This column without its label, to be counted. */
  Column bare() {
    return new Column(
        variable(), patterns.subList(0, patterns.size() - 1), values, cells, order, scale);
  }

  /** This column, unbound for a report that lacks it. */
  Column optional() {
    return new Column(
        select,
        List.of("OPTIONAL { " + String.join(" ", patterns) + " }"),
        (report, out) -> {
          out[0] = ABSENT;
          return Math.max(1, values.of(report, out));
        },
        (row, variable, it) -> {
          if (it != ABSENT) {
            cells.add(row, variable, it);
          }
        },
        it -> it == ABSENT ? ABSENT : order.applyAsInt(it),
        scale);
  }

  /** The first variable, or the expression. */
  String variable() {
    return select.startsWith("?") ? select.split(" ", 2)[0] : select;
  }

  /** The hash of the first variable's name. */
  long name() {
    return Fingerprint.hash(variable().substring(1));
  }

  private static Values single(ToIntFunction<SafetyReport> value) {
    return (report, out) -> {
      out[0] = value.applyAsInt(report);
      return out[0] == ABSENT ? 0 : 1;
    };
  }
}
