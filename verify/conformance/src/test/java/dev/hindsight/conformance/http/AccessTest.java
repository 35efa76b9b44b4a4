package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccessTest extends OnSmallCluster {
  private static final String LAB = "https://lab.example";
  private static final String SECRET = "<urn:x> <urn:hidden> \"secret\" .";

  private Client anonymous;
  private Client root;
  private Client reader;
  private Client writer;
  private Client revoked;

  @BeforeAll
  void issueTokens() {
    anonymous = cluster.gateway("root-token", List.of(LAB), List.of());
    root = anonymous.token("root-token");
    reader = issue(root, "{'name': 'reader', 'read': ['a']}");
    writer = issue(root, "{'name': 'writer', 'write': ['a']}");
    revoked = issue(root, "{'name': 'former', 'admin': ['*']}");
    root.send("DELETE", "/tokens/former").ok();
  }

  private static Client.Reply create(Client admin, String grant) {
    return admin.send("POST", "/tokens", "application/json", grant.replace('\'', '"'));
  }

  private Client issue(Client admin, String grant) {
    return anonymous.token(create(admin, grant).ok().json().get("token").asText());
  }

  @Test
  void rightsFollowAPrefixInTheServingCopyAlsoWhenItGoesToAnotherStore() {
    String all =
        "/sparql?cache=off&format=csv&query=" + Client.encode("SELECT ?o { ?s <urn:in> ?o }");
    Function<Client, List<String>> fromCopy =
        caller -> {
          SmallCluster.await(() -> caller.get(all).ok().header("Hindsight-Served").equals("copy"));
          return caller.get(all).ok().body().lines().skip(1).sorted().toList();
        };
    String insert = "INSERT DATA { GRAPH <urn:n:1> { <urn:x> <urn:in> '%s' } }";
    assertEquals("403 FORBIDDEN", writer.send("POST", "/claim?store=a&prefix=urn:n:").problem());
    root.send("POST", "/claim?store=b&prefix=urn:n:").ok();
    root.update("INSERT DATA { <urn:x> <urn:in> 'open' } ; " + insert.formatted("secret")).ok();
    assertEquals(List.of("open", "secret"), fromCopy.apply(root));
    assertEquals(List.of("open"), fromCopy.apply(reader));
    assertEquals("403 FORBIDDEN", writer.update(insert.formatted("mine")).problem());
    writer.update("DROP ALL").ok();
    assertEquals(List.of("secret"), fromCopy.apply(root));

    root.update("DROP ALL").ok();
    writer.update(insert.formatted("mine")).ok();
    assertEquals(List.of("mine"), reader.rows("SELECT ?o { GRAPH <urn:n:1> { ?s <urn:in> ?o } }"));
    assertEquals(List.of("mine"), fromCopy.apply(reader));
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          GET,    /sparql?query=ASK%7B%7D,           , 200
          GET,    /sparql,                           , 200
          POST,   /sparql,          update=CLEAR+ALL, 403
          POST,   /update,          update=CLEAR+ALL, 403
          GET,    /explain?query=ASK%7B%7D,          , 200
          GET,    /data?store=a,                     , 200
          GET,    /data?store=b,                     , 404
          PUT,    /data?store=a&format=nt,           , 403
          POST,   /data?store=a&format=nt,           , 403
          DELETE, /data?store=a,                     , 403
          POST,   /load?format=nt,                   , 403
          GET,    /shapes,                           , 403
          GET,    /shapes/1,                         , 403
          POST,   /shapes/1/pin?plan=baseline,       , 403
          POST,   /shapes/1/forget,                  , 403
          POST,   /shapes/regret,                    , 403
          GET,    /queries,                          , 200
          DELETE, /queries/1,                        , 404
          GET,    /tokens,                           , 403
          POST,   /tokens,                           , 403
          DELETE, /tokens/writer,                    , 403
          GET,    /stores,                           , 200
          GET,    /metrics,                          , 403
          POST,   /update?unknown=1, update=nonsense, 403
          POST,   /sparql,           update=nonsense, 403
          DELETE, /data?unknown=1,                   , 403
          POST,   /rollback,                         , 403
          POST,   /claim,                            , 403
          POST,   /keys,                             , 403
          POST,   /keys/salts,                       , 403
          POST,   /keys/expired,                     , 403
          GET,    /standby,                          , 200
          POST,   /standby,                          , 403
          GET,    /predicates,                       , 200
          GET,    /nodes,                            , 200
          GET,    /copies,                           , 403
          GET,    /views,                            , 403
          GET,    /queries/clients,                  , 403
          """)
  void everyRouteNeedsTheRightToken(String method, String target, String form, int forReader) {
    Function<Client, Client.Reply> call =
        caller ->
            caller.send(
                method, target, "application/x-www-form-urlencoded", form == null ? "" : form);
    assertEquals("401 UNAUTHENTICATED", call.apply(anonymous).problem());
    assertEquals("401 UNAUTHENTICATED", call.apply(anonymous.token("wrong")).problem());
    assertEquals("401 UNAUTHENTICATED", call.apply(revoked).problem());
    assertEquals(forReader, call.apply(reader).status());
  }

  @Test
  void probesNeedNoTokenAndPasswordsAreTokens() {
    anonymous.get("/health").ok();
    anonymous.get("/ready").ok();
    assertTrue(anonymous.get("/stores").header("WWW-Authenticate").startsWith("Basic"));
    String pair = Base64.getEncoder().encodeToString("anyone:root-token".getBytes(UTF_8));
    anonymous.with("Authorization", "Basic " + pair).get("/metrics").ok();
  }

  @Test
  void nothingOfAHiddenStoreShows() {
    load("a", numbered(1));
    load("b", SECRET);
    root.send("POST", "/load?store=b&graph=urn:secret", "text/turtle", SECRET).ok();
    for (String text :
        List.of(
            "SELECT * { ?s <urn:hidden> ?o }",
            "SELECT * { ?s ?p ?o }",
            "SELECT * { GRAPH ?g {} }",
            "SELECT * { ?s <urn:hidden>* ?o }",
            "DESCRIBE <urn:x>")) {
      for (String route : List.of("/sparql?", "/explain?", "/explain?analyze=true&")) {
        String target = route + "query=" + Client.encode(text);
        root.get(target).ok();
        String seen = reader.get(target).ok().body();
        assertFalse(seen.matches("(?s).*(secret|\"b\"|store:b).*"), seen);
      }
    }
    assertEquals(List.of(), reader.rows("SELECT * FROM <urn:store:b> { ?s ?p ?o }"));
    for (String target : List.of("/stores", "/sparql", "/data?all")) {
      assertFalse(reader.get(target).ok().body().matches("(?s).*(secret|store:b).*"), target);
    }
  }

  private static String events(String name, int count, String drug, String outcome) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                "<urn:%s%d> <urn:drug> <urn:%s> .\n<urn:%1$s%2$d> <urn:outcome> <urn:%s> .\n"
                    .formatted(name, i, drug.formatted(i), outcome.formatted(i)))
        .collect(Collectors.joining());
  }

  /** All that the reader is told of how some queries run, but for times. */
  private List<String> plansSeenByReader() {
    // Those with matches wait for the copy. Many empty requests would call for a key filter.
    return Stream.of(
            "?e ?p <urn:aspirin> . ?e <urn:outcome> ?o",
            "?e <urn:drug> ?d . ?e <urn:outcome> ?o",
            "?e <urn:drug> <urn:hub> . ?e <urn:outcome> ?o",
            "?e <urn:drug> <urn:hub> . ?e <urn:outcome> <urn:well>",
            "?e <urn:drug> <urn:aspirin> . ?e <urn:outcome> <urn:bad>")
        .map(pattern -> "cache=off&query=" + Client.encode("SELECT * { " + pattern + " }"))
        .map(
            query -> {
              SmallCluster.await(
                  () -> reader.get("/sparql?" + query).header("Hindsight-Served").equals("copy"));
              Client.Reply answer = reader.get("/sparql?" + query).ok();
              return answer.header("Hindsight-Plan")
                  + answer.header("Hindsight-Plan-Source")
                  + reader.get("/explain?" + query).ok().body()
                  + reader.get("/explain?analyze=true&" + query).ok().body();
            })
        .map(seen -> seen.replaceAll(",?\"(millis|actualMillis)\":[^,}]+", ""))
        .toList();
  }

  @Test
  void plansAndTheirWorkShowNothingOfAHiddenStoresCounts() {
    load("a", events("open", 1, "aspirin", "well"));
    List<String> before = plansSeenByReader();
    load(
        "b",
        events("x", 3000, "hub", "o%d")
            + events("y", 3000, "d%d", "bad")
            + events("z", 5000, "d%d", "o%d"));
    assertEquals(before, plansSeenByReader());
  }

  @Test
  void onlyAnAdministratorNamesBlankNodesAndOnlyAFullReaderIsToldThatItSeesAll() {
    assertEquals(
        "403 FORBIDDEN", writer.send("POST", "/load?format=nt&keep-labels=true").problem());
    assertEquals(
        "400 BAD_REQUEST", root.send("POST", "/load?format=ttl&keep-labels=true").problem());
    assertEquals("false", reader.get("/stores").json().get("all").asText());
    assertEquals("true", root.get("/stores").json().get("all").asText());
  }

  @Test
  void aWriterChangesOnlyItsOwnStores() {
    load("b", SECRET);
    for (String update :
        List.of(
            "INSERT DATA { <urn:x> <urn:p> 1 GRAPH <urn:store:b> { <urn:x> <urn:p> 1 } }",
            "INSERT DATA { GRAPH <urn:store:none> { <urn:x> <urn:p> 1 } }",
            "DELETE DATA { GRAPH <urn:store:b> { " + SECRET + " } }",
            "DROP GRAPH <urn:store:b>")) {
      assertEquals("403 FORBIDDEN", writer.update(update).problem(), update);
    }
    String quads = numbered(5000) + "<urn:x> <urn:p> <urn:y> <urn:store:b> .";
    assertEquals(
        "403 FORBIDDEN", writer.send("POST", "/load", "application/n-quads", quads).problem());
    writer
        .update(
            "INSERT { ?s <urn:copy> ?o } WHERE { ?s <urn:hidden> ?o } ; DELETE WHERE { ?s <urn:hidden> ?o }")
        .ok();
    assertEquals(List.of(), writer.quads());
    writer.update("CLEAR ALL ; INSERT DATA { GRAPH <urn:own> { <urn:x> <urn:p> 1 } }").ok();
    assertEquals(List.of("x,hidden,secret,store:b", "x,p,1,own"), root.quads());
  }

  @Test
  void aRevocationHoldsAtOnceOnEveryGateway() {
    Client brief = issue(root, "{'name': 'brief', 'write': ['*']}");
    brief.query("ASK {}").ok();
    client.send("DELETE", "/tokens/brief").ok();
    assertEquals(
        "401 UNAUTHENTICATED", brief.update("INSERT DATA { <urn:x> <urn:p> 1 }").problem());
    assertEquals("401 UNAUTHENTICATED", brief.query("ASK {}").problem());
  }

  @Test
  void aWriteThatIsRefusedForItsTokenSaysThatItWasNotApplied() {
    for (String target : List.of("/sparql", "/update", "/tokens")) {
      Client.Reply reply =
          anonymous.token("wrong").send("POST", target, "application/sparql-update", "CLEAR ALL");
      assertEquals("WRITE_NOT_APPLIED", reply.json().path("outcome").asText(), reply.body());
    }
  }

  @Test
  void aStoresAdministratorGrantsNoMoreThanItHas() {
    Client owner = issue(root, "{'name': 'owner', 'admin': ['b'], 'write': ['a']}");
    issue(owner, "{'name': 'guest', 'read': ['b']}");
    assertEquals(403, create(owner, "{'name': 'spy', 'read': ['a']}").status());
    assertEquals(403, create(owner, "{'name': 'spy', 'read': ['*']}").status());
    assertEquals(404, owner.send("DELETE", "/tokens/reader").status());
    assertEquals(List.of("guest"), owner.get("/tokens").json().findValuesAsText("name"));
    assertEquals(400, create(owner, "{'read': ['b']}").status());
  }

  @Test
  void foreignPagesCanNeitherReadNorWrite() throws IOException {
    Client foreign = client.with("Origin", "https://other.example");
    assertEquals("403 FORBIDDEN", foreign.update("INSERT DATA { <urn:x> <urn:p> 1 }").problem());
    assertEquals(403, foreign.send("OPTIONS", "/sparql").status());
    assertEquals(403, client.with("Sec-Fetch-Site", "cross-site").query("ASK {}").status());
    assertEquals(List.of(), client.with("Origin", client.url()).quads());
    try (Socket socket = new Socket("127.0.0.1", URI.create(client.url()).getPort())) {
      socket
          .getOutputStream()
          .write("GET /stores HTTP/1.0\r\nHost: localhost.other.example\r\n\r\n".getBytes(UTF_8));
      assertTrue(new String(socket.getInputStream().readAllBytes(), UTF_8).contains("FORBIDDEN"));
    }
  }

  @Test
  void allowedPagesPassPreflightAndCanReadErrors() {
    Client.Reply preflight = anonymous.with("Origin", LAB).send("OPTIONS", "/sparql").ok();
    assertTrue(preflight.header("Access-Control-Allow-Headers").contains("Authorization"));
    Client.Reply error = root.with("Origin", LAB).query("SELECT");
    assertEquals("400 QUERY_SYNTAX", error.problem());
    assertEquals(LAB, error.header("Access-Control-Allow-Origin"));
  }

  @Test
  void anotherAdministratorCanRevokeTheRootToken(@TempDir Path folder) throws Exception {
    try (SmallCluster own = new SmallCluster(folder)) {
      revokeRootIn(own);
    }
  }

  private static void revokeRootIn(SmallCluster cluster) {
    Client here = cluster.gateway("leaked", List.of(), List.of()).token("leaked");
    Client there = cluster.gateway("leaked", List.of(), List.of());
    assertEquals("409 CONFLICT", here.send("DELETE", "/tokens/root").problem());
    String ofOneStore =
        create(here, "{'name': 'of-a', 'admin': ['a']}").ok().json().get("token").asText();
    assertEquals("403 FORBIDDEN", there.token(ofOneStore).send("DELETE", "/tokens/root").problem());
    Client heir =
        there.token(
            create(here, "{'name': 'heir', 'admin': ['*']}").ok().json().get("token").asText());
    heir.send("DELETE", "/tokens/root").ok();
    for (String target :
        List.of(
            "/metrics",
            "/tokens",
            "/stores",
            "/shapes",
            "/queries",
            "/data",
            "/sparql?query=ASK%7B%7D")) {
      assertEquals("401 UNAUTHENTICATED", here.get(target).problem(), target);
    }
    assertEquals("401 UNAUTHENTICATED", here.update("INSERT DATA { <urn:s> <urn:p> 1 }").problem());
    heir.send("DELETE", "/tokens/of-a").ok();
    // A gateway that is configured with a new root token takes that one.
    cluster.gateway("new", List.of(), List.of()).token("new").send("DELETE", "/tokens/heir").ok();
  }
}
