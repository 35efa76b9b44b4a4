package dev.hindsight.gateway.access;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Exchange;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Keeps other sites' pages from using a browser to reach the gateway. Withholding CORS headers is
 * not enough: a form can post an update without ever reading the answer.
 */
public final class Origins {
  public static final AsciiString FETCH_SITE = AsciiString.cached("sec-fetch-site");

  private static final Pattern LOOPBACK =
      Pattern.compile("(?i)(localhost\\.?|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?");

  /** No answer allows credentials, so the star covers any header. Old browsers need the names. */
  private static final String EXPOSED =
      "Hindsight-Version, Hindsight-Era, Hindsight-Served, Hindsight-Shape, Hindsight-Plan,"
          + " Hindsight-Plan-Source, Retry-After, Location, ETag, Preference-Applied,"
          + " Hindsight-Unused-Axioms, *";

  private final Set<String> allowed;
  private final boolean open;

  /** The last name that passed, so that the usual request costs one comparison. */
  private volatile String knownHost = "localhost";

  /** An open gateway needs no token, so only its name keeps a rebound DNS record away from it. */
  public Origins(List<String> allowed, boolean open) {
    this.allowed =
        allowed.stream()
            .map(origin -> origin.toLowerCase(Locale.ROOT).replaceFirst("/$", ""))
            .collect(Collectors.toUnmodifiableSet());
    this.open = open;
  }

  public void checkHost(Exchange exchange) {
    if (!knowsHost(exchange)) {
      throw new HindsightException(
          ErrorCode.FORBIDDEN,
          "a gateway without tokens answers only to localhost and to allowed origins' names");
    }
  }

  boolean knowsHost(Exchange exchange) {
    String host = exchange.header(HttpHeaderNames.HOST);
    if (open && host != null && !host.equals(knownHost)) {
      if (!LOOPBACK.matcher(host).matches() && !isAllowedHost(host.toLowerCase(Locale.ROOT))) {
        return false;
      }
      knownHost = host;
    }
    return true;
  }

  /** Whether a page of a loopback name, or of a gateway with tokens, calls its own gateway. */
  boolean isFromOwnPage(Exchange exchange) {
    String host = exchange.header(HttpHeaderNames.HOST);
    String site = exchange.header(FETCH_SITE);
    return (!open || (host != null && LOOPBACK.matcher(host).matches()))
        && (site != null
            ? site.equals("same-origin")
            : exchange.origin().equalsIgnoreCase(exchange.header(HttpHeaderNames.ORIGIN)));
  }

  private boolean isAllowedHost(String host) {
    return allowed.contains("http://" + host) || allowed.contains("https://" + host);
  }

  /** Refuses a request from a foreign page, and lets an allowed one read its response. */
  public void checkOrigin(Exchange exchange) {
    String origin = exchange.header(HttpHeaderNames.ORIGIN);
    String site = exchange.header(FETCH_SITE);
    if (origin != null && (allowed.contains(origin) || allowed.contains("*"))) {
      exchange
          .response()
          .header(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, origin)
          .header(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, EXPOSED)
          .header(HttpHeaderNames.VARY, "Origin");
      return;
    }
    boolean own =
        site != null
            ? site.equals("same-origin") || (site.equals("none") && origin == null)
            : origin == null || origin.equalsIgnoreCase(exchange.origin());
    if (!own) {
      throw new HindsightException(ErrorCode.FORBIDDEN, "pages of that origin are not allowed");
    }
  }

  /** Answers a preflight, which never carries a token. */
  public static void preflight(Exchange exchange) {
    exchange
        .response()
        .header(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, HEAD, POST, PUT, DELETE")
        .header(
            HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
            "Authorization, Accept, Content-Type, Content-Encoding, Idempotency-Key, If-None-Match, Prefer, *")
        .header(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, 600)
        .end(204, new byte[0], 0);
  }
}
