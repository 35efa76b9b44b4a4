package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.Materializer.DOMAIN;
import static dev.hindsight.conformance.http.Materializer.INVERSE;
import static dev.hindsight.conformance.http.Materializer.RANGE;
import static dev.hindsight.conformance.http.Materializer.SAME_AS;
import static dev.hindsight.conformance.http.Materializer.SAME_CLASS;
import static dev.hindsight.conformance.http.Materializer.SAME_PROPERTY;
import static dev.hindsight.conformance.http.Materializer.SUBCLASS;
import static dev.hindsight.conformance.http.Materializer.SUBPROPERTY;
import static dev.hindsight.conformance.http.Materializer.SYMMETRIC;
import static dev.hindsight.conformance.http.Materializer.TRANSITIVE;
import static dev.hindsight.conformance.http.Materializer.TYPE;

import dev.hindsight.conformance.http.Materializer.Triple;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Draws axioms, data, links and queries over so few terms that cycles and repeats are common. */
record RandomOntology(Random random) {
  private static final String IS_A = "<urn:v:isA>";
  private static final String HAS_MEMBER = "<urn:v:hasMember>";
  private static final String KIND_OF = "<urn:v:kindOf>";

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** Ids have several namespaces, so that the catalog rules aliases out of some places. */
  private String node() {
    return "<urn:%s:%d>".formatted(pick("m", "n", "n", "n", "o"), random.nextInt(5));
  }

  private String property() {
    return "<urn:p:%d>".formatted(random.nextInt(7));
  }

  private String type() {
    return "<urn:c:%d>".formatted(random.nextInt(7));
  }

  private String literal() {
    return pick("\"red\"", "\"red wine\"", "\"tea\"");
  }

  Triple axiom() {
    return switch (random.nextInt(16)) {
      case 0, 1, 2 -> new Triple(type(), SUBCLASS, type());
      case 3, 4, 5 -> new Triple(property(), SUBPROPERTY, property());
      case 6 -> new Triple(type(), pick(SAME_CLASS, KIND_OF), type());
      case 7 -> new Triple(property(), pick(SAME_PROPERTY, INVERSE, INVERSE), property());
      case 8 -> new Triple(property(), pick(TYPE, TYPE, IS_A), SYMMETRIC);
      case 9, 10 -> new Triple(property(), pick(TYPE, TYPE, IS_A), TRANSITIVE);
      case 11, 12, 13 -> new Triple(property(), pick(DOMAIN, RANGE), type());
      case 14 -> new Triple(type(), Materializer.owl("disjointWith"), type());
      default ->
          pick(
              new Triple(IS_A, SUBPROPERTY, TYPE),
              new Triple(HAS_MEMBER, INVERSE, TYPE),
              new Triple(KIND_OF, SUBPROPERTY, SUBCLASS));
    };
  }

  /** More subclasses, and perhaps more properties, than a shape lists one by one. */
  List<Triple> wideHierarchies() {
    String top = type();
    int width = pick(9, 20);
    List<Triple> triples = new ArrayList<>(List.of(new Triple(node(), TYPE, "<urn:w:3>")));
    for (int at = 0; at < width; at++) {
      triples.add(new Triple("<urn:w:" + at + ">", SUBCLASS, top));
    }
    String upper = property();
    for (int at = pick(0, 10, 20); at > 0; at--) {
      triples.add(new Triple("<urn:x:" + at + ">", SUBPROPERTY, upper));
      triples.add(new Triple(node(), "<urn:x:" + at + ">", pick(node(), node(), literal())));
    }
    triples.add(new Triple(upper, pick(DOMAIN, RANGE), type()));
    return triples;
  }

  Triple fact() {
    return switch (random.nextInt(12)) {
      case 0, 1 -> new Triple(node(), pick(TYPE, TYPE, IS_A), type());
      case 2 -> new Triple(node(), property(), literal());
      case 3 -> pick(new Triple(type(), HAS_MEMBER, node()), new Triple(node(), TYPE, type()));
      default -> new Triple(node(), property(), node());
    };
  }

  Triple link() {
    return switch (random.nextInt(12)) {
      case 0 -> new Triple(type(), SAME_AS, type());
      case 1 -> new Triple(property(), SAME_AS, property());
      case 2 -> new Triple(node(), SAME_AS, pick(literal(), "<urn:a:unused>"));
      default -> new Triple(node(), SAME_AS, node());
    };
  }

