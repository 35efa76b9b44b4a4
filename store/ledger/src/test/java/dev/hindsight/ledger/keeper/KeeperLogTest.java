package dev.hindsight.ledger.keeper;

import static dev.hindsight.ledger.keeper.SampleLogs.entries;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.RecordFile;
import dev.hindsight.core.SealedFile;
import dev.hindsight.ledger.log.Entry;
import dev.hindsight.ledger.log.Position;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Its log names the first store through entry 10, and the second through 12. It marks entry 11. */
class KeeperLogTest {
  private static final List<Store> STORES = List.of(new Store(0, "first"), new Store(1, "second"));
  private static final Ancestry FORCED = new Ancestry(9, 1_000, List.of(0L));

  @TempDir Path folder;
  private KeeperLog keeperLog;

  @BeforeEach
  void fill() throws IOException {
    keeperLog = new KeeperLog(folder);
    install(Ancestry.FIRST, List.of(entries(1, 1, 10, 1)));
    keeperLog.append(entries(1, 11, 12, 2));
    keeperLog.note(keeperLog.metadata().promising(1).keeping(STORES).with(LogState.CURRENT));
  }

  @AfterEach
  void close() throws IOException {
    keeperLog.close();
  }

  private void install(Ancestry ancestry, List<List<Entry>> eras) throws IOException {
    LogFolder incoming = keeperLog.receive();
    incoming.append(SampleLogs.replayableImage(ancestry, eras));
    keeperLog.install(incoming, List.of(), List.of());
    restart();
  }

  private void restart() throws IOException {
    keeperLog.close();
    keeperLog = new KeeperLog(folder);
  }

  private List<Position> endsOfLogsSetAside() throws IOException {
    List<Position> ends = new ArrayList<>();
    for (Path path : Folders.list(folder.resolve("aside"))) {
      try (LogFolder log = new LogFolder(path)) {
        ends.add(log.outline().last());
      }
    }
    return ends;
  }

  @ParameterizedTest
  @CsvSource({"notes", "log/1/0", "log/1/11"})
  void aLaterReleasesFileIsNotTakenForDamage(String name) throws IOException {
    Path file = folder.resolve(name);
    Files.delete(file);
    if (name.equals("notes")) {
      new SealedFile("hindsight-keeper", 99).write(file, _ -> {});
    } else {
      RecordFile.create(new RecordFile.Format("hindsight kept log", 99), file).close();
    }
    byte[] before = Files.readAllBytes(file);

    assertEquals(ErrorCode.TOO_NEW, assertThrows(HindsightException.class, this::restart).code());
    assertArrayEquals(before, Files.readAllBytes(file));
  }

  @Test
  void aRestartKeepsTheLogAndThePromiseButNotTheStanding() throws IOException {
    restart();

    assertEquals(
        new KeeperMetadata(1, LogState.RESTARTED, Ancestry.FIRST, STORES, List.of()),
        keeperLog.metadata());
    assertEquals(new Position(1, 12, 1), keeperLog.last());
  }

  @ParameterizedTest
  @CsvSource({"notes, EMPTY, 12, 12", "log/1/0, EMPTY, 0, 0", "log/1/11, RESTARTED, 10, 11"})
  void damageIsTakenForAWipeOrAnOlderDisk(String file, LogState logState, long least, long most)
      throws IOException {
    Random random = new Random(Long.getLong("seed", 0));
    for (int round = 0; round < 8; round++) {
      SampleLogs.damage(folder.resolve(file), random);
      restart();

      assertEquals(logState, keeperLog.metadata().logState());
      assertTrue(keeperLog.last().index() >= least && keeperLog.last().index() <= most);
      keeperLog.close();
      Folders.delete(folder);
      fill();
    }
  }

  @Test
  void notesThatCannotBeOpenedAreNotTakenForDamaged() throws IOException {
    // A socket cannot be opened as a file, as no file can while too many are open.
    Path notes = folder.resolve("notes");
    Files.delete(notes);
    ServerSocketChannel.open(StandardProtocolFamily.UNIX)
        .bind(UnixDomainSocketAddress.of(notes))
        .close();

    assertThrows(IOException.class, this::restart);
  }

  @Test
  void aCopyThatWasNotInstalledChangesNothing() throws IOException {
    try (LogFolder incoming = keeperLog.receive()) {
      incoming.append(SampleLogs.image(FORCED, List.of(entries(9, 1, 20, 0))));
    }
    restart();

    assertEquals(Ancestry.FIRST, keeperLog.metadata().ancestry());
    assertEquals(new Position(1, 12, 1), keeperLog.last());
  }

  @Test
  void aNewImageThatIsShorterLosesNoEntry() throws IOException {
    install(Ancestry.FIRST, List.of(entries(1, 1, 10, 1), entries(1, 11, 11, 2)));

    assertEquals(new Position(1, 12, 1), keeperLog.last());
    assertEquals(List.of(), endsOfLogsSetAside());
  }

  @Test
  void withinAHistoryAnUnsettledTailIsCut() throws IOException {
    install(
        Ancestry.FIRST,
        List.of(entries(1, 1, 10, 1), entries(1, 11, 11, 2), entries(2, 12, 13, 0)));

    assertEquals(new Position(2, 13, 1), keeperLog.last());
    assertEquals(List.of(), keeperLog.metadata().fences());
    assertEquals(List.of(), endsOfLogsSetAside());
  }

  @Test
  void theLossOfASettledEntryFencesEveryStore() throws IOException {
    install(Ancestry.FIRST, List.of(entries(1, 1, 10, 1), entries(2, 11, 13, 0)));

    assertEquals(
        List.of("first", "second"),
        keeperLog.metadata().fences().stream().map(Fence::store).toList());
    assertEquals(List.of(new Position(1, 12, 1)), endsOfLogsSetAside());
  }

  @Test
  void anotherHistoryFencesJustTheStoresThatAnyLostEntryNames() throws IOException {
    install(FORCED, List.of(entries(1, 1, 10, 1), entries(1, 11, 11, 2), entries(9, 12, 13, 0)));

    assertEquals(FORCED, keeperLog.metadata().ancestry());
    assertEquals(
        List.of(new Fence("second", new Position(1, 12, 1), 1)), keeperLog.metadata().fences());
    assertEquals(List.of(new Position(1, 12, 1)), endsOfLogsSetAside());
  }
}
