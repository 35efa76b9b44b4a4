package dev.hindsight.copy;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Requests to a node that lends something. */
record RetryingCalls(Network network, String node, Service service, Runnable checkCancelled) {
  private static final long ANSWER_MILLIS = 10_000;

  /** A node that was at work on a request may be overloaded for this long before it is given up. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(40);

  CompletableFuture<byte[]> call(byte[] request) {
    checkCancelled.run();
    return network.call(node, service, request, ANSWER_MILLIS);
  }

  /**
   * Asks a node that has answered before; the result blocks. Starting again elsewhere would add to
   * the load that makes it slow, so only a quick failure, as of a node that is down, is final at
   * once.
   */
  Supplier<byte[]> begin(byte[] request) {
    CompletableFuture<byte[]> reply = call(request);
    return () -> insist(request, reply.isCompletedExceptionally() ? call(request) : reply);
  }

  private byte[] insist(byte[] request, CompletableFuture<byte[]> first) {
    long startNanos = Time.nanos();
    long sent = startNanos;
    for (CompletableFuture<byte[]> reply = first; ; reply = call(request)) {
      try {
        return Fiber.await(reply);
      } catch (HindsightException failure) {
        long now = Time.nanos();
        if (failure.code() != ErrorCode.NODE_UNREACHABLE
            || now - sent < TimeUnit.SECONDS.toNanos(1)
            || now - startNanos > PATIENCE_NANOS) {
          throw failure;
        }
        sent = now;
      }
    }
  }
}
