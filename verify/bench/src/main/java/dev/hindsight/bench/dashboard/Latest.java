package dev.hindsight.bench.dashboard;

import dev.hindsight.bench.answer.Answer;
import dev.hindsight.bench.answer.Fingerprint;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A panel that lists the latest reports.
 *
 * @param columns the date and others, each with exactly one value for every report
 */
record Latest(Where where, List<Column> columns) implements Panel {
  private static final int ROWS = 50;
  private static final long REPORT = Fingerprint.hash("report");

  /** The reports of the start, and how they have changed since. */
  private final class Listing implements Model.Fold {
    private final Supplier<Stream<SafetyReport>> initial;
    private final Set<SafetyReport> removed = new HashSet<>();
    private final TreeSet<SafetyReport> added = new TreeSet<>(Model.LATEST_FIRST);
    private @Nullable Answer answer;

    Listing(Supplier<Stream<SafetyReport>> initial) {
      this.initial = initial;
    }

    @Override
    public void add(SafetyReport report, int sign) {
      answer = null;
      if (sign > 0 && !removed.remove(report)) {
        added.add(report);
      } else if (sign < 0 && !added.remove(report)) {
        removed.add(report);
      }
    }

    Answer answer(Fingerprint.Numbers numbers) {
      if (answer == null) {
        Fingerprint rows = new Fingerprint(numbers);
        long[] names = columns.stream().mapToLong(Column::name).toArray();
        int[] value = new int[1];
        Stream.concat(
                initial.get().filter(it -> !removed.contains(it)).limit(ROWS),
                added.stream().limit(ROWS))
            .sorted(Model.LATEST_FIRST)
            .limit(ROWS)
            .forEach(
                report -> {
                  rows.cell(REPORT, Fingerprint.hash(Reports.iri(report.id())), Fingerprint.IRI);
                  for (int i = 0; i < names.length; i++) {
                    columns.get(i).values().of(report, value);
                    columns.get(i).cells().add(rows, names[i], value[0]);
                  }
                  rows.endRow();
                });
        answer = rows.answer();
      }
      return answer;
    }
  }

  @Override
  public String text(Reports reports, Selection selection) {
    return "SELECT ?report %s\n%s\nORDER BY DESC(?date) DESC(?report)\nLIMIT %d"
        .formatted(
            columns.stream().map(Column::select).collect(Collectors.joining(" ")),
            where.text(reports, selection, columns),
            ROWS);
  }

  @Override
  public Answer answer(Model model, Selection selection) {
    return model.fold(this, where, selection, Listing.class, Listing::new).answer(model.numbers());
  }
}
