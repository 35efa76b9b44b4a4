package dev.hindsight.bench.workload;

import static dev.hindsight.bench.graph.Wiring.many;
import static dev.hindsight.bench.graph.Wiring.one;

import dev.hindsight.bench.graph.Attribute;
import dev.hindsight.bench.graph.Domain.Form;
import dev.hindsight.bench.graph.Kind;
import dev.hindsight.bench.graph.Link;
import dev.hindsight.bench.graph.Placement;
import dev.hindsight.bench.graph.Placement.Rule;
import dev.hindsight.bench.graph.Schema;
import dev.hindsight.bench.graph.Spellers;
import dev.hindsight.bench.graph.Wiring;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The planner-hostile workload's data. Four families of entities use the same four predicates in
 * rotated roles: what is wide for one family is rare for the next. The predicates' counts, degree
 * distributions and heavy hitters are therefore alike, and say nothing about any one family.
 *
 * <p>Every store uses the whole vocabulary and one namespace, so no summary can exclude a store.
 */
final class HostileSchema {
  static final List<String> MIRRORS = List.of("site02=site01");

  private static final List<String> STORES =
      IntStream.rangeClosed(1, 12).mapToObj("site%02d"::formatted).toList();
  private static final List<String> LISTS = List.of("enrols", "screens", "monitors", "samples");
  private static final List<String> ROLES = List.of("exposedTo", "reactsTo", "takes", "avoids");
  private static final List<String> SEATS = List.of("seenAt", "referredTo", "bornAt", "insuredAt");
  private static final int MOST_KINDS = 32;

  /**
   * One family's links.
   *
   * @param lists from a cohort to its cases; some cohorts are hubs
   * @param wide from a case to dozens of agents
   * @param rare from one case in twenty to an agent, often one that {@code wide} has too
   * @param usual from a case to an agent or two, often one that {@code wide} has too
   * @param crowded from a case to a site that has hundreds of cases: a hub one hop behind
   * @param quiet from a case to a site that has a few
   */
  record Family(Link lists, Link wide, Link rare, Link usual, Link crowded, Link quiet) {}

  final Schema schema = new Schema("https://kb.example.org/vocab/", STORES);
  private final Placement spread =
      schema.placement(Rule.BY_SUBJECT, String.join(" ", STORES), 0.05);
  private final Kind agent = kind("Agent", 24_000);
  final List<Family> families = new ArrayList<>();

  /** From a case to its hospital and its practice: one predicate, with very different crowds. */
  final List<Link> atHospital = new ArrayList<>();

  final List<Link> atPractice = new ArrayList<>();

  /** From a case to its notes: few, until the bulk file makes it wide. */
  final List<Link> noted = new ArrayList<>();

  final Link similar;

  HostileSchema() {
    Kind hospital = kind("Hospital", 10);
    Kind practice = kind("Practice", 1_200);
    Kind note = kind("Note", 4_000);
    Kind draft = kind("Draft", 20_000);
    Placement bulk = schema.placement(Rule.BY_TRIPLE, STORES.getLast(), 0);
    similar = link(agent, "similarTo", agent, many(0.9, 1.5, 0.5, 0.5).bothWays());
    for (int family = 0; family < LISTS.size(); family++) {
      Kind cohort = kind("Cohort", 120);
      Kind patient = kind("Case", 1_600);
      Kind visitor = kind("Visitor", 1_000);
      Link wide = link(patient, role(ROLES, family), agent, many(1, 70, 0.15, 0.35));
      Wiring within = many(1, 1.5, 0.2, 0.35).shadowing(wide.forward());
      families.add(
          new Family(
              link(cohort, LISTS.get(family), patient, many(1, 60, 0.45, 0.1)),
              wide,
              link(
                  patient,
                  role(ROLES, family + 1),
                  agent,
                  one(0.05, 0.35).shadowing(wide.forward())),
              link(patient, role(ROLES, family + 2), agent, within),
              link(visitor, role(SEATS, family), hospital, one(1, 0.3)),
              link(visitor, role(SEATS, family + 1), practice, one(1, 0.2))));
      atHospital.add(link(patient, "treatedAt", hospital, many(1, 1.5, 0, 0.3)));
      atPractice.add(link(patient, "treatedAt", practice, many(1, 1.5, 0, 0.2)));
      noted.add(link(patient, "notedIn", note, many(0.3, 1.5, 0, 0.2)));
      schema.bulkLink(patient, "notedIn", draft, many(1, 39, 0, 0.1), bulk);
    }
    // These keep the predicate's count at a tenth of what the bulk file brings it to.
    link(agent, "notedIn", note, one(1, 0.2));
  }

  private Kind kind(String name, int size) {
    int lane = schema.kinds().size();
    Kind kind =
        schema.kind(
            name,
            size,
            Form.IRI,
            Spellers.interleaved("https://kb.example.org/id/Q", lane, MOST_KINDS));
    var labels = schema.identifier(kind, Form.ENGLISH, Spellers.named(" (entry " + lane + ")"));
    schema.attribute(kind, "rdf:type", schema.type("Entry"), 1, spread);
    schema.attribute(kind, "rdfs:label", labels, 1, spread);
    // Drafts are seldom graded, so the bulk file multiplies work far more than it does answers.
    double graded = name.equals("Draft") ? 0.03 : 1;
    schema.attribute(kind, "grade", schema.category("A B C D E F G H"), graded, spread);
    schema.attribute(kind, "score", new Attribute.Quantity(schema.integers, 0, 1000), 1, spread);
    schema.attribute(
        kind, "dct:modified", new Attribute.Quantity(schema.dates, 14_000, 20_000), 0.5, spread);
    return kind;
  }

  private Link link(Kind from, String predicate, Kind to, Wiring wiring) {
    return schema.link(from, predicate, to, wiring, spread);
  }

  private static String role(List<String> predicates, int index) {
    return predicates.get(index % predicates.size());
  }
}
