package dev.hindsight.cli.backup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.cli.Main;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup that keeps ten days. Version N is written on day N, and replaces the only quad. */
class RetentionTest {
  private static final int DAYS = 10;
  private static final Map<Long, Long> ERAS = Map.of(1L, 0L);

  @TempDir Path path;
  private BackupFolder folder;
  private Retention retention;
  private long today;

  private static long millisOf(long day) {
    return Instant.parse("2020-01-01T00:00:00Z").plus(Duration.ofDays(day)).toEpochMilli();
  }

  private static String quadOf(long day) {
    return "<urn:s> <urn:p> \"" + day + "\" <urn:store:a> .";
  }

  @BeforeEach
  void takeFirstBase() throws IOException {
    folder = new BackupFolder(path);
    retention = new Retention(path, Duration.ofDays(DAYS));
    takeBase(millisOf(0));
  }

  @AfterEach
  void close() {
    retention.close();
  }

  private void takeBase(long millis) throws IOException {
    Path place = Folders.create(folder.nextPlace());
    try (BufferedWriter out = Gzip.writer(Files.newOutputStream(place.resolve(Backup.DATA)))) {
      out.write(quadOf(today) + "\n");
    }
    Homes homes = Homes.of(Map.of("a", List.of("urn:store:a")), Map.of());
    Backup.ofHomes(Map.of())
        .at(today, homes, new byte[0], Map.of(), List.of())
        .asBase(millis, ERAS, Files.size(place.resolve(Backup.DATA)))
        .write(place);
  }

