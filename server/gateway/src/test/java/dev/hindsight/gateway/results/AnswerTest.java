package dev.hindsight.gateway.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.TermTable;
import dev.hindsight.gateway.TestServer;
import dev.hindsight.rdf.Nodes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.jena.query.ResultSet;
import org.apache.jena.riot.RDFLanguages;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.ResultSetMgr;
import org.apache.jena.riot.resultset.ResultSetLang;
import org.apache.jena.sys.JenaSystem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AnswerTest {
  private static final Term SUBJECT = Term.iri("http://example.org/é?a=1&b");
  private static final Term PREDICATE = Term.iri("http://example.org/p");

  static {
    JenaSystem.init();
  }

  /** Awkward characters at every offset of an eight-byte word, in every kind of literal. */
  private static List<Term> awkwardTerms() {
    Random random = new Random(1);
    int[] alphabet = "\"\\\n\r\t<>&',é😀 ]".codePoints().toArray();
    List<Term> terms =
        new ArrayList<>(
            List.of(SUBJECT, Term.string(""), Term.typed("007", TermKind.XSD + "integer")));
    for (int i = 0; i < 3000; i++) {
      StringBuilder text = new StringBuilder();
      for (int left = random.nextInt(40); left > 0; left--) {
        text.appendCodePoint(
            random.nextInt(12) == 0 ? alphabet[random.nextInt(alphabet.length)] : 'a');
      }
      terms.add(
          switch (i % 3) {
            case 0 -> Term.string(text.toString());
            case 1 -> Term.language(text.toString(), "en-GB");
            default -> Term.typed(text.toString(), "urn:type&co");
          });
    }
    return terms;
  }

  /** Answers with rows of subject, predicate, each object, and an unbound variable. */
  private static TestServer serving(List<Term> objects) {
    return new TestServer(
        exchange -> {
          boolean graph = exchange.path().equals("/graph");
          Format format = Format.chosenBy(exchange, graph);
          Answer answer =
              graph
                  ? new GraphAnswer(exchange, format, GraphAnswer.AS_SELECTED)
                  : new SolutionAnswer(
                      exchange,
                      format,
                      exchange.path().equals("/ask") ? null : List.of("s", "p", "o", "none"));
          TermTable terms = new TermTable();
          int[][] columns = new int[4][objects.size()];
          Arrays.fill(columns[0], terms.intern(SUBJECT));
          Arrays.fill(columns[1], terms.intern(PREDICATE));
          Arrays.setAll(columns[2], at -> terms.intern(objects.get(at)));
          answer.rows(columns, Math.min(2, objects.size()), terms);
          assertTrue(answer.reset());
          answer.rows(columns, objects.size(), terms);
          if (exchange.path().equals("/failing")) {
            throw new HindsightException(ErrorCode.STORE_UNREACHABLE, "store b");
          }
          answer.finish();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "xml", "tsv"})
  void solutionsReadBackAsTheyWere(String format) throws Exception {
    var language =
        Map.of(
                "json",
                ResultSetLang.RS_JSON,
                "xml",
                ResultSetLang.RS_XML,
                "tsv",
                ResultSetLang.RS_TSV)
            .get(format);
    try (TestServer server = serving(awkwardTerms())) {
      ResultSet results =
          ResultSetMgr.read(
              new ByteArrayInputStream(server.send(server.request("/?format=" + format)).body()),
              language);
      List<Term> objects = new ArrayList<>();
      results.forEachRemaining(
          row -> {
            assertFalse(row.contains("none"));
            objects.add(Nodes.term(row.get("o").asNode()));
          });
      assertEquals(awkwardTerms(), objects);
      byte[] truth = server.send(server.request("/ask?format=" + format)).body();
      assertTrue(
          format.equals("tsv")
              ? new String(truth, UTF_8).endsWith("\ntrue\n")
              : ResultSetMgr.readBoolean(new ByteArrayInputStream(truth), language));
    }
  }

  private static List<String> cells(List<Term> objects, String format) throws Exception {
    try (TestServer server = serving(objects)) {
      String text = new String(server.send(server.request("/?format=" + format)).body(), UTF_8);
      return CSVParser.parse(text, CSVFormat.RFC4180).stream()
          .skip(1)
          .map(row -> row.get(2))
          .toList();
    }
  }

  @Test
  void csvKeepsEveryText() throws Exception {
    assertEquals(awkwardTerms().stream().map(Term::text).toList(), cells(awkwardTerms(), "csv"));
  }

  @Test
  void aFormulaStaysTextInASpreadsheet() throws Exception {
    List<Term> objects = Stream.of("=1+1", " @x", "-2+3", "-2.5").map(Term::string).toList();
    assertEquals(List.of("'=1+1", "' @x", "'-2+3", "-2.5"), cells(objects, "spreadsheet"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ttl", "nt", "nq", "trig", "jsonld", "rdf"})
  void graphsReadBackAsTheyWere(String format) throws Exception {
    try (TestServer server = serving(awkwardTerms())) {
      HttpResponse<byte[]> response = server.send(server.request("/graph?format=" + format));
      String type = response.headers().firstValue("Content-Type").orElseThrow().split(";")[0];
      var graph =
          RDFParser.source(new ByteArrayInputStream(response.body()))
              .lang(RDFLanguages.contentTypeToLang(type))
              .toGraph();
      assertEquals(
          Set.copyOf(awkwardTerms()),
          graph.find().mapWith(triple -> Nodes.term(triple.getObject())).toSet());
    }
  }

  @Test
  void xmlRefusesWhatItCannotCarry() throws Exception {
    try (TestServer server = serving(List.of(Term.string("bell\u0007")))) {
      assertEquals(406, server.send(server.request("/?format=xml")).statusCode());
      assertTrue(
          new String(server.send(server.request("/")).body(), UTF_8).contains("bell\\u0007"));
    }
  }

  @Test
  void aFailedAnswerIsAnErrorIfSmallAndABrokenTransferIfLarge() throws Exception {
    try (TestServer small = serving(Collections.nCopies(1000, SUBJECT));
        TestServer large = serving(Collections.nCopies(100_000, SUBJECT))) {
      assertEquals(503, small.send(small.request("/failing?format=csv")).statusCode());
      assertThrows(IOException.class, () -> large.send(large.request("/failing?format=csv")));
      assertEquals(
          100_001,
          new String(large.send(large.request("/?format=csv")).body(), UTF_8).lines().count());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /      | */*                                             | application/sparql-results+json
          /graph | */*                                             | text/turtle
          /      | text/html,application/xhtml+xml,*/*;q=0.8       | application/sparql-results+json
          /      | text/html, image/gif, *; q=.2, */*; q=.2        | application/sparql-results+json
          /      | text/csv;q=0.5 & application/sparql-results+xml | application/sparql-results+xml
          /      | */*, text/csv                                   | text/csv
          /      | */*, application/sparql-results+json;q=0        | application/sparql-results+xml
          /      | application/xml                                 | application/sparql-results+xml
          /graph | application/sparql-results+xml, text/xml        | application/rdf+xml
          /graph | application/sparql-results+xml                  | application/rdf+xml
          /graph | application/sparql-results+json, text/turtle    | text/turtle
          /graph | text/plain                                      | application/n-triples
          /?format=json&output=json&results=json&x=y | text/csv    | application/sparql-results+json
          /?format=unheard-of | TEXT/CSV; charset=utf-8            | text/csv
          /      | image/png                                       | application/problem+json
          """)
  void theFormatSuitsTheClientAndTheForm(String target, String lines, String expected)
      throws Exception {
    try (TestServer server = serving(List.of())) {
      HttpRequest.Builder request = server.request(target);
      Stream.of(lines.split(" & ")).forEach(line -> request.header("Accept", line));
      assertEquals(
          expected,
          server.send(request).headers().firstValue("Content-Type").orElseThrow().split(";")[0]);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"http://www.w3.org/1999/02/22-rdf-syntax-ns#li", "http://www.w3.org/2000/xmlns/a"})
  void rdfXmlRefusesAPredicateThatWouldBeReadAsAnother(String predicate) {
    Slice subject = new Slice().set(SUBJECT);
    Slice item = new Slice().set(Term.iri(predicate));
    assertThrows(
        HindsightException.class,
        () -> new XmlTriples().triple(new Output(), subject, item, subject, true));
  }
}
