package dev.hindsight.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a conditional read asks for.
 *
 * @param tags the header {@code If-None-Match}
 * @param waitSeconds for how long it waits for the answer to change, by {@code Prefer: wait}
 */
public record Conditions(String tags, int waitSeconds) {
  /** Less than the five minutes of silence after which the packaged balancers give up. */
  private static final int MOST_WAIT_SECONDS = 240;

  private static final Pattern WAIT =
      Pattern.compile("(?i)(?:^|,)\\s*+wait\\s*+=\\s*+\"?(\\d++)\"?\\s*+(?:$|[,;])");

  /** Null if the read has none. A malformed preference is ignored, as RFC 7240 demands. */
  public static @Nullable Conditions of(Exchange exchange) {
    if (exchange.header(HttpHeaderNames.IF_NONE_MATCH) == null) {
      return null;
    }
    Matcher wait = WAIT.matcher(exchange.headerList("Prefer"));
    return new Conditions(
        exchange.headerList(HttpHeaderNames.IF_NONE_MATCH),
        wait.find() ? (int) Math.min(Double.parseDouble(wait.group(1)), MOST_WAIT_SECONDS) : 0);
  }

  /** Whether the client has the answer with this weak tag. */
  public boolean names(CharSequence tag) {
    return tags.equals("*") || tags.contains(tag.subSequence("W/".length(), tag.length()));
  }
}
