package dev.hindsight.gateway.forward;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Another gateway, as one event loop knows it.
 *
 * <p>A slow query and a paused process look alike, so one that has been silent for a moment is
 * pinged. If that goes unanswered too, its queries turn elsewhere, and it gets no more until it has
 * answered a ping. Silence is counted in ticks of this loop, whose own pauses then blame nobody.
 */
final class HolderLink {
  static final long TICK_MILLIS = 10;

  private static final int PING_AFTER_TICKS = 3;
  private static final int SILENT_AFTER_TICKS = 10;
  private static final long PING_MILLIS = 5_000;
  private static final long PING_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A longer time is the query's doing, or a pause that is soon over. */
  private static final double MOST_NANOS = 100e6;

  /** The latest time weighs at least this much in the mean, and all of it after a long gap. */
  private static final double LEAST_WEIGHT = 1.0 / 16;

  private static final double FORGOTTEN_NANOS = 5e9;

  private static final byte[] PING = Forward.Kind.PING.about(0).toBytes();

  final String name;

  private final Network network;
  private final List<CompletableFuture<byte[]>> waits = new ArrayList<>();
  private int silentTicks;
  private boolean silent;
  private boolean pinging;
  private long pingedNanos = Time.nanos() - PING_GAP_NANOS;
  private double meanNanos = 10e6;
  private long timedNanos = Time.nanos();

  HolderLink(String name, Network network) {
    this.name = name;
    this.network = network;
  }

  /** The reply fails early if the holder falls silent. Pass it to {@link #done} afterwards. */
  CompletableFuture<byte[]> send(byte[] request, long timeoutMillis) {
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    waits.add(reply);
    network
        .call(name, Service.FORWARD, request, timeoutMillis)
        .whenComplete(
            (bytes, failure) -> {
              if (failure == null) {
                heard();
                reply.complete(bytes);
              } else {
                ErrorCode code = HindsightException.of(failure).code();
                silent |= code == ErrorCode.NODE_UNREACHABLE || code == ErrorCode.NOT_READY;
                reply.completeExceptionally(failure);
              }
            });
    return reply;
  }

  void done(CompletableFuture<byte[]> reply) {
    waits.removeIf(each -> each == reply);
  }

  void cancel(long id) {
    network.tell(name, Service.FORWARD, Forward.Kind.CANCEL.about(id).toBytes());
  }

  /** Notes how long a query took there. */
  void took(long nanos, long nowNanos) {
    double weight = Math.clamp((nowNanos - timedNanos) / FORGOTTEN_NANOS, LEAST_WEIGHT, 1);
    meanNanos += weight * (Math.min((double) nanos, MOST_NANOS) - meanNanos);
    timedNanos = nowNanos;
  }

  /** Its due share, relative to others. One that takes twice as long gets a quarter as many. */
  double appeal() {
    return 1 / (meanNanos * meanNanos);
  }

  int waiting() {
    return waits.size();
  }

  /** If it is not, it is pinged now and then. */
  boolean isAnswering(long nowNanos) {
    if (silent && nowNanos - pingedNanos > PING_GAP_NANOS) {
      ping();
    }
    return !silent;
  }

  /** Returns whether it needs another tick. */
  boolean tick() {
    if (waits.isEmpty()) {
      silentTicks = 0;
      return false;
    }
    if (++silentTicks == PING_AFTER_TICKS) {
      ping();
    } else if (silentTicks >= SILENT_AFTER_TICKS) {
      silent = true;
      HindsightException failure =
          new HindsightException(ErrorCode.NODE_UNREACHABLE, name + " has gone silent");
      List.copyOf(waits).forEach(reply -> reply.completeExceptionally(failure));
    }
    return true;
  }

  private void ping() {
    if (!pinging) {
      pinging = true;
      pingedNanos = Time.nanos();
      network
          .call(name, Service.FORWARD, PING, PING_MILLIS)
          .whenComplete(
              (_, failure) -> {
                pinging = false;
                if (failure == null) {
                  heard();
                }
              });
    }
  }

  private void heard() {
    silentTicks = 0;
    silent = false;
  }
}
