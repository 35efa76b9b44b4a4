package dev.hindsight.ledger.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Change;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FeedTest {
  private static final long MINUTE = TimeUnit.MINUTES.toNanos(1);

  private final AtomicLong clock = new AtomicLong();

  private static Change change(long version) {
    return new Change.Setting("key", "the value of version " + version);
  }

  private static List<Change> changes(long after, long through) {
    return LongStream.rangeClosed(after + 1, through).mapToObj(FeedTest::change).toList();
  }

  private static void execute(Feed feed, long after, long through) {
    LongStream.rangeClosed(after + 1, through).forEach(each -> feed.executed(each, change(each)));
    feed.seal();
  }

  @Test
  void aBlockIsCompressedOnceAndPassedOnAsItIs() {
    Feed leader = Feed.forReplay();
    execute(leader, 0, 500);
    Feed follower = Feed.forReplay();
    follower.learn(leader.after(0));
    execute(follower, 0, 500);

    Block block = follower.after(0).blocks().getFirst();
    assertSame(leader.after(0).blocks().getFirst(), block);
    assertTrue(block.bytes().length < block.plainBytes() / 4);
    assertEquals(changes(123, 500), follower.after(123).after(123));
  }

  @Test
  void blocksThatMembersCutDifferentlyGiveEachChangeOnce() {
    Feed feed = Feed.forReplay();
    execute(feed, 0, 5);
    feed.learn(new CommitBatch(9, List.of(Block.of(2, changes(2, 7)), Block.of(7, changes(7, 9)))));
    feed.learn(new CommitBatch(20, List.of(Block.of(10, changes(10, 20)))));

    assertEquals(20, feed.known());
    for (long version = 0; version <= 9; version++) {
      assertEquals(changes(version, 9), feed.after(version).after(version));
    }
  }

  @Test
  void aVersionWithNoChangeEndsWhatCanBeReplayed() {
    Feed feed = Feed.forReplay();
    feed.executed(1, change(1));
    feed.skipTo(1);
    feed.executed(2, change(2));
    feed.seal();
    assertEquals(1, feed.after(0).blocks().size());

    feed.executed(3, change(3));
    feed.skipTo(4);
    execute(feed, 4, 6);
    assertTrue(feed.hasLost(3));
    assertEquals(changes(4, 6), feed.after(4).after(4));
  }

  @Test
  void aBlockGoesOnlyOncePastBothTheCountAndTheAge() {
    Feed feed = new Feed(MINUTE, Long.MAX_VALUE, clock::get);
    execute(feed, 0, 10);
    execute(feed, 10, 20);
    clock.set(MINUTE - 1);
    execute(feed, 20, 10 + Feed.LEAST_CHANGES);
    assertFalse(feed.hasLost(0));

    clock.set(10 * MINUTE);
    execute(feed, 10 + Feed.LEAST_CHANGES, 11 + Feed.LEAST_CHANGES);
    assertTrue(feed.hasLost(9));
    assertFalse(feed.hasLost(10));
  }

  @Test
  void youngBlocksGoToMakeRoom() {
    Feed feed = new Feed(MINUTE, 10_000, clock::get);
    LongStream.range(0, 1_000).forEach(version -> execute(feed, version, version + 1));

    assertTrue(feed.hasLost(900));
    assertFalse(feed.hasLost(990));
  }
}
