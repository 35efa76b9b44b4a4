package dev.hindsight.gateway.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.http.Json;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One of the cluster's own tokens, as it is stored. One with no rights has been revoked, and stays
 * only for the sake of those that it made.
 *
 * @param endSecond since 1970, or null for never
 * @param madeBy the name of its maker
 * @param parent the hash of the token that made it, and that it ends with. The root token and a
 *     provider's users are nobody's parents.
 * @param keysByName false for a token of an earlier release, which may have {@link KeySalts}
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record Token(
    String name,
    List<String> read,
    List<String> write,
    List<String> admin,
    @Nullable Long endSecond,
    @Nullable String madeBy,
    @Nullable String parent,
    boolean keysByName,
    @Nullable Limits limits) {
  Token {
    read = List.copyOf(read);
    write = List.copyOf(write);
    admin = List.copyOf(admin);
  }

  Token(
      Grant grant,
      @Nullable Long endSecond,
      @Nullable String madeBy,
      @Nullable String parent,
      Limits limits) {
    this(
        grant.name(),
        grant.read(),
        grant.write(),
        grant.admin(),
        endSecond,
        madeBy,
        parent,
        true,
        limits.orNull());
  }

  Grant grant() {
    return new Grant(name, read, write, admin);
  }

  Limits ownLimits() {
    return limits == null ? Limits.NONE : limits;
  }

  boolean hasRights() {
    return !(read.isEmpty() && write.isEmpty() && admin.isEmpty());
  }

  Token withoutRights() {
    return new Token(
        name, List.of(), List.of(), List.of(), endSecond, madeBy, parent, keysByName, limits);
  }

  boolean hasExpired() {
    return endSecond != null && Time.epochMillis() / 1000 >= endSecond;
  }

  String end() {
    return endSecond == null ? "never" : Instant.ofEpochSecond(endSecond).toString();
  }

  Map<String, Object> describe() {
    Map<String, Object> described =
        Json.object("name", name, "read", read, "write", write, "admin", admin, "expires", end());
    if (madeBy != null) {
      described.put("madeBy", madeBy);
    }
    Long millis = ownLimits().timeoutMillis();
    if (millis != null) {
      described.put(
          "maxTimeout", BigDecimal.valueOf(millis, 3).stripTrailingZeros().toPlainString() + "s");
    }
    Double cores = ownLimits().cores();
    if (cores != null) {
      described.put("maxCores", cores);
    }
    return described;
  }
}
