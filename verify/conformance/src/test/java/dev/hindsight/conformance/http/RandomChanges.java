package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.OnTwoClusters.PATCH;
import static dev.hindsight.conformance.http.OnTwoClusters.awaitWritable;
import static dev.hindsight.conformance.http.OnTwoClusters.write;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import java.net.URLEncoder;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes random writes of every kind, claims, splits and drains in a {@link SmallCluster}. */
final class RandomChanges {
  private static final List<String> PREFIXES = List.of("urn:x:", "urn:x:y:", "urn:é:", "_:g");
  private static final List<String> NODES = List.of("a", "b", "spare");

  private final Random random;
  private final Client primary;
  private final LedgerClient ledger;

  /** How many of {@link OnTwoClusters#write} it has made. */
  int keys;

  RandomChanges(Random random, SmallCluster cluster, Client primary) {
    this.random = random;
    this.primary = primary;
    ledger = cluster.ledger();
    cluster.startReplica(NODES.getLast());
  }

  <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  static Stream<String> allGraphs() {
    return PREFIXES.stream().flatMap(prefix -> Stream.of(prefix + 0, prefix + 1, prefix + 2));
  }

  private String graph() {
    return any(PREFIXES.subList(0, 3)) + random.nextInt(3);
  }

  private String iri() {
    return "<" + graph() + ">";
  }

  private String quads(int count) {
    String graph = random.nextInt(5) == 0 ? "_:g" + random.nextInt(3) : iri();
    return IntStream.range(0, count)
        .mapToObj(number -> "<urn:s:%d> <urn:p> \"a b\" %s .\n".formatted(number, graph))
        .collect(Collectors.joining());
  }

  /** Many of these are refused, as when a graph is of the other store. */
  void change() {
    String store = any(List.of("a", "b"));
    String load = "/load?keep-labels=true&store=" + store;
    switch (random.nextInt(19)) {
      case 0, 1 -> write(primary, keys++).ok();
      case 2, 3, 4, 5 ->
          primary.send("POST", load, "application/n-quads", quads(any(List.of(1, 3, 2500))));
      case 6 -> primary.send("POST", load + "&replace=true", "application/n-quads", quads(2));
      case 7 ->
          primary.send(
              "POST",
              "/load?keep-labels=true",
              PATCH,
              "TX .\nD " + quads(1) + "A " + quads(1) + "TC .\n");
      case 8 ->
          primary.update(
              "%s SILENT %s TO %s".formatted(any(List.of("MOVE", "COPY", "ADD")), iri(), iri()));
      case 9 ->
          primary.update(
              any(
                  List.of(
                      "DROP SILENT GRAPH " + iri(),
                      "CREATE SILENT GRAPH " + iri(),
                      "DELETE WHERE { <urn:s:1> ?p ?o }",
                      "CLEAR ALL")));
      case 10, 11, 12 ->
          primary.send(
              "POST",
              "/claim?store=" + store + "&prefix=" + URLEncoder.encode(any(PREFIXES), UTF_8));
      case 13 ->
          primary.send(
              "POST",
              "/rollback?store=%s&to=%d"
                  .formatted(
                      store, Math.max(0, ledger.snapshot().join().version() - random.nextInt(4))));
      case 14 -> {
        amend(new LayoutChange.SplitShard(any(shardsOf(store)).id()));
        awaitWritable(primary);
      }
      case 15 -> drain(store);
      case 16 -> {
        String graph = graph();
        primary.update("DROP SILENT GRAPH <" + graph + ">").ok();
        primary.send("POST", "/claim?take=true&store=" + store, "text/plain", graph);
      }
      case 17 ->
          primary.send(
              "POST", "/load?delete=true", "application/n-quads", quads(any(List.of(1, 2500))));
      default ->
          primary.send(
              "PUT",
              "/data?graph=" + URLEncoder.encode(graph(), UTF_8),
              "text/turtle",
              "[] <urn:p> 1 .");
    }
  }

  /** Moves a store to another node, by the steps of {@code cluster drain}. */
  private void drain(String store) {
    List<Shard> shards = shardsOf(store);
    String from = shards.getFirst().voters().getFirst();
    String to = any(NODES.stream().filter(node -> !node.equals(from)).toList());
    shards.forEach(shard -> amend(new LayoutChange.AddFollower(shard.id(), to)));
    write(primary, keys++).ok();
    SmallCluster.await(
        () -> !primary.get("/stores").json().findValuesAsText("serving").contains("false"));
    for (Shard shard : shards) {
      amend(new LayoutChange.AddVoter(shard.id(), to));
      amend(new LayoutChange.DropNode(shard.id(), from));
    }
    awaitWritable(primary);
  }

  private List<Shard> shardsOf(String store) {
    Layout layout = ledger.snapshot().join().layout();
    return layout.shardsOf(layout.store(store).id());
  }

  /** The ledger puts a change off until the last has settled. */
  void amend(LayoutChange change) {
    SmallCluster.await(
        () -> {
          try {
            Fiber.await(ledger.amend(change));
            return true;
          } catch (HindsightException refusal) {
            assertEquals(ErrorCode.NOT_READY, refusal.code(), refusal::getMessage);
            return false;
          }
        });
  }
}
