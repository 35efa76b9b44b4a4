package dev.hindsight.node;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.deploy.Host;
import dev.hindsight.wire.Address;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Answers {@code /health} and {@code /ready} on a node that has no gateway. Anyone may ask, so it
 * gives no reasons.
 *
 * @param awaited what keeps the node's roles from being ready, or nothing
 */
record NodeProbes(Supplier<String> awaited, LedgerClient ledger) implements Consumer<Exchange> {
  /** The first gateway's port, for a node with no gateway that has a named machine to itself. */
  static Optional<Address.Tcp> addressOf(NodeConfig node, ClusterConfig config) {
    return hostOf(node)
        .filter(host -> config.tls() && !node.has(Role.GATEWAY) && Host.isName(host))
        .filter(
            host ->
                config.nodes().stream()
                        .flatMap(each -> hostOf(each).stream())
                        .filter(host::equals)
                        .count()
                    == 1)
        .flatMap(
            host ->
                config.nodesWith(Role.GATEWAY).stream()
                    .findFirst()
                    .map(gateway -> new Address.Tcp(host, gateway.httpAddress().port())));
  }

  private static Optional<String> hostOf(NodeConfig node) {
    return Address.parse(node.address()) instanceof Address.Tcp tcp
        ? Optional.of(tcp.host())
        : Optional.empty();
  }

  @Override
  public void accept(Exchange exchange) {
    exchange.allow("GET", "HEAD");
    String status =
        switch (exchange.path()) {
          case "/health" -> "alive";
          case "/ready" -> {
            // A replica that is cut off has no other way to know.
            if (!awaited.get().isEmpty() || !exchange.await(ledger.takesCommands())) {
              throw new HindsightException(ErrorCode.NOT_READY, "not ready");
            }
            yield "ready";
          }
          default ->
              throw new HindsightException(
                  ErrorCode.NOT_FOUND,
                  "this node is not a gateway; it has only /health and /ready");
        };
    exchange.response().json(200, Map.of("status", status));
  }
}
