package dev.hindsight.gateway.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Json;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A request for a new token.
 *
 * @param expires a span such as {@code 30d}, or an instant
 */
public record TokenOrder(
    String name,
    List<String> read,
    List<String> write,
    List<String> admin,
    @Nullable String expires,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String maxTimeout,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Double maxCores) {
  /** Refuses one without a good name, or without a right. */
  public static TokenOrder read(byte[] json) {
    TokenOrder order;
    try {
      order = Json.read(json, TokenOrder.class);
    } catch (IOException _) {
      order = null;
    }
    if (order == null
        || Stream.of(order.read, order.write, order.admin)
            .anyMatch(stores -> stores != null && stores.contains(null))) {
      throw bad(
          "the body must be JSON with a 'name', lists of stores as 'read', 'write' or 'admin', and"
              + " perhaps 'expires', 'maxTimeout' and 'maxCores'");
    }
    if (!Objects.toString(order.name, "").matches("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")
        || order.grant().stores().findAny().isEmpty()) {
      throw bad(
          "a token needs a name of letters, digits, '_', '.' and '-', and at least one right");
    }
    if (TokenSecrets.isWellFormed(order.name)) {
      throw bad("a token's name is listed and logged, so it cannot be a secret");
    }
    return order;
  }

  Limits limits() {
    return new Limits(maxTimeout == null ? null : Limits.millisOf(maxTimeout), maxCores);
  }

  Grant grant() {
    return new Grant(name, read, write, admin);
  }

  /** In seconds since 1970, or null if none is asked for. */
  @Nullable Long endSecond(Instant now) {
    if (expires == null) {
      return null;
    }
    try {
      Instant end =
          expires.matches("[0-9]{1,9}[smhd]")
              ? now.plus(Duration.parse((expires.endsWith("d") ? "P" : "PT") + expires))
              : Instant.parse(expires);
      if (end.isAfter(now)) {
        return Math.min(
            Instant.MAX.getEpochSecond(), end.getEpochSecond() + Integer.signum(end.getNano()));
      }
    } catch (DateTimeException _) {
      // Refused below.
    }
    throw bad("'expires' must lie ahead, and be like 90s, 15m, 12h, 30d or 2030-01-31T00:00:00Z");
  }

  private static HindsightException bad(String problem) {
    return new HindsightException(ErrorCode.BAD_REQUEST, problem);
  }
}
