package dev.hindsight.bench.survey;

import dev.hindsight.bench.survey.Task.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The requests of a survey, with their expected answers. */
final class Tasks {
  private final Items items;
  private final List<Task> all = new ArrayList<>();

  private Tasks(Items items) {
    this.items = items;
  }

  /** The same names in the same order, whatever the number of items. */
  static List<Task> of(Items items) {
    Tasks tasks = new Tasks(items);
    tasks.lookUps();
    tasks.exports();
    tasks.aggregates();
    tasks.analyses();
    tasks.graphs();
    tasks.paths();
    tasks.textFilters();
    tasks.updates();
    tasks.loads();
    return tasks.all;
  }

  private void lookUps() {
    String join =
        "SELECT ?n { i:%d :parent ?P; :value ?v . ?P :name ?n; :group ?g; :value ?w } LIMIT %d";
    add(
        "Join of 5 patterns, recurring",
        run -> new Request.Rows(join.formatted(item(run), 1), "json", 1));
    add(
        "Join of 5 patterns, one-off",
        run ->
            new Request.Rows(
                join.replace("?P", "?p" + run).formatted(item(run), run + 1), "json", 1));
    String listed =
        items
            .all()
            .filter(item -> item % 10 == 1)
            .mapToObj(item -> "i:" + item)
            .collect(Collectors.joining(" "));
    long count = count(item -> item % 10 == 1);
    rows(
        "VALUES of N/10 items",
        "SELECT * { VALUES ?s { " + listed + " } ?s :name ?n }",
        "json",
        count);
    rows(
        "IN list of N/10 items",
        "SELECT * { ?s :name ?n FILTER(?s IN (" + listed.replace(' ', ',') + ")) }",
        "json",
        count);
  }

  private void exports() {
    for (String format : List.of("json", "xml", "csv", "tsv")) {
      rows("Export N rows, " + format, "SELECT * { ?s :name ?n }", format, items.count());
    }
    for (String format : List.of("nt", "ttl", "rdf", "jsonld")) {
      rows("Export N triples, " + format, "CONSTRUCT WHERE { ?s :name ?n }", format, items.count());
    }
  }

  private void aggregates() {
    rows(
        "CONSTRUCT with GROUP BY",
        "CONSTRUCT { :g7 :has ?n } { ?s :group :g7; :name ?n } GROUP BY ?n",
        "nt",
        count(item -> item % Items.GROUPS == 7));
    table("COUNT of a predicate", "SELECT (COUNT(*) AS ?c) { ?s :value ?v }", items.count());
    table(
        "SUM of a predicate",
        "SELECT (SUM(?v) AS ?c) { ?s :value ?v }",
        items.all().mapToLong(item -> item % Items.VALUES).sum());
    table(
        "MAX of a predicate",
        "SELECT (MAX(?v) AS ?c) { ?s :value ?v }",
        Math.min(items.count(), Items.VALUES) - 1);
    table(
        "COUNT DISTINCT of a predicate",
        "SELECT (COUNT(DISTINCT ?v) AS ?c) { ?s :value ?v }",
        Math.min(items.count(), Items.VALUES));
    table(
        "GROUP BY with COUNT, largest group",
        "SELECT (COUNT(*) AS ?c) { ?s :group ?g } GROUP BY ?g ORDER BY DESC(?c) LIMIT 1",
        count(item -> item % Items.GROUPS == 0));
    List<String> first = items.all().mapToObj(Items::name).sorted().limit(10).toList();
    add(
        "ORDER BY with LIMIT 10",
        _ -> new Request.Table("SELECT ?n { ?s :name ?n } ORDER BY ?n LIMIT 10", first));
  }

  private void analyses() {
    table(
        "GROUP BY with a trailing VALUES",
        "SELECT (COUNT(DISTINCT ?n) AS ?c) { ?s :parent ?p; :name ?n } GROUP BY ?p VALUES ?p { i:1 }",
        count(item -> item == 3 || item == 4));

    table(
        "COUNT for each predicate",
        "SELECT (COUNT(*) AS ?c) { ?s ?p ?o } GROUP BY ?p ORDER BY DESC(?p = :value) LIMIT 1",
        items.count());
    table(
        "Which groups link to which",
        "SELECT (COUNT(*) AS ?c) { SELECT DISTINCT ?a ?b { ?s :group ?a; :parent ?o . ?o :group ?b } }",
        items.all().skip(1).map(item -> item % (2 * Items.GROUPS)).distinct().count());
    table(
        "COUNT DISTINCT of N names",
        "SELECT (COUNT(DISTINCT ?n) AS ?c) { ?s :name ?n }",
        items.count());
    rows("ORDER BY of N rows", "SELECT * { ?s :name ?n } ORDER BY ?n", "csv", items.count());
    table(
        "VALUES of N items",
        items
            .all()
            .mapToObj(item -> "i:" + item)
            .collect(
                Collectors.joining(
                    " ", "SELECT (COUNT(*) AS ?c) { VALUES ?s { ", " } ?s :value ?v }")),
        items.count());
  }

