package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Folders;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.wire.LocalNetworks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only what the manual calls a bulk write takes one of a store's five places for a rollback. */
@Timeout(180)
@ParameterizedClass
@ValueSource(ints = {1, 2})
class BulkWritesTest {
  private static final String QUADS = "application/n-quads";
  private static final String TRIPLES = "application/n-triples";

  /** They make a request travel as segments. */
  private static final String LONG_TRIPLES =
      IntStream.range(0, 6)
          .mapToObj(i -> "<urn:s%d> <urn:p> \"%s\" .\n".formatted(i, "x".repeat(500_000)))
          .collect(Collectors.joining());

  @Parameter int shardsOfB;
  @TempDir Path folder;
  private SmallCluster cluster;
  private Client client;

  @BeforeEach
  void start() {
    Layout layout =
        Layout.EMPTY
            .with(new LayoutChange.AddStore("a", Collections.nCopies(2, List.of("a"))))
            .with(new LayoutChange.AddStore("b", Collections.nCopies(shardsOfB, List.of("b"))));
    cluster = new SmallCluster(folder, SmallCluster.NODES, layout);
    cluster.awaitLedger();
    client = cluster.gateway();
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  private static String quads(int count, String graph) {
    return quads(0, count, graph);
  }

  private static String quads(int from, int to, String graph) {
    return IntStream.range(from, to)
        .mapToObj(i -> "<urn:s%d> <urn:p> <urn:o> <%s> .\n".formatted(i, graph))
        .collect(Collectors.joining());
  }

  /** Those of store b's first shard. */
  private int statesOfB() throws IOException {
    cluster.awaitApplied("b");
    Path kept = folder.resolve("b/shard-2/kept");
    return Files.exists(kept) ? Folders.list(kept).size() : 0;
  }

  @Test
  void aFewTriplesAreNoneHoweverTheyTravel() throws IOException {
    client.send("POST", "/load?store=b", QUADS, quads(3000, "urn:ofB")).ok();

    client.send("POST", "/load", QUADS, quads(20_000, "urn:ofA") + quads(1, "urn:ofB")).ok();
    client.send("POST", "/load?graph=urn:ofB", TRIPLES, LONG_TRIPLES).ok();
    client.send("PUT", "/data?store=b&graph=urn:small", TRIPLES, LONG_TRIPLES).ok();
    client.update("INSERT DATA { GRAPH <urn:ofB> { " + LONG_TRIPLES + " } }").ok();

    assertEquals(1, statesOfB());
  }

  @ParameterizedTest
  @CsvSource({"3000, 2", "100, 0"})
  void emptyingAStoreIsOneByWhatItHoldsWhateverItsStatisticsSay(int held, int states)
      throws IOException {
    client.send("POST", "/claim?store=b&prefix=urn:doc:").ok();
    client.send("POST", "/load", QUADS, quads(held, "urn:doc:1")).ok();
    for (int round = 0; round < 4; round++) {
      client.send("POST", "/load?delete=true", QUADS, quads(1000, "urn:doc:absent")).ok();
    }

    client.update("DROP ALL").ok();

    assertEquals(states, statesOfB());
  }

  @Test
  void whatAWriteClearsAndWhatItAddsCountTogether() throws IOException {
    client.send("POST", "/load?store=b", QUADS, quads(1500, "urn:ofB")).ok();

    client.send("PUT", "/data?graph=urn:ofB", "text/turtle", OnSmallCluster.numbered(1500)).ok();

    assertEquals(1, statesOfB());
  }

  @ParameterizedTest
  @CsvSource({
    "DROP SILENT GRAPH <urn:g>, urn:g, 1, 3000, 2",
    "DROP GRAPH <urn:g>, urn:g, 1, 3000, 2",
    "DROP SILENT GRAPH <urn:g>, urn:g, 0, 3000, 2",
    "DROP SILENT GRAPH <urn:g>, urn:g, 1990, 2010, 1",
    "DROP SILENT GRAPH <urn:g>, urn:g, 900, 2100, 1",
    "DROP SILENT GRAPH <urn:g>, urn:g, 1, 10, 0",
    "DROP SILENT GRAPH <urn:g>, urn:g, 1998, 1999, 0",
    "DROP SILENT GRAPH <urn:g>, urn:g, 1999, 2000, 1",
    "DROP SILENT GRAPH <urn:g>, urn:g, 1, 20000, 2",
    "DROP SILENT GRAPH <urn:doc:1>, urn:doc:1, 0, 3000, 2",
    "DROP ALL, urn:doc:1, 1, 3000, 2"
  })
  void aClearCountsWhatIsLoadedJustBeforeItsCommit(
      String clear, String graph, int held, int inTheEnd, int states) throws IOException {
    client.send("POST", "/claim?store=b&prefix=urn:doc:").ok();
    client.send("POST", "/load?store=b", QUADS, quads(held, graph)).ok();

    clearJustAfter(clear, List.of(quads(held, inTheEnd, graph)));

    assertEquals(states, statesOfB());
  }

  @Test
  void evenIfItComesInSeveralSmallLoads() throws IOException {
    client.send("POST", "/load?store=b", QUADS, quads(1, "urn:g")).ok();

    clearJustAfter(
        "DROP GRAPH <urn:g>", List.of(quads(1, 1001, "urn:g"), quads(1001, 2001, "urn:g")));

    assertEquals(1, statesOfB());
  }

  @ParameterizedTest
  @CsvSource({"1999, 1", "2000, 2"})
  void insertsHaveAClearRunAgainOnlyIfTheyMakeItBulkInSeveralShards(int inTheEnd, int inSeveral) {
    client.send("POST", "/load?store=b", QUADS, quads(1, "urn:g")).ok();

    int attempts =
        clearJustAfter(
            "DROP SILENT GRAPH <urn:g>",
            List.of(quads(1, 1000, "urn:g"), quads(1000, inTheEnd, "urn:g")));

    assertEquals(shardsOfB == 1 ? 1 : inSeveral, attempts);
  }

  @Test
  void aClearCountsNeitherOtherGraphsNorWhatWasDeleted() throws IOException {
    client.send("POST", "/load?store=b", QUADS, quads(1500, "urn:other")).ok();
    client.send("POST", "/load?store=b", QUADS, quads(1500, "urn:g")).ok();
    client.send("POST", "/load?delete=true", QUADS, quads(1000, "urn:g")).ok();
    client.send("POST", "/load", QUADS, quads(1500, 2500, "urn:g")).ok();

    client.update("DROP SILENT GRAPH <urn:store:b>").ok();
    client.update("DROP GRAPH <urn:g>").ok();

    assertEquals(0, statesOfB());
  }

  /** The loads commit while the clear is on its way to the ledger. Returns its attempts. */
  private int clearJustAfter(String clear, List<String> loads) {
    AtomicInteger attempts = new AtomicInteger();
    cluster.toLedger =
        network ->
            LocalNetworks.filtered(
                network,
                (_, _, request) -> {
                  if (commitsAClear(request) && attempts.getAndIncrement() == 0) {
                    loads.forEach(more -> client.send("POST", "/load?store=b", QUADS, more).ok());
                  }
                  return true;
                });

    cluster.gateway().update(clear).ok();

    assertTrue(attempts.get() > 0);
    assertEquals(List.of(), client.rows("SELECT ?s { ?s ?p ?o }"));
    return attempts.get();
  }

  private static boolean commitsAClear(byte[] request) {
    Decoder in = new Decoder(request);
    LedgerRequest kind = LedgerRequest.of(in);
    while (kind == LedgerRequest.SUBMIT && in.hasMore()) {
      if (Codec.command(in) instanceof Command.Commit commit
          && (commit.record().wholeStores() != 0 || !commit.homeless().isEmpty())) {
        return true;
      }
    }
    return false;
  }

  @ParameterizedTest
  @CsvSource({"DROP SILENT GRAPH <urn:doc:1>", "DROP ALL"})
  void smallClearsOfABusyGraphAllCommitAndAreNone(String clear) throws IOException {
    client.send("POST", "/claim?store=b&prefix=urn:doc:").ok();
    List<Client> gateways = List.of(client, cluster.gateway());
    String insert = "INSERT DATA { GRAPH <urn:doc:1> { <urn:s> <urn:p> ";

    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      IntStream.range(0, 16)
          .mapToObj(
              writer ->
                  CompletableFuture.runAsync(
                      () -> {
                        String update = (writer < 8 ? clear + "; " : "") + insert + writer + " } }";
                        for (int round = 0; round < 20; round++) {
                          gateways.get(writer % 2).update(update).ok();
                        }
                      },
                      threads))
          .toList()
          .forEach(CompletableFuture::join);
    }

    assertEquals(0, statesOfB());
  }

