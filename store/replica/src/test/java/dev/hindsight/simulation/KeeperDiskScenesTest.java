package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Folders;
import dev.hindsight.ledger.keeper.LogState;
import dev.hindsight.replica.SimulatedNode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Keepers whose disks are damaged, emptied or full while they run. */
class KeeperDiskScenesTest extends Scene {
  enum Harm {
    BIT_IN_LAST_ENTRY,
    BIT_IN_IMAGE,
    LOG_DELETED,
    FOLDER_DELETED
  }

  KeeperDiskScenesTest() {
    begin("abc");
  }

  private Path folderOf(String node) {
    return cluster.node(node).disk().keeperFolder();
  }

  private void harm(String node, Harm harm) throws IOException {
    Path log = Folders.list(folderOf(node).resolve("log")).getLast();
    switch (harm) {
      case BIT_IN_LAST_ENTRY -> flipBit(Folders.list(log).getLast(), Integer.MAX_VALUE);
      case BIT_IN_IMAGE -> flipBit(log.resolve("0"), 60);
      case LOG_DELETED -> Folders.delete(log);
      case FOLDER_DELETED -> Folders.delete(folderOf(node));
    }
  }

  /** In the last byte up to an offset that is not zero. */
  private static void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int at = Math.min(offset, bytes.length - 1);
    while (bytes[at] == 0) {
      at--;
    }
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      Folders.write(channel, new byte[] {(byte) (bytes[at] ^ 4)}, at);
      channel.force(false);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aDamagedLogIsMendedBeforeAWriteOrARevocationRestsOnIt(Harm harm) throws IOException {
    Clients.Token token = issueToken(false);
    harm("a", harm);
    simulator.run(5_000);
    awaitStanding("a", LogState.CURRENT);
    kill("c");
    Request request = write("A");
    revoke(token);
    kill("123");
    wipe("b");
    start("ac");
    loseLedger();
    assertServes();
    assertTrue(isExecuted(request));
    assertFalse(token.worksIn(catalog()));
  }

  @ParameterizedTest
  @EnumSource
  void untilThenItsKeeperCountsAsEmpty(Harm harm) throws IOException {
    starve("a");
    harm("a", harm);
    awaitStanding("a", LogState.EMPTY);
    start("a");
    simulator.run(1_000);
    assertEquals(LogState.EMPTY, cluster.node("a").metadata().logState());
    assertEquals(catalog().timeline().era(), cluster.node("a").metadata().promise());
  }

  @Test
  void lostNotesAreWrittenAgain() throws IOException {
    Files.delete(folderOf("a").resolve("notes"));
    flipBit(folderOf("b").resolve("notes"), 20);
    simulator.run(2_000);
    cutPower();
    assertServes();
  }

  @Test
  void aReplicaThatIsAheadOfEveryLogHoldsUpTheStart() throws IOException {
    kill("c");
    Request request = write("A");
    simulator.run(5_000);
    kill("123ab");
    SimulatedNode.Disk sound = cluster.copyOf("b");
    Folders.delete(folderOf("a"));
    Folders.sync(folderOf("a").getParent());
    cluster.putBack("b", cluster.copyOf("c"));
    start("ac");
    loseLedger();
    assertWaitsFor("the commits that a hold");

    cluster.putBack("b", sound);
    assertServes();
    assertTrue(isExecuted(request));
  }

  private void restartWithFullDisks(String nodes) {
    cutPower();
    Plan.letters(nodes).forEach(node -> cluster.node(node).disk().files().fill());
  }

  @Test
  void oneFullDiskOfThreeDoesNotHoldUpTheStartAndItsEntriesCount() {
    kill("a");
    Request request = write("A");
    kill("123");
    wipe("b");
    start("a");
    loseLedger();
    restartWithFullDisks("c");
    assertServes();
    assertTrue(isExecuted(request));
  }

  @Test
  void twoAreNamed() {
    restartWithFullDisks("bc");
    assertWaitsFor("the disks of b, c");
  }
}
