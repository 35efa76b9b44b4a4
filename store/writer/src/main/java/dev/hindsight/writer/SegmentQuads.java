package dev.hindsight.writer;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardView;
import dev.hindsight.storage.FrozenSegments;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Reads a finished segment back, quad by quad. */
public final class SegmentQuads {
  private static final int BATCH = 1024;

  private SegmentQuads() {}

  /** It blocks. */
  public static void read(Path file, Consumer<Quad> quads) throws IOException {
    try (ShardView view = FrozenSegments.ofFile(file)) {
      read(view, quads);
    }
  }

  private static void read(ShardView view, Consumer<Quad> quads) {
    Slice slice = new Slice();
    IntFunction<Term> term =
        id -> {
          view.read(id, slice);
          return slice.toTerm();
        };
    int[][] ids = new int[4][BATCH];
    ShardView.Cursor cursor = view.cursor();
    cursor.seekQuads(ShardView.ANY, ShardView.ANY, ShardView.ANY, null);
    for (int count = BATCH; count == BATCH; ) {
      count = cursor.next(ids[0], ids[1], ids[2], ids[3], 0, BATCH);
      for (int row = 0; row < count; row++) {
        quads.accept(
            new Quad(
                term.apply(ids[0][row]),
                term.apply(ids[1][row]),
                term.apply(ids[2][row]),
                term.apply(ids[3][row])));
      }
    }
  }
}
