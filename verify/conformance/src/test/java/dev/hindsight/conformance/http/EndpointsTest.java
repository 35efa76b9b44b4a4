package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.SmallCluster.await;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.Standby;
import dev.hindsight.gateway.access.Right;
import dev.hindsight.gateway.routes.Effect;
import dev.hindsight.gateway.routes.Endpoint;
import dev.hindsight.gateway.routes.Entry;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.ForwardingNetwork;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Walks the table of endpoints, and holds each to the rules that it has declared. */
@Timeout(120)
class EndpointsTest {
  private static final Set<Effect> TRAVELLING = Set.of(Effect.WRITES_DATA, Effect.WRITES_SETTING);

  @TempDir Path folder;
  private MockSource source;
  private SmallCluster cluster;
  private LedgerClient ledger;

  /** Its gateway asks for no token. */
  private Client open;

  private volatile CompletableFuture<Boolean> ledgerAnswers =
      CompletableFuture.completedFuture(true);
  private final AtomicReference<Runnable> beforeNextSetting = new AtomicReference<>(() -> {});

  @BeforeEach
  void start() throws IOException {
    source = new MockSource();
    source.turtle = "<urn:s> <urn:p> 1 .";
    cluster = new SmallCluster(folder);
    ledger = cluster.ledger();
    cluster.toLedger =
        network ->
            new BeforeCommits(
                withValve(network),
                Command.Amend.class,
                () -> beforeNextSetting.getAndSet(() -> {}).run());
    open = cluster.gatewayCalling("open", source.address());
    prepare();
  }

  private Network withValve(Network network) {
    return new ForwardingNetwork(network) {
      @Override
      public CompletableFuture<byte[]> call(
          String node, Service service, byte[] request, long millis) {
        return ledgerAnswers.thenCompose(_ -> network.call(node, service, request, millis));
      }
    };
  }

  private void prepare() {
    ledger.amend(new Confinement(List.of("inherited")).asSetting()).join();
    ledger.amend(new Change.Setting(Confinement.inheritedKey("inherited"), "true")).join();
    open.send("PUT", "/api/named", "application/sparql-query", "ASK {}").ok();
    open.send(
            "PUT",
            "/sources/b",
            "application/json",
            "{\"dump\": \"%sfirst.ttl\"}".formatted(source.address()))
        .ok();
  }

  @AfterEach
  void stop() throws Exception {
    ledgerAnswers.complete(true);
    source.close();
    cluster.close();
  }

  private SampleRequest sample(Endpoint endpoint) {
    return SampleRequest.of(endpoint, source.address() + "dump.ttl");
  }

  private void walk(Predicate<Endpoint> chosen, BiConsumer<Endpoint, SampleRequest> check) {
    assertAll(
        Stream.of(Endpoint.values())
            .filter(chosen)
            .map(each -> () -> assertAll(each.name(), () -> check.accept(each, sample(each)))));
  }

  private Client keyed() {
    return open.with("Idempotency-Key", UUID.randomUUID().toString());
  }

  private static CompletableFuture<Client.Reply> begin(Supplier<Client.Reply> request) {
    return CompletableFuture.supplyAsync(request, Thread::startVirtualThread);
  }

  private void become(Standby state) {
    ledger.amend(new Change.Setting(Standby.SETTING, Standby.text(state))).join();
  }

  @Test
  void eachNeedsItsRight() {
    Client nobody = cluster.gateway("root", List.of(), List.of(source.address()));
    Client root = nobody.token("root");
    Client former = nobody.token(root.issue("{\"name\": \"former\", \"admin\": [\"*\"]}"));
    root.send("DELETE", "/tokens/former").ok();
    Map<String, Set<Right>> lacking =
        Map.of(
            "read", Set.of(Right.MONITOR_ALL, Right.WRITE, Right.ADMIN, Right.ADMIN_ALL),
            "write", Set.of(Right.MONITOR_ALL, Right.ADMIN, Right.ADMIN_ALL),
            "admin", Set.of(Right.MONITOR_ALL, Right.ADMIN_ALL));

    walk(
        each -> each.right() != Right.NONE,
        (_, request) -> {
          assertEquals(401, request.sendTo(nobody).status());
          assertEquals(401, request.sendTo(former).status());
        });
    lacking.forEach(
        (grant, rights) -> {
          Client limited =
              nobody.token(
                  root.issue("{\"name\": \"%1$s\", \"%1$s\": [\"a\", \"b\"]}".formatted(grant)));
          walk(
              each -> rights.contains(each.right()),
              (_, request) -> assertEquals("403 FORBIDDEN", request.sendTo(limited).problem()));
        });
  }

