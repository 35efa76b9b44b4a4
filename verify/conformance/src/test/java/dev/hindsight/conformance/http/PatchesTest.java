package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class PatchesTest extends OnSmallCluster {
  private static final String TYPE = "application/rdf-patch";

  private Set<String> export() {
    return client
        .with("Accept", "application/n-quads")
        .get("/data")
        .ok()
        .body()
        .lines()
        .collect(Collectors.toSet());
  }

  @Test
  void patchesOfAnySizeEqualTheirRowsInOrderAndLeaveNoGapInTheCopy() {
    Random random = new Random(Long.getLong("seed", 1));
    List<String> graphs = List.of("<urn:store:a>", "<urn:store:b>", "<urn:patched>", "_:g");
    String count = "SELECT (COUNT(*) AS ?n) { GRAPH ?g { ?s <urn:p> ?o } }";
    Set<String> expected = new HashSet<>();
    load("a", numbered(1));
    expected.addAll(export());
    client.awaitCopy(count);
    for (int rows : new int[] {3, 20_000, 100, 20_000, 600}) {
      StringBuilder patch = new StringBuilder();
      for (int transaction = 0; transaction < 4; transaction++) {
        Set<String> state = transaction == 2 ? new HashSet<>() : expected;
        patch.append("TX .\n");
        for (int row = 0; row < rows; row++) {
          String quad =
              "_:n%d <urn:p> \"%d\" %s ."
                  .formatted(
                      random.nextInt(100), random.nextInt(100), graphs.get(random.nextInt(4)));
          if (random.nextBoolean()) {
            state.add(quad);
            patch.append("A ");
          } else {
            state.remove(quad);
            patch.append("D ");
          }
          patch.append(quad).append('\n');
        }
        patch.append(transaction == 2 ? "TA .\n" : "TC .\n");
      }
      client.send("POST", "/load", TYPE, patch.toString()).ok();
      Client.Reply next = client.get("/sparql?cache=off&format=csv&query=" + Client.encode(count));
      assertEquals("copy", next.header("Hindsight-Served"));
      assertEquals(List.of("n", "" + expected.size()), next.body().lines().toList());
      assertEquals(expected, export());
    }
  }

  @Test
  void aCutPatchLoadsNoneOfItsTransactions() {
    String rows = numbered(5000).replaceAll("(?m)^<", "A <");
    Client.Reply cut =
        client.send("POST", "/load?format=patch", "text/plain", "TX .\n" + rows + "TC .\nTX .");
    assertEquals("400 BAD_DATA", cut.problem());
    assertTrue(cut.body().contains("line 5003"), cut.body());
    for (String option : List.of("skip-bad", "delete", "replace")) {
      assertEquals(
          "400 BAD_REQUEST",
          client.send("POST", "/load?store=a&" + option + "=true", TYPE, rows).problem());
    }
    assertEquals(Set.of(), export());
  }

  @Test
  void aDeletionWithNoGraphIsOfEveryGraphUnlessTheRequestNamesOne() {
    load("a", numbered(2));
    load("b", numbered(2));
    client.send("POST", "/load", TYPE, "D <urn:s0> <urn:p> \"0\" .").ok();
    client.send("POST", "/load?store=b", TYPE, "D <urn:s1> <urn:p> \"1\" .").ok();
    assertEquals(List.of("s1,p,1,store:a"), client.quads());
    String many = numbered(3000).replace("urn:p", "urn:q").replaceAll("(?m)^<", "A <");
    client.send("POST", "/load", TYPE, many + "D <urn:s1> <urn:p> \"1\" .").ok();
    assertEquals(3000, export().size());
  }

  @Test
  void aPatchMayDeleteFromManyGraphsThatItMakes() {
    String rows =
        IntStream.range(0, 6000)
            .mapToObj(i -> "<urn:%s:%d> .\n".formatted("wide".repeat(10), i))
            .map(graph -> "D <urn:s> <urn:p> 1 " + graph + "A <urn:s> <urn:p> 2 " + graph)
            .collect(Collectors.joining());
    client.send("POST", "/load", TYPE, rows).ok();
    assertEquals(6000, export().size());
  }

  @Test
  void everyRowNeedsTheRightToItsStore() {
    load("b", numbered(1));
    Client anonymous = cluster.gateway("root-token", List.of(), List.of());
    Client writer =
        anonymous.token(
            anonymous.token("root-token").issue("{\"name\": \"w\", \"write\": [\"a\"]}"));
    for (int size : new int[] {1, 5000}) {
      String own = numbered(size).replaceAll("(?m)^<", "A <");
      for (String code : List.of("A", "D")) {
        assertEquals(
            "403 FORBIDDEN",
            writer
                .send("POST", "/load", TYPE, own + code + " <urn:s0> <urn:p> \"0\" <urn:store:b> .")
                .problem());
      }
    }
    writer.send("POST", "/load", TYPE, "D <urn:s0> <urn:p> \"0\" .\nA <urn:s> <urn:p> 1 .").ok();
    assertEquals(List.of("s,p,1,store:a", "s0,p,0,store:b"), client.quads());
  }

  private static String dose(int step, boolean chained) {
    // As rdflib writes the second header.
    return (chained ? "H id <urn:id:%d> .\nH prev <urn:id:%d>\n".formatted(step, step - 1) : "")
        + "TX .\nD <urn:s> <urn:p> %d .\nA <urn:s> <urn:p> %d .\nTC .".formatted(step - 1, step);
  }

  private Client.Reply sendFiles(String... patches) {
    String head = "--b\r\nContent-Disposition: form-data; name=f; filename=p.rdfp\r\n\r\n";
    return client.send(
        "POST",
        "/load",
        "multipart/form-data; boundary=b",
        head + String.join("\r\n" + head, patches) + "\r\n--b--\r\n");
  }

  @Test
  void aPatchFollowsTheOneThatItNamesAsItsPrevious() {
    sendFiles(dose(3, true), dose(1, true), dose(4, true), dose(2, true)).ok();
    assertEquals(List.of("s,p,4,store:a"), client.quads());
  }

  @Test
  void thePatchesOfAnArchiveGoByTheirNumbers() throws IOException {
    loadArchive(
            "prefixes.rdfp",
            "PA \"u\" \"urn:\" .\n",
            "10.rdfp",
            dose(10, false),
            "9.rdfp",
            dose(9, false),
            "11.rdfp",
            dose(11, false),
            "8.rdfp",
            dose(8, false))
        .ok();
    assertEquals(List.of("s,p,11,store:a"), client.quads());
  }

  @Test
  void aFileThatBreaksOffAfterARowIsRefused() {
    load("a", numbered(1));
    String row = "D <urn:s0> <urn:p> \"0\" .";
    assertEquals("400 BAD_DATA", sendFiles(row).problem());
    assertEquals(1, export().size());
    sendFiles(row + "\r\n").ok();
    assertEquals(Set.of(), export());
  }

  @ParameterizedTest
  @CsvSource({"update, 3", "load, 3", "patch, 3", "load, 12000", "patch, 12000"})
  void aDeleteWithNoGraphMeansTheSameInEveryKindOfWrite(String kind, int count) {
    String triples = numbered(count).replace("urn:s", "urn:" + "long".repeat(50));
    for (String target : List.of("a", "a&graph=urn:inA", "b", "b&graph=urn:inB")) {
      load(target, triples + "<urn:kept> <urn:p> <urn:o> .\n");
    }
    String counts = "SELECT ?g (COUNT(*) - 1 AS ?n) { GRAPH ?g { ?s ?p ?o } } GROUP BY ?g";
    for (String scope : List.of("store=b", "")) {
      Client.Reply reply =
          switch (kind) {
            case "update" ->
                client.send(
                    "POST",
                    "/update?" + scope,
                    "application/sparql-update",
                    "DELETE DATA {" + triples + "}");
            case "load" ->
                client.send("POST", "/load?delete=true&" + scope, "application/n-triples", triples);
            default ->
                client.send("POST", "/load?" + scope, TYPE, triples.replaceAll("(?m)^<", "D <"));
          };
      reply.ok();
      int left = scope.isEmpty() ? 0 : count;
      assertEquals(
          List.of("urn:inA," + left, "urn:inB,0", "urn:store:a," + left, "urn:store:b,0"),
          client.rows(counts));
    }
  }

  @Test
  void aRepeatGetsTheFirstAnswer() {
    load("a", numbered(1));
    Client keyed = client.with("Idempotency-Key", "tonight");
    String patch = "D <urn:s0> <urn:p> \"0\" .\nA <urn:s0> <urn:p> \"1\" .\n";
    Client.Reply first = keyed.send("POST", "/load", TYPE, patch).ok();
    assertEquals(1, first.json().get("deleted").asInt());
    assertEquals(first.body(), keyed.send("POST", "/load", TYPE, patch).body());
  }

  @Test
  void aDeletionFromAnotherEnginesDefaultGraphIsRefused() {
    load("a", numbered(1));
    String row = "D <urn:s0> <urn:p> \"0\" <urn:x-arq:DefaultGraph> .\n";
    assertEquals("400 UNSUPPORTED", client.send("POST", "/load", TYPE, row).problem());
  }

  @Test
  void aLabelWithAColonCanBePatchedAndSpoilsNoAnswer() {
    String triple = "_:genid:1 <http://example.org/p> _:genid:2 .\n";
    client.send("POST", "/load?keep-labels=true", "application/n-triples", triple).ok();
    for (Lang syntax : List.of(Lang.TURTLE, Lang.TRIG, Lang.RDFXML)) {
      String answer =
          client
              .with("Accept", syntax.getHeaderString())
              .query("CONSTRUCT WHERE { ?s ?p ?o }")
              .ok()
              .body();
      assertEquals(
          1,
          RDFParser.fromString(answer, syntax)
              .errorHandler(ErrorHandlerFactory.errorHandlerStrict)
              .toGraph()
              .size());
    }
    client.send("POST", "/load", TYPE, "D " + triple).ok();
    assertEquals(Set.of(), export());
  }

  @ParameterizedTest
  @CsvSource({
    "n1:2, csv",
    "n1:2, tsv",
    "n1:2, ttl",
    "n1:2, nt",
    "hex-613a62, tsv",
    "hex-613a62, nt"
  })
  void theLabelThatAnyAnswerGivesNamesItsNode(String stored, String format) {
    client.send("POST", "/load", TYPE, "A <_:%s> <urn:p> \"v\" .\n".formatted(stored)).ok();
    String all = format.endsWith("sv") ? "SELECT ?s { ?s ?p ?o }" : "CONSTRUCT WHERE { ?s ?p ?o }";
    String answer = client.get("/sparql?format=" + format + "&query=" + Client.encode(all)).body();
    String label = answer.substring(answer.indexOf("_:")).split("\\s", 2)[0];

    String ofNode = "/sparql?format=csv&query=" + Client.encode("SELECT ?o { ?s ?p ?o }");
    assertEquals("o\r\nv\r\n", client.get(ofNode + "&$s=" + Client.encode(label)).ok().body());
    client.send("POST", "/load", TYPE, "D %s <urn:p> \"v\" .\n".formatted(label)).ok();
    assertEquals(Set.of(), export());
  }

  @Test
  void anExportWithAColonInALabelLoads() {
    client.send("POST", "/load", TYPE, "A _:n:1 <urn:p> _:n:1 .\n").ok();
    client.send("POST", "/load", "application/n-quads", client.get("/data").ok().body()).ok();
    String loops =
        "/sparql?format=csv&query=" + Client.encode("SELECT (COUNT(*) AS ?n) { ?s ?p ?s }");
    assertEquals("n\r\n2\r\n", client.get(loops).ok().body());
    client.send("POST", "/load", TYPE, "D _:n:1 <urn:p> _:n:1 .\n").ok();
    String rest = client.get("/data").ok().body();
    assertEquals(1, RDFParser.fromString(rest, Lang.NQUADS).toDatasetGraph().stream().count());
  }

  @Test
  void anArchivesPatchesOfOneNumberKeepTheirOrder() throws IOException {
    assertAppliesAsArchived("2027-01-09-%s.rdfp", "2027-01-09-%s.rdfp");
  }

  @Test
  void theDigitOfACompressionNumbersNothing() throws IOException {
    assertAppliesAsArchived("7-%s.rdfp.bz2", "7-%s.rdfp.bz2");
  }

  @Test
  void aLetterAfterANumberCountsOn() throws IOException {
    loadArchive("7-b.rdfp", dose(3, false), "7-a.rdfp", dose(2, false)).ok();
    assertEquals(List.of("s,p,3,store:a"), client.quads());
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aPatchThatIsCutAtALinesEndIsRefused() {
    String whole = "D <urn:s> <urn:p> \"0\" .\nA <urn:s> <urn:p> \"1\" .\n";
    assertEquals("400 BAD_DATA", sendFiles(whole.substring(0, whole.indexOf('A'))).problem());
  }

  /** With no {@code TX}, such a cut leaves a sound, shorter patch. */
  @Test
  void aTransactionThatIsCutAtAnyLinesEndIsRefused() {
    String whole = "TX .\nA <urn:s> <urn:p> \"0\" .\nA <urn:s> <urn:p> \"1\" .\nTC .\n";
    for (int end = whole.indexOf('\n');
        end < whole.length() - 1;
        end = whole.indexOf('\n', end + 1)) {
      assertEquals("400 BAD_DATA", sendFiles(whole.substring(0, end + 1)).problem());
      assertEquals(List.of(), client.quads());
    }
  }

  @Test
  void aCutPatchIsRefusedAnywhereInAnArchive() throws IOException {
    Client.Reply reply =
        loadArchive("1.rdfp", "D <urn:s> <urn:p> \"0\" .", "2.rdfp", dose(2, false));
    assertEquals("400 BAD_DATA", reply.problem());
    assertEquals(List.of(), client.quads());
  }

  private Client.Reply loadArchive(String... namesAndTexts) throws IOException {
    ByteArrayOutputStream archive = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(archive)) {
      for (int at = 0; at < namesAndTexts.length; at += 2) {
        zip.putNextEntry(new ZipEntry(namesAndTexts[at]));
        zip.write(namesAndTexts[at + 1].getBytes(UTF_8));
      }
    }
    return client
        .with("Content-Type", "application/zip")
        .send("POST", "/load", archive.toByteArray());
  }

  private void assertAppliesAsArchived(String deletion, String addition) throws IOException {
    String row = " <urn:s> <urn:p> \"1\" .\n";
    loadArchive(deletion.formatted("Delete"), "D" + row, addition.formatted("Add"), "A" + row).ok();
    assertEquals(List.of("s,p,1,store:a"), client.quads());
  }

  @Test
  void theFolderOfAllAnArchivesPatchesDoesNotNumberThem() throws IOException {
    assertAppliesAsArchived("v2/1-%s.rdfp", "v2/%s.rdfp");
  }
}
