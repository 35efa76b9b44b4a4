package dev.hindsight.conformance.differential;

import dev.hindsight.operators.Shortcut;
import java.util.List;
import java.util.Random;
import java.util.Set;

/**
 * Queries that the engine answers in another way than they are worded, each kind with the shortcuts
 * that some of its queries must take. {@link JoinPieces} fills the holes. A template has one {@code
 * %from}. If it ends with ORDER BY, that must put all rows that differ in order.
 */
enum RewriteForm {
  DISTINCT(
      Set.of(Shortcut.REORDERED_JOIN, Shortcut.MERGED_ROWS, Shortcut.TESTED_BRANCH),
      "SELECT DISTINCT %var %from { %where }",
      "SELECT DISTINCT ?a ?d %from { %where }",
      "SELECT DISTINCT ?d ?e ?v %from { %where }",
      "ASK %from { %where }"),

  SORTED(
      Set.of(),
      "SELECT DISTINCT ?d %from { %where } ORDER BY DESC(?d) %limit",
      "SELECT DISTINCT ?a ?e %from { %where } ORDER BY STR(?e) ?a %limit",
      "SELECT DISTINCT ?a %from { %where } ORDER BY ?d ?a %limit",
      "SELECT ?a ?d %from { %where } ORDER BY ?d DESC(?a) %limit",
      "SELECT ?d (COUNT(*) AS ?n) %from { %where } GROUP BY ?d ORDER BY DESC(?n) ?d %limit"),

  COUNTS(
      Set.of(Shortcut.MERGED_ROWS, Shortcut.COUNTED_BRANCH, Shortcut.LIST_LENGTHS),
      "SELECT (%counting AS ?n) %from { %where }",
      "SELECT ?a (%counting AS ?n) %from { %where } GROUP BY ?a",
      "SELECT ?d ?e (%counting AS ?n) (%counting AS ?m) %from { %where } GROUP BY ?d ?e",
      "SELECT ?k (%counting AS ?n) %from { %where } GROUP BY (STR(%var) AS ?k) HAVING(COUNT(*) > 2)",
      "SELECT (COUNT(*) AS ?n) %from { ?a %edge ?b OPTIONAL { ?b %edge ?c . ?c %edge ?d . %extra } }",
      "SELECT (COUNT(*) AS ?n) %from { { %where } UNION { %join } }",
      "SELECT ?c (SUM(?n) AS ?m) %from { ?c %edge ?a { SELECT ?a (COUNT(*) AS ?n) { %where } GROUP BY ?a } } GROUP BY ?c"),

  SEVERAL_AGGREGATES(
      Set.of(Shortcut.ZIPPED_BRANCHES),
      "SELECT ?a (%ignoring AS ?n) (%ignoring AS ?m) (%ignoring AS ?o) %from { %where } GROUP BY ?a",
      "SELECT ?a (%aggregate AS ?n) (%aggregate AS ?m) (%aggregate AS ?o) %from { %star %extra } GROUP BY ?a",
      "SELECT (%aggregate AS ?n) (%aggregate AS ?m) %from { %where }",
      "SELECT ?a (COUNT(DISTINCT ?b) AS ?n) (MAX(?c) AS ?m) (COUNT(DISTINCT ?d) AS ?o) %from { %star %extra } GROUP BY ?a",
      "SELECT ?a (SUM(?v) AS ?n) (COUNT(?e) AS ?m) (COUNT(DISTINCT ?d) AS ?o) (COUNT(*) AS ?r) %from { %join ?a :p2 ?v OPTIONAL { %bound %edge ?e } } GROUP BY ?a",
      "SELECT ?a (COUNT(DISTINCT ?e) AS ?n) (COUNT(DISTINCT ?f) AS ?m) (%aggregate AS ?o) %from"
          + " { ?a %edge ?b OPTIONAL { ?a %edge ?e } OPTIONAL { ?a %edge ?f } OPTIONAL { ?a :p2 ?v }"
          + " BIND(?b AS ?c) BIND(?a AS ?d) } GROUP BY ?a"),

