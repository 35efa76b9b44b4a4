package dev.hindsight.views;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Draws queries over reports, and the triples that they read. In a text, $d and the like are
 * constants.
 */
final class RandomPanels {
  private static final int REPORTS = 60;

  private static final List<String> SUBJECTS =
      List.of(
          "?r a :Report .",
          "?r :drug $d .",
          "?r :drug $d ; :effect $e .",
          "?r :drug ?d . VALUES ?d { $d }",
          "VALUES ?d { $d $d $d } ?r :drug ?d .",
          "BIND($d AS ?d) ?r :drug ?d .",
          "?r :drug ?d FILTER(?d IN ($d, $d))",
          "?r :drug/:class/:broader* $c .",
          "?r :drug [ :class ?k ] . ?k :broader+ $c .",
          "$d :class ?k . ?r :drug/:class ?k .",
          "{ ?r :drug $d } UNION { ?r :effect $e }",
          "?r :drug|:other $d .",
          "GRAPH <urn:store:s0> { ?r :drug $d }",
          "GRAPH ?g { ?r :effect $e }",
          "?r :drug $d , ?o FILTER(?o != $d)",
          "{ SELECT DISTINCT ?r { ?r :drug/:class $c } }",
          "{ SELECT ?r (COUNT(*) AS ?m) { ?r :drug ?any } GROUP BY ?r }");

  /** Each binds ?x, or may. */
  private static final List<String> COLUMNS =
      List.of(
          "?r :effect ?x .",
          "?r :dose ?x .",
          "?r :age ?x .",
          "?r :date ?x .",
          "?r :patient/:age ?x .",
          "?r :effect/:label ?x .",
          "?r :drug/:class/:broader* ?x .",
          "?r :drug/:class/(:broader|^:narrower)+ ?x .",
          "?r :drug/:class/(:broader/:broader)? ?x .",
          "?x :about ?r .",
          "?r ?x :e1 .",
          "?r !(:drug|:date|:age|:dose) ?x .",
          "OPTIONAL { ?r :age ?x }",
          "OPTIONAL { ?r :dose ?x FILTER(?x > $n) }",
          "OPTIONAL { ?r :patient ?p . ?p :age ?x }",
          "OPTIONAL { ?r :patient ?p OPTIONAL { ?p :age ?x } }",
          "OPTIONAL { ?r :patient ?p } OPTIONAL { ?p :age ?x }",
          "{ ?r :age ?x } UNION { ?r :patient/:age ?x }",
          "{ ?r :drug ?u } UNION { ?r :effect ?u } ?u :label ?x .",
          "?r :age ?a BIND(FLOOR(?a / 3) AS ?x)",
          "?r :date ?w BIND(YEAR(?w) AS ?x)",
          "?r :age ?a BIND(?a * $n AS ?x)",
          "BIND(EXISTS { ?r :effect/:label ?l } AS ?x)",
          "{ SELECT ?r (MAX(?v) AS ?x) { ?r :age ?v } GROUP BY ?r }");

  private static final List<String> CONDITIONS =
      List.of(
          "",
          "",
          "",
          "?r :date ?t FILTER(?t >= $t && ?t < $t)",
          "?r :date ?t FILTER($t < ?t)",
          "?r :date ?t FILTER(YEAR(?t) = 2020 + $n)",
          "?r :date ?t ; :age ?b FILTER(?t <= $t && ?b > $n)",
          "?r :dose ?b FILTER(?b <= $n)",
          "OPTIONAL { ?r :age ?b } FILTER(!BOUND(?b) || ?b > $n)",
          "?r :date ?t FILTER(YEAR(?t) < YEAR(NOW()) - $n)",
          "?r :date ?t FILTER(STR(?t) > \"2022\")",
          "FILTER NOT EXISTS { ?r :dose ?z }",
          "FILTER NOT EXISTS { ?r :drug ?z FILTER(?z != $d) }",
          "FILTER EXISTS { ?r :effect/:label ?z }",
          "FILTER NOT EXISTS { ?r :patient ?z FILTER NOT EXISTS { ?z :age ?zz } }",
          "FILTER EXISTS { :c0 :broader ?z }",
          "MINUS { ?r :effect $e }",
          "MINUS { ?r :drug/:class :c1 }");

  private static final List<String> AGGREGATES =
      List.of(
          "COUNT(*)",
          "COUNT(*)",
          "COUNT(?y)",
          "COUNT(DISTINCT ?r)",
          "COUNT(DISTINCT ?r)",
          "COUNT(DISTINCT ?y)",
          "SUM(?y)",
          "AVG(?y)",
          "SUM(DISTINCT ?y)",
          "MIN(?y)",
          "MAX(?y)",
          "SAMPLE(?y)",
          "SUM(IF(BOUND(?y), 1, 0))",
          "MEDIAN(?y)");

