package dev.hindsight.query;

import dev.hindsight.catalog.Catalog;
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
 * A plan ready to run. Keep it: it compiles itself again when the stores' summaries or layout
 * change.
 */
public final class PreparedPlan {
  private static final int MAX_VARIANTS = 8;

  /** The operators for one state of the catalog and one set of readable stores. */
  record Compiled(
      Summary summary,
      long layoutEpoch,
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
    long epoch = catalog.layout().epoch();
    for (Compiled variant : known) {
      if (variant.summary == catalog.summary()
          && variant.layoutEpoch == epoch
          && variant.stores == stores
          && variant.mode == mode) {
        return variant;
      }
    }
    // An update must hear of every key that it depends on, so there no pattern rules out another's.
    Sources sources = new Sources(outline, catalog, stores, mode == PlanBuilder.Mode.FRAGMENTS);
    PlanBuilder.Built built =
        PlanBuilder.build(outline, choices, sources, mode, new GatewayLeaves(catalog));
    Compiled fresh =
        new Compiled(
            catalog.summary(), epoch, stores, mode, Operators.compile(built.plan()), built.slots());
    variants =
        Stream.concat(
                Stream.of(fresh),
                known.stream().filter(variant -> variant.stores != stores || variant.mode != mode))
            .limit(MAX_VARIANTS)
            .toList();
    return fresh;
  }
}
