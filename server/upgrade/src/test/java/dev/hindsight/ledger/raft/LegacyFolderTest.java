package dev.hindsight.ledger.raft;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Encoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.ledger.state.KeptLog;
import dev.hindsight.ledger.state.LedgerState;
import dev.hindsight.upgrade.LegacyFolder;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reads members' folders that earlier releases wrote. Never rewrite one.
 *
 * <p>Between writes, each ledger was put back and rebuilt, a token was made and another revoked,
 * and a shard was split. From format 5 on, a store was then waived and came back.
 */
final class LegacyFolderTest {
  @TempDir Path root;

  private void unzip(String sample) throws IOException {
    try (FileSystem zip =
            FileSystems.newFileSystem(
                Path.of("../../server/upgrade/src/test/old-ledgers", sample + ".zip"));
        Stream<Path> files = Files.walk(zip.getPath(""))) {
      for (Path file : files.skip(1).toList()) {
        Files.copy(file, root.resolve(file.toString()));
      }
    }
  }

  private KeptLog read() throws IOException {
    try (MemberFolder folder =
        new MemberFolder(root, MemberFolder.Room.OF_DISK, LegacyFolder::read)) {
      return folder.read().orElseThrow();
    }
  }

  private Map<Path, Integer> contents() throws IOException {
    Map<Path, Integer> contents = new TreeMap<>();
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.toList()) {
        contents.put(file, Files.isDirectory(file) ? 0 : Arrays.hashCode(Files.readAllBytes(file)));
      }
    }
    return contents;
  }

  private List<Path> files(String namePattern) throws IOException {
    return contents().keySet().stream()
        .filter(file -> file.getFileName().toString().matches(namePattern))
        .toList();
  }

  private static List<String> imageOf(KeptLog log) {
    return log.image().stream().map(HexFormat.of()::formatHex).toList();
  }

  /** The last snapshot is where the release's own rules had led. */
  @ParameterizedTest
  @ValueSource(strings = {"format-5", "0.3.0"})
  void itsLogLeadsToTheBytesOfItsSnapshot(String sample) throws IOException {
    assertSameFromEachSnapshot(sample, LegacyFolderTest::imageOf);
  }

  /** These snapshots lack the stores of keys, and the confirmed commits. */
  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0"})
  void anEarlyLogLeadsToTheCatalogKeysAndCommitsOfItsSnapshot(String sample) throws IOException {
    assertSameFromEachSnapshot(
        sample,
        log -> {
          LedgerState state = log.state();
          Encoder out = new Encoder().number(state.floor());
          state.catalog().encode(out);
          state
              .catalog()
              .layout()
              .shards()
              .forEach(
                  shard -> {
                    long truncated = state.commits(shard.id(), 0).truncatedThrough();
                    out.number(truncated)
                        .list(state.commits(shard.id(), truncated).links(), Codec::link);
                  });
          byte[] keys = state.keysToSave(Long.MAX_VALUE);
          out.bytes(
              KeyTable.select(
                  keys, KeyTable.KEY_BYTES, IntStream.range(0, keys.length / KeyTable.KEY_BYTES)));
          return HexFormat.of().formatHex(out.toBytes());
        });
  }

  private void assertSameFromEachSnapshot(String sample, Function<KeptLog, ?> compared)
      throws IOException {
    unzip(sample);
    Map<Path, Integer> before = contents();
    KeptLog whole = read();
    assertEquals(before, contents());
    assertEquals(0, whole.outline().last().era());
    assertTrue(whole.state().catalog().version() > 1_000_000_000);

    List<Path> snapshots = RaftFiles.snapshots(files("sm").getFirst());
    assertFalse(snapshots.isEmpty());
    for (Path snapshot : snapshots.reversed()) {
      Files.delete(snapshot);
      assertEquals(compared.apply(whole), compared.apply(read()));
    }
  }

  @ParameterizedTest
  @CsvSource({"0.3.0-waived, waiver of store b", "0.3.0-awaits-rebuild, ledger-rebuild"})
  void whatTheEarlierReleaseMustFinishIsRefusedUntouched(String sample, String step)
      throws IOException {
    unzip(sample);
    assertRefusedUntouched(step);
  }

  @Test
  void aLogWithAGapIsRefusedUntouched() throws IOException {
    unzip("0.3.0");
    for (Path file : files("snapshot.*|log_0-.*")) {
      Files.delete(file);
    }
    assertRefusedUntouched("repair");
  }

  private void assertRefusedUntouched(String step) throws IOException {
    Map<Path, Integer> before = contents();
    String refusal = assertThrows(HindsightException.class, this::read).getMessage();

    assertTrue(refusal.contains(step), refusal);
    assertEquals(before, contents());
  }
}