  private void graphs() {
    ofDocument("Read one of N/10 graphs", "SELECT * { GRAPH d:# { ?s ?p ?o } }");
    table(
        "List 10 of N/10 graphs",
        "SELECT (COUNT(*) AS ?c) { SELECT ?g { GRAPH ?g {} } LIMIT 10 }",
        10);
    underGraph("OPTIONAL", "i:# :title ?n OPTIONAL { i:# :edition ?e }");
    underGraph("UNION", "{ i:# :title ?n } UNION { i:# :edition ?e }");
    underGraph("BIND", "i:# :title ?t BIND(STR(?t) AS ?n)");
    underGraph("MINUS", "?s :title ?n; :cites i:0 MINUS { ?s :cites ?s }");
    underGraph("a path", "i:# :cites+ ?x; :title ?n");
    underGraph("a subquery", "SELECT DISTINCT ?n { i:# :title ?n }");
    add(
        "Replace one of N/10 graphs",
        run -> {
          int number = run % items.documents();
          return new Request.Update(
              "CLEAR GRAPH d:%d ; INSERT DATA { %s }"
                  .formatted(number, Items.document(number, run)),
              number("SELECT ?e { i:%d :edition ?e }".formatted(number), run));
        });
  }

  private void underGraph(String name, String body) {
    ofDocument("Look-up under GRAPH ?g with " + name, "SELECT ?n { GRAPH ?g { " + body + " } }");
  }

  /** A query with one name in its answer. Each run puts another document's number for "#". */
  private void ofDocument(String name, String query) {
    add(
        name,
        run ->
            new Request.Rows(
                query.replace("#", Integer.toString(run % items.documents())), "json", 1));
  }

  private void paths() {
    table("Path of N/100 steps", "SELECT (COUNT(*) AS ?c) { i:0 :next+ ?x }", items.depth());
    table(
        "Path over a tree of N items",
        "SELECT (COUNT(*) AS ?c) { ?x :parent* i:0 }",
        items.count());
  }

  private void textFilters() {
    text("CONTAINS over N names", "CONTAINS(?n, 'abc')", "abc");
    text("CONTAINS of LCASE over N names", "CONTAINS(LCASE(?n), 'name ab')", "Name ab");
    text("REGEX, a word in any case", "REGEX(?n, 'ABC', 'i')", "abc");
    text("REGEX, a pattern", "REGEX(?n, 'a[0-9]b.$')", "a[0-9]b.$");
  }

  private void updates() {
    update("Conditional update of 1 item", "?s :parent i:0; :value 1", 1);
    update(
        "Conditional update of N/100 items",
        "?s :group :g7",
        count(item -> item % Items.GROUPS == 7));
    int operations = Math.max(2, items.count() / 250);
    add(
        "N/250 conditional updates in one request",
        run ->
            new Request.Update(
                IntStream.range(0, operations)
                    .mapToObj(
                        item ->
                            "DELETE { GRAPH :counts { i:# :runs ?old } } INSERT { GRAPH :counts { i:# :runs %d } } WHERE { i:# :value ?v OPTIONAL { GRAPH :counts { i:# :runs ?old } } }"
                                .formatted(run)
                                .replace("#", Integer.toString(item)))
                    .collect(Collectors.joining(" ;\n")),
                number("SELECT (SUM(?r) AS ?c) { ?s :runs ?r }", (long) run * operations)));
    Request.Update fill =
        inGraph(
            "INSERT { GRAPH :source { ?s :was ?n } } WHERE { ?s :title ?n }",
            "source",
            items.documents());
    Request.Update copy = inGraph("COPY :source TO :target", "target", items.documents());
    add(
        "INSERT WHERE of N/10 triples",
        _ -> new Request.After(inGraph("DROP SILENT GRAPH :source", "source", 0), fill));
    add("COPY of N/10 triples", run -> run == 1 ? new Request.After(fill, copy) : copy);
    add(
        "DELETE WHERE of N/10 triples",
        _ ->
            new Request.After(
                fill, inGraph("DELETE WHERE { GRAPH :source { ?s :was ?n } }", "source", 0)));
  }

  /** An update that leaves a graph with so many triples. */
  private static Request.Update inGraph(String text, String graph, long triples) {
    return new Request.Update(
        text, number("SELECT (COUNT(*) AS ?c) { GRAPH :" + graph + " { ?s ?p ?o } }", triples));
  }

  private void loads() {
    for (Document document : Document.values()) {
      Request.Table check =
          number("SELECT (COUNT(*) AS ?c) { ?s :" + document.format + " ?n }", items.count());
      add(
          "Load N triples, " + document.format,
          _ -> new Request.Load(document.text(items), document.format, check));
    }
  }

  private void text(String name, String condition, String sameInJava) {
    Pattern pattern = Pattern.compile(sameInJava);
    rows(
        name,
        "SELECT * { ?s :name ?n FILTER(" + condition + ") }",
        "json",
        count(item -> pattern.matcher(Items.name(item)).find()));
  }

  private void update(String name, String chosen, long count) {

    add(
        name,
        run ->
            new Request.Update(
                "DELETE { GRAPH ?g { ?s :state ?old } } INSERT { GRAPH ?g { ?s :state %d } } WHERE { %s GRAPH ?g { ?s :state ?old } }"
                    .formatted(run, chosen),
                number("SELECT (SUM(?new) AS ?c) { " + chosen + "; :state ?new }", run * count)));
  }

  private int item(int run) {
    return 1 + run % (items.count() - 1);
  }

  private long count(IntPredicate test) {
    return items.all().filter(test).count();
  }

  private void rows(String name, String query, String format, long names) {
    add(name, _ -> new Request.Rows(query, format, names));
  }

  private void table(String name, String query, long expected) {
    add(name, _ -> number(query, expected));
  }

  private static Request.Table number(String query, long expected) {
    return new Request.Table(query, List.of(Long.toString(expected)));
  }

  private void add(String name, IntFunction<Request> requests) {
    all.add(new Task(name, requests));
  }
}
