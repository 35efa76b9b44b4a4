package dev.hindsight.views;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.query.Query;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Views in words and figures. Parameters show as $n, and variables as ?vn, as they do in plans. */
final class ViewReports {
  private ViewReports() {}

  static Map<String, Object> of(HeavyShape shape, View view) {
    Balance.Totals totals = view.balance().totals();
    Map<String, Object> report = definition(shape, view.definition());
    report.put(
        "why",
        String.format(
            Locale.ROOT,
            "%d runs of its shape were heavy, at %.1f ms each",
            shape.heavyRuns(),
            shape.meanMillis()));
    report.put(
        "constants",
        view.definition().fixed().stream()
            .map(index -> "%.200s".formatted(view.maintenance().constant(index)))
            .toList());
    report.put("version", view.maintenance().version());
    report.put("partitions", view.partitions().all().size());
    report.put("bytes", view.partitions().bytes());
    report.put("answers", totals.answers.sum());
    report.put("fills", totals.fills.sum());
    report.put("resets", totals.resets.sum());
    report.put("savedSeconds", seconds(totals.savedNanos));
    report.put("fillSeconds", seconds(totals.fillNanos));
    report.put("upkeepSeconds", seconds(totals.upkeepNanos));
    report.put("readSeconds", seconds(totals.readNanos));
    return report;
  }

  private static Map<String, Object> definition(HeavyShape shape, Definition definition) {
    Map<String, Object> report = new LinkedHashMap<>();
    report.put("shape", shape.shape().id());
    report.put("keeps", keeps(definition.subquery()));
    report.put("anchor", "?v" + definition.anchor().slot());
    report.put(
        "keyedBy",
        definition.lifted().stream()
            .flatMap(
                index ->
                    definition
                        .lists()
                        .getOrDefault(index, List.of(new Operand.Parameter(index)))
                        .stream())
            .flatMap(
                place ->
                    place instanceof Operand.Parameter(int index)
                        ? Stream.of(name(shape, index))
                        : Stream.empty())
            .toList());
    report.put(
        "testedOnRead", definition.tested().stream().map(index -> name(shape, index)).toList());
    report.put(
        "oneViewForEach", definition.fixed().stream().map(index -> name(shape, index)).toList());
    return report;
  }

  private static String name(HeavyShape shape, int parameter) {
    return parameter == shape.shape().parameters() ? "NOW()" : "$" + (parameter + 1);
  }

  private static String keeps(Subquery subquery) {
    if (!(subquery.top() instanceof Algebra.Group(_, var keys, var aggregates))) {
      return "the first " + subquery.rowsNeeded() + " rows";
    }
    return aggregates.stream()
            .map(it -> it.kind() + (it.distinct() ? " DISTINCT" : ""))
            .collect(Collectors.joining(", "))
        + (keys.isEmpty()
            ? ""
            : keys.stream()
                .map(slot -> "?v" + slot)
                .collect(
                    Collectors.joining(" ", aggregates.isEmpty() ? "groups by " : " by ", "")));
  }

  /**
   * A view's figures come of all who share it, so they are not shown to a caller with few rights.
   */
  static Map<String, Object> explanation(Query query, boolean open, @Nullable HeavyShape shape) {
    Rewrite rewrite = open && shape != null ? shape.rewriteFor(query) : null;
    List<View> ready = rewrite == null ? List.of() : rewrite.ready(query);
    Map<String, Object> report = new LinkedHashMap<>();
    report.put("used", !ready.isEmpty());
    if (shape != null && !ready.isEmpty()) {
      report.put(
          "views",
          ready.stream()
              .map(
                  view ->
                      query.stores() == Query.ALL_STORES
                          ? of(shape, view)
                          : definition(shape, view.definition()))
              .toList());
    } else if (!open) {
      report.put("why", "cache=off, copies=off, planner=baseline and updates use no view");
    } else if (Subquery.in(query.shape().root(), List.of()).isEmpty()) {
      report.put("why", "it has no aggregate, and no ORDER BY with a small LIMIT");
    } else if (rewrite != null && rewrite.keepsNothing()) {
      report.put("why", "its subqueries cannot be brought up to date from changes alone");
    } else {
      report.put(
          "why",
          "no view holds these constants: the query has not been heavy and frequent on a serving copy, or its view did not pay");
    }
    return report;
  }

  static Map<String, Number> metrics(Balance.Totals totals) {
    Map<String, Number> all = new HashMap<>();
    all.put("hindsight_view_answers_total", totals.answers.sum());
    all.put("hindsight_view_fills_total", totals.fills.sum());
    all.put("hindsight_view_resets_total", totals.resets.sum());
    all.put("hindsight_view_saved_seconds_total", seconds(totals.savedNanos));
    Map.of("fill", totals.fillNanos, "upkeep", totals.upkeepNanos, "read", totals.readNanos)
        .forEach(
            (work, nanos) ->
                all.put(
                    "hindsight_view_work_seconds_total{work=\"%s\"}".formatted(work),
                    seconds(nanos)));
    return all;
  }

  private static double seconds(LongAdder nanos) {
    return (double) TimeUnit.NANOSECONDS.toMicros(nanos.sum()) / 1e6;
  }
}
