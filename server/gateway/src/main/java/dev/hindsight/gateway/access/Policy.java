package dev.hindsight.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.gateway.outbound.AllowedAddresses;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whom gateways trust. They start with their configuration's, and follow the ledger's once it has
 * one.
 *
 * @param allowedOrigins other sites whose pages may call, such as {@code https://lab.example}
 * @param allowedAddresses URL prefixes that SERVICE, LOAD and JSON-LD contexts may open
 * @param trustedProxies addresses and networks whose {@code X-Forwarded-For} is believed
 * @param limits of callers whose tokens have none of their own
 */
public record Policy(
    List<String> allowedOrigins,
    List<String> allowedAddresses,
    List<String> trustedProxies,
    @Nullable SignOn signOn,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Limits limits) {
  public static final Policy NONE = new Policy(List.of(), List.of(), List.of(), null);

  static final String KEY = "policy/v1";

  /** Refuses what a gateway could not follow. */
  public Policy {
    var _ = new AllowedAddresses(allowedAddresses);
    var _ = new Proxies(trustedProxies);
  }

  public Policy(
      List<String> allowedOrigins,
      List<String> allowedAddresses,
      List<String> trustedProxies,
      @Nullable SignOn signOn) {
    this(allowedOrigins, allowedAddresses, trustedProxies, signOn, null);
  }

  public Change.Setting asSetting() {
    return new Change.Setting(KEY, new String(Json.write(this), UTF_8));
  }

  /** Puts it in place of a snapshot's, unless another change comes first. */
  public Change replacing(Catalog catalog) {
    return asSetting().onlyIf(List.of(ReadSet.Setting.in(catalog, KEY)), catalog);
  }

  /** The policy in force at a snapshot, in a cluster that was configured with this one. */
  public Policy asOf(Catalog catalog) {
    String text = textIn(catalog);
    return text == null ? this : Json.readStored(text, Policy.class);
  }

  /** The value of the catalog's setting, if it has one. */
  static @Nullable String textIn(Catalog catalog) {
    return catalog.settings().get(KEY);
  }
}
