package dev.hindsight.ledger.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertFalse;

import dev.hindsight.core.Release;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Writes;
import dev.hindsight.ledger.log.LogOutline;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A member's state with full tables of ids and keys, in a process with the least heap that a member
 * is given.
 */
final class MemberHeapTest {
  /** Three can be lent at once, and the member makes another for its own snapshot. */
  private static final int IMAGES = 4;

  @Test
  void fullTablesAndTheirImagesFitInTheSmallestHeap() throws IOException, InterruptedException {
    Process member =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:+UseZGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                MemberHeapTest.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(member.getInputStream().readAllBytes(), UTF_8);

    assertFalse(output.contains("OutOfMemoryError"), output);
    if (member.waitFor() != 0) {
      throw new IOException(output);
    }
  }

  static void main() {
    LedgerState state = new LedgerState(Writes.LAYOUT);
    state.execute(new Command.Begin(1, Release.SECOND_LEVEL, null), 1);
    for (int key = 0; key < UsedKeys.MOST_KEYS + ExpiredKeys.MOST; key++) {
      ExpiredKeysTest.write(state, key);
    }
    KeptLog log = new KeptLog(LogOutline.EMPTY, state);
    List<List<byte[]>> lent = new ArrayList<>();
    while (lent.size() < IMAGES) {
      System.out.println("The tables are full, and there are " + lent.size() + " images.");
      lent.add(log.image());
    }
    System.out.println("It takes a leader's snapshot in the place of its state.");
    lent.subList(1, IMAGES).clear();
    KeptLog restored = KeptLog.of(lent.getFirst());
    if (restored.state().catalog().version() != state.catalog().version()) {
      throw new AssertionError("the image is not whole");
    }
  }
}
