package dev.hindsight.copy;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.compact.CompactStore;
import dev.hindsight.compact.Part;
import dev.hindsight.compact.memory.Workers;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardView;
import dev.hindsight.storage.SegmentBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class RewriteThrottleTest {
  /** Terms are packed 2 MiB at a time, and read a quarter of a MiB ahead. */
  private static final long STEP_BYTES = 9 << 18;

  private static class FullRoom implements CopyMemoryPool {
    int looks;

    @Override
    public long usedBytes() {
      looks++;
      return 2 * limitBytes();
    }

    @Override
    public long limitBytes() {
      return 1000;
    }

    @Override
    public Sizes sizes() {
      return new Sizes();
    }

    @Override
    public void makeFor(Copy copy, long bytes) {}

    @Override
    public boolean isServedByAnother(Copy copy, int store) {
      return false;
    }

    @Override
    public void ranOutFor(CopyScope scope) {}
  }

  /** One patch takes several jobs, and waits for them all. */
  @Test
  void onlyTheFirstJobWaitsForAStalledReader() {
    FullRoom room = new FullRoom();
    try (CompactStore tables = CompactStore.build(List.of(), Workers.CALLER)) {
      try (ShardView _ = tables.view(0, -1L)) {
        assertFalse(new RewriteThrottle(tables, room).awaitRoom());
        room.looks = 0;

        assertFalse(new RewriteThrottle(tables, room).awaitRoom());
        assertEquals(1, room.looks);
      }
      assertTrue(new RewriteThrottle(tables, room).awaitRoom());
    }
  }

  @Test
  void aLoadOfFewLongTermsIsStoppedWithinAStep(@TempDir Path folder) throws IOException {
    long limit = 2 << 20;
    long most = mostBytesOfALoad(limit, folder);
    assertTrue(most < limit * 11 / 10 + STEP_BYTES, most + " bytes");
  }

  @Test
  @ExpectedToFail(
      value = "A load asks for room after each step, and a step can exceed a small copy's slack",
      withExceptions = AssertionError.class)
  void aLoadThatDoesNotFitIsStoppedWithinATenth(@TempDir Path folder) throws IOException {
    long limit = 2 << 20;
    long most = mostBytesOfALoad(limit, folder);
    assertTrue(most <= limit * 11 / 10, most + " bytes");
  }

  /** The most that an empty copy takes when a load of 12 MB asks for room. */
  private static long mostBytesOfALoad(long limit, Path folder) throws IOException {
    Random random = new Random(1);
    Term name = Term.iri("urn:x");
    byte[] noise = new byte[12_000];
    List<Part> parts = new ArrayList<>();
    try (SegmentBuilder builder = new SegmentBuilder(folder, 64 << 20);
        CompactStore tables = CompactStore.build(List.of(), Workers.CALLER)) {
      for (int count = 0; count < 1_000; count++) {
        random.nextBytes(noise);
        builder.add(
            new Quad(name, name, Term.string(Base64.getEncoder().encodeToString(noise)), name));
      }
      for (Path file : builder.finish().files()) {
        parts.add(new Part(0, SegmentBuilder.read(file), false));
      }
      LongAccumulator most = new LongAccumulator(Math::max, 0);
      CopyMemoryPool pool =
          new FullRoom() {
            @Override
            public long usedBytes() {
              most.accumulate(tables.bytes());
              return tables.bytes();
            }

            @Override
            public long limitBytes() {
              return limit;
            }
          };
      Workers workers = new Workers(1, new RewriteThrottle(tables, pool)::requireRoom);
      assertThrows(NoRoom.class, () -> tables.stage(parts, workers));
      return most.get();
    } finally {
      parts.forEach(part -> part.quads().close());
    }
  }
}