  EXISTS(
      Set.of(Shortcut.FIRST_MATCHES, Shortcut.SIDE_JOIN),
      "SELECT ?a ?h %from { ?a %edge ?h FILTER %exists { %where } }",
      "SELECT (COUNT(*) AS ?n) %from { %join FILTER %exists { %tested } }",
      "SELECT ?a ?h %from { ?a %edge ?h MINUS { %where } }"),

  OPTIONAL_AS_NEGATION(
      Set.of(),
      "SELECT * %from { ?a %edge ?b OPTIONAL { ?b %edge ?e . ?e :p2 ?v FILTER(?v > 1) } FILTER(!BOUND(?e)) }",
      "SELECT * %from { { ?a %edge ?b OPTIONAL { ?b %edge ?e } } UNION { ?a :p2 ?v OPTIONAL { ?a %edge ?f OPTIONAL { ?f %edge ?e } } } ?a %edge %node FILTER(!BOUND(?e)) }",
      "SELECT ?a ?w ?e %from { ?a :p2 ?w OPTIONAL { ?e :p2 ?v FILTER(?v > ?w) } FILTER(!BOUND(?v)) }",
      "SELECT ?a ?f (COUNT(*) AS ?n) %from { %join %optional %optional FILTER(!BOUND(%var)) } GROUP BY ?a ?f",
      "SELECT * %from { ?a %edge ?e { ?b %edge %node OPTIONAL { ?b %edge ?e } FILTER(!BOUND(?e)) } }",
      "SELECT * %from { ?a %edge ?e FILTER %exists { ?a %edge ?b OPTIONAL { ?b %edge ?e } FILTER(!BOUND(?e)) } }"),

  CYCLES(
      Set.of(
          Shortcut.SHORTER_LIST,
          Shortcut.INTERSECTION,
          Shortcut.INTERSECTION_SIZES,
          Shortcut.INTERSECTION_ACROSS_STORES,
          Shortcut.SEMI_JOIN),
      "SELECT DISTINCT %var %from { %cycle %extra }",
      "SELECT ?a ?c %from { ?a %edge ?b . ?b %edge ?c FILTER %exists { ?a %edge ?c } }",
      "SELECT ?a ?b %from { ?a %edge ?b FILTER %exists { ?b %edge ?c . ?c %edge ?a } }",
      "SELECT * %from { ?a %edge ?b OPTIONAL { ?b :p1 ?c } ?a :p0 ?c . ?c %edge ?b . ?c %edge %node }",
      "SELECT (COUNT(*) AS ?n) %from { %cycle }",
      "SELECT * %from { ?a :p0 ?b . ?a %edge ?c . ?c :p0 ?b }",
      "SELECT ?a (COUNT(*) AS ?n) %from { %cycle %test } GROUP BY ?a"),

