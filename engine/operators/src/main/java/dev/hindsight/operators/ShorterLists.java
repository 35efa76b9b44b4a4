package dev.hindsight.operators;

import dev.hindsight.quads.ShardView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * Intersects the lists of a cycle from the short side. A row whose list is long goes first to a
 * {@linkplain JoinStep#rivals rival} pattern that has a much shorter one for it, and the long list
 * is then only probed. So no row costs much more than its shortest list.
 */
final class ShorterLists {
  /** How many times as long a list must be to be worth avoiding. */
  static final int MARGIN = 2;

  private record Rival(int member, MatchOperator pattern, int[] ids, IntStream.Builder rows) {}

  private final ShardRun run;
  private final ConjunctionMembers members;
  private final JoinStep step;
  private final Batch rows;
  private final ShardView.Cursor cursor;
  private final List<Rival> rivals = new ArrayList<>();

  ShorterLists(ShardRun run, ConjunctionMembers members, JoinStep step, Batch rows) {
    this.run = run;
    this.members = members;
    this.step = step;
    this.rows = rows;
    cursor = run.briefCursor();
    for (long rest = step.rivals(); rest != 0; rest &= rest - 1) {
      int member = Long.numberOfTrailingZeros(rest);
      MatchOperator pattern = (MatchOperator) members.operators[member];
      rivals.add(new Rival(member, pattern, pattern.constants(run), IntStream.builder()));
    }
  }

  /** Takes a row with so many matches, if a rival has far fewer. */
  boolean takes(int row, long matches) {
    Rival best = null;
    long fewest = matches / MARGIN;
    for (Rival rival : rivals) {
      rival.pattern.takeKeys(rows, row, rival.ids);
      long own = run.peek(cursor, rival.ids, rival.pattern.isNamed()) ? cursor.estimate() : 0;
      if (own < fewest) {
        best = rival;
        fewest = own;
      }
    }
    if (best != null) {
      best.rows.add(row);
      run.took(Shortcut.SHORTER_LIST);
      run.count(step.counter(), -1, 0);
    }
    return best != null;
  }

  /** Sends the rows that it took on their ways, until one returns false. */
  boolean send(BiPredicate<JoinStep, Batch> way) {
    for (Rival rival : rivals) {
      int[] own = rival.rows.build().toArray();
      if (own.length > 0
          && !way.test(step.startingWith(rival.member, members), rows.select(own, own.length))) {
        return false;
      }
    }
    return true;
  }
}
