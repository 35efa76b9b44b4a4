package dev.hindsight.ledger;

import dev.hindsight.core.Encoder;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The relays as one gateway reaches them. Thread-safe. */
final class Relays {
  private static final long SHUN_NANOS = 1_000_000_000;
  private static final long CALL_TIMEOUT_MILLIS = 4_000;

  private final Network network;
  private final List<String> preferred;
  private final Map<String, Long> shunnedNanos = new ConcurrentHashMap<>();

  Relays(Network network, List<String> preferred) {
    this.network = network;
    this.preferred = List.copyOf(preferred);
  }

  /** At most so many, the preferred first, without those that have just let a round down. */
  List<String> usable(int most) {
    long nowNanos = System.nanoTime();
    shunnedNanos.values().removeIf(since -> nowNanos - since > SHUN_NANOS);
    return preferred.stream().filter(name -> !shunnedNanos.containsKey(name)).limit(most).toList();
  }

  boolean isEmpty() {
    return preferred.isEmpty();
  }

  void shun(String relay) {
    shunnedNanos.put(relay, System.nanoTime());
  }

  CompletableFuture<byte[]> call(String relay, long readerId, long readerVersion) {
    byte[] request = new Encoder().fixed(readerId).number(readerVersion).toBytes();
    return network.call(relay, Service.RELAY, request, CALL_TIMEOUT_MILLIS);
  }
}
