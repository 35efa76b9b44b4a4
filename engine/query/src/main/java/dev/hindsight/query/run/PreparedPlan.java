package dev.hindsight.query.run;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Summary;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Operators;
import dev.hindsight.query.ForeignFeatures;
import dev.hindsight.query.Served;
import dev.hindsight.query.plan.Choices;
import dev.hindsight.query.plan.Colocation;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.query.plan.PlanBuilder;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.plan.Sources;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A plan ready to run. Keep it: it compiles itself again when the layout changes, or the summary of
 * one of its predicates, or what the serving copy covers of it.
 */
public final class PreparedPlan {
  private static final int MAX_VARIANTS = 8;

  /** The operators for one set of sources. */
  record Compiled(
      Sources sources,
      PlanBuilder.Built built,
      Operator operator,
      Served served,
      LocalWork localWork) {}

  /** What was compiled, and the latest state that it is known to fit. */
  private record Variant(
      Summary summary,
      Layout layout,
      long stores,
      PlanBuilder.Mode mode,
      Coverage coverage,
      Colocation colocation,
      Compiled compiled) {}

  private final QueryBlocks blocks;
  private final Choices choices;
  private final String id;
  private final int[] outputs;
  private final List<Term> foreignPredicates;
  private final @Nullable Detours detours;
  private volatile List<Variant> variants = List.of();

  /** A plan that keeps to its order across stores, whatever it meets. */
  public PreparedPlan(QueryBlocks blocks, Choices choices) {
    this(blocks, choices, null);
  }

  /** A plan that races other plans around the hubs that it meets in stores. */
  public PreparedPlan(
      QueryBlocks blocks, Choices choices, Detours.@Nullable Reoptimizer reoptimizer) {
    this.blocks = blocks;
    this.choices = choices;
    foreignPredicates = ForeignFeatures.in(blocks);
    id = HexFormat.of().toHexDigits(choices.id());
    outputs = blocks.shape().outputs().stream().mapToInt(Integer::intValue).toArray();
    detours =
        reoptimizer != null && blocks.mayRunAnotherWay() ? new Detours(this, reoptimizer) : null;
  }

  public QueryBlocks blocks() {
    return blocks;
  }

  public Choices choices() {
    return choices;
  }

  public String id() {
    return id;
  }

  public @Nullable Detours detours() {
    return detours;
  }

  List<Term> foreignPredicates() {
    return foreignPredicates;
  }

  int[] outputs() {
    return outputs;
  }

  Compiled compiled(
      Catalog catalog,
      long stores,
      PlanBuilder.Mode mode,
      Coverage coverage,
      Colocation colocation) {
    for (Variant variant : variants) {
      if (variant.coverage == coverage
          && variant.colocation == colocation
          && variant.summary == catalog.summary()
          && variant.layout == catalog.layout()
          && variant.stores == stores
          && variant.mode == mode) {
        return variant.compiled;
      }
    }
    return refit(catalog, stores, mode, coverage, colocation);
  }

  private Compiled refit(
      Catalog catalog,
      long stores,
      PlanBuilder.Mode mode,
      Coverage coverage,
      Colocation colocation) {
    // An update must hear of every key that it depends on, so there no pattern rules out another's.
    Sources sources =
        new Sources(blocks, catalog, stores, mode == PlanBuilder.Mode.FRAGMENTS, coverage)
            .with(colocation);
    List<Variant> others = new ArrayList<>();
    Compiled compiled = null;
    for (Variant variant : variants) {
      if (variant.stores != stores
          || variant.mode != mode
          || !sources.isAsLocalAs(variant.compiled.sources)
          || (variant.colocation == Colocation.NONE) != (colocation == Colocation.NONE)) {
        others.add(variant);
      } else if (variant.layout == catalog.layout()
          && sources.colocation().equals(variant.compiled.sources.colocation())
          && stillFits(variant.summary, catalog.summary())) {
        compiled = variant.compiled;
      }
    }
    if (compiled == null) {
      compiled = compile(sources, mode, PlanBuilder.Counting.FOR_HISTORY);
    }
    others.addFirst(
        new Variant(
            catalog.summary(), catalog.layout(), stores, mode, coverage, colocation, compiled));
    variants = List.copyOf(others.subList(0, Math.min(MAX_VARIANTS, others.size())));
    return compiled;
  }

  /** Operators that are not kept. */
  Compiled compile(Sources sources, PlanBuilder.Mode mode, PlanBuilder.Counting counting) {
    PlanBuilder.Built built =
        PlanBuilder.build(
            blocks, choices, sources, mode, counting, new GatewayLeaves(sources.catalog()));
    Served served =
        sources.isAllLocal() && !built.asksStores()
            ? Served.COPY
            : built.readsCopy() ? Served.MIXED : Served.STORES;
    return new Compiled(
        sources,
        built,
        Operators.compile(built.plan()),
        served,
        new LocalWork(served == Served.COPY && !blocks.callsService(), choices.costMicros()));
  }

  /** All that the operators take from a summary is about the predicates of their patterns. */
  private boolean stillFits(Summary then, Summary now) {
    return then == now || blocks.everyPredicate(predicate -> now.agreesWith(then, predicate));
  }
}