  PATHS_FROM_MANY(
      Set.of(
          Shortcut.MERGED_STARTS,
          Shortcut.PATH_TO_GOALS,
          Shortcut.COUNTED_PATH,
          Shortcut.PATH_READ_AHEAD),
      "SELECT (%counting AS ?n) %from { %walks }",
      "SELECT ?a (COUNT(*) AS ?n) %from { ?a %edge ?b . ?b %path ?c } GROUP BY ?a",
      "SELECT ?a ?b (COUNT(*) AS ?n) %from { ?a %edge/%edge/%path ?b } GROUP BY ?a ?b",
      "SELECT ?g ?d (COUNT(*) AS ?n) %from { GRAPH ?g { %walks } } GROUP BY ?g ?d",
      "SELECT DISTINCT %var %from { %walks }",
      "SELECT DISTINCT ?c %from { %walks }",
      "SELECT DISTINCT ?a ?d %from { %walks %extra }",
      "SELECT ?a (COUNT(DISTINCT ?c) AS ?n) %from { %walks } GROUP BY ?a",
      "SELECT ?d (%aggregate AS ?n) %from { %walks } GROUP BY ?d",
      "SELECT DISTINCT ?h ?d %from { ?h %edge ?a OPTIONAL { %walks } }",
      "SELECT DISTINCT ?g %var %from { GRAPH ?g { %walks } }",
      "SELECT DISTINCT %bound %from { ?a %path ?b }",
      "SELECT DISTINCT ?g %bound %from { GRAPH ?g { ?a %path ?b } }",
      "SELECT DISTINCT %bound %from { ?a %edge ?b . ?b %path ?x . %goal }",
      "SELECT DISTINCT ?g ?a %from { GRAPH ?g { ?a %edge ?b . ?b %path ?x . %goal } }",
      "SELECT DISTINCT ?a ?c %from { %start ?a %path ?x . %goal ?a %edge ?c }",
      "SELECT ?a ?b %from { ?a %edge ?b FILTER %exists { ?b %path ?x . %goal } }",
      "SELECT ?a ?b %from { ?a %edge ?b MINUS { ?b %path ?x . %goal } }",
      "SELECT ?a %from { VALUES ?a { %node %node :absent } FILTER %exists { %bound %path ?x } }",
      "SELECT ?a ?h %from { ?a %edge ?h FILTER %exists { %walks } }"),

  PATHS_BETWEEN(
      Set.of(Shortcut.STRONG_COMPONENTS, Shortcut.SHARED_PATH_END),
      "SELECT * %from { %term %maybe ?a . ?a %maybe ?b }",
      "SELECT * %from { ?a %maybe/%maybe/%maybe %term OPTIONAL { ?a :p2 ?v } }",
      "SELECT * %from { %term %maybe ?a . ?a %maybe %term . ?b %maybe ?a }",
      "SELECT * %from { VALUES ?a { %term %term } ?c %maybe ?b . ?b %maybe ?a }",
      "SELECT * %from { VALUES ?a { %term %term } ?a %maybe ?b . ?b %maybe ?c . ?c %edge ?d }",
      "SELECT * %from { VALUES ?a { %term %term } FILTER %exists { ?a %maybe ?b . ?b %maybe ?c } }",
      "SELECT * %from { %term (%maybe/%maybe/(%edge|%maybe))+ ?a }",
      "SELECT * %from { ?a %path ?a }",
      "SELECT * %from { ?a %edge ?b . ?b %path ?a }",
      "SELECT * %from { ?a %edge ?b . ?c %edge %node . ?b %path ?c }",
      "SELECT * %from { GRAPH ?g { ?a %edge/%edge ?b . ?a %path ?b } }",
      "SELECT * %from { ?a %edge ?b . ?b %edge ?c FILTER %exists { ?c %path %bound } }",
      "SELECT * %from { ?a %edge ?b . ?b %path %node }",
      "SELECT * %from { ?a %edge ?b . %node %path ?b }",
      "SELECT * %from { ?a %edge ?b FILTER %exists { ?b %link+ %node } }",
      "ASK %from { ?a %path ?a }"),
  SIDES(
      Set.of(Shortcut.SIDE_JOIN, Shortcut.SIDE_KEYS, Shortcut.SAMPLED_PATH),
      "SELECT DISTINCT ?a ?c %from { ?a %edge ?b . ?b %edge ?c . ?x %edge %node . ?x %edge ?b }",
      "SELECT ?a (COUNT(*) AS ?n) %from { ?a %edge ?b . ?x %edge %node . ?x %edge ?y . ?y %edge ?b } GROUP BY ?a",
      "SELECT ?b (COUNT(*) AS ?n) %from { ?a %edge ?b . ?x %edge %node . ?x ?p ?b . ?a ?p ?c } GROUP BY ?b",
      "SELECT ?a (COUNT(*) AS ?n) %from { ?a %edge ?b OPTIONAL { ?b %edge ?c } ?x %edge %node . ?x %edge ?c } GROUP BY ?a",
      "SELECT DISTINCT ?a %from { ?a %edge ?b . ?b %path ?x . ?x %edge %node . ?a %edge ?c . ?c %edge ?d }",
      "SELECT ?a (COUNT(*) AS ?n) %from { ?a %edge ?b . ?x %path ?b . ?x %edge %node } GROUP BY ?a",
      "SELECT * %from { ?a %edge ?b . ?b %maybe ?x . ?x %edge %node . %node %path ?a }",
      "SELECT ?a (COUNT(*) AS ?n) %from { ?a %edge ?b . ?c %edge ?b . ?c %edge ?d . ?x %link %node . ?x %link ?d . ?y %link %node . ?y %link ?b } GROUP BY ?a",
      "SELECT DISTINCT ?a ?b ?c %from { ?a ?p ?b . ?a ?q ?c . ?x %link %node . ?x %link ?b . ?y %link %node . ?y %link ?c }",
      "SELECT ?a ?b ?c (COUNT(*) AS ?n) %from { ?a ?p ?b . ?a ?q ?c . ?x %link ?y . ?y %link ?b } GROUP BY ?a ?b ?c",
      "SELECT ?h %from { ?h %edge ?a FILTER %exists { ?a %edge ?b . ?x %edge %node . ?x %path ?b } }"),

