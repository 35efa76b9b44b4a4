package dev.hindsight.gateway.audit;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.writer.Write;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** What the audit log says of a request. It names graphs, but never triples, texts or secrets. */
public final class RequestEvents {
  private static final List<String> PARAMETERS =
      List.of("store", "graph", "name", "delete", "replace", "to", "plan", "keep-made");
  static final int MAX_GRAPHS = 10;
  private static final int MAX_CHARACTERS = 300;

  private RequestEvents() {}

  /** Notes what a write is about to change. */
  public static void note(Write write, Exchange exchange) {
    Map<String, Object> notes = exchange.notes();
    notes.put("inserted", write.inserts().size());
    notes.put("deleted", write.deletes().size());
    notes.put(
        "graphs",
        names(Stream.concat(write.deletes().stream(), write.inserts().stream()).map(Quad::graph)));
    if (write.emptiedStores() != 0) {
      notes.put("emptiedStores", Long.bitCount(write.emptiedStores()));
    }
    if (!write.clearedGraphs().isEmpty()) {
      notes.put("cleared", names(write.clearedGraphs().stream()));
      notes.put("clearedCount", write.clearedGraphs().size());
    }
  }

  /** Notes a bulk load, which commits along with {@code rest}. */
  public static void note(
      Write rest, NamedGraphs graphs, long inserted, long deleted, Exchange exchange) {
    note(rest, exchange);
    exchange.notes().put("inserted", inserted);
    exchange.notes().put("deleted", deleted);
    exchange.notes().put("graphs", names(graphs.list().stream()));
  }

  private static List<String> names(Stream<Term> graphs) {
    return graphs.distinct().limit(MAX_GRAPHS).map(graph -> brief(graph.text())).toList();
  }

  /** The line for a request that has ended. */
  public static Map<String, Object> of(String event, Exchange exchange) {
    ErrorCode failure = exchange.failure();
    Map<String, Object> line =
        Json.object(
            "event", event,
            "caller", Objects.requireNonNullElse(exchange.caller(), "unknown"),
            "client", exchange.client().getHostAddress(),
            "request", brief(exchange.method() + " " + exchange.path()),
            "result", failure == null ? "OK" : failure.name());
    String version = exchange.response().header("Hindsight-Version");
    ErrorCode outcome = exchange.outcome();
    if (failure != null && outcome != null) {
      line.put("outcome", outcome.name());
    } else if (failure == null && version != null) {
      line.put("version", Long.parseLong(version));
    }
    try {
      for (String name : PARAMETERS) {
        exchange.parameters().all(name).forEach(value -> line.put(name, brief(value)));
      }
    } catch (HindsightException _) {
      // The request has been refused for its malformed parameters, or for less.
    }
    line.putAll(exchange.notes());
    return line;
  }

  private static String brief(String text) {
    return text.length() <= MAX_CHARACTERS ? text : text.substring(0, MAX_CHARACTERS) + "...";
  }
}
