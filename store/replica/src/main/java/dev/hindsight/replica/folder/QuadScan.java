package dev.hindsight.replica.folder;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.quads.ShardView;
import java.util.Arrays;
import java.util.List;

/** Reads the quads of some graphs of a view, one by one. For one thread at a time. */
public final class QuadScan {
  private static final int BATCH = 256;

  /** The subject, predicate, object and graph of the current quad. */
  public final Slice[] terms = {new Slice(), new Slice(), new Slice(), new Slice()};

  private final ShardView view;
  private final ShardView.Cursor cursor;
  private final int[][] ids = new int[4][BATCH];
  private final int[] current = new int[4];
  private int count = BATCH;
  private int next = BATCH;

  public QuadScan(ShardView view, List<Term> graphs) {
    this.view = view;
    cursor = seek(view, graphs);
  }

  /** The graphs may include {@link ShardChange#EVERY_GRAPH}. */
  public static ShardView.Cursor seek(ShardView view, List<Term> graphs) {
    int[] wanted = graphs.contains(ShardChange.EVERY_GRAPH) ? null : view.findAll(graphs);
    ShardView.Cursor quads = view.cursor();
    quads.seekQuads(ShardView.ANY, ShardView.ANY, ShardView.ANY, wanted);
    return quads;
  }

  /** Passes over a quad without reading its terms, and says whether there was one. */
  public boolean skip() {
    if (next == BATCH) {
      count = cursor.next(ids[0], ids[1], ids[2], ids[3], 0, BATCH);
      next = 0;
    }
    if (next == count) {
      return false;
    }
    next++;
    return true;
  }

  public boolean advance() {
    if (!skip()) {
      return false;
    }
    for (int place = 0; place < terms.length; place++) {
      if (current[place] != ids[place][next - 1]) {
        current[place] = ids[place][next - 1];
        view.read(current[place], terms[place]);
      }
    }
    return true;
  }

  /** Gives up the buffers that long terms have left it with. */
  public void shrink() {
    Arrays.setAll(terms, _ -> new Slice());
    Arrays.fill(current, ShardView.ANY);
  }

  public Quad quad() {
    return new Quad(terms[0].toTerm(), terms[1].toTerm(), terms[2].toTerm(), terms[3].toTerm());
  }

  public int bytes() {
    return terms[0].length() + terms[1].length() + terms[2].length() + terms[3].length();
  }
}
