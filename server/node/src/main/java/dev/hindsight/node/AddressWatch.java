package dev.hindsight.node;

import dev.hindsight.catalog.Layout;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.sharding.MoveSteps;
import dev.hindsight.wire.Address;
import dev.hindsight.wire.NettyNetwork;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Follows the ledger for the addresses of nodes that were added or moved after this one's start.
 * While the ledger is down, a replica node or gateway gives the members its own, since they may
 * have lost that with their log.
 */
final class AddressWatch implements AutoCloseable {
  private static final long WAIT_MILLIS = 30_000;
  private static final long RETRY_MILLIS = 1_000;

  private final NodeConfig self;
  private final NodeRecord own;
  private final NettyNetwork network;
  private final LedgerClient ledger;
  private final List<String> members;
  private final CompletableFuture<@Nullable Void> displaced = new CompletableFuture<>();
  private volatile boolean published;
  private volatile boolean closed;
  private volatile long epoch = -1;

  private AddressWatch(
      NodeConfig self, ClusterConfig config, NettyNetwork network, LedgerClient ledger) {
    this.self = self;
    own = NodeRecord.of(self, config);
    this.network = network;
    this.ledger = ledger;
    members = config.namesWith(Role.LEDGER);
  }

  static AddressWatch start(
      NodeConfig self, ClusterConfig config, NettyNetwork network, LedgerClient ledger) {
    AddressWatch watch = new AddressWatch(self, config, network, ledger);
    network.loops().execute(() -> watch.ask(-1));
    return watch;
  }

  /** Fails once another machine has taken this node's name. */
  CompletableFuture<@Nullable Void> displaced() {
    return displaced;
  }

  /** Of the last layout that it was given. */
  long epoch() {
    return epoch;
  }

  private void ask(long knownEpoch) {
    ledger
        .layout(knownEpoch, WAIT_MILLIS)
        .whenComplete(
            (layout, failure) -> {
              if (closed) {
                return;
              }
              if (failure != null) {
                introduce();
                network
                    .loops()
                    .schedule(() -> ask(knownEpoch), RETRY_MILLIS, TimeUnit.MILLISECONDS);
                return;
              }
              epoch = layout.epoch();
              if (layout.epoch() > knownEpoch) {
                learn(layout);
              }
              publish(layout);
              ask(Math.max(knownEpoch, layout.epoch()));
            });
  }

  /**
   * The command that adds or moves a node records it, unless that was of an earlier release. If
   * this fails, it is tried again with the next answer.
   */
  private void publish(Layout layout) {
    if (published || !self.address().equals(layout.addresses().get(self.name()))) {
      return;
    }
    var _ =
        ledger
            .snapshot()
            .thenCompose(
                catalog ->
                    own.equals(NodeRecord.in(catalog, self.name()))
                        ? CompletableFuture.completedFuture(catalog.version())
                        : ledger
                            .amend(own.asSetting())
                            .thenCompose(_ -> ledger.amend(MoveSteps.NOTHING)))
            .thenRun(() -> published = true);
  }

  private void introduce() {
    if (self.has(Role.REPLICA)) {
      introduce(NodeControl.Request.INTRODUCE);
    }
    if (self.has(Role.GATEWAY)) {
      introduce(NodeControl.Request.INTRODUCE_GATEWAY);
    }
  }

  private void introduce(NodeControl.Request kind) {
    members.forEach(
        member ->
            network.call(member, Service.NODE, NodeControl.introducing(self, kind), RETRY_MILLIS));
  }

  private void learn(Layout layout) {
    displacement(layout, self).ifPresent(displaced::completeExceptionally);
    locate(layout.addresses(), self, network);
  }

  private static Optional<HindsightException> displacement(Layout layout, NodeConfig self) {
    return Optional.ofNullable(layout.addresses().get(self.name()))
        .filter(own -> !own.equals(self.address()))
        .map(
            own ->
                new HindsightException(
                    ErrorCode.CONFLICT, self.name() + " has been replaced by " + own));
  }

  /**
   * Old machines that are turned on again may find each other and no running ledger. They must not
   * seal the one that has replaced them.
   */
  static void beforeColdStart(List<Layout> layouts, NodeConfig self, NettyNetwork network) {
    layouts.forEach(layout -> locate(layout.addresses(), self, network));
    displacement(layouts.getLast(), self)
        .ifPresent(
            cause -> {
              throw new HindsightException(cause.code(), "its end, since " + cause.getMessage());
            });
  }

  /** Gives the network nodes' addresses, but for those that the node has of its own. */
  static void locate(Map<String, String> addresses, NodeConfig self, NettyNetwork network) {
    addresses.forEach(
        (node, address) -> {
          if (!node.equals(self.name()) && !self.peers().containsKey(node)) {
            network.locate(node, Address.parse(address));
          }
        });
  }

  @Override
  public void close() {
    closed = true;
  }
}
