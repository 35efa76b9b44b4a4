package dev.hindsight.gateway.named;

import dev.hindsight.core.Budget;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.sparql.ParameterizedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.sparql.QueryText;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A query's text, with its header read and its parameters found. Immutable. */
public final class NamedQuery {
  final Header header;
  final Map<String, Parameter> parameters;

  private final ParameterizedQuery query;

  /** Why the text may not be stored. */
  private final @Nullable HindsightException flaw;

  private final boolean isCallable;

  /**
   * Reads a text, but does not parse the query. It takes any that an earlier release has stored, so
   * one whose header or parameters are wrong is refused only when it is checked or called.
   */
  public NamedQuery(String text) {
    query = new ParameterizedQuery(Header.without(text));
    Header read = null;
    Map<String, Parameter> found = Map.of();
    HindsightException first = null;
    for (var reading : List.<Function<String, Header>>of(Header::of, Header::ofLeadingLines)) {
      try {
        Header tried = reading.apply(text);
        found = parametersOf(tried, query);
        read = tried;
        break;
      } catch (HindsightException wrong) {
        first = first == null ? wrong : first;
      }
    }
    header = Objects.requireNonNullElse(read, Header.NONE);
    parameters = found;
    flaw = first;
    isCallable = read != null;
  }

  private static Map<String, Parameter> parametersOf(Header header, ParameterizedQuery query) {
    Map<String, Parameter> parameters = new LinkedHashMap<>();
    Map<String, Header.@Nullable Declaration> declared =
        Objects.requireNonNullElse(header.parameters(), Map.of());
    Stream.concat(declared.keySet().stream(), query.places().keySet().stream())
        .distinct()
        .forEach(
            name ->
                parameters.put(
                    name,
                    new Parameter(
                        name,
                        Objects.requireNonNullElse(declared.get(name), Header.Declaration.NONE),
                        query.places().getOrDefault(name, Set.of()))));
    return parameters;
  }

  /** About the heap of its parameters, which may be far more than that of its text. */
  int parameterBytes() {
    return parameters.values().stream().mapToInt(Parameter::bytes).sum();
  }

  private void requireCallable() {
    if (flaw != null && !isCallable) {
      throw new HindsightException(
          flaw.code(), "the query must be corrected and stored again: " + flaw.getMessage());
    }
  }

  /** Refuses a checked text that a gateway of the cluster's level may misread, or fail to list. */
  public static void requireReadable(String text, int level) {
    if (level < Release.FOURTH_LEVEL && !Header.isOfThirdLevel(text)) {
      throw new HindsightException(
          ErrorCode.UNSUPPORTED,
          "YAML aliases, bounds with a leading zero, and #+ lines after the query's first word need level 4;"
              + " write the header without them, or finish the upgrade with 'hindsight cluster upgrade --finish'");
    }
  }

  /** Loads the YAML reader, whose hundreds of classes would hold up an event loop at first use. */
  public static void warmUp() {
    var _ =
        new NamedQuery(
                "#+ parameters: {day: {type: date, default: 2026-01-31}}\nASK { ?s ?p $day }")
            .checked(_ -> false, Budget.UNLIMITED);
  }

  /** Refuses a query that no call could run. Its parameters must not have the names of options. */
  public NamedQuery checked(Predicate<String> isOption, Budget budget) {
    if (flaw != null) {
      throw flaw;
    }
    for (Parameter parameter : parameters.values()) {
      if (isOption.test(parameter.name)) {
        throw parameter.wrong("has the name of an option of every call; give it another");
      }
    }
    try {
      Queries.parse(sample(false, budget));
    } catch (HindsightException asIri) {
      try {
        Queries.parse(sample(true, budget));
      } catch (HindsightException _) {
        throw asIri;
      }
    }
    return this;
  }

  private QueryText sample(boolean asText, Budget budget) {
    Map<String, List<Term>> values = new HashMap<>();
    parameters.forEach((name, parameter) -> values.put(name, parameter.sample(asText)));
    return query.fill(values, Queries.DEFAULT_BASE, budget);
  }

  /** Refuses a name that is no parameter. A misspelt one would otherwise get its default. */
  public void requireParameter(String name) {
    requireCallable();
    if (!parameters.containsKey(name)) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "the query has no parameter '%.100s'; it takes %s"
              .formatted(
                  name, parameters.isEmpty() ? "none" : String.join(", ", parameters.keySet())));
    }
  }

  /**
   * The query that a call asks for. A parameter may also be given as {@code /sparql} takes it.
   *
   * @param bindings the call's {@code $NAME} parameters, by name
   */
  public QueryText bind(
      Function<String, List<String>> given,
      Map<String, Term> bindings,
      String base,
      Budget budget) {
    requireCallable();
    Map<String, List<Term>> values = new HashMap<>();
    bindings.forEach((name, term) -> values.put(name, List.of(term)));
    for (Parameter parameter : parameters.values()) {
      List<String> texts = given.apply(parameter.name);
      if (!bindings.containsKey(parameter.name)) {
        values.put(parameter.name, parameter.read(texts, budget));
      } else if (!parameter.declared.equals(Header.Declaration.NONE)
          || parameter.type != ValueType.TERM
          || !texts.isEmpty()) {
        throw parameter.wrong("must be given without $");
      }
    }
    return query.fill(values, base, budget);
  }
}
