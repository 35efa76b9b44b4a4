package dev.hindsight.storage;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DamageTest {
  @TempDir Path scratch;

  private Path shard() {
    Path folder = scratch.resolve("shard");
    try (ShardStore store = ShardStore.open(folder)) {
      store.apply(1, Quads.loading(scratch, Quads.range(0, 9000)));
      store.apply(2, ShardChange.of(List.of(), Quads.range(0, 3), Quads.range(15_000, 15_010)));
      store.flush();
      store.awaitIdle();
    }
    return folder;
  }

  private static void assertCorrupt(Runnable action) {
    assertEquals(ErrorCode.CORRUPT, assertThrows(HindsightException.class, action::run).code());
  }

  private static void flip(Path file, long position) throws IOException {
    try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
      open.seek(position);
      int old = open.read();
      open.seek(position);
      open.write(old ^ (1 << (position % 8)));
    }
  }

  private static Path biggest(Path folder) throws IOException {
    return Collections.max(
        Quads.files(folder), Comparator.comparingLong(it -> it.toFile().length()));
  }

  @Test
  void anyFileThatIsCutFlippedExtendedOrMissingFailsToOpen() throws IOException {
    Path folder = shard();
    assertEquals(3, Quads.files(folder).size());
    for (Path file : Quads.files(folder)) {
      byte[] sound = Files.readAllBytes(file);
      for (int at = 0;
          at < sound.length;
          at += at < 16 || at > sound.length - 16 ? 1 : 1 + sound.length / 150) {
        flip(file, at);
        assertCorrupt(() -> ShardStore.open(folder));
        Files.write(file, Arrays.copyOf(sound, at));
        assertCorrupt(() -> ShardStore.open(folder));
        Files.write(file, sound);
      }
      Files.write(file, Arrays.copyOf(sound, sound.length + 1));
      assertCorrupt(() -> ShardStore.open(folder));
      Files.delete(file);
      assertCorrupt(() -> ShardStore.open(folder));
      Files.write(file, sound);
    }
    try (ShardStore store = ShardStore.open(folder)) {
      assertEquals(9007, Quads.all(store, 2).size());
    }
  }

  @Test
  void aSoundSegmentUnderAnotherOnesNameIsDamage() throws IOException {
    Path folder = shard();
    Path other = Quads.build(scratch, 1 << 20, Quads.range(0, 5)).files().getFirst();
    Files.move(other, biggest(folder), StandardCopyOption.REPLACE_EXISTING);
    assertCorrupt(() -> ShardStore.open(folder));
  }

  @Test
  void aNewerFormatIsNotCalledDamage() throws IOException {
    Path folder = shard();
    for (Path file : Quads.files(folder)) {
      byte[] sound = Files.readAllBytes(file);
      ByteBuffer newer = ByteBuffer.wrap(sound.clone()).order(ByteOrder.LITTLE_ENDIAN).putInt(4, 9);
      CRC32C checksum = new CRC32C();
      checksum.update(newer.array(), 0, sound.length - 4);
      Files.write(file, newer.putInt(sound.length - 4, (int) checksum.getValue()).array());
      HindsightException failure =
          assertThrows(HindsightException.class, () -> ShardStore.open(folder));
      assertEquals(ErrorCode.TOO_NEW, failure.code());
      assertTrue(failure.getMessage().contains("format 9"));
      Files.write(file, sound);
    }
  }

  @Test
  void aScrubFindsAFileChangedSinceOpeningAndEndsService() throws IOException {
    Path folder = shard();
    Files.setLastModifiedTime(biggest(folder), FileTime.fromMillis(1000));
    try (ShardStore store = ShardStore.open(folder)) {
      store.scrub();
      flip(biggest(folder), 500);
      assertCorrupt(store::scrub);
      assertEquals(ErrorCode.CORRUPT, store.failure().join().code());
      assertCorrupt(() -> store.view(2));
      assertCorrupt(() -> store.apply(3, ShardChange.NONE));
    }
  }

  /** Opens a shard as if there were no memory left for copies. */
  private static ShardStore openPaged(Path folder) {
    System.setProperty(SegmentMemory.BUDGET_MIB, "0");
    try {
      return ShardStore.open(folder);
    } finally {
      System.clearProperty(SegmentMemory.BUDGET_MIB);
    }
  }

  @Test
  void damageUnderAShardThatIsLargerThanMemoryGivesTheRightAnswerOrEndsService()
      throws IOException {
    Path folder = shard();
    Path file = biggest(folder);
    Set<Quad> right;
    try (ShardStore store = ShardStore.open(folder)) {
      right = Quads.all(store, 2);
    }
    int refusals = 0;
    for (long at = 0; at < Files.size(file); at += 397) {
      try (ShardStore store = openPaged(folder)) {
        rot(file, at);
        try {
          assertEquals(right, Quads.all(store, 2));
          rot(file, at);
        } catch (HindsightException refusal) {
          refusals++;
          assertEquals(ErrorCode.CORRUPT, refusal.code());
          rot(file, at);
          assertCorrupt(store::scrub);
          assertCorrupt(() -> store.view(2));
        }
      }
    }
    assertTrue(refusals > 0);
  }

  @Test
  void aPagedFileThatIsCutShortFailsItsReaders() throws IOException {
    Path folder = shard();
    try (ShardStore store = openPaged(folder)) {
      Files.write(biggest(folder), new byte[10]);
      assertCorrupt(() -> Quads.all(store, 2));
    }
  }

  @Test
  void aShardThatCannotWriteStaysReadableAndFlushesLater() throws IOException {
    Path folder = shard();
    try (ShardStore store = ShardStore.open(folder)) {
      Term term = Term.iri("urn:late");
      long version = store.appliedVersion() + 1;
      store.apply(
          version, ShardChange.of(List.of(), List.of(), List.of(new Quad(term, term, term, term))));
      Path obstacle = Files.createDirectory(folder.resolve(Manifest.DRAFT_NAME));
      List<Path> before = Folders.list(folder);

      assertEquals(
          ErrorCode.NOT_READY, assertThrows(HindsightException.class, store::flush).code());

      assertEquals(before, Folders.list(folder));
      try (ShardView view = store.view(version)) {
        assertTrue(view.find(term.bytes(), 0, term.bytes().length) != ShardView.ANY);
      }
      Files.delete(obstacle);
      assertEquals(version, store.flush());
    }
  }

  @Test
  void verifyFindsRotThatLeavesTheTimestampAlone() throws IOException {
    Path folder = shard();
    try (ShardStore store = ShardStore.open(folder)) {
      store.verify();
      rot(biggest(folder), 500);
      assertCorrupt(store::verify);
    }
  }

  @Test
  void aMergeDoesNotGiveDamageAFreshChecksum() throws IOException {
    Path folder = shard();
    try (ShardStore store = ShardStore.open(folder)) {
      rot(biggest(folder), 500);
      assertCorrupt(() -> store.keepSubjects(0, 1L << 32));
    }
    assertCorrupt(() -> ShardStore.open(folder));
  }

  @Test
  void damageUnderAnOpenShardChangesNoAnswer() throws IOException {
    Path folder = shard();
    try (ShardStore store = ShardStore.open(folder)) {
      var before = Quads.all(store, 2);
      Path file = biggest(folder);
      Files.write(file, new byte[(int) Files.size(file) / 2]);
      assertEquals(before, Quads.all(store, 2));
      assertCorrupt(store::verify);
    }
  }

  private static void rot(Path file, long at) throws IOException {
    FileTime stamp = Files.getLastModifiedTime(file);
    flip(file, at);
    Files.setLastModifiedTime(file, stamp);
  }

  @Test
  void aChangeWithADamagedSegmentChangesNothing() throws IOException {
    try (ShardStore store = ShardStore.open(scratch.resolve("shard"))) {
      Path sound = Quads.build(scratch, 1 << 20, Quads.range(0, 5)).files().getFirst();
      Path damaged = Quads.build(scratch, 1 << 20, Quads.range(5, 9)).files().getFirst();
      flip(damaged, 20);
      ShardChange change =
          Quads.inserting(Quads.range(9, 12)).withSegments(List.of(), List.of(sound, damaged));
      assertCorrupt(() -> store.apply(1, change));
      assertEquals(0, store.appliedVersion());
      assertEquals(Set.of(), Quads.all(store, 1));
      assertEquals(
          List.of(scratch.resolve("shard/manifest")), Quads.files(scratch.resolve("shard")));
    }
  }

  @Test
  void aGarbledChangeDecodesOrIsRefused() {
    Encoder out = new Encoder();
    ShardChange.of(List.of(Quads.GRAPH), Quads.range(0, 3), Quads.range(2, 6)).encode(out);
    for (int length = 0; length < out.size(); length++) {
      Decoder cut = new Decoder(out.array(), 0, length);
      assertCorrupt(() -> ShardChange.decode(cut));
      byte[] garbled = out.toBytes();
      garbled[length] ^= (byte) (1 << (length % 8));
      try {
        ShardChange.decode(new Decoder(garbled));
      } catch (HindsightException refused) {
        assertEquals(ErrorCode.CORRUPT, refused.code());
      }
    }
  }
}