  @Test
  void eachChangeIsAuditedAndRefusesWhatItWouldNotHeed() {
    walk(
        each -> each.effect() != Effect.READS,
        (_, request) -> {
          assertEquals("400 BAD_REQUEST", request.and("dry-run=true").sendTo(open).problem());
          assertEquals("400 UNSUPPORTED", request.sendTo(open.with("If-Match", "*")).problem());
          String line =
              "\"request\":\""
                  + request.method()
                  + " "
                  + request.target().replaceFirst("\\?.*", "")
                  + "\"";
          await(() -> cluster.auditText().contains(line));
        });
  }

  @Test
  void noneButAProbeIgnoresItsTimeout() {
    walk(
        each -> each.entry() != Entry.PROBE,
        (_, request) -> {
          Client.Reply reply = request.and("timeout=soon").sendTo(open);
          assertEquals(400, reply.status(), reply.body());
          assertTrue(reply.body().contains("timeout"), reply.body());
        });
  }

  @Test
  void eachThatMayLastIsListedAndCanBeCancelled() {
    walk(
        each ->
            each.entry() != Entry.PROBE
                && each.entry() != Entry.AT_ONCE
                && each != Endpoint.LIST_HISTORY
                && each != Endpoint.SHOW_HISTORY,
        (_, request) -> {
          await(() -> running().isEmpty() && open.query("ASK {}").status() == 200);
          await(() -> running().isEmpty());
          ledgerAnswers = new CompletableFuture<>();
          CompletableFuture<Client.Reply> reply = begin(() -> request.sendTo(keyed()));
          try {
            await(() -> reply.isDone() || !running().isEmpty());
            assertFalse(reply.isDone(), () -> reply.join().body());
            open.send("DELETE", "/queries/" + running().getFirst()).ok();
          } finally {
            ledgerAnswers.complete(true);
            reply.join();
          }
        });
  }

  private List<String> running() {
    return open.get("/queries").ok().json().findValuesAsText("id");
  }

  @Test
  void aReadThatWaitsIsListedOnceAndCanBeCancelled() {
    String tag = open.get("/api/named").ok().header("ETag");
    Client panel = open.with("If-None-Match", tag).with("Prefer", "wait=100");
    CompletableFuture<Client.Reply> reply = begin(() -> panel.get("/api/named"));
    await(() -> open.get("/queries").json().findValuesAsText("state").equals(List.of("watching")));

    open.send("DELETE", "/queries/" + running().getFirst()).ok();

    assertEquals("499 CANCELLED", reply.join().problem());
  }

  @Test
  void neitherAStandbyNorARetiredPrimaryTakesWhatTravels() {
    open.update("INSERT DATA { <urn:s> <urn:p> 0 }").ok();
    for (Standby state : List.of(Standby.RETIRED, new Standby(true, 1, 1, 1, 0))) {
      become(state);
      await(() -> open.get("/standby").json().get("state").asText().equals(Standby.text(state)));
      Catalog before = ledger.snapshot().join();
      walk(
          each -> TRAVELLING.contains(each.effect()),
          (_, request) -> assertEquals("409 STANDBY", request.sendTo(open).problem()));
      assertEquals(before.settings(), ledger.snapshot().join().settings());
    }
  }

  @Test
  void aSettingOnItsWayToTheLedgerDoesNotOutrunARetirement() {
    walk(
        each -> each.effect() == Effect.WRITES_SETTING,
        (_, request) -> {
          become(null);
          beforeNextSetting.set(() -> become(Standby.RETIRED));
          Client.Reply reply = request.sendTo(open);
          assertEquals("409 STANDBY", reply.problem());
          assertEquals("WRITE_NOT_APPLIED", reply.json().path("outcome").asText());
        });
  }

