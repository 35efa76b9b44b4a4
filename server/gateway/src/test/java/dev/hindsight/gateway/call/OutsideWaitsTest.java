package dev.hindsight.gateway.call;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.MemoryAccount;
import java.nio.file.Path;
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