  ONE_PATTERN(
      Set.of(Shortcut.OBJECT_COUNTS),
      "SELECT ?v (COUNT(*) AS ?n) %from { ?a :p2 ?v } GROUP BY ?v",
      "SELECT (SUM(?v) AS ?n) (COUNT(?a) AS ?m) %from { ?a :p2 ?v FILTER(?v > 0) }"),

  FIRST_PAGES(
      Set.of(Shortcut.CUTOFF),
      "SELECT ?a ?k ?d %from { %sorted %where } ORDER BY %key %spelling ?a ?d %page",
      "SELECT DISTINCT ?a ?k %from { %sorted %where } ORDER BY %key %spelling ?a %page",
      "SELECT DISTINCT ?d %from { %where %sorted } ORDER BY %key ?d %page",
      "SELECT ?a ?k (%aggregate AS ?n) %from { %sorted %where } GROUP BY ?a ?k ORDER BY %key %spelling ?a %page",
      "SELECT (?k AS ?j) (COUNT(*) AS ?n) %from { %sorted %join } GROUP BY ?k HAVING(COUNT(*) > 2) ORDER BY ?j STR(?j) DATATYPE(?j) %page",
      "SELECT DISTINCT (?k AS ?j) %from { %sorted %join } GROUP BY ?k ?b ORDER BY DESC(?j) STR(?j) DATATYPE(?j) %page",
      "SELECT ?d (MAX(?k) AS ?n) %from { %sorted %where } GROUP BY ?d ORDER BY DESC(?n) ?d %page",
      "SELECT ?d (MIN(?k) AS ?n) %from { %sorted %where } GROUP BY ?d ORDER BY ?n ?d %page",
      "SELECT ?k ?d %from { { SELECT DISTINCT ?k ?d { %sorted %where } } } ORDER BY %key %spelling ?d %page"),

