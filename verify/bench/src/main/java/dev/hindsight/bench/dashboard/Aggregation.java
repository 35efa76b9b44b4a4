package dev.hindsight.bench.dashboard;

import dev.hindsight.bench.answer.Answer;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A panel that counts reports in groups, as {@code ?reports}, beside other measures.
 *
 * @param keys two at most
 * @param distinct whether it counts different reports, instead of solutions
 * @param least the count that {@code HAVING} asks for, or 0
 * @param top the number of largest groups that are shown, or 0 for all, in their keys' order
 */
record Aggregation(
    Where where, List<Column> keys, List<Measure> measures, boolean distinct, int least, int top)
    implements Panel {
  static Aggregation count(Where where, Column... keys) {
    return new Aggregation(where, List.of(keys), List.of(), false, 0, 0);
  }

  Aggregation with(Measure.Function function, Column column, String name) {
    List<Measure> more = Where.concat(measures, List.of(new Measure(function, column, name)));
    return new Aggregation(where, keys, more, distinct, least, top);
  }

  Aggregation ofDistinctReports() {
    return new Aggregation(where, keys, measures, true, least, top);
  }

  Aggregation having(int count) {
    return new Aggregation(where, keys, measures, distinct, count, top);
  }

  Aggregation top(int groups) {
    return new Aggregation(where, keys, measures, distinct, least, groups);
  }

  /** The keys, and then the other columns that are measured. */
  List<Column> columns() {
    return Where.concat(keys, measures.stream().map(Measure::column).toList()).stream()
        .distinct()
        .toList();
  }

  @Override
  public String text(Reports reports, Selection selection) {
    return unordered(reports, selection, "reports")
        + (least > 0 ? "\nHAVING (" + counter() + " >= " + least + ")" : "")
        + (top > 0 ? "\nORDER BY DESC(?reports) " + keyOrder() + "\nLIMIT " + top : orderByKeys());
  }

  String unordered(Reports reports, Selection selection, String countName) {
    return "SELECT %s(%s AS ?%s)%s\n%s%s"
        .formatted(
            selectedKeys(),
            counter(),
            countName,
            measures.stream().map(it -> " " + it.text()).collect(Collectors.joining()),
            where.text(reports, selection, columns()),
            keys.isEmpty() ? "" : "\nGROUP BY " + selectedKeys().strip());
  }

  String selectedKeys() {
    return keys.stream().map(key -> key.select() + " ").collect(Collectors.joining());
  }

  String orderByKeys() {
    return keys.isEmpty() ? "" : "\nORDER BY " + keyOrder();
  }

  @Override
  public Answer answer(Model model, Selection selection) {
    return groups(model, selection).answer(model.numbers());
  }

  Groups groups(Model model, Selection selection) {
    return model.fold(
        this,
        where,
        selection,
        Groups.class,
        matching -> {
          Groups groups = new Groups(this);
          matching.get().forEach(report -> groups.add(report, 1));
          return groups;
        });
  }

  private String counter() {
    return distinct ? "COUNT(DISTINCT ?report)" : "COUNT(*)";
  }

  private String keyOrder() {
    return keys.stream().map(Column::variable).collect(Collectors.joining(" "));
  }
}
