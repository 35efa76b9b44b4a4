package dev.hindsight.storage;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import dev.hindsight.quads.ShardChange;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Reads what {@link ShardChange#encode} wrote in place, since its quads would take several times
 * the room as objects. It can be read once, and the slices are valid during a call only.
 */
public final class EncodedChange {
  private final byte[] bytes;
  private final Decoder in;
  private final MemoryAccount.Holding memory;

  /** Where each distinct term begins. */
  private int[] starts = new int[16];

  private int termCount;

  /**
   * @param memory is charged for the index of its terms
   */
  public EncodedChange(byte[] bytes, MemoryAccount.Holding memory) {
    this.bytes = bytes;
    this.memory = memory;
    in = new Decoder(bytes);
  }

  /** Gives the subject, predicate, object and graph of each quad that it inserts, or deletes. */
  public void forEachQuad(boolean inserted, Consumer<Slice[]> visitor) {
    readRows(1, _ -> {});
    if (inserted) {
      readRows(4, _ -> {});
    }
    readRows(4, visitor);
  }

  private void readRows(int width, Consumer<Slice[]> visitor) {
    Slice[] terms = new Slice[width];
    Arrays.setAll(terms, _ -> new Slice());
    for (int left = in.count(); left > 0; left--) {
      for (Slice term : terms) {
        readTerm(term);
      }
      visitor.accept(terms);
    }
  }

  private void readTerm(Slice into) {
    int number = in.below(termCount + 1);
    if (number > 0) {
      int start = starts[number - 1];
      new Decoder(bytes, start, bytes.length - start).slice(into);
      return;
    }
    if (termCount == starts.length) {
      memory.resize(2L * Integer.BYTES * termCount);
      starts = Arrays.copyOf(starts, 2 * termCount);
    }
    starts[termCount++] = bytes.length - in.remaining();
    in.termSlice(into);
  }
}
