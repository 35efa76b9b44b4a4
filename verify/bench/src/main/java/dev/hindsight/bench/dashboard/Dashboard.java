package dev.hindsight.bench.dashboard;

import static dev.hindsight.bench.dashboard.Aggregation.count;
import static dev.hindsight.bench.dashboard.Measure.Function.AVG;
import static dev.hindsight.bench.dashboard.Measure.Function.COUNT;
import static dev.hindsight.bench.dashboard.Measure.Function.DISTINCT;
import static dev.hindsight.bench.dashboard.Measure.Function.MAX;
import static dev.hindsight.bench.dashboard.Measure.Function.MIN;
import static dev.hindsight.bench.dashboard.Measure.Function.SUM;
import static dev.hindsight.bench.dashboard.SafetyReport.ABSENT;

import dev.hindsight.bench.shape.Zipf;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Fourteen panels about one drug, reaction or country.
 *
 * @param subjects how often each subject is chosen
 */
record Dashboard(Zipf subjects, Map<String, Panel> panels) {
  /** Rarer drugs and reactions have too few reports for a panel to read 10,000 entries. */
  private static final int WATCHED = 140;

  private static final int FATAL = Reports.OUTCOMES.indexOf("fatal");

  static List<Dashboard> all(Reports reports) {
    Columns columns = new Columns(reports);
    return List.of(
        new Dashboard(new Zipf(Math.min(WATCHED, reports.drugs.size()), 1), drug(columns)),
        new Dashboard(new Zipf(Math.min(WATCHED, reports.effects.size()), 1), reaction(columns)),
        new Dashboard(new Zipf(Reports.COUNTRIES.size(), 1), overview(columns)));
  }

  private static Map<String, Panel> drug(Columns c) {
    Where drug = Where.of(Where.Scope.DRUG);
    Map<String, Panel> panels = new LinkedHashMap<>();
    panels.put("drug-count", count(drug).with(MIN, c.date, "first").with(MAX, c.date, "last"));
    panels.put("drug-count-in-period", count(drug.inPeriod()));
    panels.put("drug-top-reactions", count(drug, c.reaction).top(10));
    panels.put("drug-top-reactions-in-period", count(drug.inPeriod(), c.reaction).top(10));
    panels.put("drug-outcomes", count(drug, c.outcome.optional()));
    panels.put("drug-countries", count(drug.inPeriod(), c.country).top(10));
    panels.put("drug-by-month", count(drug, c.month));
    panels.put("drug-latest", new Latest(drug, List.of(c.date, c.country, c.outcome.optional())));
    panels.put("drug-age-by-outcome", count(drug, c.ageBand, c.outcome));
    panels.put("drug-weights", count(drug, c.weightBand));
    panels.put("drug-organ-classes", count(drug, c.organClass).ofDistinctReports());
    panels.put("drug-fatal-share", Ratio.of(fatal(drug), drug));
    panels.put(
        "drug-patients",
        count(drug, c.sex)
            .with(AVG, c.age, "mean")
            .with(MIN, c.age, "min")
            .with(MAX, c.age, "max"));
    panels.put("drug-no-outcome", count(withoutOutcome(drug), c.year));
    return panels;
  }

  private static Map<String, Panel> reaction(Columns c) {
    Where reaction = Where.of(Where.Scope.REACTION);
    Map<String, Panel> panels = new LinkedHashMap<>();
    panels.put(
        "reaction-count",
        count(reaction).ofDistinctReports().with(DISTINCT, c.drug.bare(), "drugs"));
    panels.put("reaction-top-drugs", count(reaction, c.drug).top(20));
    panels.put("reaction-fatal-drugs", count(fatal(reaction), c.drug).having(3).top(10));
    panels.put("reaction-sexes", count(reaction.inPeriod(), c.sex.optional()));
    panels.put("reaction-by-month", count(reaction.inPeriod(), c.month).with(SUM, c.died, "died"));
    panels.put("reaction-ages", count(reaction, c.ageBand));
    panels.put("reaction-year-by-outcome", count(reaction, c.year, c.outcome));
    panels.put("reaction-drug-classes", count(reaction, c.drugClass).ofDistinctReports());
    panels.put("reaction-share-by-year", Ratio.of(reaction, Where.of(Where.Scope.ALL), c.year));
    panels.put(
        "reaction-latest",
        new Latest(reaction.inPeriod(), List.of(c.date, c.age.optional(), c.sex.optional())));
    panels.put(
        "reaction-stays",
        count(reaction, c.country)
            .with(SUM, c.stayDays, "days")
            .with(AVG, c.cost, "meanCost")
            .having(20));
    panels.put(
        "reaction-weight",
        count(reaction.inPeriod()).with(AVG, c.weight, "mean").with(MAX, c.weight, "max"));
    panels.put("reaction-in-the-elderly", count(elderly(reaction), c.drug).top(10));
    panels.put(
        "reaction-completeness",
        count(reaction, c.year)
            .with(COUNT, c.age.optional(), "withAge")
            .with(COUNT, c.weight.optional(), "withWeight"));
    return panels;
  }

  private static Map<String, Panel> overview(Columns c) {
    Where all = Where.of(Where.Scope.ALL);
    Where country = Where.of(Where.Scope.COUNTRY);
    Map<String, Panel> panels = new LinkedHashMap<>();
    panels.put("all-count", count(all));
    panels.put("all-outcomes-in-period", count(all.inPeriod(), c.outcome));
    panels.put("all-top-reactions", count(all, c.reaction).top(10));
    panels.put("all-top-drugs", count(all, c.drug).with(AVG, c.age, "meanAge").having(100).top(20));
    panels.put("all-by-month", count(all, c.month).with(SUM, c.died, "died"));
    panels.put("all-latest-fatal", new Latest(fatal(all), List.of(c.date, c.country)));
    panels.put("all-country-by-year", count(all, c.country, c.year));
    panels.put("all-reaction-groups", count(all, c.reactionGroup).top(15));
    panels.put("all-fatal-share-by-country", Ratio.of(fatal(all), all, c.country));
    panels.put("country-top-drugs-in-period", count(country.inPeriod(), c.drug).top(10));
    panels.put(
        "country-variety",
        count(country, c.year).ofDistinctReports().with(DISTINCT, c.reaction.bare(), "reactions"));
    panels.put(
        "country-costs-in-period",
        count(country.inPeriod()).with(SUM, c.cost, "total").with(MAX, c.stayDays, "longest"));
    panels.put("country-age-by-sex", count(country, c.ageBand, c.sex));
    panels.put("country-no-outcome", count(withoutOutcome(country).inPeriod()));
    return panels;
  }

  private static Where fatal(Where where) {
    return where.and(it -> it.outcome() == FATAL, "?report ae:outcome \"fatal\" .");
  }

  private static Where elderly(Where where) {
    return where.and(it -> it.age() >= 65, "?report ae:age ?age .", "FILTER(?age >= 65)");
  }

  private static Where withoutOutcome(Where where) {
    return where.and(
        it -> it.outcome() == ABSENT, "FILTER NOT EXISTS { ?report ae:outcome ?outcome }");
  }
}
