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

  private final Homes homes;

  private Effects(Homes homes) {
    this.homes = homes;
  }

  /**
   * Works out a write's effects.
   *
   * @param seen the values of {@link #cellsRead}, as the write's receipt gives them
   */
  public static Map<View, Digest> of(Change change, List<Long> seen, Homes homes) {
    Effects effects = new Effects(homes);
    switch (change) {
      case Change.Setup _ -> {
        for (int cell = 0; cell < Entries.FIRST_GROUP; cell++) {
          effects.add(View.BALANCES, Digest.ofNumber(1));
          effects.credit(cell, Entries.OPENING_BALANCE);
        }
      }
      case Change.LoadFixtures _ -> {
        for (int key = 0; key < Forks.WIDE.keys(); key++) {
          effects.add(new View(Shape.FORK, key), Digest.ofNumber(Forks.WIDE.sharedEnds(key)));
          effects.add(new View(Shape.RARE_FORK, key), Digest.ofNumber(Forks.WIDE.sharedEnds(key)));
        }
        for (int item = 0; item < Tags.ITEMS; item++) {
          effects.add(Tags.viewOf(item), Digest.ofNumber(Tags.AT_FIRST));
        }
        for (int number = 0; number < Cases.COUNT; number++) {
          effects.add(Cases.viewOf(number), Digest.ofNumber(1));
        }
      }
      case Change.LoadNarrowForks _ -> {
        for (int key = 0; key < Forks.NARROW.keys(); key++) {
          effects.add(
              new View(Shape.NARROW_FORK, key), Digest.ofNumber(Forks.NARROW.sharedEnds(key)));
        }
      }
      case Change.LoadWeb _ ->
          homes.hiddenMasks().stream()
              .filter(hidden -> homes.shows(hidden, Web.HOME))
              .forEach(hidden -> Web.ownEffects(homes, hidden, effects::add));
      case Change.Classify(long kind) -> Ontology.effectsOf(kind, homes, effects::add);
      case Change.LoadRoll(int part) -> effects.add(View.ROLL, Roll.rows(part));
      case Change.Retag(int gaining, _) -> {
        effects.add(Tags.viewOf(gaining), Digest.ofNumber(1));
        effects.add(Cases.viewOf(gaining), Digest.ofNumber(1));
      }
      case Change.Swap(Range added, Range removed) -> {
        effects.entries(added, 1);
        effects.entries(removed, -1);
      }
      case Change.Patch(Range added, Range removed) -> {
        return of(new Change.Swap(added, removed), seen, homes);
      }
      case Change.Load(Range added) -> effects.entries(added, 1);
      case Change.Unload(Range removed) -> effects.entries(removed, -1);
      case Change.Transfer(int from, int to, int amount) -> {
        if (!seen.isEmpty() && seen.getFirst() >= amount) {
          effects.credit(from, -amount);
          effects.credit(to, amount);
        }
      }
      case Change.Ballast(long added, long removed, int length) -> {
        effects.row(View.BALLAST, Ballast.row(added, length), 1);
        effects.row(View.BALLAST, Ballast.row(removed, length), removed == 0 ? 0 : -1);
      }
      case Change.Increment(int counter) -> effects.credit(counter, 1);
      case Change.Enlist(int group) -> effects.add(new View(Shape.CELL, group), Digest.ofNumber(1));
      case Change.Restock(_, Range before, Range after, _) ->
          effects.add(View.STOCK, Stock.rows(after).minus(Stock.rows(before)));
      case Change.Memo(long number, _) ->
          effects.row(new View(Shape.MEMO, number), "memo/" + number, 1);
      case Change.Audit _, Change.Nothing _, Change.WriteAxioms _ -> {}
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
          Change.LoadNarrowForks _,
          Change.LoadWeb _,
          Change.LoadRoll _,
          Change.WriteAxioms _,
          Change.Classify _,
          Change.Retag _,
          Change.Ballast _,
          Change.Memo _,
          Change.Nothing _,
          Change.Restock _,
          Change.Swap _,
          Change.Patch _,
          Change.Load _,
          Change.Graph _,
          Change.Unload _ ->
          List.of();
    };
  }

  /** What one row of CSV, with the run's prefix taken out of it, adds to an answer's digest. */
  public static Digest ofRow(View view, String row) {
    return switch (view.shape()) {
      case JOIN,
          PARTS,
          ENTRY,
          SCAN,
          ROLL,
          HOMES,
          REACH,
          BALLAST,
          STOCK,
          NOTHING,
          MEMO,
          SEARCH,
          MEMBERS,
          CONCERNED,
          FED,
          CONNECTIONS,
          RANKING ->
          Digest.ofRow(row);
      case COUNT,
          COUNT_EXISTS,
          PANEL,
          UNCITED,
          CELL,
          FORK,
          RARE_FORK,
          NARROW_FORK,
          TAGS,
          CASES,
          TRIANGLES ->
          Digest.ofNumber(Long.parseLong(row));
      case GRAPH, GRAPH_GET -> Graphs.ofRow(row);
      case GROUPS -> {
        List<String> cells = List.of(row.split(",", -1));
        long entries = Long.parseLong(cells.get(1));
        // An empty group would add nothing, but must not be there.
        yield entries == 0
            ? Digest.ofRow(row)
            : group(cells.get(0), entries, Long.parseLong(cells.get(2)));
      }
      case CHAIN, SALES, FIRST_PAGE, FIRST_USES -> {
        int comma = row.lastIndexOf(',');
        long count = Long.parseLong(row.substring(comma + 1));
        yield count == 0 ? Digest.ofRow(row) : Digest.ofRow(row.substring(0, comma)).times(count);
      }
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

  private static Digest group(String topic, long entries, long length) {
    return Digest.ofRow(topic).times(entries).plus(weight("length of " + topic).times(length));
  }

  private void credit(int cell, long amount) {
    add(new View(Shape.CELL, cell), Digest.ofNumber(amount));
    add(View.BALANCES, weight("cell/" + cell).times(amount));
  }

  private void entries(Range range, int sign) {
    for (int hidden : homes.hiddenMasks()) {
      for (long entry = range.first(); entry < range.first() + range.count(); entry++) {
        entry(entry, hidden, sign);
      }
      if (range.count() > 0) {
        lookups(range.first(), hidden, sign);
      }
    }
  }

  private void entry(long entry, int hidden, int sign) {
    String name = "entry/" + entry;
    long topic = Entries.topic(entry);
    long source = Entries.source(entry);
    String note = Entries.note(entry);
    boolean cites = homes.shows(hidden, Homes.ofSource(entry));
    boolean hasNote = homes.shows(hidden, Homes.ofNote(entry));
    if (hidden == 0) {
      row(View.SCAN, name + "," + note, sign);
      for (int bound = 1; bound <= Entries.PANEL_BOUNDS; bound++) {
        if (Entries.isBelow(source, bound)) {
          add(new View(Shape.PANEL, bound), Digest.ofNumber((long) sign * note.length()));
        }
      }
    }
    if (hasNote && entry >= Entries.PER_SEARCH) {
      row(new View(Shape.SEARCH, entry / Entries.PER_SEARCH, hidden), name, sign);
    }
    if (Homes.ofTopic(entry).stream().noneMatch(place -> homes.shows(hidden, place))) {
      return;
    }
    if (homes.shows(hidden, Web.HOME)) {
      Web.effectsOf(entry, cites, hidden, (view, effect) -> add(view, effect.times(sign)));
    }
    if (homes.shows(hidden, Ontology.HOME)) {
      row(new View(Shape.CONCERNED, topic, hidden), name, sign);
    }
    String parts = (cites ? "source/" + source : "") + "," + (hasNote ? note.length() : "");
    row(new View(Shape.PARTS, topic, hidden), name + "," + parts, sign);
    if (!cites) {
      add(new View(Shape.UNCITED, topic, hidden), Digest.ofNumber(sign));
      return;
    }
    add(new View(Shape.COUNT, source, hidden), Digest.ofNumber(sign));
    add(new View(Shape.COUNT_EXISTS, source, hidden), Digest.ofNumber(sign));
    if (homes.shows(hidden, Homes.OF_LABELS)) {
      row(new View(Shape.JOIN, topic, hidden), name + "," + Entries.label(source), sign);
      for (int bound = 1; hasNote && bound <= Entries.GROUP_BOUNDS; bound++) {
        if (Entries.isBelow(source, bound)) {
          add(
              new View(Shape.GROUPS, bound, hidden),
              group("topic/" + topic, 1, note.length()).times(sign));
        }
      }
    }
  }

  /** Only the first entry of a range is ever looked up. */
  private void lookups(long entry, int hidden, int sign) {
    record Part(String predicate, String object, List<Integer> places) {}
    for (Part part :
        List.of(
            new Part("about", "topic/" + Entries.topic(entry), Homes.ofTopic(entry)),
            new Part("cites", "source/" + Entries.source(entry), List.of(Homes.ofSource(entry))),
            new Part("note", Entries.note(entry), List.of(Homes.ofNote(entry))))) {
      List<String> stores =
          part.places.stream()
              .filter(place -> homes.shows(hidden, place))
              .map(homes::store)
              .distinct()
              .toList();
      for (String store : stores) {
        row(
            new View(Shape.HOMES, entry, hidden),
            "urn:store:" + store + "," + part.predicate,
            sign);
      }
      if (!stores.isEmpty()) {
        row(new View(Shape.ENTRY, entry, hidden), part.predicate + "," + part.object, sign);
        row(new View(Shape.REACH, entry, hidden), part.object, sign);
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
