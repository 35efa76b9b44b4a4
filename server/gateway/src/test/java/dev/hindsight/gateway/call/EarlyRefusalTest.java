package dev.hindsight.gateway.call;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One client has filled a loop's queue, and goes on asking. */
class EarlyRefusalTest extends OnOneCall {
  private static final Pattern LENGTH = Pattern.compile("content-length: (\\d+)");
  private static final int TRIES = 200;

  /** A new loop expects so many to take over two seconds. */
  private static final int QUEUED = 400;

  private final CompletableFuture<String> release = new CompletableFuture<>();
  private final List<Socket> sockets = new ArrayList<>();
  private Socket refused;
  private String refusal;

  EarlyRefusalTest(@TempDir Path scratch) {
    super(scratch);
  }

  private static String post(String program, String form) {
    return "POST / HTTP/1.1\r\nHost: localhost\r\nUser-Agent: %s\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(program, form.length(), form);
  }

  private static String read(Socket socket) throws IOException {
    InputStream in = socket.getInputStream();
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = in.read();
      assertTrue(next >= 0, "closed after " + head);
      head.append((char) next);
    }
    Matcher length = LENGTH.matcher(head);
    assertTrue(length.find(), head.toString());
    return head + new String(in.readNBytes(Integer.parseInt(length.group(1))), US_ASCII);
  }

  private String send(String request) throws IOException {
    refused.getOutputStream().write(request.getBytes(US_ASCII));
    return read(refused);
  }

  @BeforeEach
  void fillTheQueue() throws IOException, InterruptedException {
    Semaphore steppedOn = new Semaphore(0);
    CompletableFuture<Boolean> allIn = new CompletableFuture<>();
    steps =
        _ -> {
          if (allIn.isDone()) {
            return "served";
          }
          steppedOn.release();
          Fiber.await(allIn);
          steppedOn.release();
          // Only now does it count in the loop's backlog.
          return Fiber.await(Fiber.soon(release));
        };
    for (int i = 0; i < QUEUED; i++) {
      sockets.add(server.open(post("flood", "query=a")));
      steppedOn.acquire();
    }
    allIn.complete(true);
    steppedOn.acquire(QUEUED);
    refused = server.open(post("flood", "query=a"));
    sockets.add(refused);
    refusal = read(refused);
    assertTrue(refusal.startsWith("HTTP/1.1 429"), refusal);
  }

  @AfterEach
  void closeAll() throws IOException {
    release.complete("served");
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void itsQueriesGetTheSameRefusalWithoutAHandlerAndAreCounted() throws IOException {
    int before = handled.get();
    long counted = admission.clients().busiest().getFirst().refusals();
    for (int i = 0; i < TRIES; i++) {
      assertEquals(refusal, send(post("flood", "query=" + "x".repeat(i))));
    }
    int early = TRIES - (handled.get() - before);
    assertTrue(early > 0);
    assertEquals(counted + early, admission.clients().busiest().getFirst().refusals());
  }

  @Test
  void whatMayBeAWriteAlwaysReachesItsHandler() throws IOException {
    for (int i = 0; i < TRIES; i++) {
      send(post("flood", "query=a"));
      int before = handled.get();
      send(post("flood", "update=a"));
      assertEquals(before + 1, handled.get());
    }
  }

  @Test
  void anotherClientOnTheSameConnectionIsServed() throws IOException {
    for (int i = 0; i < TRIES; i++) {
      assertEquals(refusal, send(post("flood", "query=a")));
      assertTrue(send(post("modest", "query=a")).endsWith("served"));
    }
  }

  @Test
  void noRefusalOutlastsItsCause() throws IOException {
    release.complete("served");
    for (Socket waiter : sockets.subList(0, sockets.size() - 1)) {
      assertTrue(read(waiter).endsWith("served"));
    }
    assertTrue(send(post("flood", "query=a")).endsWith("served"));
  }
}