  private static final List<String> FORMS =
      List.of(
          "SELECT (#A AS ?n) (#A AS ?n2) { #B }",
          "SELECT ?x (#A AS ?n) { #B } GROUP BY ?x",
          "SELECT ?x ?y (#A AS ?n) { #B } GROUP BY ?x ?y",
          "SELECT ?x (#A AS ?n) (#A AS ?n2) { #B } GROUP BY ?x ORDER BY DESC(?n) LIMIT 2",
          "SELECT ?x (#A AS ?n) { #B } GROUP BY ?x HAVING (#A > $n) ORDER BY ?n LIMIT 2 OFFSET 1",
          "SELECT ?x (#A AS ?n) { #B } GROUP BY ?x HAVING (COUNT(*) != 2) ORDER BY DESC(?x) LIMIT 2",
          "SELECT ?s (#A AS ?n) { #B } GROUP BY (STRLEN(STR(?x)) AS ?s)",
          "SELECT ?x (?n / ?n2 AS ?share) { { SELECT ?x (#A AS ?n) { #B } GROUP BY ?x } { SELECT (COUNT(*) AS ?n2) { #B } } }",
          "SELECT ?x ?n ?name { { SELECT ?x (#A AS ?n) { #B } GROUP BY ?x } OPTIONAL { ?x :label ?name } }",
          "SELECT (AVG(?n) AS ?mean) { SELECT ?x (#A AS ?n) { #B } GROUP BY ?x }",
          "SELECT ?r ?x { #B } ORDER BY DESC(?x) LIMIT 3",
          "SELECT ?y { #B } ORDER BY ?x DESC(STR(?r)) LIMIT 2 OFFSET 2",
          "SELECT DISTINCT ?x { #B } ORDER BY DESC(?y) LIMIT 3");

  private static final List<Term> DOSES =
      List.of(
          Term.integer(1),
          Term.integer(3),
          Term.of(TermKind.INTEGER, "03"),
          Term.of(TermKind.DECIMAL, "0.10"),
          Term.of(TermKind.DECIMAL, "3.0"),
          Term.of(TermKind.DOUBLE, "0.1"),
          Term.of(TermKind.DOUBLE, "1e100"),
          Term.of(TermKind.DOUBLE, "-1e100"),
          Term.of(TermKind.FLOAT, "0.1"),
          Term.of(TermKind.DOUBLE, "INF"),
          Term.of(TermKind.DOUBLE, "NaN"),
          Term.string("unknown"));

  private final SplittableRandom random;

  RandomPanels(SplittableRandom random) {
    this.random = random;
  }

  /** A text whose constants are still open, but for some that never vary. */
  String panel() {
    String text =
        Pattern.compile("#[AB]")
            .matcher(any(FORMS))
            .replaceAll(
                it -> Matcher.quoteReplacement(it.group().equals("#A") ? any(AGGREGATES) : body()));
    return Pattern.compile("\\$\\w")
        .matcher(text)
        .replaceAll(it -> random.nextInt(5) == 0 ? constant(it.group()) : "\\" + it.group());
  }

  private String body() {
    String second = any(COLUMNS).replace("?x", "?y").replaceAll("\\?([paulvw])\\b", "?$12");
    return String.join(" ", any(SUBJECTS), any(COLUMNS), second, any(CONDITIONS));
  }

  /** Half of the time, one drug is all the drugs of a query. */
  String withConstants(String panel) {
    String text = panel.hashCode() % 2 == 0 ? panel.replace("$d", constant("$d")) : panel;
    return Pattern.compile("\\$\\w").matcher(text).replaceAll(it -> constant(it.group()));
  }

  private String constant(String kind) {
    return switch (kind) {
      case "$n" -> Integer.toString(random.nextInt(5));
      case "$t" -> date().toString();
      default -> ":" + kind.substring(1) + random.nextInt(3);
    };
  }

  /** A triple of some report, or now and then of what reports name. */
  Quad quad(int store) {
    String report = name("r", REPORTS);
    return switch (random.nextInt(20)) {
      case 0, 1 ->
          new Quad(
              iri(report),
              Term.iri("http://www.w3.org/1999/02/22-rdf-syntax-ns#type"),
              iri("Report"),
              Term.iri("urn:store:s" + store));
      case 2, 3, 4 -> ViewedFederation.quad(store, report, "drug", iri(name("d", 4)));
      case 5, 6, 7 -> ViewedFederation.quad(store, report, "effect", iri(name("e", 4)));
      case 8, 9 -> ViewedFederation.quad(store, report, "date", date());
      case 10, 11 -> ViewedFederation.quad(store, report, "age", Term.integer(random.nextInt(9)));
      case 12, 13 ->
          ViewedFederation.quad(
              store,
              report,
              "dose",
              DOSES.get(random.nextInt(random.nextInt(4) == 0 ? DOSES.size() : 8)));
      case 14 -> ViewedFederation.quad(store, report, "patient", iri(name("p", 12)));
      case 15 ->
          ViewedFederation.quad(store, name("p", 12), "age", Term.integer(random.nextInt(4)));
      case 16 ->
          random.nextBoolean()
              ? ViewedFederation.quad(store, name("n", 5), "about", iri(report))
              : ViewedFederation.quad(store, report, "other", iri(name("d", 4)));
      case 17 ->
          ViewedFederation.quad(
              store, name(random.nextBoolean() ? "d" : "e", 4), "label", Term.string(name("l", 3)));
      case 18 -> ViewedFederation.quad(store, name("d", 4), "class", iri(name("c", 8)));
      default ->
          ViewedFederation.quad(
              store,
              name("c", 8),
              random.nextInt(4) == 0 ? "narrower" : "broader",
              iri(name("c", 8)));
    };
  }

  private Term date() {
    String day = "202%d-01-0%d".formatted(random.nextInt(5), 1 + random.nextInt(3));
    return switch (random.nextInt(12)) {
      case 0 -> Term.typed(day + "+05:00", "http://www.w3.org/2001/XMLSchema#date");
      case 1 -> Term.typed(day + "T12:00:00", "http://www.w3.org/2001/XMLSchema#dateTime");
      default -> Term.typed(day, "http://www.w3.org/2001/XMLSchema#date");
    };
  }

  private static Term iri(String name) {
    return ViewedFederation.iri(name);
  }

  private String name(String kind, int count) {
    return kind + random.nextInt(count);
  }

  private String any(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
