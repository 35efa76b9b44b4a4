package dev.hindsight.query;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Summary;
import dev.hindsight.engine.Operator;
import dev.hindsight.engine.Operators;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Outline;
import dev.hindsight.query.plan.PlanBuilder;
import dev.hindsight.query.plan.Sources;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * A plan ready to run. Keep it: it compiles itself again when the layout changes, or the summary of
 * one of its predicates.
 */
public final class PreparedPlan {
  private static final int MAX_VARIANTS = 8;

  /** The operators for one state of the catalog and one set of readable stores. */
  record Compiled(
      Summary summary,
      Layout layout,
      long stores,
      PlanBuilder.Mode mode,
      Operator operator,
      int slots) {}

  private final Outline outline;
  private final Choices choices;
  private final String id;
  private final int[] outputs;
  private volatile List<Compiled> variants = List.of();

  public PreparedPlan(Outline outline, Choices choices) {
    this.outline = outline;
    this.choices = choices;
    id = HexFormat.of().toHexDigits(choices.id());
    outputs = outline.shape().outputs().stream().mapToInt(Integer::intValue).toArray();
  }

  public Outline outline() {
    return outline;
  }

  public Choices choices() {
    return choices;
  }

  public String id() {
    return id;
  }

  int[] outputs() {
    return outputs;
  }

  Compiled compiled(Catalog catalog, long stores, PlanBuilder.Mode mode) {
    List<Compiled> known = variants;
    Summary summary = catalog.summary();
    Layout layout = catalog.layout();
    Compiled last = null;
    for (Compiled variant : known) {
      if (variant.layout == layout && variant.stores == stores && variant.mode == mode) {
        last = variant;
      }
    }
    if (last != null && last.summary == summary) {
      return last;
    }
    Compiled fresh =
        last != null && stillFits(last, summary)
            ? new Compiled(summary, layout, stores, mode, last.operator, last.slots)
            : compile(catalog, stores, mode);
    variants =
        Stream.concat(
                Stream.of(fresh),
                known.stream().filter(variant -> variant.stores != stores || variant.mode != mode))
            .limit(MAX_VARIANTS)
            .toList();
    return fresh;
  }

  /** All that the operators take from a summary is about the predicates of their patterns. */
  private boolean stillFits(Compiled compiled, Summary summary) {
    return outline.everyPredicate(predicate -> summary.agreesWith(compiled.summary, predicate));
  }

  private Compiled compile(Catalog catalog, long stores, PlanBuilder.Mode mode) {
    // An update must hear of every key that it depends on, so there no pattern rules out another's.
    Sources sources = new Sources(outline, catalog, stores, mode == PlanBuilder.Mode.FRAGMENTS);
    PlanBuilder.Built built =
        PlanBuilder.build(outline, choices, sources, mode, new GatewayLeaves(catalog));
    return new Compiled(
        catalog.summary(),
        catalog.layout(),
        stores,
        mode,
        Operators.compile(built.plan()),
        built.slots());
  }
}
