package dev.hindsight.ledger.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.KeyDates;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.RestoredKeys;
import dev.hindsight.ledger.Writes;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A key that has a date never applies twice, however many come after it. */
class DatedKeysTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final long YEAR = 365 * 86_400_000L;
  private static final String OLD = key("old", NOW - 5000);
  private static final String FUTURE = key("future", NOW + YEAR);

  private final SplittableRandom random = new SplittableRandom(1);
  private LedgerState state = begin(Release.THIRD_LEVEL);

  private static String key(String name, long date) {
    return KeyDates.withDate(name + " content", date);
  }

  private static LedgerState begin(int level) {
    LedgerState state = new LedgerState(Writes.LAYOUT);
    state.execute(new Command.Begin(1, level, null), 1);
    state.stamp(0, NOW);
    return state;
  }

  private Outcome write(String key) {
    long version = state.catalog().version();
    CommitRecord record =
        CommitRecord.builder().build(new WriteId(version, 1, random.nextLong(Long.MAX_VALUE)));
    return state.execute(
        new Command.Commit(record, Writes.LAYOUT.epoch(), List.of(), null, key), 2);
  }

  /** Has so many other keys come, which count as the cluster's own, and five minutes pass. */
  private void addOthers(int count) {
    Encoder table = new Encoder();
    for (int key = 0; key < count; key++) {
      table.fixed(random.nextLong()).fixed(0).fixed(0).fixed(0).fixed(1);
    }
    long before = state.catalog().version();
    state.execute(new Command.Remember(table.toBytes()), 2);
    state.stamp(before, NOW);
    for (int tick = 0; tick <= UsedKeys.KEY_TICKS; tick++) {
      state.execute(new Command.Tick(), 2);
    }
  }

  private byte[] snapshot() {
    Encoder out = new Encoder();
    state.encode(out);
    return out.toBytes();
  }

  private void restart() {
    byte[] saved = snapshot();
    state = LedgerState.decode(new Decoder(saved));
    assertArrayEquals(saved, snapshot());
  }

  private void restoreFrom(byte[] table) {
    byte[] bare =
        KeyTable.select(
            table, KeyTable.KEY_BYTES, IntStream.range(0, table.length / KeyTable.KEY_BYTES));
    state = begin(Release.THIRD_LEVEL);
    state.execute(new Command.Remember(RestoredKeys.ofBare(bare, 1)), 2);
  }

  private static void assertRefused(String words, @Nullable Outcome outcome) {
    String message = assertInstanceOf(Outcome.Refused.class, outcome).message();
    assertTrue(message.startsWith(words), message);
  }

  private void assertOnlyNewKeysApply() {
    assertRefused(KeyDates.TOO_OLD + "whether", write(OLD));
    assertInstanceOf(Outcome.Duplicate.class, write(FUTURE));
    assertInstanceOf(Outcome.Committed.class, write(key("new" + random.nextLong(), NOW)));
    assertInstanceOf(Outcome.Committed.class, write("undated" + random.nextLong()));
  }

  @Test
  void aForgottenKeyIsRefusedAndOneFromTheFutureIsKept() {
    write(OLD);
    write(FUTURE);
    addOthers(UsedKeys.REMEMBERED_KEYS);
    restart();
    // While every key is still known, a long load's is not too old.
    assertNull(state.recall(key("slow", NOW - 10_000)));
    addOthers(ExpiredKeys.MOST);
    assertOnlyNewKeysApply();
    restart();
    assertOnlyNewKeysApply();
    restoreFrom(state.keysToSave(Long.MAX_VALUE));
    assertOnlyNewKeysApply();
  }

  /** A restore gives all keys, and then each store's once more. */
  @Test
  void aKeyThatHasFallenDueSinceTheBackupDoesNotPushOutTheOthers() {
    write(FUTURE);
    IntStream.range(0, UsedKeys.REMEMBERED_KEYS).forEach(key -> write("key-" + key));
    byte[] table = state.keysToSave(Long.MAX_VALUE);
    byte[] bare =
        KeyTable.select(
            table, KeyTable.KEY_BYTES, IntStream.range(0, table.length / KeyTable.KEY_BYTES));
    state = begin(Release.FOURTH_LEVEL);
    state.execute(new Command.Tick(), 2);
    state.stamp(0, NOW + 2 * YEAR);
    state.execute(new Command.Remember(RestoredKeys.ofBare(bare, 0)), 2);
    state.execute(new Command.Remember(RestoredKeys.ofBare(bare, 1)), 2);

    assertEquals(1, state.expiredKeysToSave(Long.MAX_VALUE).length / Long.BYTES);
    assertInstanceOf(Outcome.Duplicate.class, write("key-0"));
    assertRefused(KeyDates.TOO_OLD, write(FUTURE));
  }

  @Test
  void aChangeStreamThatIsReadTooLateForItsKeysStillCoversThem() {
    write(OLD);
    write(FUTURE);
    state.stamp(0, NOW);
    addOthers(UsedKeys.REMEMBERED_KEYS);
    restoreFrom(state.notes(state.catalog().timeline().name(), 0, 2).keys());
    assertOnlyNewKeysApply();
  }

  @Test
  void aBackupCoversTheYoungKeysThatItHasNoRoomFor() {
    write(OLD);
    write(FUTURE);
    IntStream.range(0, UsedKeys.REMEMBERED_KEYS).forEach(key -> write("key-" + key));
    restoreFrom(state.keysToSave(Long.MAX_VALUE));
    assertOnlyNewKeysApply();
  }

  @Test
  void manyKeysFromTheFutureStopOnlyOthersLikeThemUntilTheirTimeComes() {
    for (int key = 0; key < UsedKeys.MOST_EARLY_KEYS; key++) {
      write(key("future-" + key, NOW + YEAR));
    }
    addOthers(UsedKeys.REMEMBERED_KEYS);
    assertRefused(KeyDates.TOO_EARLY, write(FUTURE));
    assertInstanceOf(Outcome.Committed.class, write(key("new", NOW + 1000)));

    state.stamp(state.catalog().version(), NOW + YEAR);
    state.execute(new Command.Tick(), 2);
    assertRefused(KeyDates.TOO_OLD, write(key("future-0", NOW + YEAR)));
    assertInstanceOf(Outcome.Committed.class, write(key("later", NOW + 2 * YEAR)));
  }

  @Test
  void aKeyFromBeforeTheThirdLevelIsStillFound() {
    state = begin(Release.SECOND_LEVEL);
    write("old content");
    assertInstanceOf(Outcome.Duplicate.class, write(OLD));
    write(FUTURE);
    assertInstanceOf(Outcome.Duplicate.class, write("future content"));
    restoreFrom(state.keysToSave(Long.MAX_VALUE));
    assertInstanceOf(Outcome.Duplicate.class, write(OLD));
    assertInstanceOf(Outcome.Duplicate.class, write(FUTURE));
  }

  @Test
  void everyUsualSpellingOfAUuidIsTheSameKeyButAHashIsNone() {
    long now = 1_800_000_000_000L;
    String usual = "01a2f3c4-5b6d-7e8f-9a0b-1c2d3e4f5a6b";
    String bare = usual.replace("-", "");
    for (String spelling :
        List.of(
            usual,
            usual.toUpperCase(Locale.ROOT),
            "{" + usual + "}",
            "urn:uuid:" + usual,
            "<urn:uuid:" + usual + ">",
            bare,
            '"' + bare + '"')) {
      assertEquals(usual, KeyDates.normalized(spelling, now), spelling);
    }
    for (String other : List.of("f" + bare.substring(1), "00" + bare.substring(2), "order-1041")) {
      assertEquals(other, KeyDates.normalized(other, now));
    }
  }

  @Test
  void triesOnEitherSideOfLevelFourApplyOnceInEitherOrder() {
    BinaryOperator<String> spelt =
        (first, alias) -> KeyDates.withLateDate(first + "|" + alias + " content", NOW);
    assertInstanceOf(Outcome.Committed.class, write(spelt.apply("{early}", "early")));
    // As a gateway of the last release sends it.
    assertInstanceOf(Outcome.Duplicate.class, write("{early} content"));

    state.execute(
        new Command.Amend(
            new WriteId(state.catalog().version(), 2, 0),
            new Change.RaiseLevel(Release.FOURTH_LEVEL)),
        2);

    assertInstanceOf(Outcome.Duplicate.class, write(spelt.apply("early", "{early}")));
    assertInstanceOf(Outcome.Committed.class, write(spelt.apply("late", "{late}")));
    assertInstanceOf(Outcome.Duplicate.class, write(spelt.apply("{late}", "late")));
    assertInstanceOf(Outcome.Duplicate.class, write(key("late", NOW)));
    assertInstanceOf(Outcome.Committed.class, write(key("plain", NOW)));
    assertInstanceOf(Outcome.Duplicate.class, write(spelt.apply("{plain}", "plain")));
  }

  @Test
  void onlyAUuidOfVersion7HasADate() {
    assertEquals(1645557742000L, KeyDates.ofClientKey("017F22E2-79B0-7CC3-98C4-DC0C0C07398F"));
    assertEquals(1645557742000L, KeyDates.ofClientKey("\"017f22e2-79b0-7cc3-98c4-dc0c0c07398f\""));
    assertEquals(KeyDates.NONE, KeyDates.ofClientKey("017f22e2-79b0-4cc3-98c4-dc0c0c07398f"));
    assertEquals(KeyDates.NONE, KeyDates.ofCommitKey("key content|@5", Release.FOURTH_LEVEL));
  }
}
