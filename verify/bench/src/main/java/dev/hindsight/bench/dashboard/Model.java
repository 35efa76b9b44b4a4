package dev.hindsight.bench.dashboard;

import dev.hindsight.bench.answer.Fingerprint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reports at every version of a run: those of its start, and a log of changes. What a panel has
 * computed is kept, and moved along the log in either direction. One thread at a time uses this.
 */
final class Model {
  static final Comparator<SafetyReport> LATEST_FIRST =
      (a, b) -> Long.compare(b.recency(), a.recency());

  private static final int MOST_FOLDS = 20_000;

  /** What a panel keeps of the reports that it is about. */
  interface Fold {
    /** Adds the report, or with a negative sign takes it away. */
    void add(SafetyReport report, int sign);
  }

  /** A committed write. A report that did not exist, or no longer does, is null. */
  record Change(long version, @Nullable SafetyReport before, @Nullable SafetyReport after) {}

  private record Key(Panel panel, Selection selection) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key && key.panel == panel && key.selection.equals(selection);
    }

    @Override
    public int hashCode() {
      return 31 * System.identityHashCode(panel) + selection.hashCode();
    }
  }

  private static final class Kept {
    final Fold fold;
    int applied;

    Kept(Fold fold) {
      this.fold = fold;
    }
  }

  private final Fingerprint.Numbers numbers;
  private final List<SafetyReport> all;
  private final List<List<SafetyReport>> byDrug;
  private final List<List<SafetyReport>> byReaction;
  private final List<List<SafetyReport>> byCountry = lists(Reports.COUNTRIES.size());
  private final List<Change> log = new ArrayList<>();
  private final LinkedHashMap<Key, Kept> folds = new LinkedHashMap<>(16, 0.75f, true);
  private int position;

  /** Starts from the first load, as changed by the writes that left these revisions. */
  Model(Reports reports, Map<Integer, Integer> revisions, Fingerprint.Numbers numbers) {
    this.numbers = numbers;
    this.all =
        IntStream.concat(
                IntStream.range(0, reports.loaded()),
                revisions.keySet().stream().mapToInt(id -> id).filter(id -> id >= reports.loaded()))
            .parallel()
            .mapToObj(id -> Writer.state(reports, id, revisions.get(id)))
            .filter(Objects::nonNull)
            .sorted(LATEST_FIRST)
            .toList();
    this.byDrug = lists(reports.drugs.size());
    this.byReaction = lists(reports.effects.size());
    int[] members = new int[4];
    for (SafetyReport report : all) {
      for (int i = SafetyReport.unpack(report.drugs(), members) - 1; i >= 0; i--) {
        byDrug.get(members[i]).add(report);
      }
      for (int i = SafetyReport.unpack(report.reactions(), members) - 1; i >= 0; i--) {
        byReaction.get(members[i]).add(report);
      }
      byCountry.get(report.country()).add(report);
    }
  }

  Fingerprint.Numbers numbers() {
    return numbers;
  }

  /** Changes must come in the order of their versions. */
  void append(Change change) {
    log.add(change);
  }

  /** Makes this the version at which panels are answered. */
  void moveTo(long version) {
    while (position < log.size() && log.get(position).version <= version) {
      position++;
    }
    while (position > 0 && log.get(position - 1).version > version) {
      position--;
    }
  }

  /**
   * The panel's fold at the current version.
   *
   * @param start makes it from the matching reports of the start, the latest first
   */
  <F extends Fold> F fold(
      Panel panel,
      Where where,
      Selection chosen,
      Class<F> type,
      Function<Supplier<Stream<SafetyReport>>, F> start) {
    Selection selection = where.narrow(chosen);
    Kept kept =
        folds.computeIfAbsent(
            new Key(panel, selection), _ -> new Kept(start.apply(() -> initial(where, selection))));
    if (folds.size() > MOST_FOLDS) {
      folds.pollFirstEntry();
    }
    while (kept.applied != position) {
      boolean forward = kept.applied < position;
      Change change = log.get(forward ? kept.applied++ : --kept.applied);
      SafetyReport gone = forward ? change.before : change.after;
      SafetyReport come = forward ? change.after : change.before;
      if (gone != null && where.matches(gone, selection)) {
        kept.fold.add(gone, -1);
      }
      if (come != null && where.matches(come, selection)) {
        kept.fold.add(come, 1);
      }
    }
    return type.cast(kept.fold);
  }

  private Stream<SafetyReport> initial(Where where, Selection selection) {
    List<SafetyReport> about =
        switch (where.scope()) {
          case ALL -> all;
          case DRUG -> byDrug.get(selection.subject());
          case REACTION -> byReaction.get(selection.subject());
          case COUNTRY -> byCountry.get(selection.subject());
        };
    return about
        .subList(since(about, selection.endDay()), since(about, selection.firstDay()))
        .stream()
        .filter(where.condition());
  }

  /** How many of the reports were received on that day or later. */
  private static int since(List<SafetyReport> latestFirst, int day) {
    return ~Collections.binarySearch(latestFirst, null, (it, _) -> it.day() >= day ? -1 : 1);
  }

  private static List<List<SafetyReport>> lists(int count) {
    return Stream.<List<SafetyReport>>generate(ArrayList::new).limit(count).toList();
  }
}