  EARLY_KEYS(
      Set.of(Shortcut.SORT_KEY_FIRST),
      "SELECT ?a ?b ?k %from { ?a ?p ?b FILTER %exists { ?b %edge ?c . ?c %edge ?a } ?b :p2 ?k } ORDER BY %key %spelling ?a ?b LIMIT 1",
      "SELECT ?k ?c %from { ?a %link ?b OPTIONAL { ?b %edge ?c } ?a :p2 ?k } ORDER BY %key %spelling ?c LIMIT 1",
      "SELECT ?k ?c %from { ?a %link ?b { ?b :p0 ?c } UNION { ?c :p1 ?b } ?a :p2 ?k } ORDER BY %key %spelling ?c LIMIT 1",
      "SELECT DISTINCT ?k ?d %from { ?a %link ?b . ?b %link ?c . ?c %link ?d . ?a :p2 ?k } ORDER BY %key %spelling ?d LIMIT 1"),
  FIRST_FRAGMENT(
      Set.of(Shortcut.CUTOFF_IN_STORE),
      "SELECT ?a ?k ?b %from { ?a :p0 ?k OPTIONAL { ?k %edge ?b } } ORDER BY %key ?k ?a ?b LIMIT 1",
      "SELECT ?k (COUNT(?b) AS ?n) %from { ?a :p0 ?k OPTIONAL { ?a :p2 ?b } } GROUP BY ?k ORDER BY DESC(?k) LIMIT 2",
      "SELECT ?a ?k ?b %from { ?a :p0 ?k OPTIONAL { ?a :p2 ?b } } GROUP BY ?a ?k ?b ORDER BY (?k = %node) ?k ?a STR(?b) DATATYPE(?b) LIMIT 1",
      "SELECT DISTINCT ?a ?b %from { ?a :p2 ?k ; :p0 ?h OPTIONAL { ?h %edge ?b } } ORDER BY %key ?a ?b %page"),

  FIRST_GROUPS(
      Set.of(Shortcut.BEST_GROUPS_FIRST),
      "SELECT ?a ?k (COUNT(?b) AS ?n) %from { ?a :p0 ?k OPTIONAL { ?k %edge ?b } } GROUP BY ?a ?k ORDER BY ?k ?a LIMIT 1",
      "SELECT ?a (MAX(?k) AS ?n) %from { ?a :p0 ?k } GROUP BY ?a ORDER BY DESC(?n) ?a LIMIT 1",
      "SELECT DISTINCT ?a %from { ?a :p0 ?k FILTER(?a != %node) } ORDER BY DESC(?k) ?a LIMIT 1"),

  RENAMES(
      Set.of(Shortcut.RENAMED_VALUE),
      "SELECT * %from { %known { SELECT (?a AS ?k) (%counting AS ?n) { %where } GROUP BY ?a } }",
      "SELECT * %from { %known { SELECT ?k (COUNT(*) AS ?n) { %where } GROUP BY (%var AS ?k) } }",
      "SELECT ?k ?b %from { %known { %where BIND(%var AS ?k) } UNION { ?b %link* ?c BIND(?c AS ?k) } }",
      "SELECT * %from { ?k %edge ?h OPTIONAL { SELECT DISTINCT (%var AS ?k) ?d { %where } } }",
      "SELECT ?k ?a %from { { OPTIONAL { ?a %edge %node } ?a %edge ?b BIND(?a AS ?j) BIND(?j AS ?k) } %known }",
      "SELECT * %from { ?k %edge ?h FILTER %exists { ?a %link* ?b BIND(%bound AS ?k) } }",
      "SELECT ?k ?d %from { %where BIND(%var AS ?k) FILTER(?k = %node) }"),

  COMPUTED_KEYS(
      Set.of(Shortcut.COMPUTED_KEY),
      "SELECT * %from { { ?a :p2 ?w BIND(%computed AS ?k) } { SELECT ?b (%computed AS ?k) { ?b :p2 ?w } } }",
      "SELECT (COUNT(*) AS ?n) %from { ?a %edge ?b %optional { ?e :p2 ?w BIND(%computed AS ?v) } ?e %edge ?d }",
      "SELECT ?a ?c %from { ?a :p2 ?k { ?c :p2 ?w BIND(%computed AS ?k) FILTER(?c != %node) } }",
      "SELECT ?a ?c %from { ?a :p2 ?k OPTIONAL { ?c %edge ?d . ?d :p2 ?w BIND(%computed AS ?k) } }",
      "SELECT DISTINCT ?a ?e %from { ?a %edge ?b ; :p2 ?k { ?b %edge ?e . ?e :p2 ?w BIND(%computed AS ?k) }"
          + " UNION { ?e :p2 ?w BIND(%computed AS ?k) } }",
      "SELECT * %from { { ?a %edge %node BIND(STR(?a) AS ?k) } ?b %edge ?c FILTER(STR(%bound) = ?k) }",
      "SELECT * %from { ?a :p2 ?k . ?b :p2 ?c FILTER(STR(%bound) = STR(?k) ) }"),

