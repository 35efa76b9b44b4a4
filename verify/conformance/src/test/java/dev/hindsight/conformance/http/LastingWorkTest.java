package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.SmallCluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;

import dev.hindsight.ledger.Command;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that is still running when its token ends reads and commits nothing more. */
class LastingWorkTest extends OnSmallCluster {
  private static final String TRIPLE = "<urn:s> <urn:p> \"late\" .\n";

  private final Semaphore asked = new Semaphore(0);
  private final Semaphore answers = new Semaphore(0);
  private final AtomicReference<Runnable> beforeCommit = new AtomicReference<>(() -> {});
  private final AtomicReference<Runnable> beforeChange = new AtomicReference<>(() -> {});
  private MockServer source;
  private Client gateway;
  private Client root;
  private int tokens;

  @BeforeAll
  void startGateway() throws IOException {
    source =
        MockServer.start(
            exchange -> {
              asked.release();
              answers.acquireUninterruptibly();
              exchange.getResponseHeaders().set("Content-Type", "application/n-triples");
              exchange.sendResponseHeaders(200, TRIPLE.length());
              exchange.getResponseBody().write(TRIPLE.getBytes(UTF_8));
              exchange.close();
            });
    cluster.toLedger =
        network ->
            new BeforeCommits(
                new BeforeCommits(
                    network, Command.Amend.class, () -> beforeChange.getAndSet(() -> {}).run()),
                () -> beforeCommit.getAndSet(() -> {}).run());
    gateway = cluster.gateway("root-token", List.of(), List.of(source.address()));
    root = gateway.token("root-token");
  }

  @AfterAll
  void stopSource() {
    source.close();
  }

  private Client issue(boolean expires) {
    String order =
        "{\"name\": \"t%d\", \"write\": [\"a\"]%s}"
            .formatted(++tokens, expires ? ", \"expires\": \"3s\"" : "");
    return gateway.token(root.issue(order));
  }

  /** It is revoked through a gateway that does not tell this one. */
  private void end(Client holder, boolean expires) {
    if (!expires) {
      client.send("DELETE", "/tokens/t" + tokens).ok();
    }
    await(() -> holder.query("ASK {}").status() == 401);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWaitingReaderOfChangesGetsNoLaterWrite(boolean expires) {
    String since = root.query("ASK {}").header("Hindsight-Version");
    Client holder = issue(expires);
    var poll = CompletableFuture.supplyAsync(() -> holder.get("/changes?wait=100&since=" + since));
    await(() -> poll.isDone() || root.get("/queries").body().contains("/changes"));

    end(holder, expires);
    root.update("INSERT DATA { " + TRIPLE + " }").ok();

    assertEquals(401, poll.join().status(), poll.join().body());
    assertNotNull(poll.join().header("WWW-Authenticate"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunningUpdateCommitsNothing(boolean expires) {
    root.update("INSERT DATA { GRAPH <urn:g> { <urn:s> <urn:p> 'old' } }").ok();
    Client holder = issue(expires);
    String text =
        "CLEAR SILENT GRAPH <urn:g>; LOAD <%s> INTO GRAPH <urn:g>".formatted(source.address());
    var update = CompletableFuture.supplyAsync(() -> holder.update(text));
    await(() -> update.isDone() || asked.availablePermits() > 0);

    end(holder, expires);
    root.update("INSERT DATA { GRAPH <urn:g> { <urn:s> <urn:p> 'mended' } }").ok();
    await(
        () -> {
          answers.release(asked.drainPermits());
          return update.isDone();
        });

    assertEquals("401 UNAUTHENTICATED", update.join().problem());
    assertEquals(List.of("s,p,mended,g", "s,p,old,g"), root.quads());
  }

  @Test
  void theLedgerRefusesAWriteThatARevocationOvertook() {
    Client holder = issue(false);
    beforeCommit.set(() -> client.send("DELETE", "/tokens/t" + tokens).ok());

    assertEquals("401 UNAUTHENTICATED", holder.update("INSERT DATA { " + TRIPLE + " }").problem());
    assertEquals(List.of(), root.quads());
  }

  @Test
  void theLedgerRefusesATokenWhoseMakersRevocationOvertookIt() {
    String order = "{\"name\": \"%s\", \"admin\": [\"a\"]}";
    Client.Reply made = root.send("POST", "/tokens", "application/json", order.formatted("maker"));
    Client maker = gateway.token(made.ok().json().get("token").asText());
    beforeChange.set(() -> client.send("DELETE", "/tokens/maker").ok());

    assertEquals(
        4,
        maker.send("POST", "/tokens", "application/json", order.formatted("heir")).status() / 100);
    assertEquals(404, root.send("DELETE", "/tokens/heir").status());
  }
}
