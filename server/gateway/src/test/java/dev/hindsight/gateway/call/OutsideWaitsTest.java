package dev.hindsight.gateway.call;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.wire.Fiber;
import io.netty.channel.EventLoop;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each wait stands for a call of its own. None gives up its loop, so none is yet a long one. */
class OutsideWaitsTest extends OnOneCall {
  private static final int MANY = 20;

  OutsideWaitsTest(@TempDir Path scratch) {
    super(scratch);
  }

  private static String await(Call call, Supplier<String> wait) {
    try (OutsideWaits waits = new OutsideWaits(call.exchange(), "client", () -> () -> {})) {
      return waits.await("http://127.0.0.1/", wait);
    }
  }

  private static String awaitTogether(Call call, int waits) {
    return waits == 0 ? "all wait" : await(call, () -> awaitTogether(call, waits - 1));
  }

  /** In the loop's queue, a crowd whose clients have gone would look like work to come. */
  @Test
  void aRequestWhoseWaitHasFailedEndsWithoutQueueing() throws Exception {
    CompletableFuture<String> reply = new CompletableFuture<>();
    CompletableFuture<Boolean> waiting = new CompletableFuture<>();
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    steps =
        call -> {
          try {
            return call.awaitServer(
                "http://far", () -> waiting.complete(true) + Fiber.await(reply));
          } finally {
            ended.complete(true);
          }
        };
    try (Socket _ = server.open("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")) {
      waiting.join();
      EventLoop loop = server.loops().next();
      Callable<Boolean> failOnABusyLoop =
          () -> {
            Fiber.start(loop, () -> holdTheLoop(Duration.ofMillis(10)));
            reply.completeExceptionally(new HindsightException(ErrorCode.CANCELLED, "gone"));
            return ended.isDone();
          };
      assertTrue(loop.submit(failOnABusyLoop).get());
    }
  }

  private static boolean holdTheLoop(Duration time) {
    long end = System.nanoTime() + time.toNanos();
    while (System.nanoTime() - end < 0) {
      Thread.onSpinWait();
    }
    return true;
  }

  @Test
  void largeCallsThatBeginToWaitTogetherKeepToTheirClientsShare() throws Exception {
    String answer =
        ask(
            call -> {
              call.exchange().memory().hold().insist(MemoryAccount.PROCESS.limitBytes() / 30);
              return awaitTogether(call, MANY);
            });

    assertTrue(answer.contains("too many requests are waiting"), answer);
  }

  @Test
  void smallOnesAllWait() throws Exception {
    assertEquals("all wait", ask(call -> awaitTogether(call, MANY)));
  }
}
