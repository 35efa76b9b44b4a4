package dev.hindsight.conformance.http;

import static dev.hindsight.conformance.http.SmallCluster.await;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import dev.hindsight.conformance.Balancer;
import dev.hindsight.conformance.TestCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The supplied balancers' files, without their TLS, when an answer is lost on its way back. */
class BalancerFilesTest extends OnSmallCluster {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int SETTINGS_FRAME = 4;

  @TempDir Path folder;

  private Balancer start(String program, int port, int gatewayPort) throws IOException {
    return start(program, port, gatewayPort, UnaryOperator.identity());
  }

  private Balancer start(String program, int port, int gatewayPort, UnaryOperator<String> edit)
      throws IOException {
    Balancer balancer =
        new Balancer(
            program,
            folder,
            port,
            text ->
                edit.apply(text)
                    .replaceAll("(?m)^ *(proxy_)?ssl_.*", "")
                    .replaceAll(" ssl( crt \\S+| verify .* sparql.example)?( alpn \\S+)?", "")
                    .replace("https://gateways", "http://gateways")
                    // Stalled clients get seconds for minutes.
                    .replace(" 5m", " 2s")
                    // Silent gateways get shorter limits too.
                    .replace("read_timeout 15s", "read_timeout 2s")
                    .replace("check 10s", "check 1s")
                    .replace("fall 5", "fall 2")
                    .replaceAll("db\\d:7070", "127.0.0.1:" + gatewayPort));
    await(() -> listens(port));
    return balancer;
  }

  private static boolean listens(int port) {
    try (Socket socket = new Socket(LOOPBACK, port)) {
      return socket.isConnected();
    } catch (IOException _) {
      return false;
    }
  }

  /** Passes one connection's bytes to a gateway, and gives the socket that its answer comes on. */
  private static Socket relay(Socket from, Client gateway) throws IOException {
    Socket to = new Socket(LOOPBACK, URI.create(gateway.url()).getPort());
    copy(from, to);
    return to;
  }

  private static void copy(Socket from, Socket to) {
    Thread.startVirtualThread(
        new FutureTask<>(() -> from.getInputStream().transferTo(to.getOutputStream())));
  }

