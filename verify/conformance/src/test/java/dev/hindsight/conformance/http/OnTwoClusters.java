package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Standby;
import dev.hindsight.cli.Main;
import dev.hindsight.core.Folders;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A primary, a folder for its backup, and another cluster. */
@Timeout(90)
abstract class OnTwoClusters {
  static final String PATCH = "application/rdf-patch";
  static final String DIGESTS = "SELECT (MD5(?o) AS ?d) { ?s ?p ?o }";

  @TempDir Path folder;
  SmallCluster first;
  SmallCluster second;
  Client primary;
  Client other;
  Path saved;
  private final List<FutureTask<Integer>> followers = new ArrayList<>();

  @BeforeEach
  void start() {
    first = new SmallCluster(folder.resolve("first"));
    second = new SmallCluster(folder.resolve("second"));
    primary = gatewayOf(first);
    other = gatewayOf(second);
    saved = folder.resolve("saved");
  }

  Client gatewayOf(SmallCluster cluster) {
    return cluster.gateway();
  }

  @AfterEach
  void stop() throws Exception {
    followers.forEach(follower -> follower.cancel(true));
    first.close();
    second.close();
  }

  static int run(Client at, Object... arguments) {
    return Main.run(
        Stream.concat(Stream.of(arguments), Stream.of("--url", at.url()))
            .map(Object::toString)
            .toArray(String[]::new));
  }

  FutureTask<Integer> follow(Client at, String command) {
    return follow(command, "--url=" + at.url());
  }

  FutureTask<Integer> follow(String... arguments) {
    String[] all =
        Stream.concat(Stream.of(arguments), Stream.of("--follow", saved.toString()))
            .toArray(String[]::new);
    FutureTask<Integer> follower = new FutureTask<>(() -> Main.run(all));
    followers.add(follower);
    Thread.ofPlatform().daemon().start(follower);
    return follower;
  }

  static List<String> export(Client client) {
    return export(client, "/data");
  }

  static List<String> export(Client client, String target) {
    return client
        .with("Accept", "application/n-quads")
        .get(target)
        .ok()
        .body()
        .lines()
        .sorted()
        .toList();
  }

  static long version(Client.Reply reply) {
    return Long.parseLong(reply.ok().header("Hindsight-Version"));
  }

  static Client.Reply write(Client client, int number) {
    return client
        .with("Idempotency-Key", "w" + number)
        .update(
            "INSERT DATA { GRAPH <urn:store:a> { _:x <urn:p> %d } GRAPH <urn:store:b> { _:x <urn:q> ' <_:x> ' } }"
                .formatted(number));
  }

  void save() {
    assertEquals(0, run(primary, "backup", saved));
  }

  /** Promotes the standby with what the folder has, as if the primary were lost. */
  int promoteAlone() {
    return run(other, "promote", saved, "--leave-primary");
  }

  static void flipABit(Path file, int at) throws IOException {
    try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
      open.seek(at);
      int flipped = open.read() ^ 1;
      open.seek(at);
      open.write(flipped);
    }
  }

  static Client.Reply insert(Client client, String store, String graph) {
    return client.send(
        "POST",
        "/update?store=" + store,
        "application/sparql-update",
        "INSERT DATA { GRAPH <%s> { [] <urn:p> 1 } }".formatted(graph));
  }

  static void dropStoreB(SmallCluster cluster) {
    cluster.ledger().amend(new LayoutChange.DropStore("b")).join();
  }

  static void addStoreB(SmallCluster cluster, Client gateway) {
    cluster.ledger().amend(new LayoutChange.AddStore("b", List.of(List.of("b")))).join();
    awaitWritable(gateway);
  }

  static void awaitWritable(Client gateway) {
    SmallCluster.await(
        () ->
            gateway
                .get("/stores")
                .json()
                .findValuesAsText("writable")
                .equals(List.of("true", "true")));
  }

  Path firstChanges() throws IOException {
    return Folders.list(saved.resolve("changes")).getFirst();
  }

  void assertSameHomes() {
    for (String kind : List.of("graphs", "prefixes")) {
      assertEquals(
          primary.get("/stores").json().findValues(kind),
          other.get("/stores").json().findValues(kind));
    }
  }

  long newest() {
    return primary.get("/stores").json().get("version").asLong();
  }

  boolean hasCaughtUp() {
    Standby state = Standby.parse(other.get("/standby").json().get("state").asText());
    return state != null && state.keysThrough() == newest();
  }

  void awaitStandby() {
    long version = newest();
    SmallCluster.await(() -> other.get("/standby").json().path("through").asLong(-1) >= version);
    assertEquals(export(primary), export(other));
  }

  /** Makes the other cluster a standby whose follower is dead. */
  void attach() throws InterruptedException {
    save();
    attachToSaved();
  }

  /** The same with the backup as it is. */
  void attachToSaved() throws InterruptedException {
    attachUntil(() -> true);
  }

  /** The same, but the follower also goes on until a condition holds. */
  void attachUntil(BooleanSupplier done) throws InterruptedException {
    Thread follower = Thread.ofPlatform().start(() -> run(other, "restore", "--follow", saved));
    SmallCluster.await(
        () -> other.get("/standby").json().has("primary") && hasCaughtUp() && done.getAsBoolean());
    follower.interrupt();
    follower.join();
  }

  /** Writes more than one file of changes takes. */
  void fillAFile() {
    Random random = new Random(1);
    byte[] noise = new byte[3 << 20];
    for (int i = 0; i < 10; i++) {
      random.nextBytes(noise);
      primary
          .send(
              "POST",
              "/load",
              PATCH,
              "A <urn:s> <urn:p> \"" + Base64.getEncoder().encodeToString(noise) + "\" .")
          .ok();
    }
  }
}
