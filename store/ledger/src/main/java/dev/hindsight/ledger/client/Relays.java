package dev.hindsight.ledger.client;

import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The few relays that one node uses, and whether it may go round them. Thread-safe.
 *
 * <p>When relays are slow it is nearly always the ledger that is, and a large cluster that turned
 * to the members would keep it so. So where there are three relays or more, a node does that only
 * once none of its own has answered even a ping, for a time that grows with the cluster. Time is
 * counted in ticks, so a pause of this process uses none.
 */
public final class Relays {
  /** A node talks to no more, so that a relay's connections do not grow with the cluster. */
  private static final int MOST_USED = 3;

  /** A cluster with so few is small enough for the members to serve every node. */
  private static final int FEW = 2;

  private static final long TICK_MICROS = 100_000;
  private static final int SUSPECT_TICKS = 10;
  private static final int PING_AGAIN_TICKS = 5;
  private static final int SILENT_TICKS_PER_RELAY = 2;

  /** A node that starts with its cluster may be up well before the relays are. */
  private static final int SILENT_TICKS_PER_RELAY_AT_START = 10;

  private static final long PING_TIMEOUT_MILLIS = 4_000;

  /** Lasts a second, and until the relay has answered a ping. */
  private static final class Suspicion {
    long ticks;
    long nextPingTick;
    boolean answered;
  }

  private final Network network;
  private final Scheduler home;
  private final List<String> used;
  private final int count;
  private final Map<String, Suspicion> suspects = new HashMap<>();
  private int silentTicksLeft;
  private boolean ticking;
  private boolean closed;

  /**
   * @param all the cluster's relays, in this node's order of preference
   */
  public Relays(Network network, Scheduler home, List<String> all) {
    this.network = network;
    this.home = home;
    used = all.stream().limit(MOST_USED).toList();
    count = all.size();
    silentTicksLeft = SILENT_TICKS_PER_RELAY_AT_START * count;
  }

  public List<String> used() {
    return used;
  }

  /** Those to ask before the members, the best first. */
  synchronized List<String> worthAsking() {
    if (suspects.isEmpty()) {
      return used;
    }
    if (count <= FEW || silentTicksLeft == 0) {
      return used.stream().filter(relay -> !suspects.containsKey(relay)).toList();
    }
    return used.stream()
        .sorted(Comparator.comparing(this::isSilent).thenComparing(suspects::containsKey))
        .toList();
  }

  /** Whether a caller whom no relay has helped may ask the members. It may change within a tick. */
  synchronized boolean mayBeBypassed() {
    return count <= FEW || silentTicksLeft == 0;
  }

  /** No relay has helped a caller. Where they may not simply be bypassed, they are pinged. */
  synchronized void noneHelped() {
    if (count > FEW) {
      used.forEach(this::suspect);
    }
  }

  /** The relay has let a request down. */
  synchronized void suspect(String relay) {
    suspects.computeIfAbsent(relay, _ -> new Suspicion());
    keepTicking();
  }

  CompletableFuture<byte[]> call(String relay, byte[] request, long timeoutMillis) {
    return network.call(relay, Service.RELAY, request, timeoutMillis);
  }

  synchronized void close() {
    closed = true;
  }

  /** A relay has answered something. */
  synchronized void heard() {
    silentTicksLeft = SILENT_TICKS_PER_RELAY * count;
  }

  /** If they stay so, they may soon be bypassed. */
  synchronized boolean areAllSilent() {
    return used.stream().allMatch(this::isSilent);
  }

  private boolean isSilent(String relay) {
    Suspicion suspicion = suspects.get(relay);
    return suspicion != null && !suspicion.answered;
  }

  private void keepTicking() {
    if (!ticking && !closed && !suspects.isEmpty()) {
      ticking = true;
      home.afterMicros(TICK_MICROS, this::tick);
    }
  }

  private synchronized void tick() {
    if (silentTicksLeft > 0 && areAllSilent()) {
      silentTicksLeft--;
    }
    suspects.values().removeIf(it -> ++it.ticks >= SUSPECT_TICKS && it.answered);
    suspects.forEach(
        (relay, suspicion) -> {
          if (suspicion.ticks >= suspicion.nextPingTick) {
            suspicion.nextPingTick = Long.MAX_VALUE;
            call(relay, LedgerRequest.STATUS.begin().toBytes(), PING_TIMEOUT_MILLIS)
                .whenComplete((_, failure) -> pinged(suspicion, failure == null));
          }
        });
    ticking = false;
    keepTicking();
  }

  private synchronized void pinged(Suspicion suspicion, boolean answered) {
    if (answered) {
      suspicion.answered = true;
      heard();
    } else {
      suspicion.nextPingTick = suspicion.ticks + PING_AGAIN_TICKS;
    }
  }
}
