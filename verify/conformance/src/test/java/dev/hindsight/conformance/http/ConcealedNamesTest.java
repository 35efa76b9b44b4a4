package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Folders;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The names in store b, which may not be copied, stay on its node, and all else works as ever. */
class ConcealedNamesTest extends OnSmallCluster {
  private final AtomicReference<Runnable> beforeCommit = new AtomicReference<>(() -> {});
  private Client wary;

  @BeforeAll
  void startGateway() {
    cluster.toLedger =
        network -> new BeforeCommits(network, () -> beforeCommit.getAndSet(() -> {}).run());
    wary = cluster.gatewayNotCopying("b");
  }

  private Client.Reply write(String update) {
    return wary.send("POST", "/update?store=b", "application/sparql-update", update);
  }

  @Test
  void noOtherNodesFileHasAName() throws IOException {
    wary.send("POST", "/claim?store=b&prefix=urn:claimed:").ok();
    write("DROP SILENT GRAPH <urn:secret-1>").ok();
    write("INSERT DATA { GRAPH <urn:secret-1> { <urn:s> <urn:secret-p> 1 } }").ok();
    write("INSERT DATA { GRAPH <urn:claimed:secret-2> { <urn:s> <urn:p> 1 } }").ok();
    wary.send(
            "PUT",
            "/data?store=b&graph=urn:secret-3",
            "application/n-triples",
            numbered(3000).replace("urn:p", "urn:secret-q"))
        .ok();
    wary.update("DELETE DATA { GRAPH <urn:secret-3> { <urn:s0> <urn:secret-q> '0' } }").ok();
    load("a", numbered(1));

    assertTrue(wary.get("/stores").ok().body().contains("\"urn:secret-1\""));
    assertTrue(wary.get("/predicates").ok().body().contains("\"urn:secret-q\",\"triples\":2999"));
    for (String node : List.of("a", "ledger")) {
      assertEquals(List.of(), filesWithSecrets(cluster.auditFile().resolveSibling(node)));
    }
  }

  @Test
  void aLoadLeavesNothingReadableOnItsGatewaysDisk() {
    List<String> segments = new CopyOnWriteArrayList<>();
    beforeCommit.set(
        () ->
            Stream.of(
                    cluster
                        .auditFile()
                        .getParent()
                        .toFile()
                        .listFiles((_, name) -> name.startsWith("gateway-")))
                .flatMap(
                    gateway -> Stream.of(gateway.listFiles((_, name) -> name.startsWith("load-"))))
                .flatMap(load -> FileUtils.listFiles(load, null, true).stream())
                .map(
                    file ->
                        Uncheck.apply(
                            Files::readString, file.toPath(), StandardCharsets.ISO_8859_1))
                .forEach(segments::add));
    wary.send(
            "POST",
            "/load?store=b",
            "text/turtle",
            numbered(3000) + "<urn:s> <urn:p> 'secret-value' .")
        .ok();

    assertFalse(segments.isEmpty());
    assertFalse(segments.stream().anyMatch(bytes -> bytes.contains("secret-value")));
  }

  private static List<Path> filesWithSecrets(Path path) throws IOException {
    try {
      if (!Files.isDirectory(path)) {
        return Files.readString(path, StandardCharsets.ISO_8859_1).contains("secret-")
            ? List.of(path)
            : List.of();
      }
      List<Path> found = new ArrayList<>();
      for (Path child : Folders.list(path)) {
        found.addAll(filesWithSecrets(child));
      }
      return found;
    } catch (NoSuchFileException _) {
      return List.of();
    }
  }

  @Test
  void queriesCachesAndCopiesSeeEveryWrite() {
    String values = "SELECT ?o { <urn:s> <urn:value> ?o }";
    client.awaitCopy(values);
    for (int count = 1; count <= 4; count++) {
      write("INSERT DATA { GRAPH <urn:g> { <urn:s> <urn:value> %d } }".formatted(count)).ok();
      for (Client reader : List.of(wary, client, client, client)) {
        assertEquals(count, reader.rows(values).size());
        assertEquals(List.of("urn:g"), reader.rows("SELECT ?g { GRAPH ?g {} }"));
        assertEquals(
            List.of("urn:value," + count),
            reader.rows("SELECT ?p (COUNT(*) AS ?n) { ?s ?p ?o } GROUP BY ?p"));
      }
    }

    client.update("CLEAR NAMED").ok();
    assertEquals(List.of(), wary.quads());
  }