  LOOK_UPS(
      Set.of(),
      "SELECT ?a ?d %from { %where FILTER(%equality || %equality) }",
      "SELECT * %from { ?a ?p ?b . ?c %edge ?d . ?c %edge ?a FILTER(%equality || %equality && ?a != ?d || %equality) %test }",
      "SELECT * %from { %known ?a ?p ?b FILTER(?a = ?k || sameTerm(?k, ?b)) }",
      "SELECT ?h ?d %from { ?h %edge ?a OPTIONAL { %join FILTER(%equality || %equality) FILTER(?h != ?d) } }",
      "SELECT * %from { ?k %edge ?h FILTER %exists { ?a %edge ?b FILTER(?a = ?k || ?b = ?h) } }",
      "SELECT * %from { ?a :p2 ?v ; %link+ ?b FILTER(?v = 'a' || ?b = %node || ?a = %node) }",
      "SELECT ?a ?d %from { %where FILTER(STR(%bound) IN (%text, %text, %node, 'a')) }",
      "SELECT ?a ?k %from { %join BIND(STR(%var) AS ?k) FILTER(?k = %text) }"),
  SPLIT_STARS(
      Set.of(Shortcut.WHOLE_STAR, Shortcut.SHARED_SUBJECTS, Shortcut.COUNTED_PAGES),
      "SELECT ?b ?v %from { ?a %link ?b ; :p2 ?v FILTER(?v > 1) }",
      "SELECT ?b ?c %from { ?a %link ?b ; %link ?c } ORDER BY DESC(?c) ?b %limit",
      "SELECT ?b (COUNT(*) AS ?n) (MIN(?c) AS ?m) %from { ?a %link ?b ; %link ?c } GROUP BY ?b",
      "SELECT ?b (COUNT(*) AS ?n) %from { ?a %link ?b } GROUP BY ?b",
      "SELECT ?b (%counting AS ?n) %from { ?a %link ?b ; %link ?c ; %link ?d ; :p2 ?v } GROUP BY ?b",
      "SELECT ?d ?v %from { ?d %edge ?b . ?a %link ?b OPTIONAL { ?a :p2 ?v } FILTER %exists { ?a %link %node } }",
      "SELECT ?b %from { ?a %link ?b { ?a %link ?c } UNION { ?a %link ?c } }",
      "SELECT ?b ?c %from { ?d %edge ?a . ?a %link ?b ; %link ?c }",
      "SELECT ?d %from { ?d %link ?b FILTER %exists { ?a %link ?b ; %link ?c ; :p2 ?v } }",
      "SELECT ?d (%counting AS ?n) %from { ?d %edge ?b . ?a %link ?b ; %link ?c ; :p2 ?v } GROUP BY ?d",
      "SELECT ?d (SUM(?v) AS ?n) %from { ?d %edge ?b . ?a %link ?b ; :p2 ?v } GROUP BY ?d",
      "SELECT ?g ?b ?c %from { GRAPH ?g { ?a %link ?b } ?a %link ?c }"),

  MERGED_KEYS(
      Set.of(Shortcut.MERGED_KEYS),
      "SELECT DISTINCT ?d %from { %chain %test }",
      "SELECT ?c (%counting AS ?n) %from { ?a %edge ?b . ?b %link ?c } GROUP BY ?c",
      "SELECT ?d (COUNT(*) AS ?n) %from { %start %chain } GROUP BY ?d",
      "SELECT ?v ?d (COUNT(*) AS ?n) %from { ?a %edge ?b OPTIONAL { ?a :p2 ?v } ?c %link ?b ; %link ?d } GROUP BY ?v ?d",
      "SELECT ?g (SUM(?v) AS ?n) %from { ?a %edge ?b GRAPH ?g { ?b %edge ?c . ?c :p2 ?v } } GROUP BY ?g",
      "SELECT ?a %from { ?a %edge %node FILTER %exists { %chain ?d :p2 ?v FILTER(?v > 1) } }"),

