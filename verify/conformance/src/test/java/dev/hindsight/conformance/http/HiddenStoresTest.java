package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.SmallCluster.await;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Region;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.Lease;
import dev.hindsight.ledger.LedgerClient;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Nothing that a token of store b is told depends on store a, which is the default store. */
class HiddenStoresTest extends OnSmallCluster {
  private final AtomicInteger commits = new AtomicInteger();
  private final AtomicReference<Runnable> beforeCommit = new AtomicReference<>(() -> {});
  private Client tenant;
  private int names;

  @BeforeAll
  void issueToken() {
    cluster.toLedger =
        network ->
            new BeforeCommits(
                network,
                () -> {
                  commits.incrementAndGet();
                  beforeCommit.getAndSet(() -> {}).run();
                });
    String order = "{\"name\": \"tenant\", \"write\": [\"b\"]}";
    tenant = cluster.gateway().token(client.issue(order));
  }

  @BeforeEach
  void fill() {
    load("a", "<urn:x> <urn:note> \"x\" .");
    load("b", "<urn:x> <urn:note> \"x\" .");
  }

  /** Each NEW is a name that no earlier write had. */
  private Client.Reply write(Client caller, String store, String update) {
    return caller.send(
        "POST",
        "/update?store=" + store,
        "application/sparql-update",
        update.replace("NEW", "new" + names++));
  }

  static Stream<Arguments> readsAndWrites() {
    return Stream.of(
        Arguments.of("<urn:ann> <urn:note> ?o", "INSERT DATA { <urn:ann> <urn:note> 'NEW' }"),
        Arguments.of(
            "?s <urn:note> 'ill'", "INSERT DATA { <http://NEW.example/a> <urn:note> 'ill' }"),
        Arguments.of("<urn:ann> ?p ?o", "INSERT DATA { <urn:ann> <urn:NEW> 1 }"),
        Arguments.of("GRAPH ?g {}", "INSERT DATA { GRAPH <urn:NEW> { <urn:ann> <urn:NEW> 1 } }"),
        Arguments.of("?s <urn:note> ?o", "CLEAR ALL"));
  }

  @ParameterizedTest
  @MethodSource("readsAndWrites")
  void onlyAVisibleWriteEndsACachedAnswer(String pattern, String update) {
    String query = "SELECT * { " + pattern + " }";
    await(() -> "cache".equals(tenant.query(query).ok().header("Hindsight-Served")));
    List<String> before = tenant.rows(query);

    write(client, "a", update).ok();
    assertEquals("cache", tenant.query(query).header("Hindsight-Served"));

    write(client, "b", update).ok();
    assertNotEquals(before, tenant.rows(query));
  }

  @ParameterizedTest
  @MethodSource("readsAndWrites")
  void onlyAVisibleWriteMakesAnUpdateRunAgain(String pattern, String rival) {
    for (String store : List.of("a", "b")) {
      beforeCommit.set(() -> write(client, store, rival).ok());
      commits.set(0);
      write(tenant, "b", "INSERT { <urn:own> <urn:seen> 1 } WHERE { OPTIONAL { " + pattern + " } }")
          .ok();
      assertEquals(store.equals("a") ? 1 : 2, commits.get(), "beside a write to " + store);
    }
  }

  @Test
  void aRightOfWayHoldsBackOnlyWritesThatItsOwnerCanSee() {
    long visible = SmallCluster.LAYOUT.store("b").mask();
    ReadSet reads =
        new ReadSet(0, List.of(Region.of(null, null, null), ReadSet.graphNamesOf(1)))
            .under(visible, List.of());
    Encoder claim = new Lease(0, 1, Lease.LONGEST_NANOS).encode();
    reads.encode(claim);
    reads.encodeAccess(claim);
    LedgerClient ledger = cluster.ledger();
    String setting = Lease.settingFor(visible);
    ledger
        .amend(new Change.Setting(setting, Base64.getEncoder().encodeToString(claim.toBytes())))
        .join();
    try {
      client.query("ASK {}").ok();
      String insert = "INSERT DATA { GRAPH <urn:NEW> { <urn:s> <urn:note> 1 } }";
      write(client, "a", insert).ok();
      assertEquals(504, write(client, "b&timeout=1", insert).status());
    } finally {
      ledger.amend(new Change.Setting(setting, "")).join();
    }
  }

