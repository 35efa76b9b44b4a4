package dev.hindsight.gateway.outbound;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.hindsight.core.HindsightException;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Endpoints;
import java.net.URI;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;

/**
 * Virtuoso ends a graph that it makes for a request at its limit of rows, with a right length and
 * no sign. Its graph store does, and so do {@code CONSTRUCT} and {@code DESCRIBE}.
 */
public final class CappedGraphs {
  /** How much of a body {@link #hasItsLayout} looks at. */
  public static final int START_BYTES = 16 << 10;

  /** A tenth of the limit that Virtuoso is installed with. */
  private static final int LEAST_LIKELY_LIMIT = 1000;

  private static final String GRAPH_STORE = "sparql-graph-crud";

  /** Its N-Triples and Turtle have tabs between the terms, and a space before the mark. */
  private static final Pattern LAYOUT =
      Pattern.compile("(?m)^(@prefix \\S*:\\t<|\\S++\\t\\S++\\t[^\\t\\n]* [.;,]$)");

  private CappedGraphs() {}

  /**
   * Whether an answer is such a graph. A proxy may have changed the server's name or the path, so
   * either counts. A static file has a date.
   */
  public static boolean isOne(Fetcher.Fetched<?> answer) {
    if (Stream.of(answer.asked(), answer.address())
        .anyMatch(address -> address.getPath().contains("/" + GRAPH_STORE))) {
      return true;
    }
    boolean named =
        answer.header("Server").startsWith("Virtuoso")
            || answer.headers().map().keySet().stream()
                .anyMatch(name -> name.toLowerCase(Locale.ROOT).startsWith("x-sparql-"));
    return named && answer.header("Last-Modified").isEmpty();
  }

  /** The last sign that a proxy leaves. Other programs write so too. */
  public static boolean hasItsLayout(Fetcher.Fetched<?> answer, byte[] start) {
    String text = new String(start, 0, Math.min(start.length, START_BYTES), ISO_8859_1);
    return answer.header("Last-Modified").isEmpty()
        && answer.header("ETag").isEmpty()
        && LAYOUT.matcher(text).find();
  }

  /** Limits are round numbers, and Virtuoso gives one triple more. */
  public static boolean isALikelyLimit(long triples) {
    return triples > 100
        && (triples % 100 == 1
            || triples % 1000 == 0
            || Long.bitCount(triples - 1) == 1
            || Long.bitCount(triples) == 1);
  }

  /** Whether an answer of so many triples has to pass {@link #requireWhole}. */
  public static boolean mayBeCut(Fetcher.Fetched<?> answer, byte[] start, long triples) {
    return isOne(answer)
        || (hasItsLayout(answer, start)
            && (asksQuery(answer.address().toString()) || isALikelyLimit(triples)));
  }

  /**
   * Fails unless a graph that may be cut is below the limit. The server does mark a {@code SELECT}
   * that reaches it, so its endpoint is asked for as many rows. Without an endpoint that may be
   * asked, only a small graph passes. It blocks.
   */
  public static void requireWhole(
      Fetcher fetcher, Fetcher.Fetched<?> answer, long triples, Deadline deadline) {
    String form = OpenResults.formOf("SELECT ?p { ?s ?p ?o } LIMIT " + triples);
    try {
      IOUtils.closeQuietly(
          fetcher
              .open(endpointOf(answer.address()), OpenResults.ACCEPT, form, null, deadline)
              .body());
      return;
    } catch (Endpoints.Partial _) {
      // The limit is no higher.
    } catch (HindsightException _) {
      deadline.check();
      if (triples < LEAST_LIKELY_LIMIT) {
        return;
      }
    }
    throw ServerFailure.of(
        answer.asked().toString(),
        "it is a Virtuoso, whose limit may have cut its answer at %,d triples with no sign; have a store follow its endpoint instead"
            .formatted(triples));
  }

  private static String endpointOf(URI address) {
    String path = address.getRawPath();
    int store = path.indexOf(GRAPH_STORE);
    return address.getScheme()
        + "://"
        + address.getRawAuthority()
        + (store >= 0
            ? path.substring(0, store) + "sparql"
            : asksQuery(address.toString()) ? path : "/sparql");
  }

  /** Whether an address has a SPARQL query among its parameters. */
  public static boolean asksQuery(String address) {
    return address.matches("(?s).*[?&]query=.*");
  }
}