  String query() {
    String where = "{ " + group(2) + " }";
    return switch (random.nextInt(12)) {
      case 0 -> "SELECT (COUNT(*) AS ?n) " + where;
      case 1 -> "SELECT ?a (COUNT(DISTINCT ?b) AS ?n) (COUNT(*) AS ?m) " + where + " GROUP BY ?a";
      case 2 -> "SELECT DISTINCT ?a ?b " + where + " ORDER BY ?a DESC(?b) LIMIT 4";
      case 6 -> "SELECT ?a (COUNT(DISTINCT ?b) AS ?n) (MAX(?c) AS ?m) " + where + " GROUP BY ?a";
      case 7 -> "SELECT DISTINCT ?a { { SELECT ?a ?b " + where + " ORDER BY ?a ?b LIMIT 3 } }";
      case 3 -> "ASK " + where;
      case 4 ->
          "CONSTRUCT { ?a %s ?b . %s <urn:v:saw> ?c } %s".formatted(property(), node(), where);
      case 5 -> pick("DESCRIBE " + node(), "SELECT ?a " + where);
      default -> "SELECT ?a ?b ?c ?g " + where;
    };
  }

  private String group(int depth) {
    String first = pattern();
    if (depth == 0) {
      return first;
    }
    return switch (random.nextInt(21)) {
      case 0, 1, 2, 3 -> first + " " + group(depth - 1);
      case 4 -> first + " OPTIONAL { " + group(depth - 1) + " }";
      case 5 -> first + " MINUS { " + group(depth - 1) + " }";
      case 6 ->
          first + pick(" FILTER EXISTS { ", " FILTER NOT EXISTS { ") + group(depth - 1) + " }";
      case 7 -> "{ " + first + " } UNION { " + group(depth - 1) + " }";
      case 8, 9 -> "GRAPH %s { %s }".formatted(pick("?g", "?g", "<urn:g:a>"), group(depth - 1));
      case 10 -> first + " FILTER(%s IN (%s))".formatted(variable(), nodes(4, ", "));
      case 11 ->
          "VALUES %s { %s } %s".formatted(variable(), nodes(pick(3, 20), " "), group(depth - 1));
      case 12 -> "{ SELECT DISTINCT ?a { " + group(depth - 1) + " } } " + first;
      case 13 -> "{ BIND(IRI(STR(%s)) AS ?a) } ?a %s ?b .".formatted(node(), property());
      case 14 ->
          "?a <http://jena.apache.org/text#query> (%s 'red') . %s".formatted(property(), first);
      case 15 ->
          "%s %s FILTER(STR(%s) > 'urn:n:1') FILTER(?b != %s)"
              .formatted(first, pattern(), variable(), node());
      case 16 -> "?a %s ?c LATERAL { %s OPTIONAL { %s } }".formatted(property(), first, pattern());
      case 17 ->
          "?a %s [] LATERAL { SELECT ?a ?b { %s } ORDER BY ?b LIMIT 2 }"
              .formatted(property(), first);
      case 18 -> "{ " + search() + " }";
      default -> first;
    };
  }

  private String search() {
    return """
    SERVICE path:search { [] path:findPath path:%s ; path:sourceNode %s ; path:destinationNode %s ;
      path:maxPathLength 2 ; path:startNode ?a ; path:endNode ?b ; path:pathIndex ?g %s }"""
        .formatted(
            pick("shortestPath", "allPaths"),
            node(),
            node(),
            pick(
                "; path:propertyBinding ?c",
                "; path:propertyBinding ?c . ?a " + property() + " ?b",
                ". ?a " + property() + " ?b"))
        .replaceAll("path:(\\w+)", "<http://www.ontotext.com/path#$1>");
  }

  private String nodes(int count, String separator) {
    return Stream.generate(this::node).limit(count).collect(Collectors.joining(separator));
  }

  private String variable() {
    return pick("?a", "?a", "?b", "?b", "?c");
  }

  private String end() {
    return random.nextInt(4) == 0 ? pick(node(), node(), node(), literal()) : variable();
  }

  private String pattern() {
    List<String> places =
        switch (random.nextInt(12)) {
          case 0, 1 -> List.of(end(), TYPE, pick(type(), variable()));
          case 2 -> List.of(end(), variable(), pick(end(), type()));
          case 3 ->
              List.of(
                  pick(type(), variable()),
                  pick(SUBCLASS, SUBCLASS + "*", SUBPROPERTY, HAS_MEMBER, SAME_CLASS),
                  variable());
          case 4, 5, 6 -> List.of(end(), path(2), end());
          default -> List.of(end(), property(), end());
        };
    return String.join(" ", places) + " .";
  }

  private String path(int depth) {
    return switch (depth == 0 ? 0 : random.nextInt(8)) {
      case 1 -> "(" + path(depth - 1) + "/" + path(depth - 1) + ")";
      case 2 -> "(" + path(depth - 1) + "|" + path(depth - 1) + ")";
      case 3 -> "(^" + path(depth - 1) + ")";
      case 4 -> "(!(" + property() + "|" + TYPE + "))";
      case 5, 6, 7 -> "(" + path(depth - 1) + pick("*", "+", "?") + ")";
      default -> pick(property(), property(), property(), property(), TYPE);
    };
  }
}
