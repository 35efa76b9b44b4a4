package dev.hindsight.conformance.differential;

import dev.hindsight.core.Term;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.sparql.QueryText;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The pattern of one {@link RewriteForm}, with some {@link Feature}s, under a reader that sets off
 * shortcuts of its own. It is for plain worlds, where no two terms tie in an order.
 */
record PairedQuery(String text, Set<Feature> features) {
  private static final String PREFIX = "PREFIX : <urn:x:> ";
  private static final Pattern NODE = Pattern.compile("<(urn:n\\d:(\\d+))>");

  private static final Pattern ASSIGNS_KEY = Pattern.compile("(VALUES \\(?|AS )\\?a\\b");

  /** Patterns that are small enough to go to each store whole. */
  private static final List<String> STARS =
      List.of("?a %link ?b", "?a %link ?b", "?a %link ?b ; %link ?c", "?a %link ?b ; :p2 ?v");

  /** X, Y and Z stand for three of the pattern's variables. */
  private static final List<String> READERS =
      List.of(
          "SELECT X Y Z { %rows }",
          "SELECT DISTINCT X Y { %rows }",
          "SELECT X Y { %rows } ORDER BY X Y %page",
          "SELECT DISTINCT X { %rows } ORDER BY X LIMIT 1",
          "SELECT DISTINCT X Y { %rows } ORDER BY DESC(X) Y %page",
          "SELECT X (COUNT(*) AS ?r1) { %rows } GROUP BY X ORDER BY X LIMIT 1",
          "SELECT X (MAX(Y) AS ?r1) { %rows FILTER(isIRI(Y)) } GROUP BY X ORDER BY DESC(?r1) X LIMIT 1",
          "SELECT (COUNT(*) AS ?r1) { %rows }",
          "SELECT X (COUNT(*) AS ?r1) { %rows } GROUP BY X",
          "SELECT X (COUNT(DISTINCT Y) AS ?r1) (COUNT(DISTINCT Z) AS ?r2) { %rows } GROUP BY X",
          "SELECT Y (COUNT(DISTINCT ?a) AS ?r1) (COUNT(Z) AS ?r2) { %rows } GROUP BY Y");

  private static final List<String> PAGES =
      READERS.stream().filter(reader -> reader.contains("ORDER BY")).toList();

  /** A form's pattern, under its own reader or another. */
  static PairedQuery ofForm(Random random, RewriteForm form, Set<Feature> features) {
    RandomQuery.Drawn query = form.draw(random);
    String body = query.body();
    String pattern = body.substring(body.indexOf('{') + 1, body.lastIndexOf('}'));
    String rows = with(features, pattern, random);
    // A feature's variables would leave ties in the order of SELECT *.
    boolean keepsReader = random.nextBoolean() && query.head().matches("SELECT [^*].*");
    String own = query.head() + "{" + rows + body.substring(body.lastIndexOf('}'));
    return new PairedQuery(keepsReader ? own : read(rows, READERS, random), features);
  }

  /** A star, under a reader of its first page. */
  static PairedQuery ofStar(Random random, Set<Feature> features) {
    String star = new JoinPieces(random).fill(STARS.get(random.nextInt(STARS.size())));
    return new PairedQuery(read(with(features, star, random), PAGES, random), features);
  }

  private static String with(Set<Feature> features, String plain, Random random) {
    JoinPieces pieces = new JoinPieces(random);
    String pattern = plain;
    List<Feature> inTurn = new ArrayList<>(features.stream().sorted().toList());
    Collections.shuffle(inTurn, random);
    for (Feature feature : inTurn) {
      String template = feature.draw(random);
      // A LATERAL may not assign a variable of the rows before it.
      while (template.contains("LATERAL { %pattern") && ASSIGNS_KEY.matcher(pattern).find()) {
        template = feature.draw(random);
      }
      if (template.contains("%select")) {
        String select = read(pattern, READERS, random);
        template =
            template
                .replace("%names", String.join(" ", variablesOf(select)))
                .replace("%select", select);
      }
      pattern = pieces.fill(template.replace("%pattern", pattern));
    }
    return pattern;
  }

  private static String read(String pattern, List<String> readers, Random random) {
    List<String> names = new ArrayList<>(variablesOf("SELECT * { " + pattern + " }"));
    names.removeAll(List.of("?r1", "?r2"));
    Collections.shuffle(names, random);
    names.addAll(List.of("?none", "?neither", "?nor"));
    String reader =
        readers
            .get(random.nextInt(readers.size()))
            .replaceAll("\\bX\\b", names.get(0))
            .replaceAll("\\bY\\b", names.get(1))
            .replaceAll("\\bZ\\b", names.get(2));
    String own =
        pattern.contains("?r1") ? reader.replace("?r1", "?r3").replace("?r2", "?r4") : reader;
    return new JoinPieces(random).fill(own.replace("%rows", pattern));
  }

  private static List<String> variablesOf(String select) {
    return Queries.parse(PREFIX + select, null).variables().stream()
        .map(name -> "?" + name)
        .toList();
  }

  boolean isOrdered() {
    return text.lastIndexOf("ORDER BY") > text.lastIndexOf('}');
  }

  /** With its constants in place, and with filters that the translator makes no look-ups of. */
  ParsedQuery writtenOut() {
    return Queries.parse(PREFIX + text.replace("FILTER(", "FILTER(false || "), null);
  }

  /** As the engine gets it. No variable can stand in VALUES, so such a query binds none. */
  ParsedQuery asked() {
    if (!features.contains(Feature.PARAMETER) || text.contains("VALUES")) {
      return Queries.parse(PREFIX + text, null);
    }
    Map<String, Term> bindings = new HashMap<>();
    String open =
        NODE.matcher(text)
            .replaceAll(
                node -> {
                  bindings.put("node" + node.group(2), Term.iri(node.group(1)));
                  return Matcher.quoteReplacement("$node" + node.group(2));
                });
    return Queries.parse(new QueryText(PREFIX + open, Queries.DEFAULT_BASE, bindings));
  }
}