  @Test
  void anUpdateRunsAgainAfterAConcealedRival() {
    write("INSERT DATA { GRAPH <urn:counter> { <urn:s> <urn:count> 0 } }").ok();
    String increment =
        "WITH <urn:counter> DELETE { ?s <urn:count> ?n } INSERT { ?s <urn:count> ?m } WHERE { ?s <urn:count> ?n BIND (?n + 1 AS ?m) }";
    Client rival = cluster.gatewayNotCopying("b");
    beforeCommit.set(() -> rival.update(increment).ok());
    write(increment).ok();

    assertEquals(List.of("s,count,2,counter"), wary.quads());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGraphThatAnotherStoreHasJustTakenGetsNoSecondHome(boolean byPrefix) {
    String insert = "INSERT DATA { GRAPH <urn:race-" + byPrefix + "> { <urn:s> <urn:p> %d } }";
    beforeCommit.set(
        () -> {
          if (byPrefix) {
            client.send("POST", "/claim?store=a&prefix=urn:race-t").ok();
          }
          client.update(insert.formatted(1)).ok();
        });

    assertEquals("409 CONFLICT", write(insert.formatted(2)).problem());
    assertEquals(List.of("s,p,1,race-" + byPrefix), wary.quads());
  }

  @Test
  void aRestoreGivesEachGraphItsHome(@TempDir Path folder) throws Exception {
    write("CREATE GRAPH <urn:empty>; INSERT DATA { GRAPH <urn:full> { <urn:s> <urn:p> 1 } }").ok();
    assertEquals(0, OnTwoClusters.run(wary, "backup", folder.resolve("saved")));

    try (SmallCluster second = new SmallCluster(folder.resolve("second"))) {
      Client other = second.gateway();
      assertEquals(0, OnTwoClusters.run(other, "restore", folder.resolve("saved")));
      other.update("INSERT DATA { GRAPH <urn:empty> { <urn:s> <urn:p> 2 } }").ok();
      assertEquals(2, other.get("/data?only-store=b").ok().body().lines().count());
    }
  }

  @Test
  void clearingNamedGraphsLeavesTheDefaultGraphAloneAndMissesNone() {
    load("b", numbered(1));
    String insert = "INSERT DATA { GRAPH <urn:%s> { <urn:s> <urn:p> 1 } }";
    String since =
        write("CREATE GRAPH <urn:later>;" + insert.formatted("staging"))
            .ok()
            .header("Hindsight-Version");
    Client rival = cluster.gatewayNotCopying("b");
    beforeCommit.set(() -> rival.update(insert.formatted("later")).ok());
    write("CLEAR NAMED").ok();

    assertEquals(List.of("s0,p,0,store:b"), wary.quads());
    assertFalse(wary.get("/changes?since=" + since).ok().body().contains("urn:s0"));
  }

  @ParameterizedTest
  @ValueSource(ints = {124_900, 140_000})
  void manyDigestsLeadToAPrefixWhileTheListHasRoom(int loaded, @TempDir Path folder)
      throws Exception {
    try (SmallCluster own = new SmallCluster(folder)) {
      Client gateway = own.gatewayNotCopying("b");
      String quads =
          IntStream.range(0, loaded)
              .mapToObj("<urn:s> <urn:p> <urn:o> <urn:patient:%d> .\n"::formatted)
              .collect(Collectors.joining());
      gateway.send("POST", "/load?store=b", "application/n-quads", quads).ok();
      for (int from = loaded; from < loaded + 3000; from += 500) {
        String graphs =
            IntStream.range(from, from + 500)
                .mapToObj("GRAPH <urn:patient:%d> { <urn:s> <urn:p> <urn:o> }"::formatted)
                .collect(Collectors.joining());
        gateway
            .send(
                "POST",
                "/update?store=b",
                "application/sparql-update",
                "INSERT DATA {" + graphs + "}")
            .ok();
      }

      assertTrue(own.ledger().snapshot().join().homes().listed().size() < 127_000);
      assertEquals(
          List.of(Integer.toString(loaded + 3000)),
          gateway.rows("SELECT (COUNT(*) AS ?n) { GRAPH ?g { ?s ?p ?o } }"));
    }
  }
}
