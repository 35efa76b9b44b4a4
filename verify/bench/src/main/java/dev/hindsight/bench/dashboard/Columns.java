package dev.hindsight.bench.dashboard;

import static dev.hindsight.bench.dashboard.SafetyReport.ABSENT;
import static dev.hindsight.bench.dashboard.Where.RECEIVED;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** All that the panels read of reports. */
final class Columns {
  private static final String DRUG = "?report ae:drug ?drug .";
  private static final String REACTION = "?report ae:reaction ?reaction .";
  private static final int FATAL = Reports.OUTCOMES.indexOf("fatal");

  /** For each day since 1970, the months since the year 0. */
  private static final int[] MONTHS =
      IntStream.range(0, 1 << 16)
          .mapToObj(LocalDate::ofEpochDay)
          .mapToInt(day -> day.getYear() * 12 + day.getMonthValue() - 1)
          .toArray();

  final Column date =
      Column.literal(
          "?date",
          Reports.XSD + "date",
          SafetyReport::day,
          day -> LocalDate.ofEpochDay(day).toString(),
          RECEIVED);
  final Column month =
      Column.literal(
          "?month",
          "",
          it -> MONTHS[it.day()],
          months -> YearMonth.of(months / 12, months % 12 + 1).toString(),
          RECEIVED,
          "BIND(SUBSTR(STR(?date), 1, 7) AS ?month)");
  final Column year =
      Column.number(
          "?year", 0, it -> MONTHS[it.day()] / 12, RECEIVED, "BIND(YEAR(?date) AS ?year)");
  final Column sex = Column.category("sex", Reports.SEXES, SafetyReport::sex);
  final Column outcome = Column.category("outcome", Reports.OUTCOMES, SafetyReport::outcome);
  final Column country = Column.category("country", Reports.COUNTRIES, SafetyReport::country);
  final Column age = number("age", 0, SafetyReport::age);
  final Column weight = number("weightKg", 1, SafetyReport::weight);
  final Column stayDays = number("stayDays", 0, SafetyReport::stayDays);
  final Column cost = number("cost", 2, SafetyReport::cost);
  final Column ageBand = bands(age, 10);
  final Column weightBand = bands(weight, 5);
  final Column died =
      Column.number(
          "IF(?outcome = \"fatal\", 1, 0)",
          0,
          it -> it.outcome() == ABSENT ? ABSENT : it.outcome() == FATAL ? 1 : 0,
          outcome.patterns().getFirst());
  final Column drug;
  final Column reaction;
  final Column reactionGroup;
  final Column organClass;
  final Column drugClass;

  Columns(Reports reports) {
    Entities effects = reports.effects;
    Entities classes = new Entities(reports.graph(), "AtcClass");
    int[][] parents = effects.objects("skos:broader");
    int[][] topClasses = tops(classes.objects("skos:broader"));
    int[][] classesOfDrugs =
        Arrays.stream(reports.drugs.objects("v:atc"))
            .map(own -> IntStream.of(own).flatMap(it -> IntStream.of(topClasses[it])).toArray())
            .toArray(int[][]::new);
    drug =
        Column.labelled(
            "drug", reports.drugs, (it, out) -> SafetyReport.unpack(it.drugs(), out), DRUG);
    reaction =
        Column.labelled(
            "reaction", effects, (it, out) -> SafetyReport.unpack(it.reactions(), out), REACTION);
    reactionGroup =
        Column.labelled(
            "group",
            effects,
            through(SafetyReport::reactions, parents),
            REACTION,
            "?reaction skos:broader ?group .");
    organClass =
        Column.labelled(
            "class",
            effects,
            through(SafetyReport::reactions, tops(parents)),
            REACTION,
            "?reaction skos:broader* ?class .",
            "?class skos:broader <" + effects.iri(0) + "> .");
    drugClass =
        Column.labelled(
            "class",
            classes,
            through(SafetyReport::drugs, classesOfDrugs),
            DRUG,
            "?drug v:atc/skos:broader* ?class .",
            "?class skos:broader <" + classes.iri(0) + "> .");
  }

  private static Column number(String name, int scale, ToIntFunction<SafetyReport> value) {
    return Column.number("?" + name, scale, value, "?report ae:" + name + " ?" + name + " .");
  }

  private static Column bands(Column number, int width) {
    int units = BigDecimal.valueOf(width).movePointRight(number.scale()).intValueExact();
    String bind = "BIND(FLOOR(%s / %d) * %d AS ?band)".formatted(number.select(), width, width);
    return new Column(
        "?band",
        Where.concat(number.patterns(), List.of(bind)),
        (report, out) -> {
          int count = number.values().of(report, out);
          out[0] = out[0] / units * width;
          return count;
        },
        (row, variable, band) -> row.number(variable, BigDecimal.valueOf(band), false),
        band -> band,
        0);
  }

  private static Column.Values through(ToLongFunction<SafetyReport> members, int[][] targets) {
    return (report, out) -> {
      int[] own = new int[4];
      int count = 0;
      for (int i = SafetyReport.unpack(members.applyAsLong(report), own) - 1; i >= 0; i--) {
        for (int target : targets[own[i]]) {
          out[count++] = target;
        }
      }
      return count;
    };
  }

  /** For each node, the root's children at or above it. Parents come before their children. */
  private static int[][] tops(int[][] parents) {
    int[][] tops = new int[parents.length][];
    for (int node = 0; node < tops.length; node++) {
      int self = node;
      tops[node] =
          IntStream.of(parents[node])
              .flatMap(parent -> parent == 0 ? IntStream.of(self) : IntStream.of(tops[parent]))
              .distinct()
              .toArray();
    }
    return tops;
  }
}