  @Test
  void aDropEndsTheCountsOfItsStoreAndNoVersionOfAnother() {
    LedgerClient ledger = cluster.ledger();
    ledger.amend(new LayoutChange.AddStore("c", List.of(List.of("a")))).join();
    load("c", numbered(3000));
    String target =
        "/sparql?query=ASK%7B?s+?p+?o%7D&version="
            + tenant.query("ASK {}").header("Hindsight-Version");
    ledger.amend(new LayoutChange.DropStore("c")).join();

    assertTrue(tenant.get(target).ok().json().get("boolean").asBoolean());
    client.get(target + "&store=b").ok();
    assertEquals("VERSION_GONE", client.get(target).json().get("code").asText());
    assertFalse(client.get("/predicates").ok().json().get("stores").has("c"));
    ledger.amend(new LayoutChange.AddStore("c", List.of(List.of("a")))).join();
    assertEquals("[]", client.get("/predicates").ok().json().get("stores").get("c").toString());
    load("c", numbered(1));
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /data?default,",
    "DELETE, /data?default,",
    "PUT, /data?default&format=nt,",
    "POST, /data?default&format=nt&delete=true,",
    "POST, /data?format=nt,",
    "POST, /load?default&format=nt&replace=true,",
    "POST, /update, INSERT DATA { <urn:s> <urn:p> 1 }",
    "POST, /update, COPY <urn:store:b> TO DEFAULT",
    "POST, /update, MOVE DEFAULT TO <urn:store:b>",
    "POST, /update, CREATE GRAPH <urn:made>",
    "POST, /explain, INSERT { ?s ?p 1 } WHERE { ?s ?p ?o }"
  })
  void noReplyNamesTheDefaultStore(String method, String target, String update) {
    String reply =
        (update == null
                ? tenant.send(method, target)
                : tenant.send(method, target, "application/sparql-update", update))
            .body();
    assertFalse(reply.matches("(?s).*store[: ]a\\b.*"), reply);
  }

  @Test
  void keysTellNothingOfARequestsTextAndStillStopRepeats(@TempDir Path folder) throws Exception {
    String since = tenant.query("ASK {}").header("Hindsight-Version");
    String own = "INSERT DATA { GRAPH <urn:store:b> { <urn:order> <urn:done> 1 } }";
    String shared = own + "; INSERT DATA { <urn:order> <urn:is> 'positive' }";
    client.with("Idempotency-Key", "none").update("DELETE WHERE { ?s <urn:absent> ?o }").ok();
    client.with("Idempotency-Key", "own").update(own).ok();
    String version =
        client.with("Idempotency-Key", "shared").update(shared).ok().header("Hindsight-Version");

    byte[] keys =
        Base64.getDecoder()
            .decode(
                tenant.get("/keys?store=b&version=" + version).ok().json().get("keys").asText());
    String changes = tenant.get("/changes?since=" + since).ok().body();
    assertEquals(2 * KeyTable.BARE_KEY_BYTES, keys.length);
    for (int end = KeyTable.BARE_KEY_BYTES; end <= keys.length; end += KeyTable.BARE_KEY_BYTES) {
      assertEquals(0, (int) new Decoder(keys, end - Long.BYTES, Long.BYTES).fixed());
      byte[] key = Arrays.copyOfRange(keys, end - KeyTable.BARE_KEY_BYTES, end);
      assertTrue(changes.contains(Base64.getEncoder().encodeToString(key)), changes);
    }

    try (SmallCluster restored = new SmallCluster(folder)) {
      Client other = restored.gateway();
      other.send("POST", "/keys?store=b", keys).ok();
      other.with("Idempotency-Key", "own").update(own).ok();
      assertEquals(400, other.with("Idempotency-Key", "shared").update(shared).status());
      assertEquals(List.of(), other.quads());
    }
  }

  @Test
  void losingARaceForANameTellsNothingOfTheWinner() {
    String insert = "INSERT DATA { GRAPH <urn:contested> { <urn:s> <urn:p> 1 } }";
    beforeCommit.set(() -> write(client, "a", insert).ok());

    assertEquals("403 FORBIDDEN", write(tenant, "b", insert).problem());
  }

  @Test
  void onlyEmptyingAVisibleStoreEndsACachedAnswer() {
    client.send("POST", "/claim?store=a&prefix=urn:a:").ok();
    client.send("POST", "/claim?store=b&prefix=urn:b:").ok();

    onlyAVisibleWriteEndsACachedAnswer("?s <urn:note> 'x'", "CLEAR ALL");
  }

  @Test
  void onlyAReaderOfEveryStoreGetsAllKeys() {
    String all = "/keys?version=" + tenant.query("ASK {}").header("Hindsight-Version");

    assertEquals("403 FORBIDDEN", tenant.get(all).problem());
    assertEquals("403 FORBIDDEN", tenant.get(all + "&store=a").problem());
    // An answer to this one would tell it that no other store exists.
    String order =
        "{\"name\": \"listed\", \"read\": [\"%s\"]}"
            .formatted(
                cluster.ledger().snapshot().join().layout().liveStores().stream()
                    .map(Store::name)
                    .collect(joining("\", \"")));
    String listed = client.issue(order);
    assertEquals("403 FORBIDDEN", client.token(listed).get(all).problem());
    client.get(all).ok();
  }
}
