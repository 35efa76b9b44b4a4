package dev.hindsight.bench.dashboard;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The reports that a panel is about.
 *
 * @param dated whether only those of the selected period count
 * @param patterns the SPARQL of {@code condition}
 */
record Where(Scope scope, boolean dated, List<String> patterns, Predicate<SafetyReport> condition) {
  static final String RECEIVED = "?report ae:received ?date .";

  /** What the selection's subject is. */
  enum Scope {
    ALL,
    DRUG,
    REACTION,
    COUNTRY
  }

  static Where of(Scope scope) {
    return new Where(scope, false, List.of(), _ -> true);
  }

  Where inPeriod() {
    return new Where(scope, true, patterns, condition);
  }

  Where and(Predicate<SafetyReport> test, String... more) {
    return new Where(scope, dated, concat(patterns, List.of(more)), condition.and(test));
  }

  /** The selection without what does not matter here. */
  Selection narrow(Selection selection) {
    return new Selection(
        scope == Scope.ALL ? 0 : selection.subject(),
        dated ? selection.firstDay() : 0,
        dated ? selection.endDay() : Integer.MAX_VALUE);
  }

  /** Takes a {@link #narrow} selection. */
  boolean matches(SafetyReport report, Selection selection) {
    boolean about =
        switch (scope) {
          case ALL -> true;
          case DRUG -> SafetyReport.contains(report.drugs(), selection.subject());
          case REACTION -> SafetyReport.contains(report.reactions(), selection.subject());
          case COUNTRY -> report.country() == selection.subject();
        };
    return about
        && report.day() >= selection.firstDay()
        && report.day() < selection.endDay()
        && condition.test(report);
  }

  /** The group pattern, which also binds the columns. */
  String text(Reports reports, Selection selection, List<Column> columns) {
    List<String> lines = new ArrayList<>(List.of("?report a ae:Report ."));
    int subject = selection.subject();
    switch (scope) {
      case ALL -> {}
      case DRUG -> lines.add("?report ae:drug <" + reports.drugs.iri(subject) + "> .");
      case REACTION -> lines.add("?report ae:reaction <" + reports.effects.iri(subject) + "> .");
      case COUNTRY -> lines.add("?report ae:country \"" + Reports.COUNTRIES.get(subject) + "\" .");
    }
    if (dated) {
      lines.add(RECEIVED);
      lines.add(
          "FILTER(?date >= \"%s\"^^xsd:date && ?date < \"%s\"^^xsd:date)"
              .formatted(
                  LocalDate.ofEpochDay(selection.firstDay()),
                  LocalDate.ofEpochDay(selection.endDay())));
    }
    lines.addAll(patterns);
    columns.forEach(column -> lines.addAll(column.patterns()));
    return lines.stream()
        .distinct()
        .sorted(Comparator.comparingInt(line -> "?<OBF".indexOf(line.charAt(0))))
        .collect(Collectors.joining("\n  ", "WHERE {\n  ", "\n}"));
  }

  static <T> List<T> concat(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