  STORE_AGGREGATES(
      Set.of(Shortcut.AGGREGATED_IN_STORE, Shortcut.DISTINCT_IN_STORE),
      "SELECT ?d (SUM(?v) AS ?n) (ROUND(1000 * AVG(?v)) AS ?m) (%counting AS ?o) %from { ?d %edge ?b . ?a %link ?b ; :p2 ?v } GROUP BY ?d",
      "SELECT (AVG(?v / 4e0) > 0.6 AS ?n) (SUM(?v * 0.5e0) > 7 AS ?m) (MIN(?v) AS ?o) %from { ?d %edge ?b . ?a %link ?b ; :p2 ?v FILTER(isNumeric(?v)) }",
      "SELECT ?d (SUM(?v * 0.5e0) > 9 AS ?n) (ROUND(1000 * AVG(?v)) AS ?m) %from { ?a %link ?c ; :p2 ?v FILTER(isNumeric(?v)) ?c %edge ?b . ?b %edge ?d } GROUP BY ?d",
      "SELECT ?c (COUNT(?v) AS ?n) (MAX(?v) AS ?m) (%ignoring AS ?o) %from { ?d %edge ?b . ?a %link ?b ; %link ?c OPTIONAL { ?a :p2 ?v } } GROUP BY ?c",
      "SELECT ?c (COUNT(DISTINCT ?a) AS ?n) %from { ?d %edge ?b . ?a %link ?b ; %link ?c } GROUP BY ?c",
      "SELECT ?b (COUNT(DISTINCT ?a) AS ?n) (%aggregate AS ?m) %from { ?d %edge ?b . ?a %link ?b ; %link ?c } GROUP BY ?b",
      "SELECT ?b ?d (COUNT(DISTINCT ?a) AS ?n) (COUNT(*) AS ?m) %from { ?a %link ?b . ?b %edge ?c . ?c %edge ?d } GROUP BY ?b ?d",
      "SELECT ?c (COUNT(DISTINCT ?a) AS ?n) %from { ?e %edge ?b . ?a %link ?b ; %link ?c . ?c %edge ?d } GROUP BY ?c",
      "SELECT ?c (COUNT(DISTINCT ?a) AS ?n) %from { ?a %link ?b OPTIONAL { ?a %link ?c } ?c %edge ?d } GROUP BY ?c",
      "SELECT (COUNT(DISTINCT ?a) AS ?n) (%aggregate AS ?m) %from { ?d %edge ?a . ?a %link ?b ; %link ?c }",
      "SELECT ?b (%aggregate AS ?n) (COUNT(DISTINCT %bound) AS ?m) %from { %where } GROUP BY ?b"),

  FETCHED_SIDES(
      Set.of(Shortcut.SIDE_JOIN_ACROSS_STORES, Shortcut.LATE_PRODUCT),
      "SELECT * %from { ?a %edge ?b . ?c %edge %node . ?c %edge ?b }",
      "SELECT DISTINCT ?a %from { %join %node %edge ?x . ?x %edge ?y . ?y %edge %bound FILTER(?x != ?y) }",
      "SELECT ?a (COUNT(*) AS ?n) %from { ?a %edge ?b %optional ?x %edge %node ; %edge %var } GROUP BY ?a",
      "SELECT ?a ?x %from { ?a %edge ?b OPTIONAL { ?x %edge %node . ?x %edge ?y . ?y %edge ?b } }",
      "SELECT ?a ?b %from { ?a %edge ?b FILTER %exists { %node %edge ?x . ?x ?p ?b } }",
      "SELECT ?g ?a %from { ?a %edge ?b GRAPH ?g { ?x %edge %node . ?x %edge ?b } }"),

