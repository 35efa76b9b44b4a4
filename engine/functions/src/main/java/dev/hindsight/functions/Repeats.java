package dev.hindsight.functions;

/**
 * Counts how often a batch has each id in each group, so that a value is read and parsed about
 * once. Pairs that share a place in its small table are passed on in several parts.
 */
final class Repeats {
  private static final int PLACES = 2048;
  private static final int PASSED_PER_CHECKPOINT = 64;

  interface Sink {
    void accept(int group, int id, int times);
  }

  private final int[] ids = new int[PLACES];
  private final int[] groups = new int[PLACES];
  private final int[] counts = new int[PLACES];
  private int passed;

  void count(Scope scope, int[] column, int[] groupOfRow, Sink sink) {
    for (int row = 0; row < groupOfRow.length; row++) {
      // Ids lie close together, so those of one group seldom collide.
      int place = (column[row] + groupOfRow[row] * 0x9E3779B1) & (PLACES - 1);
      if (ids[place] != column[row] || groups[place] != groupOfRow[row]) {
        pass(scope, place, sink);
        ids[place] = column[row];
        groups[place] = groupOfRow[row];
      }
      counts[place]++;
    }
    for (int place = 0; place < PLACES; place++) {
      pass(scope, place, sink);
    }
  }

  private void pass(Scope scope, int place, Sink sink) {
    if (counts[place] > 0) {
      sink.accept(groups[place], ids[place], counts[place]);
      counts[place] = 0;
      if (++passed % PASSED_PER_CHECKPOINT == 0) {
        scope.checkpoint();
      }
    }
  }
}
