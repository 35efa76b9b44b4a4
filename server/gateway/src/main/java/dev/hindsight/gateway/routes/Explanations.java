package dev.hindsight.gateway.routes;

import static java.util.Objects.requireNonNull;

import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.gateway.call.OutageGate;
import dev.hindsight.learning.Learner;
import dev.hindsight.query.Query;
import dev.hindsight.sparql.ParsedQuery;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A shape's plan, with what only the query itself can tell. */
final class Explanations {
  private Explanations() {}

  static Map<String, Object> of(
      Call call, Learner learner, ParsedQuery parsed, Query query, boolean runs) {
    Map<String, Object> report = learner.explain(runs ? OutageGate.checked(query) : query, runs);

    if (runs && parsed.form() == ParsedQuery.Form.DESCRIBE) {
      // The plan only finds the resources. The rows are their triples, which other queries fetch.
      Map<Object, Object> actual = new LinkedHashMap<>(actualOf(report));
      actual.put("rows", 0L);
      Descriptions.subjects(
          call,
          parsed,
          query,
          some ->
              Lookups.queriesAbout(
                  some,
                  lookup ->
                      actualOf(learner.explain(call.query(lookup, query.dataset(), null), true))
                          .forEach((name, more) -> actual.merge(name, more, Explanations::sum))));
      report.put("actual", actual);
    }
    return report;
  }

  private static Map<?, ?> actualOf(Map<String, Object> report) {
    return (Map<?, ?>) requireNonNull(report.get("actual"));
  }

  private static Object sum(Object one, Object other) {
    return switch (one) {
      case List<?> names ->
          Stream.concat(names.stream(), ((List<?>) other).stream()).distinct().toList();
      case Double real -> real + (Double) other;
      default -> ((Number) one).longValue() + ((Number) other).longValue();
    };
  }
}
