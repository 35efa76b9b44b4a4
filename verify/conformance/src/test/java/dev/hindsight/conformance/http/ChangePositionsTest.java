package dev.hindsight.conformance.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import dev.hindsight.conformance.Shell;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A reader of the change stream does not cross into another history. */
class ChangePositionsTest extends OnTwoClusters {
  @Test
  void aPositionFromAnExportIsGoodInItsOwnClusterAlone() {
    write(primary, 1).ok();
    write(other, 1).ok();
    Client.Reply export = primary.with("Accept", "application/n-quads").get("/data");
    String next =
        "/changes?since=%d&era=%s".formatted(version(export), export.header("Hindsight-Era"));
    primary.get(next).ok();
    assertEquals("503 VERSION_GONE", other.get(next).problem());
  }

  @Test
  void aFollowerStopsWhenAnotherClusterTakesTheAddress() throws IOException {
    write(primary, 1).ok();
    write(other, 1).ok();
    long last = version(write(other, 2));
    AtomicBoolean switched = new AtomicBoolean();
    HttpServer balancer =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    balancer.createContext(
        "/",
        exchange -> {
          Client.Reply reply =
              (switched.getAndSet(true) ? other : primary).get(exchange.getRequestURI().toString());
          if (reply.status() == 200) {
            Stream.of("Hindsight-Version", "Hindsight-Era")
                .forEach(name -> exchange.getResponseHeaders().set(name, reply.header(name)));
          }
          exchange.sendResponseHeaders(reply.status(), 0);
          exchange.getResponseBody().write(reply.body().getBytes(UTF_8));
          exchange.close();
        });
    balancer.start();
    try {
      Shell follower =
          Shell.run(
              "changes",
              "--since=0",
              "--until=" + last,
              "--follow",
              "--url=http://127.0.0.1:" + balancer.getAddress().getPort());
      assertEquals(1, follower.status());
      assertTrue(follower.error().contains("another cluster"), follower::toString);
    } finally {
      balancer.stop(0);
    }
  }

  @Test
  void aPageMayReadTheEra() {
    String origin = "https://app.example";
    String exposed =
        first
            .gateway(null, List.of(origin), List.of())
            .with("Origin", origin)
            .get("/changes?since=0")
            .ok()
            .header("Access-Control-Expose-Headers");
    assertTrue(
        List.of(exposed.split(", ")).containsAll(List.of("Hindsight-Era", "Hindsight-Served")),
        exposed);
  }
}
