package dev.hindsight.conformance.differential;

import java.util.List;
import java.util.Random;

/**
 * A part of the language that a shortcut must not upset. Each is worked into a query in a way that
 * leaves one right answer: a limit keeps every row or follows an order, and a draw keeps every row.
 * {@code %pattern} stands for the pattern so far, and {@code %select} for the query so far.
 */
enum Feature {
  NEGATION(
      "%pattern FILTER NOT EXISTS { ?a %link %node }",
      "%pattern FILTER NOT EXISTS { ?a %link ?not }",
      "%pattern OPTIONAL { ?a %link ?not } FILTER(!BOUND(?not))",
      "%pattern MINUS { ?a %edge %node }"),
  OPTIONAL(
      "%pattern OPTIONAL { ?a %link ?more }",
      "%pattern OPTIONAL { %bound %edge ?more . ?more %edge %node }"),
  INNER_LIMIT(
      "{ SELECT * { %pattern } LIMIT 5000 }",
      "%pattern { SELECT ?a { ?a %link ?inner } LIMIT 5000 }",
      "{ SELECT DISTINCT ?a { ?a %link ?inner } ORDER BY DESC(?a) LIMIT 5 } %pattern"),
  DRAW(
      "%pattern FILTER(RAND() < 2)",
      "%pattern { ?a %link ?drawn FILTER(RAND() < 2) }",
      "%pattern OPTIONAL { ?a %link ?drawn FILTER(RAND() < 2) }"),
  LATERAL(
      "%pattern LATERAL { SELECT ?a ?first { ?a %edge ?first } ORDER BY ?first ?a LIMIT 2 }",
      "VALUES ?a { %node %node %node } LATERAL { %pattern }",
      "VALUES ?outer { %node %node } LATERAL { SELECT ?outer %names { { %select } } LIMIT 5000 }"),
  /** Its constants are bound from outside the text. */
  PARAMETER("%pattern FILTER(?a != %node)", "%pattern { ?a %link %node } UNION { %node %link ?a }"),
  /** A variable goes by a second name. */
  ALIAS(
      "%pattern BIND(?a AS ?alias) ?alias %link ?aliased",
      "%pattern { SELECT (?inner AS ?a) { ?inner %link ?aliased } }");

  @SuppressWarnings("ImmutableEnumChecker") // It is unmodifiable.
  private final List<String> templates;

  Feature(String... templates) {
    this.templates = List.of(templates);
  }

  String draw(Random random) {
    return templates.get(random.nextInt(templates.size()));
  }
}
