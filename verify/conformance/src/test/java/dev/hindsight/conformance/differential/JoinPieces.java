package dev.hindsight.conformance.differential;

import java.util.Random;

/**
 * Fills the holes of a {@link RewriteForm} for a {@linkplain World#drawManyToMany many-to-many
 * world}. A {@code %join} binds ?a to ?d to nodes. A {@code %where} may also bind ?e and ?f to
 * nodes, ?v and ?w to values, and ?g to a graph.
 */
record JoinPieces(Random random) {
  String fill(String template) {
    return Templates.fill(this::draw, template);
  }

  private String draw(String hole) {
    return switch (hole) {
      case "%from" -> random.nextInt(8) == 0 ? " FROM :g0 FROM :g1 FROM :g2 FROM NAMED :g3" : "";
      case "%where" ->
          pick(
              "%join",
              "%join %extra",
              "%join %extra",
              "%join %extra %test",
              "%join %optional %extra %test",
              "%join %binding %extra",
              "%start %join %extra");
      case "%join" -> pick("%chain", "%chain", "%star", "%tree", "%cycle");
      case "%chain" -> "?a %edge ?b . ?b %edge ?c . ?c %edge ?d .";
      case "%star" -> "?a %edge ?b . ?a %edge ?c . ?a %edge ?d .";
      case "%tree" ->
          pick(
              "?a %edge ?b . ?b %edge ?c . ?b %edge ?d .",
              "?a %edge ?b . ?b %edge ?c . ?a %edge ?d .",
              "?a %edge ?b . ?c %edge ?d . FILTER(?b = ?c)",
              "%node %edge ?a . ?a %edge ?b . %node %edge ?c . ?c %edge ?d .");
      case "%cycle" ->
          "%chain "
              + pick(
                  "?d %edge ?a .", "?c %edge ?a .", "?d %edge ?b .", "?d %edge ?a . ?c %edge ?a .");
      case "%walks" ->
          pick(
              "?a %edge ?b . ?b %path ?c . ?c %edge ?d .",
              "?a %edge ?b . ?b %path ?c . ?c %path ?d .",
              "?b %edge %node . ?b %edge ?a . ?b %path ?c . ?a %edge ?d .",
              "%node %path ?a . ?a %path ?b . ?b %edge ?c . ?c %edge ?d .",
              "%start ?a %path ?b . ?b %edge ?c . ?c %path ?d .");
      case "%path" ->
          pick("%edge", "%edge", "%edge", "(%edge|%edge)", "(%edge/%edge)", "(%edge/%link*)")
              .replace("%edge", "(%edge)")
              .concat(pick("+", "+", "*", "*", "?"));
      case "%maybe" -> pick("(%edge)*", "(%edge)*", "(%edge)?");
      case "%term" -> pick("%node", ":absent");
      case "%goal" ->
          pick(
              "?x %edge %node .",
              "?x %edge ?y . ?y %edge %node .",
              "?x :p2 ?y FILTER(?y > 1)",
              "?x %path ?y . ?y %edge %node .",
              "?x %edge ?a .",
              "FILTER(STR(?x) < STR(%node))",
              "OPTIONAL { ?x :p2 ?y } FILTER(!BOUND(?y))",
              "FILTER %exists { ?x %edge %node }");
      case "%start" ->
          pick(
              "VALUES ?a { %node %node %node }",
              "VALUES (?a ?d) { (%node UNDEF) (UNDEF %node) (UNDEF %node) }",
              "?a %edge %node .",
              "{ SELECT ?a { ?a %edge ?s } }",
              "{ SELECT DISTINCT ?a { ?a %edge ?s } ORDER BY ?a LIMIT 4 }");
      case "%extra" ->
          pick(
              "%optional",
              "%optional",
              "%bound :p2 ?v .",
              "%bound :p2 ?v . %bound :p2 ?w .",
              "{ %bound :p2 ?w BIND(%computed AS ?v) }",
              "%bound %edge ?e . ?e %edge %node .",
              "%bound %edge ?e . ?e %link ?e .",
              "%bound ?p %node .",
              "%bound %link+ ?e .",
              "GRAPH ?g { %bound %edge ?e }",
              "GRAPH ?g { ?d %edge ?e OPTIONAL { ?e %edge ?f } }",
              "{ %bound %edge ?e } UNION { %bound :p2 ?v }",
              "{ %bound %edge ?e . ?e %edge ?f } UNION { %bound %edge %node }",
              "{ SELECT ?c (COUNT(*) AS ?v) { ?c %edge ?s . ?s %edge ?t } GROUP BY ?c }",
              "{ SELECT DISTINCT ?c ?e { ?c %edge ?s . ?s %edge ?e } }",
              "MINUS { %bound %edge ?s . ?s %edge %node }",
              "FILTER %exists { %tested }");
      case "%binding" ->
          pick(
              "%bound :p2 ?w BIND(%computed AS ?v)",
              "BIND(%exists { %tested } AS ?w)", "BIND(%bound AS ?e) ?e %edge ?f .");
      case "%optional" ->
          pick(
                  "OPTIONAL { %bound :p2 ?v }",
                  "OPTIONAL { %bound :p2 ?w FILTER(?w > 1) }",
                  "OPTIONAL { %bound %edge ?e }",
                  "OPTIONAL { %bound %edge ?e . ?e %edge ?f FILTER(?f != ?a) }",
                  "OPTIONAL { %bound %edge ?e OPTIONAL { ?e :p2 ?v } }",
                  "OPTIONAL { %bound %edge ?e . ?e %edge %node } OPTIONAL { ?e %edge ?f }")
              .replace("?v", pick("?v", "?v", "?w"));
      case "%tested" ->
          "%bound %edge ?x . ?x %edge ?y . "
              + pick(
                  "",
                  "?y %edge %node",
                  "?y %edge ?z . ?z %edge %node",
                  "?y %edge %bound",
                  "?x :p2 ?z FILTER(?z > 1)",
                  "?y :p2 ?v");
      case "%test" ->
          "FILTER("
              + pick(
                  "%bound != %bound",
                  "STR(%bound) < STR(%bound)",
                  "!BOUND(?e)",
                  "BOUND(?v)",
                  "?v > 1",
                  "?v != ?w || ?a = ?d",
                  "%bound != %node")
              + ")";
      case "%sorted" ->
          pick(
              "?a %link ?k .",
              "?a :p2 ?k .",
              "?a %edge ?h OPTIONAL { ?h :p2 ?k }",
              "?a %edge ?h OPTIONAL { ?h %edge ?k . ?k %edge %node } OPTIONAL { ?a %edge ?k }",
              "{ ?a %edge ?k . ?k %edge ?h } UNION { ?a :p2 ?k }",
              "?a %edge ?k FILTER NOT EXISTS { ?k %edge ?h . ?h %edge ?a }");
      case "%key" -> pick("?k", "DESC(?k)", "DESC(STR(?k))", "(?k + 1)", "DESC(COALESCE(?k, ?a))");
      case "%spelling" -> "?k STR(?k) DATATYPE(?k)";
      case "%page" -> pick("LIMIT 1", "LIMIT 2", "LIMIT 3 OFFSET 1");
      case "%known" ->
          pick(
              "VALUES ?k { %node %node :absent }",
              "VALUES ?k { %node UNDEF }", "?k %edge %node .", "{ BIND(%node AS ?k) }");
      case "%equality" ->
          pick(
              "%bound = %node",
              "%node = %bound", "%bound IN (%node, %node)", "STR(%bound) = %text", "%var = %node");
      case "%text" -> "'" + World.node(random.nextInt(World.LINKED)).text() + "'";
      case "%computed" -> pick("?w * 2", "?w + 1", "IF(?w > 1, ?w, ?none)", "STRLEN(STR(?w))");
      case "%counting" ->
          pick(
              "COUNT(*)",
              "COUNT(*)",
              "COUNT(%var)",
              "COUNT(?v + 1)",
              "SUM(?v)",
              "SUM(COALESCE(?v, ?w, 1))",
              "SUM(IF(%bound = %node, 2, 1))",
              "AVG(COALESCE(?v, 2)) > 1.7");
      case "%ignoring" ->
          pick(
              "COUNT(DISTINCT %var)",
              "COUNT(DISTINCT %var)",
              "MIN(%bound)",
              "MAX(%bound)",
              "MAX(COALESCE(?v, 0))",
              "SUM(DISTINCT COALESCE(?w, 0))",
              "isIRI(SAMPLE(%bound))",
              "STRLEN(GROUP_CONCAT(DISTINCT STR(%bound)))");
      case "%aggregate" -> pick("%counting", "%ignoring", "STRLEN(GROUP_CONCAT(STR(%bound)))");
      case "%var" -> pick("%bound", "%bound", "?e", "?f", "?v", "?w");
      case "%bound" -> pick("?a", "?b", "?c", "?d");
      case "%exists" -> pick("EXISTS", "NOT EXISTS");
      case "%edge" -> pick("%link", "%link", "^%link");
      case "%link" -> pick(":p0", ":p1", ":p3");
      case "%node" -> World.node(random.nextInt(World.LINKED)).toString();
      case "%limit" -> pick("", "LIMIT 1", "LIMIT 5", "LIMIT 7 OFFSET 3");
      default -> throw new IllegalArgumentException(hole);
    };
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
