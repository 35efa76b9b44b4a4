package dev.hindsight.ledger.state;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.KeyDates;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Writes;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ExpiredKeysTest {
  static Outcome write(LedgerState state, int key) {
    long version = state.catalog().version();
    CommitRecord record = CommitRecord.builder().build(new WriteId(version, 1, version));
    return state.execute(
        new Command.Commit(record, Writes.LAYOUT.epoch(), List.of(), null, "key-" + key), 2);
  }

  /** Gives a snapshot's state, in which key 0 has just expired. */
  private static LedgerState afterManyWrites(int level) {
    LedgerState state = new LedgerState(Writes.LAYOUT);
    state.execute(new Command.Begin(1, level, null), 1);
    for (int key = 0; key <= UsedKeys.REMEMBERED_KEYS; key++) {
      write(state, key);
    }
    for (int tick = 0; tick <= UsedKeys.KEY_TICKS; tick++) {
      state.execute(new Command.Tick(), 2);
    }
    Encoder snapshot = new Encoder();
    state.encode(snapshot);
    return LedgerState.decode(new Decoder(snapshot.toBytes()));
  }

  @Test
  void aRepeatWhoseKeyHasExpiredIsRefusedAsTooOld() {
    LedgerState state = afterManyWrites(Release.SECOND_LEVEL);

    assertInstanceOf(Outcome.Duplicate.class, write(state, 1));
    assertInstanceOf(Outcome.Committed.class, write(state, -1));
    assertTrue(
        assertInstanceOf(Outcome.Refused.class, write(state, 0)).message().contains("too old"));
  }

  @Test
  void besideMembersOfTheFirstLevelItIsForgottenAsTheyForgetIt() {
    assertNull(afterManyWrites(Release.FIRST_LEVEL).recall("key-0"));
  }

  @Test
  @ExpectedToFail("Bounded memory cannot tell every key that was ever used from a new one")
  void noKeyIsEverForgotten() {
    ExpiredKeys keys = new ExpiredKeys();
    keys.add(0, KeyDates.NONE);
    new SplittableRandom(1).longs(ExpiredKeys.MOST).forEach(hash -> keys.add(hash, KeyDates.NONE));

    assertTrue(keys.contains(0));
  }
}
