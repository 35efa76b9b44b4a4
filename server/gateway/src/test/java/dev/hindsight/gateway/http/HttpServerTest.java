package dev.hindsight.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.TestServer;
import dev.hindsight.operators.Deadline;
import dev.hindsight.wire.Fiber;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HttpServerTest {
  private static void echo(Exchange exchange) {
    byte[] body = exchange.bytes();
    String text = exchange.parameters().one("text");
    exchange.response().send(200, "text/plain", text == null ? body : text.getBytes(UTF_8));
  }

  private static String code(HttpResponse<byte[]> response) throws IOException {
    assertEquals(Problem.MEDIA_TYPE, response.headers().firstValue("Content-Type").orElseThrow());
    return response.statusCode() + " " + Json.read(response.body(), Map.class).get("code");
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws IOException {
    try (TestServer server =
        new TestServer(
            exchange -> {
              Fiber.pass();
              echo(exchange);
            })) {
      StringBuilder requests = new StringBuilder();
      for (int i = 0; i < 300; i++) {
        requests.append("POST / HTTP/1.1\r\nContent-Length: 5\r\n\r\n<%03d>".formatted(i));
      }
      String answers = server.talk(requests + "GET / HTTP/1.1\r\nConnection: close\r\n\r\n");
      assertEquals(
          requests.toString().replaceAll("(?s)[^<]*(<\\d+>)[^<]*", "$1"),
          answers.replaceAll("(?s)[^<]*(<\\d+>)[^<]*", "$1"));
    }
  }

  @Test
  void longUrlsWorkUpToTheLimit() throws Exception {
    try (TestServer server = new TestServer(HttpServerTest::echo)) {
      assertEquals(
          900_000, server.send(server.request("/?text=" + "x".repeat(900_000))).body().length);
      assertEquals(
          "414 URI_TOO_LONG", code(server.send(server.request("/?text=" + "x".repeat(1_100_000)))));
      assertEquals(
          "413 REQUEST_TOO_LARGE",
          code(server.send(server.request("/").header("X", "x".repeat(70_000)))));
    }
  }

  @Test
  void bodiesPastTheLimitAreRefusedHoweverTheyAreSent() throws Exception {
    byte[] large = new byte[Exchange.MAX_TEXT_BYTES + 1];
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(packed)) {
      gzip.write(large);
    }
    try (TestServer server = new TestServer(HttpServerTest::echo)) {
      for (var request :
          List.of(
              server.request("/").POST(BodyPublishers.ofByteArray(large)),
              server
                  .request("/")
                  .POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(large))),
              server
                  .request("/")
                  .header("Content-Encoding", "gzip")
                  .POST(BodyPublishers.ofByteArray(packed.toByteArray())))) {
        assertEquals("413 REQUEST_TOO_LARGE", code(server.send(request)));
      }
      var within =
          server
              .request("/")
              .expectContinue(true)
              .POST(BodyPublishers.ofByteArray(large, 0, 5 << 20));
      assertEquals(5 << 20, server.send(within).body().length);
    }
  }

  @Test
  void aClientThatReadsOnlyAfterSendingStillHearsItsRefusal() throws IOException {
    int length = Exchange.MAX_TEXT_BYTES + 1;
    try (TestServer server = new TestServer(HttpServerTest::echo)) {
      String head =
          "POST / HTTP/1.1\r\nConnection: close\r\nContent-Length: " + length + "\r\n\r\n";
      assertTrue(server.talk(head + "x".repeat(length)).contains("REQUEST_TOO_LARGE"));
    }
  }

  @Test
  void parametersAreDecodedOnceAndStrictly() throws IOException {
    try (TestServer server = new TestServer(HttpServerTest::echo)) {
      assertTrue(
          server.talk("GET /?a&text=a+b%2B%2531;=x HTTP/1.0\r\n\r\n").endsWith("a b+%31;=x"));
      for (String bad : List.of("%E9", "%", "%4", "%zz", "a&text=b")) {
        assertTrue(
            server.talk("GET /?text=" + bad + " HTTP/1.0\r\n\r\n").contains("BAD_REQUEST"), bad);
      }
      assertTrue(server.talk("nonsense\r\n\r\n").startsWith("HTTP/1.1 400"));
    }
  }

  @Test
  void aBodyCutShortIsNeverReadAsWhole() throws Exception {
    CompletableFuture<Object> read = new CompletableFuture<>();
    try (TestServer server =
        new TestServer(
            exchange -> {
              try {
                read.complete(exchange.bytes());
              } catch (HindsightException failure) {
                read.complete(failure.code());
              }
            })) {
      server.open("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n").close();
      assertTrue(read.get() instanceof ErrorCode);
    }
  }

  @Test
  void aLostClientCancelsItsWork() throws Exception {
    CompletableFuture<Deadline> started = new CompletableFuture<>();
    CompletableFuture<Void> stopped = new CompletableFuture<>();
    try (TestServer server =
        new TestServer(
            exchange -> {
              started.complete(exchange.limitTo(1_000_000));
              try {
                exchange.await(new CompletableFuture<>());
              } finally {
                stopped.complete(null);
              }
            })) {
      try (Socket _ = server.open("GET / HTTP/1.1\r\n\r\n")) {
        started.get();
      }
      stopped.get();
      assertEquals(
          ErrorCode.CANCELLED, assertThrows(HindsightException.class, started.get()::check).code());
    }
  }

  @Test
  void aDeadlineAnswersAReadThatIsStuck() throws Exception {
    try (TestServer server =
        new TestServer(
            exchange -> {
              exchange.limitTo(1);
              Fiber.await(new CompletableFuture<>());
            })) {
      assertEquals("504 DEADLINE", code(server.send(server.request("/"))));
    }
  }

  @Test
  void aDeadlineNeverSaysThatAWriteWasNotAppliedWhenItWas() throws Exception {
    try (TestServer server =
        new TestServer(
            exchange -> {
              exchange.outcomeIfFailed(ErrorCode.WRITE_OUTCOME_UNKNOWN);
              exchange.limitTo(1);
              assertThrows(
                  HindsightException.class, () -> exchange.await(new CompletableFuture<>()));
              exchange.response().json(200, "committed");
            })) {
      assertEquals(200, server.send(server.request("/")).statusCode());
    }
  }

  @Test
  void aFailureAfterTheFirstPartBreaksTheTransfer() throws IOException {
    try (TestServer server =
        new TestServer(
            exchange -> {
              exchange.response().part(new byte[100], 100);
              throw new HindsightException(ErrorCode.STORE_UNREACHABLE, "store b");
            })) {
      assertThrows(IOException.class, () -> server.send(server.request("/")));
      assertTrue(server.talk("GET / HTTP/1.0\r\n\r\n").startsWith("HTTP/1.1 503"));
    }
  }

  @Test
  void anOldPeerGetsALengthOrARefusal() throws IOException {
    byte[] part = "x".repeat(1 << 20).getBytes(UTF_8);
    try (TestServer server =
        new TestServer(
            exchange -> {
              for (int left = Integer.parseInt(exchange.path().substring(1)); left > 1; left--) {
                exchange.response().part(part, part.length);
              }
              exchange.response().end(200, part, part.length);
            })) {
      String refusal = server.talk("GET /300 HTTP/1.0\r\n\r\n");
      assertTrue(refusal.startsWith("HTTP/1.1 413") && refusal.contains("proxy_http_version"));
      String[] answer = server.talk("GET /3 HTTP/1.0\r\n\r\n").split("\r\n\r\n", 2);
      assertTrue(answer[0].contains("content-length: " + 3 * part.length), answer[0]);
      assertEquals(3 * part.length, answer[1].length());
      String packed = server.talk("GET /3 HTTP/1.0\r\nAccept-Encoding: gzip\r\n\r\n");
      byte[] body = packed.split("\r\n\r\n", 2)[1].getBytes(ISO_8859_1);
      assertEquals(
          3 * part.length,
          new GZIPInputStream(new ByteArrayInputStream(body)).readAllBytes().length);
    }
  }

  @Test
  void aSlowReaderHoldsBackTheWriter() throws Exception {
    AtomicLong written = new AtomicLong();
    byte[] part = new byte[1 << 20];
    try (TestServer server =
            new TestServer(
                exchange -> {
                  for (int i = 0; i < 300; i++) {
                    exchange.response().part(part, part.length);
                    written.incrementAndGet();
                  }
                  exchange.response().end(200, part, 0);
                });
        Socket socket = server.open("GET / HTTP/1.1\r\n\r\n")) {
      for (int read = 0; read < 300; read++) {
        assertEquals(part.length, socket.getInputStream().readNBytes(part.length).length);
        assertTrue(written.get() < read + 100, "the writer ran ahead of the socket's buffers");
      }
    }
  }

  @Test
  void anAnswerIsResetIfTheServerGoes() throws IOException {
    byte[] part = new byte[100];
    TestServer server =
        new TestServer(
            exchange -> {
              exchange.response().part(part, part.length);
              exchange.await(new CompletableFuture<>());
            });
    try (Socket socket = server.open("GET / HTTP/1.1\r\n\r\n")) {
      assertEquals('H', socket.getInputStream().read());
      server.close();
      assertThrows(SocketException.class, () -> socket.getInputStream().readAllBytes());
    }
  }

  @Test
  @SuppressWarnings("deprecation") // Its successor needs another library.
  void overTlsSuchAnAnswerGetsNoGoodbyeThatWouldMakeItWhole() throws Exception {
    SelfSignedCertificate certificate = new SelfSignedCertificate("localhost");

    byte[] part = new byte[100];
    TestServer server =
        new TestServer(
            SslContextBuilder.forServer(certificate.key(), certificate.cert()).build(),
            exchange -> {
              exchange.response().part(part, part.length);
              exchange.await(new CompletableFuture<>());
            });
    try (Socket socket = connect(certificate.cert(), server)) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertEquals('H', socket.getInputStream().read());
      server.close();
      assertThrows(IOException.class, () -> socket.getInputStream().readAllBytes());
    }
  }

  private static Socket connect(X509Certificate trusted, TestServer server) throws IOException {
    SslContext trusting =
        SslContextBuilder.forClient().sslProvider(SslProvider.JDK).trustManager(trusted).build();
    Socket staysOpen =
        new Socket("127.0.0.1", server.port()) {
          @Override
          public void shutdownOutput() {}
        };
    return ((JdkSslContext) trusting)
        .context()
        .getSocketFactory()
        .createSocket(staysOpen, "localhost", server.port(), true);
  }

  @Test
  @SuppressWarnings("deprecation") // Its successor needs another library.
  void theHalfCloseOfTlsCancelsARequest() throws Exception {
    SelfSignedCertificate certificate = new SelfSignedCertificate("localhost");
    CompletableFuture<Boolean> begun = new CompletableFuture<>();
    CompletableFuture<ErrorCode> ended = new CompletableFuture<>();
    try (TestServer server =
            new TestServer(
                SslContextBuilder.forServer(certificate.key(), certificate.cert()).build(),
                exchange -> {
                  begun.complete(true);
                  ended.complete(
                      assertThrows(
                              HindsightException.class,
                              () -> exchange.await(new CompletableFuture<>()))
                          .code());
                });
        Socket socket = connect(certificate.cert(), server)) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      begun.join();
      socket.shutdownOutput();
      assertEquals(ErrorCode.CANCELLED, ended.get(20, TimeUnit.SECONDS));
    }
  }

  @Test
  void aBusyLoopAcceptsEveryWaitingConnectionAtOnce() throws IOException {
    List<Long> turns = new CopyOnWriteArrayList<>();
    AtomicLong turn = new AtomicLong();
    List<Socket> sockets = new ArrayList<>();
    try (TestServer server =
        new TestServer(
            exchange -> {
              turns.add(turn.get());
              echo(exchange);
            })) {
      CompletableFuture<Boolean> connected = new CompletableFuture<>();
      Fiber.start(
          server.loops().next(),
          () -> {
            connected.join();
            for (; turns.size() < 40; turn.incrementAndGet()) {
              Fiber.pass();
            }
            return turn;
          });
      while (sockets.size() < 40) {
        sockets.add(server.open("GET / HTTP/1.0\r\n\r\n"));
      }
      connected.complete(true);
      for (Socket socket : sockets) {
        try (socket) {
          socket.getInputStream().readAllBytes();
        }
      }
      assertTrue(turns.getLast() < 10, "in turns " + turns);
    }
  }

  @Test
  void aWholeUrlIsATargetToo() throws IOException {
    try (TestServer server =
        new TestServer(
            exchange -> exchange.response().json(200, exchange.origin() + exchange.path()))) {
      assertTrue(
          server
              .talk("GET http://a:1/sparql?b HTTP/1.0\r\nHost: c\r\n\r\n")
              .contains("\"http://a:1/sparql\""));
    }
  }

  @Test
  void aWriteInDoubtIsNeverReportedAsNotApplied() throws IOException {
    try (TestServer server =
        new TestServer(
            exchange -> {
              exchange.outcomeIfFailed(ErrorCode.WRITE_NOT_APPLIED);
              throw new HindsightException(ErrorCode.WRITE_OUTCOME_UNKNOWN, "no answer");
            })) {
      assertTrue(
          server
              .talk("DELETE / HTTP/1.1\r\nConnection: close\r\n\r\n")
              .contains("\"outcome\":\"WRITE_OUTCOME_UNKNOWN\""));
    }
  }

  @Test
  void aBodyWithNoLengthIsNotReadAsEmpty() throws IOException {
    try (TestServer server =
        new TestServer(exchange -> exchange.response().json(200, exchange.stream() != null))) {
      assertTrue(server.talk("PUT / HTTP/1.0\r\n\r\n").contains("needs Content-Length"));
      assertTrue(
          server
              .talk("PUT / HTTP/1.1\r\nConnection: close\r\n\r\n")
              .contains("needs Content-Length"));
    }
  }
}
