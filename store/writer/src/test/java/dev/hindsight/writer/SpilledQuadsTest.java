package dev.hindsight.writer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.storage.SegmentBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpilledQuadsTest {
  @TempDir Path folder;

  @Test
  void everyFlippedBitAndEveryCutFailsTheLoad() throws IOException {
    Path file = folder.resolve("run");
    SpilledQuads run = new SpilledQuads(file, new Semaphore(0));
    SpilledQuads.Block block = new SpilledQuads.Block();
    for (String name : new String[] {"first", "second"}) {
      Slice term = new Slice().set(Term.iri("urn:" + name));
      block.add(term, term, term, term);
      run.append(block);
    }
    byte[] whole = Files.readAllBytes(file);

    for (int bit = 0; bit < Byte.SIZE * whole.length; bit++) {
      byte[] flipped = whole.clone();
      flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(file, flipped);
      assertThrows(IOException.class, () -> run.drainTo(builder()));
    }
    for (int length = 0; length < whole.length; length++) {
      Files.write(file, Arrays.copyOf(whole, length));
      assertThrows(IOException.class, () -> run.drainTo(builder()));
    }

    Files.write(file, whole);
    SegmentBuilder builder = builder();
    run.drainTo(builder);
    assertEquals(1, builder.finish().files().size());
  }

  @Test
  void blocksStayInTheHeapWhileThereIsRoomAndGiveItBack() throws IOException {
    Semaphore room = new Semaphore(60);
    SpilledQuads built = runOf("built", room, 3);
    assertTrue(room.availablePermits() < 60);
    SegmentBuilder builder = builder();
    built.drainTo(builder);
    assertEquals(3, builder.finish().statistics().quads());
    assertEquals(60, room.availablePermits());

    SpilledQuads abandoned = runOf("abandoned", room, 1);
    assertFalse(Files.exists(folder.resolve("abandoned")));
    abandoned.release();
    assertEquals(60, room.availablePermits());
    assertThrows(IOException.class, () -> abandoned.drainTo(builder()));
  }

  private SpilledQuads runOf(String name, Semaphore room, int blocks) throws IOException {
    SpilledQuads run = new SpilledQuads(folder.resolve(name), room);
    SpilledQuads.Block block = new SpilledQuads.Block();
    for (int number = 0; number < blocks; number++) {
      Slice term = new Slice().set(Term.iri("urn:" + number));
      block.add(term, term, term, term);
      run.append(block);
    }
    return run;
  }

  private SegmentBuilder builder() {
    return new SegmentBuilder(folder, 1 << 20);
  }
}
