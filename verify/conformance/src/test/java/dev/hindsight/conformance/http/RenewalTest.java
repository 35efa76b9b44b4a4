package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.SmallCluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.nimbusds.jose.JOSEException;
import com.sun.net.httpserver.HttpServer;
import dev.hindsight.conformance.Shell;
import dev.hindsight.gateway.access.Grant;
import dev.hindsight.gateway.access.Policy;
import dev.hindsight.gateway.access.Renewal;
import dev.hindsight.gateway.access.SignOn;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A signed-on user's requests outlast an access token only if that user renews them. */
class RenewalTest {
  private static final Duration FIRST_TOKEN_LIFE = Duration.ofSeconds(20);
  private static final String OWN_KEY = "the-key-of-the-user";
  private static final String OTHER_KEY = "the-key-of-a-thief";

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final CompletableFuture<Boolean> sourceAnswers = new CompletableFuture<>();
  private final AtomicInteger fetches = new AtomicInteger();

  @TempDir Path folder;
  private SmallCluster cluster;
  private TestProvider provider;
  private HttpServer source;
  private String address;
  private Client first;
  private Client second;

  @BeforeEach
  void start() throws Exception {
    source = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    source.setExecutor(threads);
    source.createContext(
        "/",
        exchange -> {
          fetches.incrementAndGet();
          sourceAnswers.join();
          exchange.getResponseHeaders().add("Content-Type", "text/turtle");
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write("<urn:s> <urn:p> <urn:o> .".getBytes(UTF_8));
          exchange.close();
        });
    source.start();
    address = "http://127.0.0.1:" + source.getAddress().getPort();
    provider = new TestProvider();
    cluster = new SmallCluster(folder);
    List<Client> gateways = cluster.gateways(List.of("first", "second"), "root", List.of(address));
    first = gateways.getFirst();
    second = gateways.getLast();
    List<Grant> groups =
        List.of(
            new Grant("staff", List.of("a"), List.of(), List.of()),
            new Grant("curators", List.of(), List.of("a", "b"), List.of()));
    SignOn signOn = new SignOn(provider.issuer(), TestProvider.AUDIENCE, "groups", groups);
    Policy policy = new Policy(List.of(), List.of(address), List.of(), signOn);
    cluster.ledger().amend(policy.asSetting()).join();
    gateways.forEach(gateway -> gateway.token("root").query("ASK {}").ok());
  }

  @AfterEach
  void stop() throws Exception {
    sourceAnswers.complete(true);
    cluster.close();
    provider.close();
    source.stop(0);
    threads.close();
  }

  private String load(String graph) {
    return "LOAD <%s/> INTO GRAPH <urn:%s>".formatted(address, graph);
  }

  private CompletableFuture<Client.Reply> begin(String token, String key, String graph) {
    Client client = first.token(token).with(Renewal.KEY, key);
    return CompletableFuture.supplyAsync(() -> client.update(load(graph)), threads);
  }

  private int renew(String key, String user, String... groups) throws JOSEException {
    Client client = second.token(provider.sign(provider.claims(user, groups)));
    Client.Reply reply = client.with(Renewal.KEY, key).send("POST", "/queries/renew");
    return reply.ok().json().get("renewed").asInt();
  }

  @Test
  void onlyWhatItsUserRenewsOutlastsAToken() throws Exception {
    String next = provider.sign(provider.claims("ann", "staff", "curators"));
    List.of(first, second).forEach(gateway -> gateway.token(next).query("ASK {}").ok());
    Date end = Date.from(Instant.now().plus(FIRST_TOKEN_LIFE));
    String brief = provider.sign(provider.claims("ann", "staff", "curators").expirationTime(end));
    Path file = Files.writeString(folder.resolve("token"), brief);
    var renewed = begin(brief, OWN_KEY, "renewed");
    var stolen = begin(brief, OTHER_KEY, "stolen");
    var command =
        CompletableFuture.supplyAsync(
            () -> Shell.run("update", "--url", first.url(), "--token-file", file, load("command")),
            threads);
    first
        .token("root")
        .send(
            "PUT", "/sources/b", "application/json", "{\"dump\": \"%s/b.ttl\"}".formatted(address))
        .ok();
    Client user = first.token(brief).with(Renewal.KEY, OWN_KEY);
    var refresh =
        CompletableFuture.supplyAsync(() -> user.send("POST", "/sources/b/refresh"), threads);
    String ask = "ASK { GRAPH <urn:renewed> { ?s ?p ?o } }";
    Client panel =
        user.with("If-None-Match", user.query(ask).header("ETag")).with("Prefer", "wait=100");
    var waiting = CompletableFuture.supplyAsync(() -> panel.query(ask), threads);
    await(() -> fetches.get() == 4 && user.get("/queries").body().contains("watching"));

    Files.writeString(file, next);
    assertEquals(3, renew(OWN_KEY, "ann", "staff", "curators"));
    assertEquals(0, renew(OTHER_KEY, "bob", "staff", "curators"));
    assertEquals(0, renew(OTHER_KEY, "ann", "staff"));
    assertEquals("401 UNAUTHENTICATED", stolen.join().problem());
    sourceAnswers.complete(true);

    renewed.join().ok();
    refresh.join().ok();
    waiting.join().ok();
    assertEquals(0, command.join().status(), command.join().toString());
    assertEquals(
        List.of("s,p,o,command", "s,p,o,renewed", "s,p,o,store:b"), first.token("root").quads());
  }

  @Test
  void aRenewalNeedsAnAccessTokenAndALongKey() throws Exception {
    Client ann = first.token(provider.sign(provider.claims("ann", "staff")));
    for (Client client :
        List.of(
            ann, ann.with(Renewal.KEY, "short"), first.token("root").with(Renewal.KEY, OWN_KEY))) {
      assertEquals("400 BAD_REQUEST", client.send("POST", "/queries/renew").problem());
    }
  }
}
