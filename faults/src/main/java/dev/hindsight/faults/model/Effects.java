package dev.hindsight.faults.model;

import dev.hindsight.faults.history.Change;
import dev.hindsight.faults.history.Change.Range;
import dev.hindsight.faults.history.Digest;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.View.Shape;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What one write adds to the answer of each query. */
public final class Effects {
  private final Map<View, Digest> views = new HashMap<>();

  private Effects() {}

  /**
   * Works out a write's effects.
   *
   * @param seen the values of {@link #cellsRead}, as the write's receipt gives them
   */
  public static Map<View, Digest> of(Change change, List<Long> seen) {
    Effects effects = new Effects();
    switch (change) {
      case Change.Setup _ -> {
        for (int cell = 0; cell < Entries.FIRST_GROUP; cell++) {
          effects.add(View.BALANCES, Digest.ofNumber(1));
          effects.credit(cell, Entries.OPENING_BALANCE);
        }
      }
      case Change.LoadFixtures _ -> {
        for (int key = 0; key < Forks.KEYS; key++) {
          effects.add(new View(Shape.FORK, key), Digest.ofNumber(Forks.sharedEnds(key)));
          effects.add(new View(Shape.RARE_FORK, key), Digest.ofNumber(Forks.sharedEnds(key)));
        }
        for (int item = 0; item < Tags.ITEMS; item++) {
          effects.add(Tags.viewOf(item), Digest.ofNumber(Tags.AT_FIRST));
        }
      }
      case Change.LoadRoll(int part) -> effects.add(View.ROLL, Roll.rows(part));
      case Change.Retag(int gaining, _) -> effects.add(Tags.viewOf(gaining), Digest.ofNumber(1));
      case Change.Swap(Range added, Range removed) -> {
        effects.entries(added, 1);
        effects.entries(removed, -1);
      }
      case Change.Load(Range added) -> effects.entries(added, 1);
      case Change.Unload(Range removed) -> effects.entries(removed, -1);
      case Change.Transfer(int from, int to, int amount) -> {
        if (!seen.isEmpty() && seen.getFirst() >= amount) {
          effects.credit(from, -amount);
          effects.credit(to, amount);
        }
      }
      case Change.Pair(int set, long number) ->
          effects.row(new View(Shape.PAIRS, set), "pair/" + number + "," + number, 1);
      case Change.Increment(int counter) -> effects.credit(counter, 1);
      case Change.Enlist(int group) -> effects.add(new View(Shape.CELL, group), Digest.ofNumber(1));
      case Change.Audit _ -> {}
      case Change.Graph(_, int graph, Change.Contents before, Change.Contents after) -> {
        Digest difference = Graphs.rows(after).minus(Graphs.rows(before));
        effects.add(new View(Shape.GRAPH, graph), difference);
        effects.add(new View(Shape.GRAPH_GET, graph), difference);
      }
    }
    return effects.views;
  }

  /** The cells whose values a conditional update copies into its receipt. */
  public static List<Integer> cellsRead(Change change) {
    return switch (change) {
      case Change.Transfer(int from, int to, _) -> List.of(from, to);
      case Change.Audit(int first, int second) -> List.of(first, second);
      case Change.Increment(int counter) -> List.of(counter);
      case Change.Enlist(int group) -> List.of(group);
      case Change.Setup _,
          Change.LoadFixtures _,
          Change.LoadRoll _,
          Change.Retag _,
          Change.Pair _,
          Change.Swap _,
          Change.Load _,
          Change.Graph _,
          Change.Unload _ ->
          List.of();
    };
  }

  /** What one row of CSV, with the run's prefix taken out of it, adds to an answer's digest. */
  public static Digest ofRow(View view, String row) {
    return switch (view.shape()) {
      case JOIN, PARTS, ENTRY, SCAN, ROLL, PAIRS, NOTHING -> Digest.ofRow(row);
      case COUNT, COUNT_EXISTS, CELL, FORK, RARE_FORK, TAGS -> Digest.ofNumber(Long.parseLong(row));
      case GRAPH, GRAPH_GET -> Graphs.ofRow(row);
      case BALANCES -> {
        int comma = row.indexOf(',');
        long value = Long.parseLong(row.substring(comma + 1));
        yield Digest.ofNumber(1).plus(weight(row.substring(0, comma)).times(value));
      }
    };
  }

  /** A balance's hash is linear in its value, so that transfers commute. */
  private static Digest weight(String cell) {
    return new Digest(0, Digest.ofRow(cell).hash() | 1);
  }

  private void credit(int cell, long amount) {
    add(new View(Shape.CELL, cell), Digest.ofNumber(amount));
    add(View.BALANCES, weight("cell/" + cell).times(amount));
  }

  private void entries(Range range, int sign) {
    for (long entry = range.first(); entry < range.first() + range.count(); entry++) {
      String name = "entry/" + entry;
      long topic = Entries.topic(entry);
      long source = Entries.source(entry);
      String note = Entries.note(entry);
      row(new View(Shape.JOIN, topic), name + "," + Entries.label(source), sign);
      row(new View(Shape.PARTS, topic), name + ",source/" + source + "," + note.length(), sign);
      row(View.SCAN, name + "," + note, sign);
      add(new View(Shape.COUNT, source), Digest.ofNumber(sign));
      add(new View(Shape.COUNT_EXISTS, source), Digest.ofNumber(sign));
      if (entry == range.first()) {
        View lookup = new View(Shape.ENTRY, entry);
        row(lookup, "about,topic/" + topic, sign);
        row(lookup, "cites,source/" + source, sign);
        row(lookup, "note," + note, sign);
      }
    }
  }

  private void row(View view, String row, int sign) {
    add(view, Digest.ofRow(row).times(sign));
  }

  private void add(View view, Digest change) {
    views.merge(view, change, Digest::plus);
  }
}
