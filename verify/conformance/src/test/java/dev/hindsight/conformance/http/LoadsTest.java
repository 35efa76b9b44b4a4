package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.TermKind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;

class LoadsTest extends OnSmallCluster {
  private static final String COUNT = "SELECT (COUNT(*) AS ?n) { ?s ?p ?o }";
  private static final String PARTS = "multipart/form-data; boundary=cut";
  private static final String TURTLE = "text/turtle";

  private static String part(String name, String content) {
    return "--cut\r\nContent-Disposition: form-data; name=\"file\"; filename=\"%s\"\r\n\r\n%s\r\n"
        .formatted(name, content);
  }

  @Test
  void aCompressedFileLoadsAndCanBeDeletedAgain() throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(packed)) {
      gzip.write(numbered(100_000).getBytes(UTF_8));
    }
    Client.Reply reply =
        client.send("POST", "/load?store=b&name=DRUGS.NT.GZ", packed.toByteArray()).ok();
    assertEquals(100_000, reply.json().get("triples").asInt());
    client
        .send("POST", "/load?store=b&delete=true", "application/n-triples", numbered(60_000))
        .ok();
    assertEquals(List.of("40000"), client.rows(COUNT));
  }

  @Test
  void theAnswerNamesTheFilesOfAnArchiveThatWereNotRead() throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(packed)) {
      for (String name : List.of("a.nt", "b.nt.part2")) {
        zip.putNextEntry(new ZipEntry(name));
        zip.write(numbered(1).getBytes(UTF_8));
      }
    }
    Client.Reply reply = client.send("POST", "/load?name=all.zip", packed.toByteArray()).ok();
    assertEquals("[\"all.zip/b.nt.part2\"]", reply.json().get("ignoredFiles").toString());
  }

  @Test
  void severalFilesAreOneWriteWithSeparateBlankNodes() {
    String good =
        part("one.nt", "_:x <urn:p> \"1\" .\n" + numbered(5000))
            + part("two.ttl", "_:x <urn:q> 2 .");
    Client.Reply bad =
        client.send(
            "POST",
            "/load",
            PARTS,
            good + part("thrée.nt", "\n\n<urn:folic acid> <urn:p> <urn:o> .") + "--cut--\r\n");
    assertTrue(bad.json().get("detail").asText().startsWith("thrée.nt, line 3"), bad.body());
    assertEquals(400, client.send("POST", "/load", PARTS, good).status());
    assertEquals(List.of("0"), client.rows(COUNT));
    client.send("POST", "/load", PARTS, good + "--cut--\r\n").ok();
    assertEquals(List.of("5002"), client.rows(COUNT));
    assertEquals(List.of(), client.rows("SELECT * { ?s <urn:p> ?n ; <urn:q> ?m }"));
  }

  @Test
  void anUploadThatIsCutOffLoadsNothing() throws IOException {
    try (Socket socket = new Socket("127.0.0.1", URI.create(client.url()).getPort())) {
      String head = "POST /load?format=nt HTTP/1.1\r\nContent-Length: 99999999\r\n\r\n";
      socket.getOutputStream().write((head + numbered(100_000)).getBytes(UTF_8));
      SmallCluster.await(() -> client.get("/queries").body().contains("/load"));
    }
    SmallCluster.await(() -> !client.get("/queries").body().contains("/load"));
    assertEquals(List.of("0"), client.rows(COUNT));
  }

  @Test
  void skippingListsItsRejectsAndUnknownNamesAskForAFormat() {
    byte[] file = ("<urn:folic acid> <urn:p> <urn:o> .\n" + numbered(1)).getBytes(UTF_8);
    assertEquals(
        "415 UNSUPPORTED_MEDIA_TYPE", client.send("POST", "/load?name=drugs.dat", file).problem());
    assertEquals(
        1,
        client
            .send("POST", "/load?format=nt&skip-bad=true", file)
            .ok()
            .json()
            .get("rejects")
            .size());
    assertEquals(List.of("s0,p,0,store:a"), client.quads());
  }

  @Test
  void illTypedAndLargeLiteralsRoundTrip() {
    String large = "x".repeat(10 << 20);
    String integer = "^^<" + TermKind.XSD + "integer> .\n";
    load(
        "a",
        "<urn:x> <urn:p> \"2.5\""
            + integer
            + "<urn:y> <urn:p> \"3\""
            + integer
            + "<urn:z> <urn:q> \""
            + large
            + "\" .");
    assertEquals(List.of("2.5", "3"), client.rows("SELECT ?n { ?s <urn:p> ?n }"));
    assertEquals(List.of("3"), client.rows("SELECT ?n { ?s <urn:p> ?n FILTER(?n > 1) }"));
    assertTrue(List.of(large).equals(client.rows("SELECT ?n { ?s <urn:q> ?n }")));
  }

  @Test
  void newGraphsOfAQuadFileLiveInItsStoreAndTheExportHasThemAll() {
    String quad = "<urn:x> <urn:p> <urn:y> <urn:of-b> .\n";
    client.send("POST", "/load?store=b", "application/n-quads", quad).ok();
    assertEquals(quad, client.get("/data").ok().body());
    assertEquals(
        "409 CONFLICT",
        client.send("POST", "/load?store=a&graph=urn:of-b", TURTLE, numbered(1)).problem());
  }

  @Test
  void theGraphStoreProtocolCreatesReplacesAndDeletes() {
    for (String graph : List.of("/data?graph=urn:g", "/sparql?graph=urn:g", "/data/drugs/1")) {
      assertEquals(404, client.send("HEAD", graph).status());
      assertEquals(201, client.send("PUT", graph, TURTLE, numbered(3000)).status());
      assertEquals(400, client.send("PUT", graph, TURTLE, "oops").status());
      assertEquals(200, client.send("POST", graph, TURTLE, "<urn:x> <urn:p> 1 .").status());
      assertEquals(3001, client.get(graph).ok().body().lines().count());
      assertEquals(200, client.send("PUT", graph, TURTLE, numbered(1)).status());
      assertEquals(numbered(1), client.get(graph).body());
      client.send("DELETE", graph).ok();
      assertEquals(404, client.get(graph).status());
    }
    String created = client.send("POST", "/data", TURTLE, numbered(2)).ok().header("Location");
    assertEquals(2, client.get("/data?graph=" + created).body().lines().count());
    assertEquals("", client.get("/data?default").ok().body());
  }

  @Test
  void serviceAndLoadReachOnlyAllowedAddresses() {
    load("b", numbered(2));
    String service = "SELECT ?o { SERVICE <" + client.url() + "/sparql> { <urn:s1> <urn:p> ?o } }";
    String load = "LOAD <" + client.url() + "/data?store=b> INTO GRAPH <urn:copy>";
    assertEquals("403 ADDRESS_NOT_ALLOWED", client.query(service).problem());
    assertEquals("403 ADDRESS_NOT_ALLOWED", client.update(load).problem());
    Client allowing = cluster.gateway(null, List.of(), List.of(client.url()));
    assertEquals(List.of("1"), allowing.rows(service));
    assertEquals(
        "502 SERVICE_FAILED", allowing.query(service.replace("/sparql", "/nothing")).problem());
    String unreadable = load.replace("/data?store=b", "/sparql?query=SELECT*%7B%7D&format=csv");
    assertEquals("415 UNSUPPORTED_MEDIA_TYPE", allowing.update(unreadable).problem());
    allowing.update(unreadable.replace("LOAD", "LOAD SILENT") + " ; " + load).ok();
    assertEquals(4, client.quads().size());
  }

  @Test
  void aKeyThatComesWithOtherContentIsRefused() {
    for (int triples : new int[] {3, 5000}) {
      String file = numbered(triples);
      String other = file.substring(0, file.length() - "0\" .\n".length()) + "x\" .\n";
      Client keyed = client.with("Idempotency-Key", "plain " + triples);
      String version = post(keyed, file).ok().header("Hindsight-Version");
      assertEquals(version, post(keyed, file).ok().header("Hindsight-Version"));
      assertEquals("400 BAD_REQUEST", post(keyed, other).problem());

      keyed = client.with("Idempotency-Key", "parts " + triples);
      version = postPart(keyed, "one", file).ok().header("Hindsight-Version");
      assertEquals(version, postPart(keyed, "another", file).ok().header("Hindsight-Version"));
      assertEquals("400 BAD_REQUEST", postPart(keyed, "one", other).problem());
      assertEquals(triples, client.quads().size());
    }
  }

  @Test
  void aRepeatedPostNamesTheGraphThatTheFirstMade() {
    Client keyed = client.with("Idempotency-Key", "new graph");
    String first = keyed.send("POST", "/data", "text/turtle", numbered(1)).ok().header("Location");
    assertEquals(
        first, keyed.send("POST", "/data", "text/turtle", numbered(1)).ok().header("Location"));
  }

  private static Client.Reply post(Client caller, String triples) {
    return caller.send("POST", "/load", "application/n-triples", triples);
  }

  private static Client.Reply postPart(Client caller, String boundary, String triples) {
    return caller.send(
        "POST",
        "/load",
        "multipart/form-data; boundary=" + boundary,
        "--%s\r\nContent-Type: application/n-triples\r\n\r\n%s\r\n--%s--\r\n"
            .formatted(boundary, triples, boundary));
  }
}