  @Test
  void aRepeatOfASettingUndoesNoLaterChange() {
    walk(
        each -> each.effect() == Effect.WRITES_SETTING,
        (_, request) -> {
          prepare();
          Map<String, String> before = ledger.snapshot().join().settings();
          Client client = keyed();
          Client.Reply first = request.sendTo(client).ok();
          Map<String, String> after = ledger.snapshot().join().settings();
          assertNotEquals(before, after);
          Stream.concat(before.keySet().stream(), after.keySet().stream())
              .distinct()
              .forEach(
                  key ->
                      ledger.amend(new Change.Setting(key, before.getOrDefault(key, ""))).join());

          Client.Reply repeat = request.sendTo(client).ok();

          assertEquals(before, ledger.snapshot().join().settings());
          assertEquals("true", repeat.header("Hindsight-Repeat"));
          assertEquals(first.header("Hindsight-Version"), repeat.header("Hindsight-Version"));
        });
  }

  @Test
  void theKeyOfASettingThatChangedNothingIsUsedAllTheSame() {
    Client client = keyed();
    client.send("PUT", "/api/named", "application/sparql-query", "ASK {}").ok();
    sample(Endpoint.PUT_NAMED).sendTo(open).ok();

    client.send("PUT", "/api/named", "application/sparql-query", "ASK {}").ok();

    assertEquals(sample(Endpoint.PUT_NAMED).body(), open.get("/api/named/text").body());
    assertEquals(
        "IDEMPOTENCY_KEY_USED", client.send("DELETE", "/api/named").json().path("reason").asText());
  }

  @Test
  void aUuidIsOneKeyHoweverItIsSpelt() {
    String uuid = "01a2f3c4-5b6d-7e8f-9a0b-1c2d3e4f5a6b";
    sample(Endpoint.UPDATE).sendTo(open.with("Idempotency-Key", "urn:uuid:" + uuid)).ok();

    Client.Reply repeat =
        sample(Endpoint.UPDATE).sendTo(open.with("Idempotency-Key", "{" + uuid + "}"));

    assertEquals("true", repeat.ok().header("Hindsight-Repeat"));
  }

  @Test
  void aRepeatThatOvertakesItsFirstTryAppliesOnce() {
    Client other = cluster.gatewayCalling("other", source.address());
    SampleRequest request = sample(Endpoint.SET_SOURCE);
    open.send("DELETE", "/sources/b").ok();
    beforeNextSetting.set(
        () -> {
          request.sendTo(other.with("Idempotency-Key", "set")).ok();
          other.send("DELETE", "/sources/b").ok();
        });

    Client.Reply late = request.sendTo(open.with("Idempotency-Key", "set")).ok();

    assertEquals("true", late.header("Hindsight-Repeat"));
    assertEquals(404, open.get("/sources/b").status());
  }

  @Test
  void aRepeatOfAChangeOfDataAppliesOnce() {
    walk(
        each ->
            each.effect() == Effect.WRITES_DATA
                && each != Endpoint.ROLLBACK
                && each != Endpoint.REMEMBER_KEYS,
        (_, request) -> {
          Client client = keyed();
          request.sendTo(client).ok();
          assertEquals("true", request.sendTo(client).ok().header("Hindsight-Repeat"));
        });
  }

  @Test
  void twoRestoresAtOnceEachKeepTheirNoCopyStoreAndGraphBase() {
    Client other = cluster.gateway();
    for (String setting : List.of("no-copy", "base")) {
      String prefix = setting.equals("base") ? "urn:base:" : "";
      beforeNextSetting.set(
          () -> other.send("POST", "/claim/" + setting, "text/plain", prefix + "a").ok());
      open.send("POST", "/claim/" + setting, "text/plain", prefix + "b").ok();
    }

    Client.Reply stores = open.get("/stores");
    assertEquals(List.of("true", "true"), stores.json().findValuesAsText("noCopy"));
    assertEquals(3, stores.json().get("graphBases").size(), stores.body());
  }
}
