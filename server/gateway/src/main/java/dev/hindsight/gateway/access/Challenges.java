package dev.hindsight.gateway.access;

import dev.hindsight.gateway.http.Exchange;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;

/** The ways to authenticate that a 401 offers. Many clients send credentials only when asked. */
public final class Challenges {
  private static final String BASIC = "Basic realm=\"Hindsight\"";
  private static final String BEARER = "Bearer realm=\"Hindsight\"";

  private Challenges() {}

  /** Each needs a header of its own, since Jena cannot read two in one. */
  public static List<String> offeredTo(Exchange exchange, Policy policy) {
    boolean sentToken = begins(exchange, HttpHeaderNames.AUTHORIZATION, "Bearer ");
    String bearer = sentToken ? BEARER + ", error=\"invalid_token\"" : BEARER;
    if (exchange.header(Origins.FETCH_SITE) != null) {
      // A browser would open a dialog for a password.
      return List.of(bearer);
    }
    // Jena answers only Bearer if that is on offer, even if all it has is a password. So it is
    // asked for a first token only where there is a provider to get one from.
    boolean mayBeJena =
        begins(exchange, HttpHeaderNames.USER_AGENT, "Java-http-client")
            || begins(exchange, HttpHeaderNames.USER_AGENT, "ApacheJena");
    return mayBeJena && !sentToken && policy.signOn() == null
        ? List.of(BASIC)
        : List.of(BASIC, bearer);
  }

  private static boolean begins(Exchange exchange, CharSequence header, String start) {
    String value = exchange.header(header);
    return value != null && value.regionMatches(true, 0, start, 0, start.length());
  }
}
