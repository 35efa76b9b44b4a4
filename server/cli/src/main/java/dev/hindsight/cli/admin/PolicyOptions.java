package dev.hindsight.cli.admin;

import dev.hindsight.gateway.access.Grant;
import dev.hindsight.gateway.access.Limits;
import dev.hindsight.gateway.access.Policy;
import dev.hindsight.gateway.access.SignOn;
import dev.hindsight.node.config.Usage;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Whom gateways trust. An option takes the place of its former values, and '' clears them. */
final class PolicyOptions {
  private static final Pattern GROUP = Pattern.compile("(.+)=(read|write|admin):([^=]+)");

  @Option(
      names = "--allow-origin",
      paramLabel = "ORIGIN",
      description = "Lets web pages from this origin read and write. Repeatable.")
  @Nullable List<String> origins;

  @Option(
      names = "--allow-address",
      paramLabel = "URL",
      description = "Lets SERVICE and LOAD open addresses under this one. Repeatable.")
  @Nullable List<String> addresses;

  @Option(
      names = "--trust-proxy",
      paramLabel = "ADDRESS[/BITS]",
      description = "Trusts this proxy's X-Forwarded-For. Repeatable.")
  @Nullable List<String> proxies;

  @Option(
      names = "--oidc-issuer",
      paramLabel = "URL",
      description = "Takes this OpenID Connect provider's access tokens.")
  @Nullable String issuer;

  @Option(
      names = "--oidc-audience",
      paramLabel = "AUDIENCE",
      description = "The audience that those tokens must name.")
  @Nullable String audience;

  @Option(
      names = "--oidc-groups-claim",
      paramLabel = "CLAIM",
      description = "The claim that lists a user's groups. Default: groups.")
  @Nullable String groupsClaim;

  @Option(
      names = "--oidc-group",
      paramLabel = "GROUP=RIGHT:STORES",
      description = "Gives a group read, write or admin, as in curators=write:a,b. Repeatable.")
  @Nullable List<String> groups;

  @Option(
      names = "--max-timeout",
      paramLabel = "SPAN",
      description = "Cuts longer timeouts to this, such as 30s, unless the token has its own.")
  @Nullable String maxTimeout;

  @Option(
      names = "--max-cores",
      paramLabel = "N",
      description = "The cores that a client may use on a gateway, unless its token has its own.")
  @Nullable String maxCores;

  boolean isGiven() {
    return Stream.of(
            origins,
            addresses,
            proxies,
            issuer,
            audience,
            groupsClaim,
            groups,
            maxTimeout,
            maxCores)
        .anyMatch(Objects::nonNull);
  }

  Policy over(Policy former) {
    return new Policy(
        replacing(former.allowedOrigins(), origins),
        replacing(former.allowedAddresses(), addresses),
        replacing(former.trustedProxies(), proxies),
        signOnOver(former.signOn()),
        limitsOver(Objects.requireNonNullElse(former.limits(), Limits.NONE)).orNull());
  }

  private Limits limitsOver(Limits former) {
    Usage.require(
        maxCores == null || maxCores.matches("(\\d*\\.?\\d+)?"),
        "--max-cores is a number, such as 2 or 0.5");
    return new Limits(
        changed(former.timeoutMillis(), maxTimeout, Limits::millisOf),
        changed(former.cores(), maxCores, Double::valueOf));
  }

  private static <T> @Nullable T changed(
      @Nullable T former, @Nullable String given, Function<String, T> read) {
    return given == null ? former : given.isEmpty() ? null : read.apply(given);
  }

  static List<String> replacing(List<String> former, @Nullable List<String> given) {
    return given == null ? former : given.stream().filter(value -> !value.isEmpty()).toList();
  }

  private @Nullable SignOn signOnOver(@Nullable SignOn former) {
    String provider = issuer != null ? issuer : former != null ? former.issuer() : "";
    if (provider.isEmpty()) {
      Usage.require(
          audience == null && groupsClaim == null && groups == null, "give --oidc-issuer too");
      return null;
    }
    return new SignOn(
        provider,
        audience != null ? audience : former != null ? former.audience() : "",
        groupsClaim != null ? groupsClaim : former != null ? former.groupsClaim() : "groups",
        groups == null && former != null
            ? former.groups()
            : replacing(List.of(), groups).stream().map(PolicyOptions::grantOf).toList());
  }

  private static Grant grantOf(String text) {
    Matcher parts = GROUP.matcher(text);
    Usage.require(
        parts.matches(),
        "a group's right is written like readers=read:* or curators=write:a,b, not '" + text + "'");
    List<String> stores = List.of(parts.group(3).strip().split("\\s*,\\s*"));
    return switch (parts.group(2)) {
      case "read" -> new Grant(parts.group(1), stores, List.of(), List.of());
      case "write" -> new Grant(parts.group(1), List.of(), stores, List.of());
      default -> new Grant(parts.group(1), List.of(), List.of(), stores);
    };
  }
}
