package dev.hindsight.rdf;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.github.jsonldjava.core.JsonLdOptions;
import com.github.jsonldjava.core.JsonLdProcessor;
import com.github.jsonldjava.utils.JsonUtils;
import dev.hindsight.core.Term;
import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.GraphMemFactory;
import org.apache.jena.graph.NodeFactory;
import org.eclipse.rdf4j.model.Statement;
import org.eclipse.rdf4j.model.Value;
import org.eclipse.rdf4j.rio.helpers.NTriplesUtil;
import org.eclipse.rdf4j.rio.helpers.StatementCollector;
import org.eclipse.rdf4j.rio.trig.TriGParser;
import org.junit.jupiter.api.Test;

/** Generated TriG, which holds Turtle, and JSON-LD are read as other libraries read them. */
class SecondParsersTest {
  private static final class RandomTrig extends RandomText {
    RandomTrig(int seed) {
      super(new Random(seed));
    }

    String document() {
      return "@prefix : <http://e/> . PREFIX e: <sub/>\n"
          + some(
              1,
              any("\n", " # c\r\n"),
              () ->
                  any("", "", "@base <../b/> . ", "BASE <http://o/a/b?q> ", "@prefix : <#> . ")
                      + any("%s .", "{ %s }", "GRAPH :g { %s . }", "<h> { %s }")
                          // RDF4J adds a triple of its own if a graph begins with [ :p :o ].
                          .formatted(subject(0) + " " + properties(2)));
    }

    private String properties(int depth) {
      return some(
          1,
          any(" ; ", " ;; "),
          () -> any("a", ":p", "e:q", "<#r>") + " " + some(1, " , ", () -> object(depth)));
    }

    private String subject(int depth) {
      return switch (depth == 0 ? 0 : random.nextInt(5)) {
        case 1 -> "[ " + properties(depth - 1) + " ]";
        default ->
            any(
                "_:a",
                "_:a.b",
                "[]",
                ":",
                ":a.b",
                ":a\\,b",
                ":%41",
                ":1:é",
                "<>",
                "<../x>",
                "<\\u00e9>");
      };
    }

    private String object(int depth) {
      return switch (random.nextInt(5)) {
        case 0 -> any("1", "-007", "+1.50", ".5", "1e0", "-1.E+3", "true");
        case 1 ->
            any("'%s'", "\"%s\"", "'''%s\n''x'''", "\"\"\"\r\"%s.\"\"\"")
                    .formatted(some(() -> any("a", "😀", "\\\\", "\\t", "\\U0001F600", "#", " ")))
                + any("", "@en", "@de-CH", "^^:t", "^^<t>");
        case 2 -> depth == 0 ? "()" : "( " + some(0, " ", () -> object(depth - 1)) + " )";
        default -> subject(depth);
      };
    }
  }

  private static final class RandomJsonLd extends RandomText {
    RandomJsonLd(int seed) {
      super(new Random(seed));
    }

    String document() {
      return """
          {'@context': {'e': 'http://e/', 'id': '@id', %s
            'link': {'@id': 'e:link', '@type': '@id'}, 'list': {'@id': 'e:list', '@container': '@list'},
            'from': {'@reverse': 'e:to'}, 'names': {'@id': 'e:name', '@container': '@language'}},
           %s '@graph': [%s]}
          """
          .formatted(
              any("", "'@vocab': 'http://v/',", "'@language': 'de',", "'@base': 'http://o/a/',"),
              any("", "'@id': 'e:g',"),
              some(1, ",", () -> node(2)))
          .replace('\'', '"');
    }

    private String node(int depth) {
      return "{"
          + any("", "'id': " + reference() + ",")
          + any("", "'@type': ['e:T', 'U'],")
          + any("", "'link': " + reference() + ",")
          + any("", "'names': {'en': 'a', 'fr': ['b', 'c']},")
          + any("", "'other': " + value(0) + ",")
          + any("", "'list': [" + some(0, ",", () -> value(depth)) + "],")
          + (depth == 0 ? "" : any("", "'from': " + node(depth - 1) + ","))
          + "'e:p': ["
          + some(1, ",", () -> value(depth))
          + "]}";
    }

    private String value(int depth) {
      return depth > 0 && random.nextInt(3) == 0
          ? node(depth - 1)
          : any(
              "'a 5% ~0020 😀'",
              "-12",
              "-122.4194",
              "6.02e23",
              "true",
              "{'@value': '1', '@type': 'e:t'}",
              "{'@value': 2, '@type': 'e:t'}",
              "{'@value': '_:a', '@language': 'en'}",
              "{'@id': " + reference() + "}");
    }

    private String reference() {
      return any("'_:a'", "'_:b0'", "'e:x'", "'x'", "'../y'", "'#z'", "'urn:a%20b'");
    }
  }

  /** The graph's name goes into the predicate, so that graphs can be compared. */
  private static Graph graph(String text, Syntax syntax) {
    Graph graph = GraphMemFactory.createDefaultGraph();
    for (List<Term> quad : Reading.of(text, syntax).quads()) {
      graph.add(
          Nodes.node(quad.get(0)),
          NodeFactory.createURI(quad.get(1).text() + quad.subList(3, quad.size())),
          Nodes.node(quad.get(2)));
    }
    return graph;
  }

  private static void assertGives(String quads, String text, Syntax syntax) {
    assertTrue(
        graph(quads, Syntax.N_QUADS).isIsomorphicWith(graph(text, syntax)),
        () -> text + "\n" + quads + "\n" + Reading.of(text, syntax).quads());
  }

  static String lines(StatementCollector statements) {
    StringBuilder lines = new StringBuilder();
    for (Statement it : statements.getStatements()) {
      lines.append(
          Stream.concat(
                  Stream.<Value>of(it.getSubject(), it.getPredicate(), it.getObject()),
                  Stream.ofNullable(it.getContext()))
              .map(NTriplesUtil::toNTriplesString)
              .collect(Collectors.joining(" ", "", " .\n")));
    }
    return lines.toString();
  }

  @Test
  void trig() throws IOException {
    int first = Integer.getInteger("seed", 0);
    for (int seed = first; seed < first + 1000; seed++) {
      String text = new RandomTrig(seed).document();
      StatementCollector theirs = new StatementCollector();
      new TriGParser().setRDFHandler(theirs).parse(new StringReader(text), Reading.BASE);
      assertGives(lines(theirs), text, Syntax.TRIG);
    }
  }

  @Test
  void jsonLd() throws IOException {
    int first = Integer.getInteger("seed", 0);
    for (int seed = first; seed < first + 500; seed++) {
      String text = new RandomJsonLd(seed).document();
      JsonLdOptions options = new JsonLdOptions(Reading.BASE);
      options.format = "application/n-quads";
      String theirs = (String) JsonLdProcessor.toRDF(JsonUtils.fromString(text), options);
      assertGives(theirs, text, Syntax.JSON_LD);
    }
  }
}
