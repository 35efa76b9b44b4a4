package dev.hindsight.compact;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardView;
import java.util.ArrayList;
import java.util.List;

/** Reads a view in terms. */
record Reads(ShardView view) {
  int id(Term term) {
    return term == null ? ShardView.ANY : view.find(term.bytes(), 0, term.bytes().length);
  }

  Term term(int id) {
    Slice slice = new Slice();
    view.read(id, slice);
    return slice.toTerm();
  }

  /** The rest of a cursor's matches, so many at a time. Triples have their subject for a graph. */
  List<Quad> rest(ShardView.Cursor cursor, boolean quads, int atATime) {
    List<Quad> found = new ArrayList<>();
    int[][] columns = new int[4][atATime + 1];
    for (int count = atATime; count == atATime; ) {
      count =
          cursor.next(
              columns[0], columns[1], columns[2], quads ? columns[3] : null, 1, atATime + 1);
      for (int row = 1; row <= count; row++) {
        found.add(
            new Quad(
                term(columns[0][row]),
                term(columns[1][row]),
                term(columns[2][row]),
                term(columns[quads ? 3 : 0][row])));
      }
    }
    return found;
  }

  List<Quad> all() {
    ShardView.Cursor cursor = view.cursor();
    cursor.seekQuads(ShardView.ANY, ShardView.ANY, ShardView.ANY, null);
    return rest(cursor, true, 1000);
  }
}
