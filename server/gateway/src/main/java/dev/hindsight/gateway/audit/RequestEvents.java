package dev.hindsight.gateway.audit;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.access.Callers;
import dev.hindsight.gateway.access.TokenSecrets;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Json;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What the audit log says of a request. It names graphs, but never triples, texts or secrets. */
public record RequestEvents(AuditLog log, Callers callers) {
  private static final List<String> PARAMETERS =
      List.of("store", "graph", "name", "delete", "replace", "to", "plan", "keep-made");
  private static final int MAX_CHARACTERS = 300;

  /** What may be a root token's secret, given in place of a token's name. */
  private static final Pattern LONG_NAME = Pattern.compile("[^/]{32,}");

  /** Records a change before it is acknowledged. It waits for the disk. */
  public void succeeded(String event, Exchange exchange) {
    log.addDurably(of(event, exchange));
  }

  /**
   * Records a request that was denied, or a change that has failed.
   *
   * @param event null if the request asked for no change
   */
  public void ended(@Nullable String event, Exchange exchange) {
    ErrorCode failure = exchange.failure();
    if (failure == null || failure == ErrorCode.OVERLOADED) {
      return;
    }
    if (failure.httpStatus() == 401 || failure.httpStatus() == 403) {
      log.addRefusal(of("refused", exchange));
    } else if (event != null
        && failure.httpStatus() >= 500
        && exchange.outcome() == ErrorCode.WRITE_OUTCOME_UNKNOWN) {
      log.add(of(event, exchange));
    } else if (event != null) {
      log.addRefusal(of(event, exchange));
    }
  }

  private String pathOf(Exchange exchange) {
    String path = exchange.path();
    String name = path.substring(path.indexOf('/', 1) + 1);
    boolean isSecret =
        path.startsWith("/tokens/")
            && exchange.failure() != null
            && (LONG_NAME.matcher(name).find() || callers.isRootSecret(name));
    return isSecret ? "/tokens/" + TokenSecrets.HIDDEN : path;
  }

  private Map<String, Object> of(String event, Exchange exchange) {
    ErrorCode failure = exchange.failure();
    Map<String, Object> line =
        Json.object(
            "event", event,
            "caller", Objects.requireNonNullElse(exchange.caller(), "unknown"),
            "client", exchange.client().getHostAddress(),
            "request", brief(exchange.method() + " " + pathOf(exchange)),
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

  /** A path or a parameter is as the client gave it, and may hold a secret by mistake. */
  private static String brief(String given) {
    String text = TokenSecrets.hiddenIn(given);
    return text.length() <= MAX_CHARACTERS ? text : text.substring(0, MAX_CHARACTERS) + "...";
  }
}
