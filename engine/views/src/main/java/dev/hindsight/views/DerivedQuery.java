package dev.hindsight.views;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Shape;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.plan.Estimates;
import dev.hindsight.query.plan.Optimizer;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.plan.ShapeClass;
import dev.hindsight.query.run.PreparedPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A query that views made of another, with its baseline plans. History never hears of its runs. */
final class DerivedQuery {
  private static final int MOST_PLANS = 64;

  /** For the map in which a reader keeps a row. */
  private static final int ENTRY_BYTES = 128;

  private record Planned(long statisticsEpoch, PreparedPlan plan) {}

  private final Algebra root;
  private final List<Integer> outputs;
  private final Numbering numbering;
  private volatile @Nullable QueryBlocks outlined;
  private final Map<Long, Planned> byClass = new ConcurrentHashMap<>();

  DerivedQuery(Algebra root, List<Integer> outputs, Numbering numbering) {
    this.root = root;
    this.outputs = outputs;
    this.numbering = numbering;
  }

  /** It is made for the first run, when the numbering is complete. */
  private QueryBlocks blocks() {
    QueryBlocks blocks = outlined;
    if (blocks == null) {
      blocks =
          QueryBlocks.of(
              new Shape("derived", root, outputs, numbering.slots(), numbering.parameters(), 0));
      outlined = blocks;
    }
    return blocks;
  }

  void run(Runner runner, ResultSink sink) {
    QueryBlocks blocks = blocks();
    Query query = runner.query(blocks.shape(), runner.like().dataset());
    if (!runner.engine().run(query, plan(blocks, query), runner.budgetMicros(), sink).finished()) {
      throw new Runner.OverBudget();
    }
  }

  /**
   * Hands over each row as terms, once all have come. They stay booked until the runner's work
   * ends.
   */
  void run(Runner runner, int mostRows, Consumer<List<@Nullable Term>> reader) {
    List<List<@Nullable Term>> rows = new ArrayList<>();

    run(
        runner,
        new ResultSink() {
          @Override
          public void rows(int[][] columns, int count, Terms terms) {
            if (rows.size() + count > mostRows) {
              throw new TooLarge();
            }
            for (int row = 0; row < count; row++) {
              terms.readAhead(columns, row, count);
              @Nullable Term[] values = new Term[columns.length];
              for (int i = 0; i < values.length; i++) {
                values[i] = columns[i][row] == Terms.UNBOUND ? null : terms.term(columns[i][row]);
              }
              rows.add(Arrays.asList(values));
              runner.growth().borrow(ENTRY_BYTES + bytesOf(rows.getLast()));
            }
          }

          @Override
          public boolean reset() {
            rows.clear();
            return true;
          }
        });
    rows.forEach(reader);
  }

  /** About the heap that a row takes. */
  static long bytesOf(List<? extends @Nullable Term> row) {
    long bytes = 48;
    for (Term term : row) {
      bytes += term == null ? 4 : 48 + term.bytes().length;
    }
    return bytes;
  }

  private PreparedPlan plan(QueryBlocks blocks, Query query) {
    Catalog catalog = query.catalog();
    long shapeClass = ShapeClass.of(blocks, query.parameters(), catalog) | ShapeClass.ON_COPY;
    Planned known = byClass.get(shapeClass);
    if (known == null || known.statisticsEpoch < catalog.statisticsEpoch()) {
      if (byClass.size() >= MOST_PLANS) {
        byClass.clear();
      }
      known =
          new Planned(
              catalog.statisticsEpoch(),
              new PreparedPlan(
                  blocks, Optimizer.choose(blocks, catalog, shapeClass, Estimates.CATALOG)));
      byClass.put(shapeClass, known);
    }
    return known.plan;
  }
}