  @Test
  void aSmallClearThatWaitsOutAnOutageIsNone() throws IOException {
    Client uncopied = cluster.gatewayNotCopying("b");
    String update =
        "DROP SILENT GRAPH <urn:g>; INSERT DATA { GRAPH <urn:g> { <urn:s> <urn:p> 1 } }";
    uncopied.send("POST", "/load?store=b", QUADS, quads(1, "urn:g")).ok();
    cluster.networks.isolate("b");
    CompletableFuture<Void> healed =
        CompletableFuture.runAsync(
            cluster.networks::heal, CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS));

    SmallCluster.await(() -> uncopied.update(update).status() == 200);

    healed.join();
    assertEquals(0, statesOfB());
  }

  @Test
  void thousandsOfTriplesAndAnyReplacementAreOne() throws IOException {
    int states = 0;
    String[][] writes = {
      {"POST", "/load?store=b", QUADS, quads(20_000, "urn:ofB")},
      {"PUT", "/data?graph=urn:ofB", TRIPLES, LONG_TRIPLES},
      {"POST", "/load?store=b&graph=urn:new&replace=true", TRIPLES, "<urn:s> <urn:p> <urn:o> ."},
      {"POST", "/load?store=b&replace=true", TRIPLES, "<urn:s> <urn:p> <urn:o> ."},
      {"POST", "/rollback?store=b&to=0", TRIPLES, ""}
    };
    for (String[] write : writes) {
      client.send(write[0], write[1], write[2], write[3]).ok();
      assertEquals(++states, statesOfB(), write[1]);
    }
  }
}
