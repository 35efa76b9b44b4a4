package dev.hindsight.query.cache;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Region;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriteClockTest {
  private static final int ONE_BUCKET = 64;

  @ParameterizedTest
  @ValueSource(ints = {ONE_BUCKET, 1024, 1 << 20})
  void noWriteIsOverlookedHoweverFullTheClockIs(int bytes) {
    Random random = new Random(bytes);
    WriteClock clock = clock(bytes);
    // Neighbours in this list share a bucket and a tag.
    long[] regions = new long[400];
    for (int i = 0; i < regions.length; i++) {
      regions[i] = i % 2 == 0 ? random.nextLong() : regions[i - 1] ^ 1;
    }
    Map<Long, Long> written = new HashMap<>();
    int vouched = 0;
    for (long version = 1; version < 20_000; version++) {
      for (int left = random.nextInt(4); left > 0; left--) {
        long region = regions[random.nextInt(regions.length)];
        clock.touch(region, version);
        written.put(region, version);
      }
      long region = regions[random.nextInt(regions.length)];
      long last = written.getOrDefault(region, 0L);
      assertFalse(clock.untouchedSince(new long[] {region}, last - 1));
      vouched += clock.untouchedSince(new long[] {region}, version - 2) ? 1 : 0;
    }
    assertTrue(vouched > 15_000, "vouched: " + vouched);
  }

  @Test
  void aWriteIsNotOverlookedWhileItIsPushedOut() {
    WriteClock clock = clock(ONE_BUCKET);
    AtomicLong published = new AtomicLong();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              for (long version = 1; version <= 5_000_000; version++) {
                clock.touch(region(version), version);
                published.set(version);
              }
            });
    while (!writer.isDone()) {
      long version = published.get() - 6;
      assertFalse(clock.untouchedSince(new long[] {region(version)}, version - 1));
    }
  }

  @Test
  void writesElsewhereLeaveAnswersOfHundredsOfRegionsStanding() {
    Random random = new Random(1);
    WriteClock clock = clock(16 << 20);
    for (long version = 1; version <= 160_000; version++) {
      clock.touch(region(version), version);
    }
    long standing =
        IntStream.range(0, 100)
            .filter(_ -> clock.untouchedSince(random.longs(300).toArray(), 0))
            .count();
    assertTrue(standing >= 98, "standing: " + standing);
  }

  private static WriteClock clock(int bytes) {
    WriteClock clock = new WriteClock(bytes);
    clock.touchAll(0);
    return clock;
  }

  private static long region(long subject) {
    return new Region(1, subject, Region.ANY, Region.ANY).digest();
  }
}
