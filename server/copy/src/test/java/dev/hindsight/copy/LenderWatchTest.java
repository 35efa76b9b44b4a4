package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LenderWatchTest {
  private static final byte[] PAGE = {7};

  private final Set<String> silent = new HashSet<>();
  private final CompletableFuture<byte[]> reply = new CompletableFuture<>();
  private boolean repliesOnceLookedAt;
  private final Network network =
      new Network() {
        @Override
        public String self() {
          return "gateway";
        }

        @Override
        public CompletableFuture<byte[]> call(
            String node, Service service, byte[] request, long timeoutMillis) {
          return reply;
        }

        @Override
        public void serve(Service service, Handler handler) {}

        @Override
        public boolean isSilent(String node) {
          if (repliesOnceLookedAt) {
            reply.complete(PAGE);
          }
          return silent.contains(node);
        }
      };
  private final LenderWatch watch = new LenderWatch(network, "a", List.of("a", "b"));

  private byte[] readPage() {
    return new RetryingCalls(network, "a", Service.SEGMENTS, () -> {}, watch).begin(PAGE).get();
  }

  @Test
  void aLenderThatFallsSilentIsGivenUp() {
    silent.add("a");
    assertEquals(
        ErrorCode.NODE_UNREACHABLE, assertThrows(HindsightException.class, this::readPage).code());
  }

  @Test
  void aLenderThatIsOnlySlowIsWaitedFor() {
    repliesOnceLookedAt = true;
    assertArrayEquals(PAGE, readPage());
  }

  @Test
  void aSilentLenderIsWaitedForIfNoOtherIsHeard() {
    silent.addAll(List.of("a", "b"));
    watch.check(Time.nanos() - TimeUnit.HOURS.toNanos(1));
    repliesOnceLookedAt = true;
    assertArrayEquals(PAGE, readPage());
  }

  @Test
  void aLongReadingOutlastsAShortSilenceButAllItsThreadsGiveUpTogether() {
    long anHourIntoTheReading = Time.nanos() + TimeUnit.HOURS.toNanos(1);
    silent.add("a");
    watch.check(anHourIntoTheReading);

    assertThrows(HindsightException.class, this::readPage);
    assertThrows(HindsightException.class, () -> watch.check(anHourIntoTheReading));
  }
}
