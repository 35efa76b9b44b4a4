package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.MockSource.redirect;
import static dev.hindsight.conformance.http.MockSource.send;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A refresh commits the whole source as it is configured, or nothing. */
class WholeSourcesTest extends WithSource {
  private void assertRefused(String words) {
    List<String> held = one.quads();
    Client.Reply reply = refresh(one);
    assertEquals("502 SERVICE_FAILED", reply.problem());
    assertTrue(reply.body().contains(words), reply.body());
    assertEquals(held, one.quads());
  }

  private static int triplesOf(Client.Reply refreshed) {
    return refreshed.ok().json().path("triples").asInt();
  }

  @ParameterizedTest
  @CsvSource({"endpoint, sparql, 308", "dump, all.ttl, 301", "dump, all.ttl, 302"})
  void aSourceThatHasMovedIsNotReadAsAStranger(String kind, String path, int status)
      throws IOException {
    set(one, kind, source.address() + path, "credentialFile", credentialFile()).ok();
    refresh(one).ok();
    mirror.turtle = triples(0, 3);
    source.detour = exchange -> redirect(exchange, status, mirror.address() + path);

    assertRefused(mirror.address() + path);
  }

  @ParameterizedTest
  @CsvSource({"301, v2/all.ttl", "308, v2/all.ttl", "302, all.ttl"})
  void norIsOneWhoseOldServerStillAsksForTheCredential(int status, String path) throws IOException {
    set(one, "dump", source.address() + "all.ttl", "credentialFile", credentialFile()).ok();
    refresh(one).ok();
    mirror.turtle = triples(0, 3);
    source.detour =
        exchange ->
            exchange.getRequestHeaders().containsKey("Authorization")
                && redirect(exchange, status, mirror.address() + path);

    assertRefused(mirror.address() + path);
  }

  @ParameterizedTest
  @CsvSource({
    "301, drugs/, drugs/aspirin",
    "302, drugs/, drugs/aspirin",
    "308, v2/drugs, v2/aspirin",
    "301, v2/drugs?signature=1, aspirin",
    "302, 2027/drugs, aspirin"
  })
  void relativeIrisFollowAMoveAndNoLinkThatMayChange(int status, String target, String name) {
    byte[] turtle = "<aspirin> <urn:p> 1 .".getBytes(UTF_8);
    source.detour =
        exchange ->
            exchange.getRequestURI().getPath().equals("/drugs")
                ? redirect(exchange, status, source.address() + target)
                : send(exchange, 200, turtle, "Content-Type", "text/turtle");
    set(one, "dump", source.address() + "drugs").ok();

    refresh(one).ok();
    one.update("LOAD <%sdrugs> INTO GRAPH <urn:store:b>".formatted(source.address())).ok();

    assertEquals(
        Collections.nCopies(2, source.address() + name),
        one.rows("SELECT ?s { GRAPH ?g { ?s <urn:p> ?o } }"));
  }

  @Test
  void tabsAloneRefuseAFileOnlyWhereItEndsAtALikelyLimit() {
    AtomicInteger count = new AtomicInteger(1500);
    source.detour =
        exchange ->
            send(
                exchange,
                200,
                IntStream.range(0, count.get())
                    .mapToObj("<urn:s%d>\t<urn:p>\t<urn:o> .\n"::formatted)
                    .collect(Collectors.joining())
                    .getBytes(UTF_8));
    set(one, "dump", source.address() + "all.nt").ok();

    assertEquals(1500, triplesOf(refresh(one)));
    one.update("LOAD <%sall.nt> INTO GRAPH <urn:store:b>".formatted(source.address())).ok();

    count.set(1001);
    assertRefused("follow its endpoint");
  }

  @ParameterizedTest
  @ValueSource(strings = {"all.ttl?signature=", "signed/"})
  void aLinkThatTheCredentialEarnsIsFollowedAndNamesNoResource(String link) throws IOException {
    AtomicInteger signatures = new AtomicInteger();
    set(one, "dump", source.address() + "terms.ttl", "credentialFile", credentialFile()).ok();
    mirror.turtle = "<#Statin> <urn:p> <other> .";
    source.detour =
        exchange ->
            exchange.getRequestHeaders().containsKey("Authorization")
                && redirect(exchange, 302, mirror.address() + link + signatures.incrementAndGet());

    assertEquals(OnTwoClusters.version(refresh(one)), OnTwoClusters.version(refresh(one)));

    source.detour = exchange -> redirect(exchange, 302, mirror.address() + link + 0);
    one.update("LOAD <%sterms.ttl> INTO GRAPH <urn:store:b>".formatted(source.address())).ok();
    assertEquals(
        Collections.nCopies(2, "%sterms.ttl#Statin,%1$sother".formatted(source.address())),
        one.rows("SELECT ?s ?o { GRAPH ?g { ?s <urn:p> ?o } }"));
  }