  /** Every third batch begins a file. The head is dated a moment before its last write. */
  private void saveNextDay() throws IOException {
    ChainWriter writer = new ChainWriter(folder.newest());
    Head head = writer.head();
    boolean begins = today % 3 == 0;
    long after = begins ? today : head.file();
    Path file = writer.chain.file(after);
    today++;
    try (BufferedWriter out =
        Gzip.writer(
            Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND))) {
      out.write(Chain.AFTER + (today - 1) + "\n");
      out.write("H version " + today + " .\n");
      out.write("H time \"" + Instant.ofEpochMilli(millisOf(today)) + "\" .\n");
      out.write("H store \"a\" .\nTX .\nD " + quadOf(today - 1) + "\nA " + quadOf(today));
      out.write("\nTC .\n" + Chain.THROUGH + today + "\n");
    }
    long earlierBytes = head.earlierBytes() + (begins ? head.bytes() : 0);
    writer.move(new Head(today, millisOf(today) - 5, after, Files.size(file), earlierBytes, ERAS));
  }

  private void saveThrough(long day) throws IOException {
    while (today < day) {
      saveNextDay();
    }
  }

  private @Nullable SyntheticBase prepare() throws IOException {
    return retention.prepare(folder.newest(), folder.newest().head(), millisOf(today));
  }

  private void trim(int daysOfMerging) throws IOException {
    SyntheticBase base = prepare();
    if (base != null) {
      saveThrough(today + daysOfMerging);
      ChainWriter writer = new ChainWriter(folder.newest());
      writer.move(writer.head().asOf(millisOf(today) + 5));
      assertTrue(retention.adopt(base, writer));
    }
  }

  private List<String> restored(Object to) throws IOException {
    List<String> quads = new ArrayList<>();
    try (SavedVersion saved = RestoreCommand.earlierVersion(folder, to.toString())) {
      saved.quads(quads::add);
    }
    return quads;
  }

  private void assertRestoresFrom(long firstDay) throws IOException {
    for (long day = firstDay; day <= today; day++) {
      assertEquals(List.of(quadOf(day)), restored(day));
      if (day < today) {
        assertEquals(List.of(quadOf(day)), restored(Instant.ofEpochMilli(millisOf(day))));
        assertEquals(List.of(quadOf(day)), restored(Instant.ofEpochMilli(millisOf(day + 1) - 5)));
      }
    }
  }

  private List<Long> bases() throws IOException {
    List<Long> bases = new ArrayList<>();
    folder.chains().forEach(chain -> bases.addFirst(chain.base().version()));
    return bases;
  }

  private int verify() {
    return Main.run("backup", "--verify", path.toString());
  }

  /** The first chain has expired by then, but nothing has been deleted. */
  private void saveTwoChains() throws IOException {
    saveThrough(DAYS);
    trim(0);
    saveThrough(2 * DAYS + 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5})
  void everyPointOfTheWindowRestoresAndOlderOnesGo(int daysOfMerging) throws IOException {
    while (today < 4 * DAYS) {
      saveNextDay();
      trim(daysOfMerging);
      assertTrue(bases().getFirst() >= today - 2L * (DAYS + daysOfMerging), bases()::toString);
      if (today % 4 == 0) {
        assertRestoresFrom(Math.max(0, today - DAYS));
      }
    }
    assertFalse(Files.exists(path.resolve(Backup.DATA)));
    assertFalse(Files.exists(path.resolve("base-2")));
    assertEquals(0, verify());
  }

  @Test
  void aBackupWithNoWritesKeepsItsOnlyBase() throws IOException {
    assertNull(retention.prepare(folder.newest(), folder.newest().head(), millisOf(9 * DAYS)));
    assertRestoresFrom(0);
  }

  @Test
  void nothingIsDeletedUnderAReader() throws IOException {
    saveTwoChains();
    try (Closeable _ = folder.readers().share()) {
      try (Closeable _ = folder.readers().share()) {
        prepare();
      }
      prepare();
      assertRestoresFrom(0);
    }
    prepare();
    assertEquals(List.of(10L), bases());
  }

  @Test
  void aChainStaysWhileTheNextIsDamaged() throws IOException {
    saveTwoChains();
    Files.writeString(path.resolve("base-2").resolve(Backup.DATA), "damage");
    takeBase(millisOf(today));
    prepare();
    assertEquals(List.of(0L, 10L, 21L), bases());

    saveThrough(today + DAYS);
    prepare();
    assertEquals(List.of(21L), bases());
  }

  @Test
  void aBaseFromAClockThatWasBehindEndsNoRecentChain() throws IOException {
    saveThrough(5);
    takeBase(millisOf(-100));
    prepare();
    assertEquals(List.of(0L, 5L), bases());
  }

  /** Each round dates the head anew. */
  private void saveUnderAClockAt(long day) throws IOException {
    ChainWriter writer = new ChainWriter(folder.newest());
    writer.move(writer.head().asOf(millisOf(day)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void norIfThatClockHasAlsoDatedTheChainsHead(int days) throws IOException {
    saveThrough(days);
    saveUnderAClockAt(-100);
    today++;
    takeBase(millisOf(-100));
    prepare();
    assertEquals(List.of(0L, today), bases());
  }

  @Test
  void aClockThatIsBehindMergesNoBase() throws IOException {
    saveThrough(5);
    saveUnderAClockAt(-100);
    Chain chain = folder.newest();
    Head head = chain.head();
    HindsightException refusal =
        assertThrows(
            HindsightException.class, () -> retention.prepare(chain, head, millisOf(-100)));
    assertTrue(refusal.getMessage().contains("clock"), refusal::getMessage);
    assertFalse(Files.exists(folder.staging()));
  }

  @Test
  void aReaderIsHeededThoughTheFolderHasNeverBeenTrimmed() throws IOException {
    saveTwoChains();
    folder.lock().close();
    Files.delete(path.resolve("readers"));
    try (Closeable _ = folder.readers().share();
        Retention first = new Retention(path, Duration.ofDays(DAYS))) {
      first.prepare(folder.newest(), folder.newest().head(), millisOf(today));
      assertRestoresFrom(0);
    }
  }

  @Test
  void aViewOfTheFolderForgetsTheChainsThatHaveGone() throws IOException {
    saveTwoChains();
    WeakReference<Chain> first = new WeakReference<>(folder.chainIn(path));
    prepare();
    assertEquals(List.of(10L), bases());
    for (int tries = 0; tries < 20 && !first.refersTo(null); tries++) {
      System.gc();
    }
    assertNull(first.get());
  }

  @Test
  void aGapDiscardsTheBaseThatWasBeingMerged() throws IOException {
    saveThrough(DAYS);
    SyntheticBase base = prepare();
    assertNotNull(base);
    today += 2;
    takeBase(millisOf(today));
    assertFalse(retention.adopt(base, new ChainWriter(folder.newest())));
    prepare();
    assertEquals(List.of(0L, 12L), bases());
    assertFalse(Files.exists(folder.staging()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "changes/head", "changes", "changes SHA256SUMS", "data.nq.gz"})
  void aTrimThatIsCutOffLeavesAWholeBackup(String deleted) throws IOException {
    saveTwoChains();
    folder.expire(List.of(path));
    for (String name : deleted.lines().flatMap(Pattern.compile(" ")::splitAsStream).toList()) {
      Folders.delete(path.resolve(name));
    }
    Files.writeString(Folders.create(folder.staging()).resolve(Backup.DATA), "half a base");
    assertEquals(0, verify());
    assertRestoresFrom(DAYS);

    new Retention(path, Duration.ofDays(DAYS)).close();
    assertEquals(
        List.of(path.resolve("base-2"), path.resolve("contents"), path.resolve("readers")),
        Folders.list(path));
    trim(1);
    assertEquals(
        List.of(
            path.resolve("base-2"),
            path.resolve("base-3"),
            path.resolve("contents"),
            path.resolve("readers")),
        Folders.list(path));
    assertRestoresFrom(DAYS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"30", "6m", "0d", "-1d", "1w", "999999d"})
  void anUnclearSpanIsRefusedBeforeAnythingIsTouched(String span) {
    Path unused = path.resolve("unused");
    assertEquals(1, Main.run("backup", "--keep=" + span, unused.toString()));
    assertFalse(Files.exists(unused));
  }
}
