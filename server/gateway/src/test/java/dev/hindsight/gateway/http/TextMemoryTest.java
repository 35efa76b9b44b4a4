package dev.hindsight.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.gateway.TestServer;
import dev.hindsight.gateway.admission.Thresholds;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long text is refused before it is sent, or not at all. */
class TextMemoryTest {
  private static final int BYTES = 2 << 20;
  private static final String HEAD = "POST / HTTP/1.1\r\nContent-Length: " + BYTES + "\r\n\r\n";

  private final MemoryAccount.Holding others = MemoryAccount.PROCESS.open();
  private final CompletableFuture<Exchange> begun = new CompletableFuture<>();
  private volatile long delayNanos;
  private final TestServer server =
      new TestServer(
          exchange -> {
            Fiber.sleepNanos(delayNanos);
            exchange.loop().execute(() -> begun.complete(exchange));
            exchange.response().json(200, exchange.bytes().length);
          });

  @AfterEach
  void stop() {
    others.close();
    server.close();
  }

  private static String status(Socket socket) throws IOException {
    socket.setSoTimeout(20_000);
    return new String(socket.getInputStream().readNBytes(12), US_ASCII).substring(9);
  }

  @Test
  void withNoRoomItsHeadAloneIsRefused() throws Exception {
    others.insist(MemoryAccount.PROCESS.limitBytes());
    // On a starved machine one may be too old by the time that it is read, and waits.
    for (int sent = 0; ; sent++) {
      try (Socket socket = server.open(HEAD)) {
        assertEquals("429", status(socket));
        return;
      } catch (SocketTimeoutException _) {
        assertTrue(sent < 2, "it is not refused");
      }
    }
  }

  @Test
  void oneThatIsTooOldToRefuseWaitsForRoom() throws Exception {
    delayNanos = 2 * Thresholds.REFUSABLE_NANOS;
    others.insist(MemoryAccount.PROCESS.limitBytes());
    try (Socket socket = server.open(HEAD + "x".repeat(20_000))) {
      begun.join();
      others.close();
      socket.getOutputStream().write(new byte[BYTES - 20_000]);

      assertEquals("200", status(socket));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"timeout=1&query=%s", "query=%s&%%74imeout=1"})
  void aFormWaitsForNoLongerThanItsOwnTimeout(String fields) throws Exception {
    delayNanos = 2 * Thresholds.REFUSABLE_NANOS;
    String form = fields.formatted("x".repeat(BYTES));
    String head =
        "POST / HTTP/1.1\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n"
            .formatted(Exchange.FORM, form.length());
    try (Socket socket = server.open(head)) {
      begun.join();
      others.insist(2 * MemoryAccount.PROCESS.limitBytes());
      socket.getOutputStream().write(form.getBytes(US_ASCII));

      assertEquals("504", status(socket));
    }
  }

  @Test
  void oneThatHasOnlyBegunTakesNoRoomFromOthersAnswers() throws Exception {
    CompletableFuture<Long> charged = begun.thenApply(exchange -> exchange.memory().chargedBytes());
    try (Socket _ = server.open(HEAD)) {
      assertTrue(charged.join() <= 3L * BYTES);
    }
  }

  @Test
  void oneThatComesSlowlyLosesItsRoom() throws Exception {
    try (Socket socket = server.open(HEAD)) {
      for (int look = 0; begun.join().memory().chargedBytes() > 3L * BYTES; look++) {
        assertTrue(look < 90, "it keeps its room");
        socket.getOutputStream().write(new byte[BYTES / 100]);
        Thread.sleep(100);
      }
    }
  }

  @Test
  void oneThatFindsNoMemoryAsItArrivesIsKeptWholeOnDisk(@TempDir Path folder) throws IOException {
    byte[] text = new byte[100 * Spool.PIECE_BYTES];
    long before = MemoryAccount.PROCESS.heldBytes();
    new Random(1).nextBytes(text);
    try (Spool spool = new Spool(folder)) {
      for (int at = 0; at < text.length; at += Spool.PIECE_BYTES) {
        others.insist(at < text.length / 2 ? 0 : 2 * MemoryAccount.PROCESS.limitBytes());
        spool.add(Arrays.copyOfRange(text, at, at + Spool.PIECE_BYTES));
      }

      assertTrue(
          MemoryAccount.PROCESS.heldBytes() - others.bytes() - before < text.length / 4 * 3L);
      // A form that waits is read for its timeout first.
      try (InputStream first = spool.open()) {
        assertArrayEquals(text, first.readAllBytes());
      }
      assertArrayEquals(text, spool.toArray());
    }
  }
}
