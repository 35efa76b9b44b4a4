package dev.hindsight.sparql;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Aggregate.Kind;
import dev.hindsight.algebra.Expression;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.jena.sparql.expr.aggregate.AggCustom;
import org.apache.jena.sparql.expr.aggregate.AggregateRegistry;
import org.apache.jena.sparql.serializer.SerializationContext;
import org.jspecify.annotations.Nullable;

/**
 * Jena's aggregates beyond the standard. Its SPARQL 1.1 grammar lacks their keywords but allows
 * aggregates that IRIs name, so each keyword is read as its IRI.
 */
final class StatisticalAggregates {
  private static final String NAMESPACE = "http://jena.apache.org/ARQ/function/aggregate#";
  private static final Map<String, Kind> KINDS =
      Map.of(
          "stdev", Kind.STDEV_SAMP,
          "stdev_samp", Kind.STDEV_SAMP,
          "stdev_pop", Kind.STDEV_POP,
          "variance", Kind.VAR_SAMP,
          "var_samp", Kind.VAR_SAMP,
          "var_pop", Kind.VAR_POP,
          "median", Kind.MEDIAN,
          "mode", Kind.MODE);

  private StatisticalAggregates() {}

  /** Tells Jena's parser of the two that it knows by keyword alone. Jena never evaluates them. */
  static void register() {
    for (String name : List.of("median", "mode")) {
      AggregateRegistry.register(NAMESPACE + name, (_, _) -> AggCustom.createAccNull());
    }
  }

  /** The token of the IRI that a word stands for, or null if it is not one of these keywords. */
  static @Nullable String iriToken(String word) {
    String name = word.toLowerCase(Locale.ROOT);
    return KINDS.containsKey(name) ? "<" + NAMESPACE + name + ">" : null;
  }

  static Aggregate translate(int slot, AggCustom call, List<Expression> arguments) {
    String iri = call.getIRI();
    Kind kind = KINDS.get(iri.substring(iri.indexOf('#') + 1));
    if (kind == null || arguments.size() != 1) {
      throw new HindsightException(
          ErrorCode.UNSUPPORTED,
          "no aggregate <" + iri + "> takes " + arguments.size() + " arguments");
    }
    // Jena has no accessor for DISTINCT.
    String written = call.asSparqlExpr(new SerializationContext());
    boolean distinct = written.startsWith("DISTINCT", written.indexOf('(') + 1);
    return new Aggregate(slot, kind, distinct, false, arguments, " ");
  }
}
