package dev.hindsight.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class LogPipeTest {
  @Test
  void aStalledFileHoldsNobodyUpAndWhatIsDroppedIsCounted() {
    CompletableFuture<Boolean> stalled = new CompletableFuture<>();
    CompletableFuture<Boolean> thawed = new CompletableFuture<>();
    CompletableFuture<String> next = new CompletableFuture<>();
    ByteArrayOutputStream file =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            if (stalled.complete(true)) {
              thawed.join();
            } else {
              next.complete(new String(bytes, offset, length, UTF_8));
            }
          }
        };
    try (LogPipe pipe = new LogPipe(new PrintStream(file, false, UTF_8))) {
      pipe.write('a');
      stalled.join();
      pipe.write('b');
      pipe.write(new byte[LogPipe.MAX_WAITING_BYTES], 0, LogPipe.MAX_WAITING_BYTES);
      pipe.write('c');
      thawed.complete(true);

      assertEquals("b", next.join().lines().findFirst().orElseThrow());
      assertTrue(
          next.join().contains(LogPipe.MAX_WAITING_BYTES + 1 + " bytes of log were dropped"));
    }
  }
}
