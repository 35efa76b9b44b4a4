package dev.hindsight.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SeveralGatewaysTest {
  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> received = new CopyOnWriteArrayList<>();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  /** Starts a gateway that notes each write under its name, and hangs up on one that says so. */
  private String gateway(String name, int readiness) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            if (exchange.getRequestURI().getPath().equals("/ready")) {
              exchange.sendResponseHeaders(readiness, -1);
            } else if (received.add(name + " " + body) && !body.equals("hang up")) {
              exchange.sendResponseHeaders(200, -1);
            }
          }
        });
    server.start();
    servers.add(server);
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private static void write(GatewayClient client, String body) throws IOException {
    client.json(client.request("/update").POST(BodyPublishers.ofString(body)));
  }

  @Test
  void gatewaysThatAreDownSilentOrNotReadyArePassedOver() throws IOException {
    String down = gateway("down", 200);
    servers.getFirst().stop(0);
    try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"));
        GatewayClient client =
            new GatewayClient(
                String.join(
                    ",",
                    down,
                    "http://127.0.0.1:" + silent.getLocalPort(),
                    gateway("cut off", 503),
                    gateway("sound", 200) + "/sparql"),
                null,
                null)) {
      write(client, "1");
      write(client, "2");
    }
    assertEquals(List.of("sound 1", "sound 2"), received);
  }

  @Test
  void aWriteThatWasSentIsNotRepeatedElsewhere() throws IOException {
    try (var client = new GatewayClient(gateway("a", 200) + "," + gateway("b", 200), null, null)) {
      assertThrows(BrokenRequest.class, () -> write(client, "hang up"));
    }
    assertEquals(1, received.size());
  }

  @Test
  void ifAllAreDownTheFailureNamesThem() throws IOException {
    List<String> urls = List.of(gateway("a", 200), gateway("b", 200));
    stop();
    try (var client = new GatewayClient(String.join(",", urls), null, null)) {
      String said = assertThrows(BrokenRequest.class, () -> write(client, "1")).getMessage();
      assertTrue(urls.stream().allMatch(said::contains), said);
    }
  }

  @Test
  void eachRequestGoesToTheGatewayWithTheFewestInHand() throws InterruptedException {
    var choice =
        new GatewayChoice(List.of("a", "b", "c"), _ -> CompletableFuture.completedFuture(true));
    GatewayChoice.Gateway first = choice.take(List.of());
    GatewayChoice.Gateway second = choice.take(List.of());
    GatewayChoice.Gateway third = choice.take(List.of());
    assertEquals(3, Stream.of(first, second, third).distinct().count());
    choice.giveBack(second);
    assertEquals(second, choice.take(List.of()));
  }
}
