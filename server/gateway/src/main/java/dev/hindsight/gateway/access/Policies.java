package dev.hindsight.gateway.access;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@link Policy} that holds, as the ledger changes it. */
public final class Policies {
  /** A policy with its checks prepared. */
  public record Rules(Policy policy, Origins origins, Proxies proxies) {}

  private record Known(Map<String, String> settings, @Nullable String text, Rules rules) {}

  private final LedgerClient ledger;
  private final boolean open;
  private final Rules configured;
  private volatile Known known;

  /** An open gateway needs no token. */
  public Policies(LedgerClient ledger, Policy configured, boolean open) {
    this.ledger = ledger;
    this.open = open;
    this.configured = rulesOf(configured);
    known = new Known(Map.of(), null, this.configured);
  }

  private Rules rulesOf(Policy policy) {
    return new Rules(
        policy, new Origins(policy.allowedOrigins(), open), new Proxies(policy.trustedProxies()));
  }

  /** As of this gateway's last snapshot. */
  public Rules latest() {
    Catalog catalog = ledger.latest();
    return catalog == null ? configured : at(catalog);
  }

  /**
   * The rules to check a request's head by. This gateway may have missed a change, so for another
   * site's page or an unknown host it first asks the ledger.
   */
  public Rules forHeadOf(Exchange exchange) {
    Rules rules = latest();
    if ((exchange.header(HttpHeaderNames.ORIGIN) == null || rules.origins().isFromOwnPage(exchange))
        && rules.origins().knowsHost(exchange)) {
      return rules;
    }
    return fresh(exchange::await);
  }

  /** The addresses that may be opened now. It blocks. */
  public List<String> allowedAddresses() {
    return fresh(Fiber::await).policy().allowedAddresses();
  }

  private Rules fresh(Function<CompletableFuture<Catalog>, Catalog> wait) {
    try {
      return at(wait.apply(ledger.snapshot()));
    } catch (HindsightException _) {
      // Without the ledger no data is served, and the console must still be able to say why.
      return latest();
    }
  }

  @SuppressWarnings("ReferenceEquality") // The settings are one object until one of them changes.
  Rules at(Catalog catalog) {
    Known last = known;
    if (last.settings() != catalog.settings()) {
      String text = Policy.textIn(catalog);
      Rules rules =
          Objects.equals(text, last.text())
              ? last.rules()
              : rulesOf(configured.policy().asOf(catalog));
      last = new Known(catalog.settings(), text, rules);
      known = last;
    }
    return last.rules();
  }
}
