package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class CancelledUpdateTest {
  private static final int TIMEOUT_MILLIS = 1000;

  @ParameterizedTest
  @ValueSource(ints = {200, TIMEOUT_MILLIS + 200})
  void itStaysCancelledIfItsStoreReturnsAfterItsTimeout(int cancelMillis, @TempDir Path folder)
      throws Exception {
    try (SmallCluster cluster = new SmallCluster(folder)) {
      Client client = cluster.gateway();
      insert(client, 60, 1).ok();
      cluster.isolate("b");
      var reply =
          CompletableFuture.supplyAsync(
              () -> insert(client, TIMEOUT_MILLIS / 1000, 2), Thread::startVirtualThread);
      SmallCluster.await(
          () -> reply.isDone() || !client.get("/queries").json().get("queries").isEmpty());

      Thread.sleep(cancelMillis);
      for (var listed : client.get("/queries").json().get("queries")) {
        client.send("DELETE", "/queries/" + listed.get("id").asText());
      }
      Thread.sleep(TIMEOUT_MILLIS + 400 - cancelMillis);
      cluster.networks.heal();

      assertEquals("WRITE_NOT_APPLIED", reply.join().json().path("outcome").asText());
      assertEquals(List.of("1"), client.rows("SELECT ?o { ?s ?p ?o }"));
    }
  }

  private static Client.Reply insert(Client client, int seconds, int number) {
    return client.send(
        "POST",
        "/update?store=b&timeout=" + seconds,
        "application/sparql-update",
        "INSERT DATA { <urn:s> <urn:p> " + number + " }");
  }
}