  REDUCERS(
      Set.of(Shortcut.FILTERED_IN_STORE),
      "SELECT * %from { ?a %edge ?b . ?b %edge %node %test }",
      "SELECT DISTINCT ?a %from { %where %bound %edge ?x . %node %edge ?x }",
      "SELECT ?b (COUNT(*) AS ?n) %from { ?a %link ?b ; %link ?c . ?c %edge %node . %node %edge ?b } GROUP BY ?b",
      "SELECT * %from { ?a %edge ?b OPTIONAL { ?b %edge ?x } ?x %edge %node . ?b %edge ?x }",
      "SELECT * %from { ?a %edge ?b OPTIONAL { ?b %edge ?c . ?c %edge ?d . ?d %edge %node } }",
      "SELECT ?a %from { ?a :p2 ?v FILTER %exists { ?a %edge ?b GRAPH :g0 { ?b %edge %node } } }"),

  PATHS_AS_REDUCERS(
      Set.of(Shortcut.FILTERED_IN_STORE),
      "SELECT * %from { ?a %edge ?b . ?b %path %node }",
      "SELECT DISTINCT ?a %from { ?a %link ?b . ?b %path ?x . ?x %link+ %node }",
      "SELECT ?b (COUNT(*) AS ?n) %from { ?a %edge ?b . ?x %maybe ?b . %node %link* ?x . %node %path ?a } GROUP BY ?b"),

  PRODUCTS(
      Set.of(Shortcut.PRODUCT_AVOIDED),
      "SELECT * %from { %node %edge ?a . %chain ?d %edge %node } ORDER BY ?a ?b ?c ?d %limit",
      "SELECT * %from { %node %edge ?a . %node %edge ?b . %node %edge ?c . ?a %edge ?b . ?b %edge ?c . ?c %edge ?d } ORDER BY ?a ?b ?c ?d",
      "SELECT ?a ?c ?e %from { %node %edge ?a . %chain ?d %edge ?e FILTER(STR(?a) < STR(?e) && ?b != ?d) } ORDER BY ?a ?c ?e %limit"),

  GRAPHS(
      Set.of(Shortcut.ZIPPED_BRANCHES, Shortcut.MERGED_ROWS),
      "CONSTRUCT { ?a :x ?b . ?a :y ?c . ?a :z ?d . %bound :w %var } %from { %where }",
      "CONSTRUCT { ?a :x ?b . ?a :y ?c . ?a :z ?d } %from { %star %extra }",
      "CONSTRUCT { ?a :x ?d } %from { %where }",
      "DESCRIBE ?b ?d ?e %from { %where }"),

  ALL_ROWS(Set.of(), "SELECT ?a ?v %from { %where }");

  @SuppressWarnings("ImmutableEnumChecker") // It is unmodifiable.
  final Set<Shortcut> shortcuts;

  @SuppressWarnings("ImmutableEnumChecker") // It is unmodifiable.
  private final List<String> templates;

  RewriteForm(Set<Shortcut> shortcuts, String... templates) {
    this.shortcuts = shortcuts;
    this.templates = List.of(templates);
  }

  /** Only about one random plan in a hundred makes a product that another order avoids. */
  int plansOnStores() {
    return switch (this) {
      case PRODUCTS -> 12;
      // Their fragment must be a whole star, with all of its keys.
      case STORE_AGGREGATES -> 6;
      default -> 1;
    };
  }

  /** Few random plans keep a sort key behind dear steps while its rows come in a large batch. */
  int plansOnCopy() {
    return this == EARLY_KEYS ? 10 : 1;
  }

  RandomQuery.Drawn draw(Random random) {
    String template = templates.get(random.nextInt(templates.size()));
    JoinPieces pieces = new JoinPieces(random);
    String[] halves = template.split("%from", 2);
    return new RandomQuery.Drawn(
        pieces.fill(halves[0]),
        pieces.fill("%from"),
        pieces.fill(halves[1]),
        template.lastIndexOf("ORDER BY") > template.lastIndexOf('}'));
  }
}
