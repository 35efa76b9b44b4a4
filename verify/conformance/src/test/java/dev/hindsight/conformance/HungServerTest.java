package dev.hindsight.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.fail;

import dev.hindsight.conformance.http.MockServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Requests that wait for a server which never answers hold up no others. */
class HungServerTest {
  /** More than there are permits of any kind. */
  private static final int MANY = 300;

  private static final Semaphore ASKED = new Semaphore(0);
  private static final CompletableFuture<Void> OVER = new CompletableFuture<>();
  private static TestCluster cluster;
  private static MockServer site;
  private static Endpoint endpoint;

  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void start() throws IOException {
    site =
        MockServer.start(
            exchange -> {
              ASKED.release();
              OVER.join();
              exchange.close();
            });
    cluster =
        TestCluster.up(
            "--gateways=1",
            "--ledgers=1",
            "--planners=1",
            "--replicas=1",
            "--loops=gateway=1",
            "--java-options=gateway=-Xmx1500m",
            "--allow-address=" + site.address());
    endpoint = new Endpoint(cluster.gateway());
  }

  @AfterAll
  static void stop() {
    OVER.complete(null);
    try (MockServer _ = site) {
      cluster.close();
    }
  }

  @AfterEach
  void hangUp() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  /** Sends requests, ten at a time, until so many have reached the server. */
  private void hang(int count, String target, String type, String form) throws Exception {
    String body = form.formatted(site.address());
    String request =
        "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(target, type, body.length(), body);
    int batch = Math.min(count, 10);
    for (int sent = 0; sent < count; sent += batch) {
      for (int i = 0; i < batch; i++) {
        sockets.add(new Socket("127.0.0.1", endpoint.base().getPort()));
        sockets.getLast().getOutputStream().write(request.getBytes(UTF_8));
      }
      if (!ASKED.tryAcquire(batch, 60, TimeUnit.SECONDS)) {
        fail("held up after " + sent + ", with the answers " + answersSoFar());
      }
    }
  }

  private List<String> answersSoFar() throws IOException {
    List<String> answers = new ArrayList<>();
    for (Socket socket : sockets) {
      InputStream answer = socket.getInputStream();
      answers.add(new String(answer.readNBytes(answer.available()), UTF_8));
    }
    answers.removeIf(String::isEmpty);
    return answers;
  }

  @Test
  void queriesOfItStopNoLookUp() throws Exception {
    hang(MANY, "/sparql", "application/sparql-query", "SELECT * { SERVICE <%s> { ?s ?p ?o } }");

    endpoint.query("SELECT * { <urn:s> ?p ?o }", "timeout=60", Endpoint.TSV).succeeded();
  }

  @Test
  void loadsFromItStopNoInsert() throws Exception {
    hang(MANY, "/update", "application/sparql-update", "LOAD <%s>");

    endpoint.update("INSERT DATA { <urn:s> <urn:p> 1 }", "timeout=60").succeeded();
  }

  @Test
  void filesWithItsContextStopNoUpload() throws Exception {
    hang(4, "/load", "application/ld+json", "{\"@context\": \"%s\", \"p\": 1}");

    endpoint.load("format=nq&timeout=60", "<urn:s> <urn:p> <urn:o> .".getBytes(UTF_8));
  }
}
