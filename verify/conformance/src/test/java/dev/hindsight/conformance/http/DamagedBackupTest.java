package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Folders;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changed bytes in a backup are noticed, and cost no more than they must. */
class DamagedBackupTest extends OnTwoClusters {
  @Test
  void damageToWritesThatTheStandbyHasDoesNotHideLaterOnes() throws Exception {
    for (int number = 0; number < 3; number++) {
      write(primary, number).ok();
      save();
    }
    attach();
    write(primary, 3).ok();
    save();
    flipABit(firstChanges(), 30);
    assertEquals(0, promoteAlone());
    assertEquals(export(primary), export(other));
  }

  @Test
  void damageToWritesThatItLacksStopsAPromotionAndEndsAFollower() throws Exception {
    attach();
    for (int number = 0; number < 2; number++) {
      write(primary, number).ok();
      save();
    }
    flipABit(firstChanges(), 30);
    assertEquals(1, promoteAlone());
    assertEquals(1, run(other, "restore", "--follow", saved));
    save();
    assertEquals(0, promoteAlone());
    assertEquals(export(primary), export(other));
  }

  @Test
  void aBackupThatFindsChangedBytesTakesANewBase() throws Exception {
    write(primary, 1).ok();
    save();
    flipABit(saved.resolve("data.nq.gz"), 30);
    save();
    assertTrue(Files.exists(saved.resolve("base-2/SHA256SUMS")));

    write(primary, 2).ok();
    save();
    follow(primary, "backup");
    flipABit(Folders.list(saved.resolve("base-2/changes")).getFirst(), 30);
    SmallCluster.await(() -> Files.exists(saved.resolve("base-3/SHA256SUMS")));
    assertEquals(0, run(other, "restore", saved));
    assertEquals(export(primary), export(other));
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup.json", "SHA256SUMS"})
  void aBackupWhoseManifestIsDamagedGetsANewBase(String file) throws Exception {
    save();
    write(primary, 1).ok();
    save();
    flipABit(saved.resolve(file), 5);
    assertEquals(1, run(other, "backup", saved), "it is still not another cluster's");
    save();
    assertEquals(0, run(other, "restore", saved));
    assertEquals(export(primary), export(other));
  }
}
