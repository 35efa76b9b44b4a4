package dev.hindsight.gateway.routes;

import static java.util.Objects.requireNonNull;

import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.gateway.call.OutageGate;
import dev.hindsight.gateway.write.UpdatePlans;
import dev.hindsight.learning.Learner;
import dev.hindsight.query.Query;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A shape's plan, with what only the query itself can tell. */
final class Explanations {
  private static final Pattern UPDATE_START =
      Pattern.compile(
          "(?i)(?:\\s++|#.*+|(?:PREFIX[^<]*+|BASE\\s*+)<[^>]*+>)*+"
              + "(?:INSERT|DELETE|WITH|LOAD|CLEAR|DROP|CREATE|ADD|MOVE|COPY)\\b");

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
                      actualOf(
                              learner.explain(
                                  call.queries().query(lookup, query.dataset(), null), true))
                          .forEach((name, more) -> actual.merge(name, more, Explanations::sum))));
      report.put("actual", actual);
    }
    return report;
  }

  /** With {@code analyze}, each WHERE runs. */
  static Map<String, Object> ofUpdate(Call call, Learner learner, CopyRoutes copies, String text) {
    boolean runs = call.parameters().flag("analyze");
    // That refuses a revoked token, even if no operation reads anything.
    var _ = call.rights();
    List<?> operations =
        UpdatePlans.explain(
            call,
            call.parser().parse(text, () -> Queries.parseUpdate(text)).getOperations(),
            where -> {
              Map<String, Object> report = new LinkedHashMap<>();
              if (runs) {
                call.queries()
                    .asStep(
                        where,
                        () -> report.putAll(learner.explain(OutageGate.checked(where), true)));
              } else {
                report.putAll(learner.explain(where, false));
              }
              report.put("served", copies.explain(where));
              return report;
            });
    call.exchange().response().header(Call.VERSION, call.catalog().version());
    return Map.of("operations", operations);
  }

  /** Whether a text that came as a query is an update. Those who only pass it on cannot tell. */
  static boolean isUpdate(String text) {
    return UPDATE_START.matcher(text).lookingAt();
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
