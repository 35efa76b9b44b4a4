package dev.hindsight.conformance.differential;

import java.util.Random;

/**
 * Draws queries that the specification answers by way of a product, and the engine by a short cut:
 * EXISTS, paths with known ends, joins by a filter, rows with unbound keys, and cycles.
 */
record ProductQuery(Random random) {
  RandomQuery.Drawn draw() {
    return new RandomQuery.Drawn(
        pick(
            "SELECT *",
            "SELECT *",
            "SELECT ?a ?c",
            "SELECT DISTINCT ?a",
            "SELECT DISTINCT ?b ?d",
            "ASK"),
        random.nextInt(10) == 0 ? " FROM :g0 FROM :g2" : "",
        Templates.fill(
            this::expansion,
            pick(" { %body }", " { %body }", " { %body %more }", " { GRAPH ?g { %body } }")),
        false);
  }

  private String expansion(String hole) {
    return switch (hole) {
      case "%body" ->
          "?a %any ?b . "
              + pick("", "", "?a %any ?e . ")
              + pick(
                  "%inner",
                  "%inner",
                  "%inner",
                  "OPTIONAL { %inner }",
                  "FILTER %exists { %inner }",
                  "FILTER %exists { %inner }",
                  "MINUS { %partial }",
                  "%partial",
                  "FILTER %exists { %tested }",
                  "FILTER %exists { %tested }",
                  "VALUES ?a { %node %node %node } %walk");
      case "%inner" -> pick("%right FILTER(%equal)", "%right FILTER(%equal && %test)", "%cycle");
      case "%right" ->
          pick(
              "?c %any ?d .",
              "?c :p2 ?d .",
              "?c %any ?d . ?c %link %node .",
              "?a %any ?d .",
              "?a %link ?c . ?c %any ?d .",
              "?c %link %node OPTIONAL { ?c :p2 ?d }",
              "{ ?c :p2 ?d } UNION { %node %link ?d }",
              "{ SELECT DISTINCT ?d { ?c %any ?d } }",
              "?c :p2 ?f BIND(%key(?f) AS ?d)");
      case "%equal" ->
          pick(
              "?b = ?d",
              "?d = ?b",
              "sameTerm(?b, ?d)",
              "%key(?b) = ?d",
              "%key(?b) = %key(?d)",
              "?a = ?d");
      case "%key" -> pick("STR", "STR", "ABS", "COALESCE", "LANG", "DATATYPE");
      case "%test" ->
          pick(
              "%equal",
              "?a = ?c",
              "?a != ?c",
              "?d > ?b",
              "STR(?d) > STR(?b)",
              "?b != ?d",
              "STRENDS(STR(?d), SUBSTR(STR(?b), 8))");
      case "%tested" ->
          pick(
              "%right FILTER(%test)",
              "{ %right FILTER(%test) } UNION { %cycle }",
              "?a %link ?c FILTER %exists { ?c %any ?d FILTER(%test) }",
              "?a %link ?c OPTIONAL { ?c %any ?d FILTER(%test) } FILTER(!BOUND(?d))");
      case "%cycle" ->
          "?b %edge ?c . "
              + pick(
                  "",
                  "",
                  "FILTER(STR(?b) < STR(?c)) ",
                  "?c :p2 ?d . ",
                  "BIND(STR(?c) AS ?d) ",
                  "?d %edge ?a . ?d %edge ?c . ")
              + pick("?c %edge ?a .", "?c %edge ?a .", "?c ?p ?a .");
      case "%partial" ->
          pick(
              "VALUES (?a ?b) { (%node UNDEF) (UNDEF %node) (%node %node) (%node UNDEF) (UNDEF 1) }",
              "{ SELECT ?a ?b { { ?a %link ?c } UNION { ?c %link ?b } UNION { ?a %link ?b } } ORDER BY ?a }");
      case "%walk" ->
          pick(
              "?a %path ?b",
              "?b %path ?a",
              "?a %path %node",
              "%node %path %node",
              "?a %path ?c",
              "VALUES ?c { %node %node UNDEF } ?a %path ?c",
              "FILTER %exists { ?a %path ?c FILTER(STRENDS(STR(?c), '33')) }");
      case "%path" ->
          "("
              + pick(
                  "%edge",
                  "%edge",
                  "%edge|%edge",
                  "%edge/%edge",
                  "!:p2",
                  "%edge/(%edge|%edge)",
                  "%edge/:p1?")
              + pick(")+", ")*");
      case "%more" -> pick("OPTIONAL { ?c :p2 ?h }", "{ ?a %link ?h }");
      case "%exists" -> pick("EXISTS", "NOT EXISTS");
      case "%any" -> pick(":p0", ":p1", ":p2");
      case "%link" -> pick(":p0", ":p1");
      case "%edge" -> pick("", "^") + "%link";
      case "%node" ->
          World.node(random.nextInt(random.nextBoolean() ? World.NODES : World.CROWD)).toString();
      default -> throw new IllegalArgumentException(hole);
    };
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
