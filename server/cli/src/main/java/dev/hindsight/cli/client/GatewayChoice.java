package dev.hindsight.cli.client;

import dev.hindsight.core.Time;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Chooses among a command's gateways as a balancer would: the one with the fewest requests in hand,
 * of those that have said that they are ready. For any thread.
 */
final class GatewayChoice {
  /** While there are requests, each gateway is asked this often whether it is ready. */
  private static final long PROBE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** One gateway, and what is known of it. */
  static final class Gateway {
    final String base;
    private int inHand;
    private boolean ready;
    private boolean probing;
    private long probedNanos = Time.nanos() - PROBE_NANOS;

    private Gateway(String base) {
      this.base = base;
    }
  }

  private final List<Gateway> gateways;
  private final Function<String, CompletableFuture<Boolean>> probe;

  /** {@code probe} asks whether the gateway at an address is ready, and ends within seconds. */
  GatewayChoice(List<String> bases, Function<String, CompletableFuture<Boolean>> probe) {
    gateways = new ArrayList<>(bases.stream().map(Gateway::new).toList());
    // Commands that each send one request then spread too.
    Collections.shuffle(gateways);
    this.probe = probe;
  }

  /**
   * Counts a request as in hand at the best gateway that it has not tried, of which there must be
   * one. If none is ready, it is any of them, whose failure then names the cause.
   */
  synchronized Gateway take(Collection<Gateway> tried) throws InterruptedException {
    List<Gateway> left = gateways.stream().filter(each -> !tried.contains(each)).toList();
    if (gateways.size() > 1) {
      left.forEach(this::probeIfDue);
    }
    while (bestOf(left).isEmpty() && left.stream().anyMatch(each -> each.probing)) {
      wait();
    }
    Gateway chosen = bestOf(left).orElse(left.getFirst());
    chosen.inHand++;
    return chosen;
  }

  private static Optional<Gateway> bestOf(List<Gateway> some) {
    return some.stream().filter(each -> each.ready).min(Comparator.comparingInt(it -> it.inHand));
  }

  private void probeIfDue(Gateway gateway) {
    if (!gateway.probing && Time.nanos() - gateway.probedNanos >= PROBE_NANOS) {
      gateway.probing = true;
      probe
          .apply(gateway.base)
          .whenComplete((ready, failure) -> probed(gateway, failure == null && ready));
    }
  }

  private synchronized void probed(Gateway gateway, boolean ready) {
    gateway.ready = ready;
    gateway.probing = false;
    gateway.probedNanos = Time.nanos();
    notifyAll();
  }

  synchronized void giveBack(Gateway gateway) {
    gateway.inHand--;
  }

  /** Passes a gateway over until it says again that it is ready. */
  synchronized void failed(Gateway gateway) {
    gateway.ready = false;
  }
}
