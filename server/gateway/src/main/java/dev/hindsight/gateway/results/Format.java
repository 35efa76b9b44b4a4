package dev.hindsight.gateway.results;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Preferences;
import dev.hindsight.rdf.StrictLabels;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The formats of answers, best first, and how a request chooses one. */
@SuppressWarnings("ImmutableEnumChecker") // List.of is immutable, and so is a cached AsciiString.
public enum Format {
  JSON(false, "application/sparql-results+json", "application/json", "json", "srj"),
  XML(false, "application/sparql-results+xml", "application/xml", "text/xml", "xml", "srx"),
  TSV(false, "text/tab-separated-values", "tsv"),
  CSV(false, "text/csv", "csv"),
  SPREADSHEET(false, "text/csv", "spreadsheet"),
  TURTLE(true, "text/turtle", "application/x-turtle", "text/n3", "turtle", "ttl", "n3"),
  N_TRIPLES(true, "application/n-triples", "text/plain", "nt", "ntriples", "n-triples"),
  N_QUADS(true, "application/n-quads", "nq", "nquads", "n-quads"),
  TRIG(true, "application/trig", "trig"),
  JSON_LD(true, "application/ld+json", "application/json", "jsonld", "json-ld", "json"),
  RDF_XML(true, "application/rdf+xml", "application/xml", "text/xml", "rdf", "rdf+xml", "xml");

  private static final List<Format> ALL = List.of(values());
  private static final List<String> PARAMETERS = List.of("format", "output", "results");

  private record Wish(String accept, boolean graph) {}

  private static final Cache<Wish, Format> NEGOTIATED =
      Caffeine.newBuilder().maximumSize(256).executor(Runnable::run).build();

  private final boolean graph;
  private final List<String> names;
  private final AsciiString contentType;

  Format(boolean graph, String... names) {
    this.graph = graph;
    this.names = List.of(names);
    contentType =
        AsciiString.cached(names[0] + (names[0].startsWith("text/") ? "; charset=utf-8" : ""));
  }

  private static @Nullable Format namedIn(Exchange exchange, boolean graph) {
    for (String parameter : PARAMETERS) {
      for (String name : exchange.parameters().all(parameter)) {
        for (Format format : ALL) {
          if (format.graph == graph && format.names.contains(name.toLowerCase(Locale.ROOT))) {
            return format;
          }
        }
      }
    }
    return null;
  }

  /**
   * Makes an answer in the chosen format. If XML turns out not to carry it, and none of it has been
   * sent, it is made again in the next format that the client accepts.
   */
  public static <T> T answer(Exchange exchange, boolean graph, Function<Format, T> maker) {
    Format chosen = chosenBy(exchange, graph);
    try {
      return maker.apply(chosen);
    } catch (HindsightException failure) {
      if (failure.code() != ErrorCode.NOT_ACCEPTABLE
          || exchange.response().isCommitted()
          || namedIn(exchange, graph) != null) {
        throw failure;
      }
      Format next =
          best(
              new Preferences(exchange.headerList(HttpHeaderNames.ACCEPT)),
              it -> it.graph == graph && it != chosen);
      if (next == null) {
        throw failure;
      }
      return maker.apply(next);
    }
  }

  /** The format for a graph or for solutions. A known name in a parameter outranks the header. */
  public static Format chosenBy(Exchange exchange, boolean graph) {
    Format named = namedIn(exchange, graph);
    if (named != null) {
      return named;
    }
    String accept = exchange.headerList(HttpHeaderNames.ACCEPT);
    return !graph && accept.equals(JSON.names.getFirst())
        ? JSON
        : NEGOTIATED.get(new Wish(accept, graph), Format::negotiate);
  }

  private static Format negotiate(Wish wish) {
    Preferences accepted = new Preferences(wish.accept().isBlank() ? "*/*" : wish.accept());
    Format best = best(accepted, it -> it.graph == wish.graph());
    if (best != null) {
      return best;
    }
    // Many clients send one header whatever the form of the query. Keep to their family.
    Format other = best(accepted, it -> it.graph != wish.graph());
    if (other == null) {
      throw new HindsightException(
          ErrorCode.NOT_ACCEPTABLE,
          ALL.stream()
              .filter(format -> format.graph == wish.graph())
              .map(format -> format.names.getFirst())
              .distinct()
              .collect(Collectors.joining(", ", "this answer can be had as ", "")));
    }
    return switch (other) {
      case XML -> RDF_XML;
      case RDF_XML -> XML;
      case JSON -> JSON_LD;
      default -> wish.graph() ? TURTLE : JSON;
    };
  }

  private static @Nullable Format best(Preferences accepted, Predicate<Format> suits) {
    Format best = null;
    double bestScore = 0;
    for (Format format : ALL) {
      double score = suits.test(format) ? format.score(accepted) : 0;
      if (score > bestScore) {
        best = format;
        bestScore = score;
      }
    }
    return best;
  }

  private double score(Preferences accepted) {
    String type = accepted.names(names.getFirst()) ? names.getFirst() : null;
    return type != null
        ? accepted.score(type)
        : names.stream()
            .filter(name -> name.equals(names.getFirst()) || accepted.names(name))
            .mapToDouble(accepted::score)
            .max()
            .orElse(0);
  }

  CharSequence contentType() {
    return contentType;
  }

  SolutionWriter solutions(List<String> variables) {
    return switch (this) {
      case JSON -> JsonSolutions.of(variables);
      case XML -> new XmlSolutions(variables);
      default -> new TableSolutions(this, variables);
    };
  }

  TripleWriter triples() {
    return switch (this) {
      case JSON_LD -> new JsonLdTriples();
      case RDF_XML -> new XmlTriples();
      case TURTLE, TRIG -> new LineTriples(StrictLabels::of);
      default -> new LineTriples(term -> term);
    };
  }
}
