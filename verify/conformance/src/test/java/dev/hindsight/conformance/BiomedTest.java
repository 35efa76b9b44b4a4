package dev.hindsight.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.conformance.Endpoint.Reply;
import dev.hindsight.rdf.Nodes;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.jena.query.QueryFactory;
import org.apache.jena.sparql.util.NodeFactoryExtra;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The known answers of a real drug graph in 14 stores, with and without history. */
class BiomedTest {
  private static final int WARM_UP_QUERIES = 20;

  private static Path data;
  private static TestCluster cluster;
  private static Endpoint endpoint;

  @BeforeAll
  static void load() throws IOException {
    data = SharedData.require("biomed");
    List<String> stores = names("stores", ".nt.gz");
    cluster =
        TestCluster.up(
            "--stores",
            String.join(",", stores),
            "--shards",
            "2",
            "--replicas",
            "3",
            "--gateways",
            "1",
            "--nodes",
            "4");
    endpoint = new Endpoint(cluster.gateway());
    for (String store : stores) {
      endpoint.load(
          "format=nt&store=" + store,
          Files.readAllBytes(data.resolve("stores/" + store + ".nt.gz")));
    }
    for (String shape : names("shapes", ".rq")) {
      for (int row = 1; row <= WARM_UP_QUERIES; row++) {
        endpoint.query(query(shape, 3 * row), "", Endpoint.TSV).succeeded();
      }
    }
  }

  @AfterAll
  static void stop() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @TestFactory
  Stream<DynamicTest> everyAnswerIsExact() throws IOException {
    List<String> answers = names("expected", ".tsv.gz");
    assertEquals(90, answers.size());
    return answers.stream()
        .flatMap(
            answer ->
                Stream.of("planner=baseline&cache=off", "cache=off", "")
                    .map(
                        options ->
                            DynamicTest.dynamicTest(
                                answer + " " + options, () -> check(answer, options))));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      value = {
        "1-shortest-mechanism # shortestPath # doid/DOID:10652 # ?s bm:targets|bm:proteinInteraction|bm:associatedWith ?e",
        "2-all-up-to-five # allPaths # doid/DOID:10652 # ?s ?p ?e FILTER(?p IN (bm:targets, bm:proteinInteraction, bm:associatedWith))",
        "5-major-interactions # shortestPath # drugbank/DB00342 # ?p bm:severity 'Major' ; bm:participant ?s, ?e"
      })
  void thePathsFromWarfarinAreExact(String name, String kind, String destination, String edge)
      throws IOException {
    String query =
        """
        PREFIX path: <http://www.ontotext.com/path#> PREFIX bm: <https://example.org/biomed/vocab/>
        SELECT ?i ?s ?p ?e { SERVICE path:search { <urn:path> path:findPath path:%s ;
          path:sourceNode <http://identifiers.org/drugbank/DB00682> ;
          path:destinationNode <http://identifiers.org/%s> ; path:maxPathLength 5 ;
          path:startNode ?s ; path:propertyBinding ?p ; path:endNode ?e ;
          path:pathIndex ?i ; path:resultBindingIndex ?k .
          SERVICE <urn:path> { %s } } } ORDER BY ?k"""
            .formatted(kind, destination, edge);
    for (String options : List.of("cache=off", "cache=off&copies=off")) {
      Map<String, String> paths = new HashMap<>();
      for (String row :
          endpoint
              .query(query, options, Endpoint.TSV)
              .succeeded()
              .text()
              .lines()
              .skip(1)
              .toList()) {
        String[] cells = row.split("\t");
        paths.put(
            cells[0],
            String.join("\t", paths.getOrDefault(cells[0], cells[1]), cells[2], cells[3]));
      }
      assertEquals(
          Files.readAllLines(data.resolve("cases/paths/" + name + ".tsv")).stream()
              .sorted()
              .toList(),
          paths.values().stream().sorted().toList(),
          options);
    }
  }

  private static void check(String answer, String options) throws IOException {
    String[] parts = answer.split("\\.");
    String query = query(parts[0], Integer.parseInt(parts[1]));
    boolean ordered = QueryFactory.create(query).hasOrderBy();
    Reply reply = endpoint.query(query, options, Endpoint.TSV).succeeded();
    try (InputStream expected =
        new GZIPInputStream(Files.newInputStream(data.resolve("expected/" + answer + ".tsv.gz")))) {
      assertEquals(
          rows(new String(expected.readAllBytes(), UTF_8), ordered),
          rows(reply.text(), ordered),
          answer + " " + options);
    }
  }

  /** Each row with its terms written in full. */
  private static List<String> rows(String table, boolean ordered) {
    Stream<String> rows =
        table
            .lines()
            .map(
                line ->
                    Stream.of(line.split("\t", -1))
                        .map(
                            cell ->
                                cell.isEmpty() || cell.startsWith("?")
                                    ? cell
                                    : Nodes.term(NodeFactoryExtra.parseNode(cell)).toString())
                        .collect(Collectors.joining("\t")));
    return (ordered ? rows : rows.sorted()).toList();
  }

  private static String query(String shape, int row) throws IOException {
    String text = Files.readString(data.resolve("shapes/" + shape + ".rq"));
    List<String> constants = Files.readAllLines(data.resolve("shapes/" + shape + ".tsv"));
    String[] names = constants.getFirst().split("\t");
    String[] values = constants.get(row).split("\t");
    for (int i = 0; i < names.length; i++) {
      text = text.replace("$" + names[i].replaceFirst("^[$?]", ""), values[i]);
    }
    return text;
  }

  private static List<String> names(String folder, String suffix) throws IOException {
    try (Stream<Path> files = Files.list(data.resolve(folder))) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(suffix))
          .map(name -> name.substring(0, name.length() - suffix.length()))
          .sorted()
          .toList();
    }
  }
}
