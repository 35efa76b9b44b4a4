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
import org.jspecify.annotations.Nullable;

/**
 * Requests to a node that lends something.
 *
 * @param watch ends the wait for a silent node, where the caller can turn to another
 */
record RetryingCalls(
    Network network,
    String node,
    Service service,
    Runnable checkCancelled,
    @Nullable LenderWatch watch) {
  private static final long ANSWER_MILLIS = 10_000;

  /** A node that was at work on a request may be overloaded for this long before it is given up. */
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(40);

  private static final long MILLIS_BETWEEN_LOOKS = 100;

  RetryingCalls(Network network, String node, Service service, Runnable checkCancelled) {
    this(network, node, service, checkCancelled, null);
  }

  /** Blocks until a reply is done, or the check throws. */
  static void checkUntilDone(CompletableFuture<?> reply, Runnable check) {
    while (!reply.isDone()) {
      check.run();
      Fiber.await(
          reply
              .handle((_, _) -> true)
              .completeOnTimeout(false, MILLIS_BETWEEN_LOOKS, TimeUnit.MILLISECONDS));
    }
  }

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
      if (watch != null) {
        checkUntilDone(reply, () -> watch.check(startNanos));
      }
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
