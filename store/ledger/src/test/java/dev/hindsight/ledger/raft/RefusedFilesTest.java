package dev.hindsight.ledger.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A call that the system refuses says nothing of what a file holds, so a start changes none. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
final class RefusedFilesTest {
  /** Nothing is mapped at its start, so a read fails with an I/O error. */
  private static final Path UNREADABLE = Path.of("/proc/self/mem");

  @TempDir Path root;

  /** Returns once it has failed to start a few times, or has got by without the file. */
  private static void tryToStart(TestLedger ledger) {
    long checks = ledger.roomChecks.get();
    ledger.start("l0");
    TestLedger.await(() -> ledger.roomChecks.get() > checks + 6 || ledger.server("l0").isServing());
    assertFalse(Files.exists(ledger.folder("l0").resolve("damaged")));
  }

  @Test
  void aLogThatCannotBeReadForAWhileIsNotCut() throws IOException {
    try (TestLedger ledger = new TestLedger(root, 1, 1_000)) {
      ledger.write(5);
      ledger.stop("l0");
      // Ratis takes an open file of no size for an empty one, so it gets a closed one's name.
      Path open = ledger.files("l0", "log_.*").getFirst();
      long end = new StoredLog(open.getParent().getParent()).replay((_, _) -> {}).index();
      Path log = Files.move(open, open.resolveSibling("log_2-" + end));
      Path aside = Files.move(log, root.resolve("aside"));
      Files.createSymbolicLink(log, UNREADABLE);

      tryToStart(ledger);

      assertTrue(Files.isSymbolicLink(log));
      Files.move(aside, log, StandardCopyOption.ATOMIC_MOVE);
      ledger.awaitReady();
      assertEquals(5, ledger.written());
    }
  }

  /** In a process of its own, since root must give up the right to ignore permissions. */
  @Test
  void aFolderThatMayNotBeUsedForAWhileIsNotSetAside() throws Exception {
    List<String> command = new ArrayList<>();
    if (Files.getAttribute(root, "unix:uid").equals(0)) {
      String rights = "-dac_override,-dac_read_search";
      command.addAll(List.of("setpriv", "--bounding-set=" + rights, "--inh-caps=" + rights));
    }
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            Unprivileged.class.getName(),
            root.toString()));
    Path output = root.resolve("output");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      int status = process.waitFor();
      assertEquals(0, status, Files.readString(output));
    } finally {
      process.destroyForcibly();
    }
  }

  static final class Unprivileged {
    static void main(String[] arguments) throws IOException {
      try (TestLedger ledger = new TestLedger(Path.of(arguments[0]), 1)) {
        ledger.write(5);
        ledger.stop("l0");
        Path logs = ledger.files("l0", "current").getFirst().getParent();
        Path lock = Files.write(logs.resolve("in_use.lock"), new byte[0]);
        Files.setPosixFilePermissions(lock, Set.of());

        tryToStart(ledger);

        assertFalse(ledger.server("l0").isServing());
        Files.setPosixFilePermissions(lock, PosixFilePermissions.fromString("rw-------"));
        ledger.awaitReady();
        assertEquals(5, ledger.written());
      }
    }
  }
}
