package dev.hindsight.operators;

import dev.hindsight.quads.ShardView;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Joins rows inside an EXISTS to long lists of matches. A list is read once for all rows that share
 * it, in growing pieces, and only while one of them is {@linkplain FirstMatches open}.
 */
final class LongLists {
  private static final int OPEN_AT_A_TIME = 256;
  private static final int LONGEST_PIECES = 1 << 18;

  private record Reading(ShardView.Cursor cursor, Batch rows) {}

  private final ShardRun run;
  private final MatchOperator pattern;
  private final FirstMatches exists;
  private final Sink sink;
  private final int[] places;
  private final int[] slots;

  /** The pattern repeats no variable. */
  LongLists(ShardRun run, MatchOperator pattern, FirstMatches exists, Sink sink) {
    this.run = run;
    this.pattern = pattern;
    this.exists = exists;
    this.sink = sink;
    places =
        IntStream.range(0, MatchOperator.PLACES)
            .filter(place -> pattern.slot(place) != MatchOperator.NO_SLOT)
            .toArray();
    slots = IntStream.of(places).map(pattern::slot).toArray();
  }

  /** Each variable of the pattern is bound in all of the rows, or in none. */
  boolean join(Batch input) {
    run.took(Shortcut.FIRST_MATCHES);
    int[] ids = pattern.constants(run);
    List<Reading> lists = new ArrayList<>();
    for (Batch rows : input.partition(slots)) {
      // Not in the order of objects, where a comparison might find its first match only late.
      ShardView.Cursor cursor = pattern.searching(run, run.cursor());
      pattern.takeKeys(rows, 0, ids);
      if (run.seek(cursor, ids, pattern.isNamed())) {
        lists.add(new Reading(cursor, rows));
      }
      if (lists.size() == OPEN_AT_A_TIME && !drain(lists)) {
        return false;
      }
    }
    return drain(lists);
  }

  private boolean drain(List<Reading> lists) {
    for (long share = FirstMatches.PARTNERS_AT_HAND;
        ;
        share = Math.min(LONGEST_PIECES, share * FirstMatches.GROWTH)) {
      lists.replaceAll(
          list -> new Reading(list.cursor, list.rows.where(row -> exists.isOpen(list.rows, row))));
      lists.removeIf(list -> list.rows.size() == 0);
      if (lists.isEmpty()) {
        return true;
      }
      Batch rows = Buffer.concatenate(lists.stream().map(Reading::rows).toList());
      int each = Math.clamp(LONGEST_PIECES / rows.size(), 1, (int) share);
      JoinTable pieces = new JoinTable(slots);
      lists.removeIf(list -> !read(list.cursor, each * list.rows.size(), pieces));
      if (!pieces.join(run, rows, sink)) {
        return false;
      }
    }
  }

  /** Returns false once the list has ended. */
  private boolean read(ShardView.Cursor cursor, int wanted, JoinTable into) {
    int[][] found = new int[MatchOperator.PLACES][];
    int[][] columns = new int[places.length][wanted];
    for (int i = 0; i < places.length; i++) {
      found[places[i]] = columns[i];
    }
    int count = cursor.next(found[0], found[1], found[2], found[3], 0, wanted);
    run.scanned(count);
    int[][] bySlot = new int[IntStream.of(slots).max().orElse(-1) + 1][];
    for (int i = 0; i < slots.length; i++) {
      bySlot[slots[i]] = columns[i];
    }
    Batch kept = pattern.passing(run, new Batch(bySlot, count));
    if (kept.size() > 0) {
      into.addAll(kept.columns(slots), kept.size());
    }
    run.checkRoomFor(JoinTable.bytes(slots.length, into.size()));
    return count == wanted;
  }
}
