package dev.hindsight.gateway.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import dev.hindsight.query.Query;
import dev.hindsight.sparql.Queries;
import dev.hindsight.sparql.QueryText;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What is kept of a query, to run it again. It names no caller.
 *
 * @param dataset the graphs that its request named beside the text, if any
 * @param accept the result formats that it asked for
 * @param stores the mask of the stores that its caller could read
 * @param viewed whether a view answered it
 */
record SampledQuery(
    QueryText text,
    @Nullable Dataset dataset,
    String accept,
    boolean cache,
    long stores,
    boolean viewed) {
  private static final String JSON = "application/sparql-results+json";

  /** A query that no client has sent. */
  static SampledQuery invented(String text, boolean cache) {
    return new SampledQuery(
        new QueryText(text, Queries.DEFAULT_BASE, Map.of()),
        null,
        JSON,
        cache,
        Query.ALL_STORES,
        false);
  }

  /** The fields of a form that asks it. Its text is only ever a query's, never an update's. */
  String form(String prologue) {
    StringBuilder form = new StringBuilder("query=").append(escaped(prologue + text.text()));
    if (!text.base().equals(Queries.DEFAULT_BASE)) {
      form.append("&base=").append(escaped(text.base()));
    }
    text.bindings()
        .forEach(
            (name, term) ->
                form.append("&%24").append(escaped(name)).append('=').append(escaped("" + term)));
    if (dataset != null) {
      addGraphs(form, "&default-graph-uri=", dataset.defaultGraphs());
      addGraphs(form, "&named-graph-uri=", dataset.namedGraphs());
    }
    return form.append(cache ? "" : "&cache=off").toString();
  }

  private static void addGraphs(StringBuilder form, String field, @Nullable List<Term> graphs) {
    Objects.requireNonNullElse(graphs, List.<Term>of())
        .forEach(graph -> form.append(field).append(escaped(graph.text())));
  }

  private static String escaped(String value) {
    return URLEncoder.encode(value, UTF_8);
  }

  void encode(Encoder out) {
    text.encode(out).bool(dataset != null);
    if (dataset != null) {
      dataset.encode(out);
    }
    out.string(accept).bool(cache).signed(stores).bool(viewed);
  }

  static SampledQuery decode(Decoder in) {
    return new SampledQuery(
        QueryText.decode(in),
        in.bool() ? Dataset.decode(in) : null,
        in.string(),
        in.bool(),
        in.signed(),
        in.bool());
  }
}