  @Test
  void aRelativeContextIsFoundBesideTheFile() {
    set(one, "dump", source.address() + "latest.jsonld").ok();
    source.detour =
        exchange ->
            exchange.getRequestURI().getPath().contains("latest")
                ? redirect(exchange, 302, mirror.address() + "v2/data.jsonld")
                : send(exchange, 404, new byte[0]);
    mirror.detour =
        exchange ->
            send(
                exchange,
                200,
                (exchange.getRequestURI().getPath().equals("/v2/terms.jsonld")
                        ? "{\"@context\": {\"p\": \"urn:p\"}}"
                        : "{\"@context\": \"terms.jsonld\", \"@id\": \"urn:s\", \"p\": 1, \"odd\": 2}")
                    .getBytes(UTF_8));

    assertEquals(1, triplesOf(refresh(one)));
    assertTrue(status(two).path("note").asText().contains("key odd"));
  }

  private static byte[] packedByName(String name, byte[] content) throws IOException {
    if (!name.endsWith(".gz")) {
      return content;
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream packed = new GZIPOutputStream(bytes)) {
      packed.write(content);
    }
    return bytes.toByteArray();
  }

  private void serveZipWith(String name, String content) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
      for (var file : Map.of("a.nt", triples(0, 10), name, content).entrySet()) {
        zip.putNextEntry(new ZipEntry(file.getKey()));
        zip.write(packedByName(file.getKey(), file.getValue().getBytes(UTF_8)));
      }
    }
    source.detour = exchange -> send(exchange, 200, bytes.toByteArray());
  }

  @Test
  void aZipIsRefusedIfAPartOfItsDataWouldBeLeftOut() throws IOException {
    set(one, "dump", source.address() + "all.zip").ok();
    serveZipWith("b.nt", triples(10, 20));
    assertEquals(20, triplesOf(refresh(one)));

    for (var part :
        Map.of(
                "b.nt.001",
                "part",
                "b.txt",
                triples(10, 20),
                "b",
                "# Terms\n@prefix : <urn:> .",
                "b.txt.gz",
                triples(10, 20),
                "b.graph",
                triples(10, 20),
                "b.nt.gpg",
                "\1\2",
                "b.hdt",
                "$HDT",
                "b.zip",
                "PK\3\4")
            .entrySet()) {
      serveZipWith(part.getKey(), part.getValue());
      assertRefused("all.zip/" + part.getKey());
    }
    for (String name : List.of("README.txt", "LICENSE", "a.nt.sha256")) {
      serveZipWith(name, "See <https://lab.example/> for the terms.");
      assertTrue(command(two, "source", "refresh", "a").error().contains(name));
      assertEquals("ok", status(two).path("state").asText());
      assertTrue(status(two).path("note").asText().contains(name));
    }
    for (var companion :
        Map.of(
                "a.nt.graph", "http://lab.example/graph",
                "a.nt.checksum", "3f9a",
                "a.nt.README", "See the terms.",
                "examples/first.sparql", "PREFIX a: <urn:a> SELECT * { ?s ?p ?o }",
                "shapes.shex", "PREFIX a: <urn:a> <S> { a:p . }",
                "table.csv.gz", "a,b",
                "notes.gz", "See the terms.")
            .entrySet()) {
      serveZipWith(companion.getKey(), companion.getValue());
      assertEquals(10, triplesOf(refresh(one)), companion.getKey());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "data.ttl, application/octet-stream, inline",
    "data.ttl, text/plain, inline",
    "download?id=7, application/octet-stream, attachment; filename=\"my data.ttl\"",
    "download?id=7, text/plain, attachment; filename*=UTF-8''d%C3%A4ta.ttl"
  })
  void aFileHasTheSyntaxOfAnyOfItsNames(String path, String type, String disposition) {
    source.detour = exchange -> redirect(exchange, 302, mirror.address() + "assets/3f9a");
    mirror.detour =
        exchange ->
            send(
                exchange,
                200,
                "<urn:s> <urn:p> 1, 2 .".getBytes(UTF_8),
                "Content-Type",
                type,
                "Content-Disposition",
                disposition);
    set(one, "dump", source.address() + path).ok();

    assertEquals(2, triplesOf(refresh(one)));
    one.update("LOAD <%s> INTO GRAPH <urn:store:b>".formatted(source.address() + path)).ok();
    assertEquals(4, one.quads().size());
  }

  @Test
  void theEndingOfItsAddressCountsBeforeANameInAHeader() {
    byte[] turtle = "<urn:s> <urn:p> 1, 2 .".getBytes(UTF_8);
    source.detour =
        exchange ->
            send(exchange, 200, turtle, "Content-Disposition", "attachment; filename=export.nt");
    set(one, "dump", source.address() + "all.ttl").ok();

    assertEquals(2, triplesOf(refresh(one)));
  }

  @Test
  void everySyntaxIsAskedForAndNoCachedCopy() {
    byte[] xml =
        "<r:RDF xmlns:r='http://www.w3.org/1999/02/22-rdf-syntax-ns#'><r:Bag r:about='urn:s'/></r:RDF>"
            .getBytes(UTF_8);
    set(one, "dump", source.address() + "ontology").ok();
    source.detour =
        exchange -> send(exchange, 200, "<html/>".getBytes(UTF_8), "Content-Type", "text/html");
    assertRefused("web page");

    source.detour =
        exchange ->
            exchange.getRequestHeaders().getFirst("Accept").matches(".*rdf\\+xml.*ld\\+json.*")
                && "no-cache".equals(exchange.getRequestHeaders().getFirst("Cache-Control"))
                && send(exchange, 200, xml, "Content-Type", "text/xml");
    assertEquals(1, triplesOf(refresh(one)));
  }

  @ParameterizedTest
  @CsvSource({"206, X-SPARQL-MaxRows, 20", "206, X-SQL-State, S1TAT", "504, X-SQL-State, S1TAT"})
  void anAnswerThatIsMarkedAsPartialIsReadInPages(int status, String header, String value) {
    AtomicInteger requests = new AtomicInteger();
    source.detour =
        exchange ->
            requests.incrementAndGet() == 2 && send(exchange, status, new byte[1], header, value);
    set(one, "endpoint", endpoint()).ok();

    assertEquals(30, triplesOf(refresh(one)));
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 10})
  void aCountThatIsCutTooIsNotBelieved(int cap) {
    source.turtle = triples(0, 130);
    source.countQueries =
        query -> query.replace("{ ?s ?p ?o }", "{ SELECT * { ?s ?p ?o } LIMIT 100 }");
    source.capAt(cap);
    set(one, "endpoint", endpoint()).ok();

    assertRefused("it counted 100 triples");
  }

  @Test
  void anEndpointsOwnErrorIsPassedOn() {
    source.detour = exchange -> send(exchange, 500, "Error 42000:\nno such graph".getBytes(UTF_8));
    set(one, "endpoint", endpoint()).ok();

    assertRefused("status 500: Error 42000: no such graph");
  }

  @Test
  void aServerThatWantsADigestIsNeverSentBasic() throws IOException {
    List<String> sent = Collections.synchronizedList(new ArrayList<>());
    set(one, "dump", source.address() + "all.ttl", "credentialFile", credentialFile()).ok();
    source.authorization = null;
    source.detour =
        exchange -> {
          String header = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
          sent.add(header);
          return !header.matches("Digest .*realm=\"a, b\", nonce=\"n\".*")
              && send(
                  exchange,
                  401,
                  new byte[0],
                  "WWW-Authenticate",
                  "Negotiate, Digest realm=\"a, b\", nonce=\"n\", qop=\"auth\", Bearer realm=\"c\"");
        };

    assertEquals(30, triplesOf(refresh(one)));
    assertFalse(sent.toString().contains(BASIC));
  }

  @Test
  void aServerThatOffersBothGetsBasicOnceItHasRefusedTheDigest() throws IOException {
    set(one, "dump", source.address() + "all.ttl", "credentialFile", credentialFile()).ok();
    source.detour =
        exchange ->
            !("Basic " + BASIC).equals(exchange.getRequestHeaders().getFirst("Authorization"))
                && send(
                    exchange,
                    401,
                    new byte[0],
                    "WWW-Authenticate",
                    "Digest realm=\"r\", nonce=\"n\", qop=\"auth\", Basic realm=\"r\"");

    assertEquals(30, triplesOf(refresh(one)));
  }

  /** So little is left that the store is cleared and filled. */
  @Test
  void blankNodesStayWhenAllElseIsWrittenAnew() {
    String blank = "<urn:x> <urn:q> [ <urn:r> 5 ] .\n";
    String linked = "SELECT ?o { <urn:note> <urn:about>/<urn:r> ?o }";
    source.turtle = triples(0, 30) + blank;
    set(one, "dump", source.address() + "all.ttl").ok();
    refresh(one).ok();
    one.update(
            "INSERT { GRAPH <urn:store:b> { <urn:note> <urn:about> ?b } } WHERE { ?x <urn:q> ?b }")
        .ok();

    source.turtle = triples(30, 100_100) + blank;
    assertEquals(100_072, refresh(one).ok().json().path("added").asInt());

    assertEquals(List.of("5"), one.rows(linked));
  }

  @Test
  void predicatesAreCountedRightAsGraphsThatRepeatTriplesComeAndGo() {
    set(one, "dump", source.address() + "all.trig").ok();
    for (String graphs : List.of("abc", "c", "cd", "e")) {
      String trig =
          graphs
              .chars()
              .mapToObj(name -> "<urn:g:%c> { %s }".formatted(name, triples(0, 30)))
              .collect(Collectors.joining());
      source.detour = exchange -> send(exchange, 200, trig.getBytes(UTF_8));
      refresh(one).ok();

      assertEquals(
          30, one.get("/predicates").ok().json().at("/stores/a/0/triples").asInt(), graphs);
    }
  }
}
