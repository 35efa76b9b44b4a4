package dev.hindsight.gateway.history;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.gateway.http.Json;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;

/**
 * A change that may make a query slower or faster.
 *
 * @param id the load's version, the plan's id or the definition's
 * @param description for people
 */
record Cause(Kind kind, String id, String description) {
  /** Ordinals are stored: only append. A later kind often follows from an earlier one. */
  enum Kind {
    DEFINITION,
    LOAD,
    PLAN
  }

  Map<String, Object> describe(long millis) {
    return Json.object(
        "time",
        Instant.ofEpochMilli(millis).toString(),
        "kind",
        kind.name().toLowerCase(Locale.ROOT),
        "id",
        id,
        "description",
        description);
  }

  void encode(Encoder out) {
    out.number(kind.ordinal()).string(id).string(description);
  }

  static Cause decode(Decoder in) {
    return new Cause(in.oneOf(Kind.values()), in.string(), in.string());
  }
}
