package dev.hindsight.gateway.routes;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Exchange;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * The requests that read data, and the parameters by which each asks for another answer. Clients
 * add others out of habit, which are ignored, unless they are known to ask for another answer too.
 */
enum ReadKind implements ParameterRule {
  QUERY(
      "query default-graph-uri named-graph-uri store version base baseURI reasoning sameAs $NAME"),
  PLAN_OF_UPDATE("query using-graph-uri using-named-graph-uri"),
  GRAPH("graph default store only-store version"),
  LISTING("");

  /** Stands for every binding. */
  private static final String BINDING = "$NAME";

  /**
   * The selecting parameters of other requests, and of RDF4J, Stardog, Virtuoso, Blazegraph and
   * MarkLogic.
   */
  private static final Set<String> SELECTING =
      words(
          "query defaultgraphuri namedgraphuri defaultgraph namedgraph usinggraphuri"
              + " usingnamedgraphuri graph graphs graphuri context default store stores onlystore"
              + " collection version revision commit asof timestamp txid bindings subj pred obj"
              + " subject predicate object");

  /** These ask for nothing when they are off. */
  private static final Set<String> MODIFYING = words("limit offset maxrows pagelength distinct");

  /** RDF4J's {@code infer} is none: it asks only for what a store has inferred, if anything. */
  private static final Set<String> INFERRING =
      words("reasoning sameas inference entailment ruleset schema");

  /** These say how any request runs. They are common, and need no closer look. */
  private static final Set<String> STEERING = words("cache copies planner timeout format");

  private static final Set<String> OFF = Set.of("", "0", "false", "off", "no", "none");

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> heeded;

  ReadKind(String heeded) {
    this.heeded = List.of(heeded.split(" "));
  }

  private static Set<String> words(String text) {
    return Set.of(text.split(" "));
  }

  /** Whether a parameter beside a query's text bears on its run or its answer. */
  static boolean isOptionOfQuery(String name) {
    return STEERING.contains(name)
        || name.equals("output")
        || name.equals("results")
        || (!name.equals("query") && QUERY.heeded.contains(name.startsWith("$") ? BINDING : name));
  }

  /** Refuses a parameter that asks for an answer which this read would not give. */
  @Override
  public void check(Exchange exchange) {
    exchange
        .parameters()
        .forEach(
            (name, value) -> {
              if (!STEERING.contains(name)
                  && !heeded.contains(name.startsWith("$") ? BINDING : name)) {
                refuseIfItMatters(name, value);
              }
            });
  }

  static boolean isOn(String value) {
    return !OFF.contains(value.toLowerCase(Locale.ROOT));
  }

  private void refuseIfItMatters(String name, String value) {
    String word = name.toLowerCase(Locale.ROOT).replace("-", "").replace("_", "").replace("[]", "");
    boolean on = isOn(value);
    if (on && INFERRING.contains(word)) {
      throw new HindsightException(
          ErrorCode.UNSUPPORTED,
          "'%.100s' asks for inference, which only a query gives, with reasoning=true or sameAs=GRAPH"
              .formatted(name));
    }
    if (name.startsWith("$")
        || name.startsWith("?")
        || (on && MODIFYING.contains(word))
        || (SELECTING.contains(word) && (!value.isEmpty() || word.equals("default")))) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "this request would not heed the parameter '%.100s'%s"
              .formatted(name, this == LISTING ? "" : "; it takes " + String.join(", ", heeded)));
    }
  }
}