  /** One gateway's answer is lost after another client has written, and nginx asks a second. */
  @ParameterizedTest
  @CsvSource({"DELETE, ''", "PUT, ''", "PUT, <urn:put> <urn:p> 1 ."})
  void nginxAppliesNoWriteTwice(String method, String body) throws Exception {
    client.update("INSERT DATA { GRAPH <urn:g> { <urn:first> <urn:p> 1 } }").ok();
    Client other = cluster.gateway();
    String request =
        "%s /data?graph=urn:g HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s"
            .formatted(
                method,
                method.equals("PUT") ? "Content-Type: text/turtle\r\n" : "",
                body.length(),
                body);
    List<String> expected =
        body.isEmpty() ? List.of("later,p,1,g") : List.of("later,p,1,g", "put,p,1,g");
    int port = TestCluster.freePorts();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        ServerSocket relay = new ServerSocket(0, 0, LOOPBACK);
        var _ = start("nginx", port, relay.getLocalPort())) {
      relay.setSoTimeout(30_000);
      var inFlight = threads.submit(() -> status(port, request));
      try (Socket first = relay.accept();
          Socket lost = relay(first, client)) {
        assertEquals("HTTP/1.1 200", new String(lost.getInputStream().readNBytes(12), US_ASCII));
        other.update("INSERT DATA { GRAPH <urn:g> { <urn:later> <urn:p> 1 } }").ok();
        assertEquals(expected, other.quads());
      }
      try (Socket repeat = relay.accept();
          Socket answer = relay(repeat, other)) {
        copy(answer, repeat);
        assertEquals("200", inFlight.get());
      }
      assertEquals(expected, other.quads());
    }
  }

  /**
   * Passes on the status that {@code ready} has, and holds queries until {@code answer} gives one.
   */
  private static HttpServer standIn(
      AtomicReference<CompletableFuture<Integer>> ready,
      CompletableFuture<Integer> answer,
      Semaphore asked)
      throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(LOOPBACK, 0),
            0,
            "/",
            each -> {
              boolean probe = each.getRequestURI().getPath().equals("/ready");
              asked.release(probe ? 0 : 1);
              each.sendResponseHeaders((probe ? ready.get() : answer).join(), -1);
              each.close();
            });
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    return server;
  }

  @ParameterizedTest
  @CsvSource({"nginx, true, 502", "haproxy, true, 502", "haproxy, false, 200"})
  void aPausedGatewaysRequestsFailAndADrainingOnesDoNot(
      String program, boolean paused, String expected) throws Exception {
    var ready = new AtomicReference<>(CompletableFuture.completedFuture(200));
    CompletableFuture<Integer> answer = new CompletableFuture<>();
    Semaphore asked = new Semaphore(0);
    HttpServer gateway = standIn(ready, answer, asked);
    int port = TestCluster.freePorts();
    String request =
        "POST /sparql?timeout=1 HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n";
    try (var _ = start(program, port, gateway.getAddress().getPort());
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var inFlight = threads.submit(() -> status(port, request));
      asked.acquire();
      ready.set(paused ? answer : CompletableFuture.completedFuture(503));
      if (!paused) {
        Thread.sleep(4000);
        assertEquals("503", status(port, request));
        answer.complete(200);
      }
      assertEquals(expected, inFlight.get());
    } finally {
      answer.complete(200);
      gateway.stop(0);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "/sparql?query=x, '', @minutes",
    "/sparql?query=x&timeout=5, '', @seconds",
    "/api/panel?drug=x, '', @minutes",
    "/api/panel?timeout=5, 'respond-async, wait=200', @waiting",
    "/sparql?query=x, wait=240, @waiting",
    "/sparql?query=x&timeout=999, wait=240, @days",
    "/data?graph=urn:g, '', @days",
    "/changes?since=1&wait=600, '', @days"
  })
  void nginxBearsSilenceForAsLongAsARequestMayTake(String target, String prefer, String expected)
      throws IOException {
    int port = TestCluster.freePorts();
    UnaryOperator<String> showsItsChoice =
        text -> text.replaceFirst("try_files \"\" (\\S+);", "return 200 $1;");
    try (var _ = start("nginx", port, port + 1, showsItsChoice)) {
      Client through = new Client("http://127.0.0.1:" + port, List.of());
      assertEquals(expected, through.with("Prefer", prefer).get(target).body());
    }
  }

  /** One that was just connecting to it when it is marked down would end with no status. */
  @Test
  void haproxyAvoidsADeadGatewayBeforeItFailsItsRequests() throws Exception {
    CompletableFuture<Integer> ok = CompletableFuture.completedFuture(200);
    var ready = new AtomicReference<>(ok);
    HttpServer dying = standIn(ready, CompletableFuture.completedFuture(201), new Semaphore(0));
    HttpServer other = standIn(new AtomicReference<>(ok), ok, new Semaphore(0));
    int port = TestCluster.freePorts();
    UnaryOperator<String> neverMarkedDown =
        text ->
            text.replace("fall 5", "fall 9999")
                .replace("db1:7070", "127.0.0.1:" + dying.getAddress().getPort());
    Client through = new Client("http://127.0.0.1:" + port, List.of());
    try (var _ = start("haproxy", port, other.getAddress().getPort(), neverMarkedDown)) {
      await(() -> through.get("/sparql").status() == 201);
      ready.set(CompletableFuture.failedFuture(new IOException("it hangs up")));
      await(
          () ->
              Stream.generate(() -> through.get("/sparql"))
                  .limit(20)
                  .allMatch(reply -> reply.status() == 200));
    } finally {
      dying.stop(0);
      other.stop(0);
    }
  }

  @Test
  void haproxyFailsTheRequestsOfAGatewayThatHangsJustAfterAnotherDied() throws Exception {
    CompletableFuture<Integer> never = new CompletableFuture<>();
    var otherReady = new AtomicReference<>(CompletableFuture.completedFuture(200));
    Semaphore asked = new Semaphore(0);
    HttpServer other = standIn(otherReady, never, asked);
    int port = TestCluster.freePorts();
    UnaryOperator<String> onlySurvivors =
        text ->
            text.replace("fall 5", "fall 9999")
                .replaceAll("use_backend survivors if .*", "use_backend survivors");
    String request = "POST /sparql HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n";
    try (var _ = start("haproxy", port, other.getAddress().getPort(), onlySurvivors);
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var inFlight = threads.submit(() -> status(port, request));
      asked.acquire();
      otherReady.set(never);
      assertEquals("502", inFlight.get());
    } finally {
      never.complete(200);
      other.stop(0);
    }
  }

  /** A gateway's death between the two would end some connections with no status. */
  @Test
  void haproxyPassesOnAShortRequestsHeadOnlyWithItsBody() throws Exception {
    CompletableFuture<Integer> ok = CompletableFuture.completedFuture(200);
    Semaphore asked = new Semaphore(0);
    HttpServer gateway = standIn(new AtomicReference<>(ok), ok, asked);
    int port = TestCluster.freePorts();
    String head = "POST /sparql HTTP/1.1\r\nHost: localhost\r\nContent-Length: 6\r\n\r\n";
    try (var _ = start("haproxy", port, gateway.getAddress().getPort());
        Socket socket = new Socket(LOOPBACK, port)) {
      socket.getOutputStream().write(head.getBytes(US_ASCII));
      assertFalse(asked.tryAcquire(1, TimeUnit.SECONDS));
      assertEquals("200", status(socket, "ASK {}"));
    } finally {
      gateway.stop(0);
    }
  }

  @Test
  void haproxySpeaksNoHttp2InWhichABrokenAnswerCouldLookWhole() throws IOException {
    int port = TestCluster.freePorts();
    try (var _ = start("haproxy", port, URI.create(client.url()).getPort());
        Socket socket = new Socket(LOOPBACK, port)) {
      socket
          .getOutputStream()
          .write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0".getBytes(US_ASCII));
      byte[] head = socket.getInputStream().readNBytes(4);
      assertNotEquals(SETTINGS_FRAME, head.length < 4 ? -1 : head[3]);
    }
  }

  /**
   * The final status of the answer to some text, or the empty string if the connection just closes.
   */
  private static String status(int port, String sent) throws IOException {
    try (Socket socket = new Socket(LOOPBACK, port)) {
      return status(socket, sent);
    }
  }

  private static String status(Socket socket, String sent) throws IOException {
    socket.setSoTimeout(30_000);
    socket.getOutputStream().write(sent.getBytes(US_ASCII));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
        .lines()
        .filter(line -> line.matches("HTTP/1.1 [2-5].*"))
        .map(line -> line.split(" ", 3)[1])
        .findFirst()
        .orElse("");
  }

  @ParameterizedTest
  @ValueSource(strings = {"nginx", "haproxy"})
  void theGatewaysGuardsAndLimitsHoldBehindIt(String program) throws IOException {
    client.update("INSERT DATA { GRAPH <urn:g> { <urn:s> <urn:p> 1 } }").ok();
    int port = TestCluster.freePorts();
    String rest = " HTTP/1.1\r\nHost: localhost\r\n";
    try (var _ = start(program, port, URI.create(client.url()).getPort())) {
      for (String sign :
          List.of("Content-Type: text/turtle", "Expect: 100-continue", "Connection: keep-alive")) {
        assertEquals(
            "400",
            status(port, "DELETE /data?graph=urn:g" + rest + sign + "\r\n\r\n<urn:s> <urn:p> 2 ."));
      }
      assertEquals(
          "200",
          status(port, "GET /sparql?query=ASK%7B%7D&_=" + "x".repeat(1_000_000) + rest + "\r\n"));
      if (program.equals("nginx")) {
        // It is the file's own limit that ends a stalled upload, and not the program's of a minute.
        assertNotEquals(
            "200",
            status(port, "PUT /data?graph=urn:g&format=nt" + rest + "Content-Length: 9\r\n\r\n"));
      }
    }
    assertEquals(List.of("s,p,1,g"), client.quads());
  }

  /** What the balancer passes on is just what Java's client sends for a plain DELETE. */
  @ParameterizedTest
  @ValueSource(strings = {"nginx", "haproxy"})
  void aDeletesBodyIsNoticedThoughItsOnlyHeaderIsAUserAgent(String program) throws IOException {
    client.update("INSERT DATA { GRAPH <urn:g> { <urn:s> <urn:p> 1 } }").ok();
    int port = TestCluster.freePorts();
    try (var _ = start(program, port, URI.create(client.url()).getPort())) {
      String head = "DELETE /data?graph=urn:g HTTP/1.1\r\nHost: localhost\r\nUser-Agent: mine\r\n";
      assertEquals("400", status(port, head + "\r\n<urn:s> <urn:p> 2 ."));
      assertEquals(List.of("s,p,1,g"), client.quads());
      assertEquals("200", status(port, head + "Content-Length: 0\r\n\r\n"));
      assertEquals(List.of(), client.quads());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"nginx", "haproxy"})
  @EnabledOnOs(OS.LINUX)
  void aConnectionToAGatewayIsProbedInCaseItsMachineDies(String program) throws IOException {
    int port = TestCluster.freePorts();
    int gateway = URI.create(client.url()).getPort();
    // Established, to that port, and with the timer of a keep-alive.
    Pattern probed = Pattern.compile(":%04X 01 \\S+ 02:".formatted(gateway));
    try (var _ = start(program, port, gateway)) {
      new Client("http://127.0.0.1:" + port, List.of()).query("ASK {}").ok();
      assertTrue(probed.matcher(Files.readString(Path.of("/proc/net/tcp"))).find());
    }
  }
}
