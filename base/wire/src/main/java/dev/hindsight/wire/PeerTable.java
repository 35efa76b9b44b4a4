package dev.hindsight.wire;

import dev.hindsight.core.Time;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One loop's peers, and the two timers that all their calls share. Idle, it sets neither. */
final class PeerTable {
  static final long TICK_MILLIS = 500;

  /** A timeout may fire this late, so that calls with close deadlines share a sweep. */
  private static final long SLACK_NANOS = 10_000_000;

  private final NettyNetwork network;
  private final EventLoop loop;
  private final Map<String, Peer> peers = new HashMap<>();

  /** The nodes again, over second connections. */
  private final Map<String, Peer> apartPeers = new HashMap<>();

  private @Nullable Future<?> sweep;
  private long sweepAtNanos;
  private boolean ticking;

  PeerTable(NettyNetwork network, EventLoop loop) {
    this.network = network;
    this.loop = loop;
  }

  NettyNetwork network() {
    return network;
  }

  EventLoop loop() {
    return loop;
  }

  Peer peer(String name, boolean apart) {
    Map<String, Peer> table = apart ? apartPeers : peers;
    Peer known = table.get(name);
    return known != null ? known : table.computeIfAbsent(name, _ -> new Peer(this, name));
  }

  void checkAddress(String name) {
    peer(name, false).checkAddress();
    if (apartPeers.containsKey(name)) {
      peer(name, true).checkAddress();
    }
  }

  /** A copy, since completing a call runs code that may call a new peer. */
  List<Peer> peers() {
    return Stream.concat(peers.values().stream(), apartPeers.values().stream()).toList();
  }

  void sweepBy(long deadlineNanos) {
    long latestNanos = deadlineNanos + SLACK_NANOS;
    if (sweep != null) {
      if (sweepAtNanos - latestNanos <= 0) {
        return;
      }
      sweep.cancel(false);
    }
    sweepAtNanos = latestNanos;
    sweep = loop.schedule(this::sweep, latestNanos - Time.nanos(), TimeUnit.NANOSECONDS);
  }

  private void sweep() {
    sweep = null;
    long nowNanos = Time.nanos();
    peers().forEach(peer -> peer.sweep(nowNanos));
  }

  void keepTicking() {
    if (!ticking) {
      ticking = true;
      loop.schedule(this::tick, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void tick() {
    ticking = false;
    for (Peer peer : peers()) {
      if (peer.tick()) {
        keepTicking();
      }
    }
  }
}
