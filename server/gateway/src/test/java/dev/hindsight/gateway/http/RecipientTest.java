package dev.hindsight.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.gateway.TestServer;
import dev.hindsight.gateway.admission.Thresholds;
import dev.hindsight.wire.Fiber;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.io.ByteArrayInputStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecipientTest {
  @Test
  void aClientMayMergeSeveralLargeDownloadsButNotTakeAll() {
    List<Recipient> begun = new ArrayList<>();
    try {
      while (begun.size() < 100 && new Recipient("merge", _ -> false).hasRoom()) {
        begun.add(new Recipient("merge", _ -> false));
        begun.getLast().beginDownload(MemoryAccount.PROCESS.limitBytes() / 6);
      }

      assertTrue(begun.size() >= 8, begun.size() + " began");
      assertFalse(new Recipient("merge", _ -> false).hasRoom());
      assertTrue(new Recipient("other", _ -> false).hasRoom());
    } finally {
      begun.forEach(Recipient::endDownload);
    }
  }

  private static final int PARTS = 200;
  private static final int PART_BYTES = 128 << 10;

  private final Semaphore answered = new Semaphore(0);

  /** Answers, too late for a refusal, a client that holds all its share of downloads. */
  private void answerPastTheShare(Exchange exchange) {
    if (exchange.path().equals("/next")) {
      assertTrue(exchange.connection().channel.isWritable());
      exchange.response().send(200, "text/plain", "the next".getBytes(US_ASCII));
      return;
    }
    exchange.recipient().is("slow");
    Runnable read = UnreadAnswers.fillShareOf(exchange.recipient());
    try {
      Fiber.sleepNanos(Thresholds.REFUSABLE_NANOS);
      exchange.recipient().beginDownload(1);
    } finally {
      read.run();
    }
    for (int part = 0; part < PARTS; part++) {
      exchange.response().part(partNumber(part), PART_BYTES);
    }
    exchange.response().end(200, new byte[0], 0);
    answered.release();
  }

  private static byte[] partNumber(int number) {
    byte[] part = new byte[PART_BYTES];
    new Random(number).nextBytes(part);
    return part;
  }

  private static void assertWhole(byte[] answer) {
    assertEquals(PARTS * PART_BYTES, answer.length);
    for (int part = 0; part < PARTS; part++) {
      assertArrayEquals(
          partNumber(part), Arrays.copyOfRange(answer, part * PART_BYTES, (part + 1) * PART_BYTES));
    }
  }

  private static void assertDiskComesBack() throws InterruptedException {
    for (int look = 0; ClientShares.PARKED.totalBytes() > 0; look++) {
      assertTrue(look < 1000, "the disk has not come back");
      Thread.sleep(10);
    }
  }

  @Test
  void oldAnswersPastTheShareAllEndUnreadAndWaitOnDisk() throws Exception {
    String two = "GET / HTTP/1.1\r\nHost: a\r\n\r\nGET /next HTTP/1.1\r\nConnection: close\r\n\r\n";
    try (TestServer server = new TestServer(this::answerPastTheShare)) {
      try (Socket first = server.open(two);
          Socket _ = server.open(two);
          Socket _ = server.open(two)) {
        assertTrue(answered.tryAcquire(3, 1, TimeUnit.MINUTES));
        assertTrue(ClientShares.PARKED.totalBytes() > PARTS * PART_BYTES);

        String text = new String(first.getInputStream().readAllBytes(), ISO_8859_1);
        assertTrue(text.indexOf("\r\n0\r\n\r\nHTTP/1.1 200") > PARTS * PART_BYTES);
        assertTrue(text.endsWith("the next"));
        assertWhole(server.send(server.request("/")).body());
      }
      assertDiskComesBack();
    }
  }

  @Test
  void anAnswerThatTheDiskFailsGoesAtItsReadersPace(@TempDir Path folder) throws Exception {
    Path unusable = Files.createFile(folder.resolve("no-folder"));
    try (TestServer server =
        new TestServer(
            exchange -> {
              exchange.spoolIn(unusable);
              answerPastTheShare(exchange);
            })) {
      assertWhole(server.send(server.request("/")).body());
      assertEquals(200, server.send(server.request("/next")).statusCode());
    }
    assertDiskComesBack();
  }

  @Test
  void aParkedAnswerIsWholeWithTlsGzipAndHttp10() throws Exception {
    SelfSignedCertificate certificate = new SelfSignedCertificate("localhost");
    JdkSslContext trusting =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(certificate.cert())
                .build();
    try (TestServer server =
            new TestServer(
                SslContextBuilder.forServer(certificate.key(), certificate.cert()).build(),
                this::answerPastTheShare);
        Socket socket =
            trusting.context().getSocketFactory().createSocket("127.0.0.1", server.port())) {
      socket
          .getOutputStream()
          .write("GET / HTTP/1.0\r\nAccept-Encoding: gzip\r\n\r\n".getBytes(US_ASCII));
      assertTrue(answered.tryAcquire(1, TimeUnit.MINUTES));
      assertTrue(ClientShares.PARKED.totalBytes() > 0);

      byte[] all = socket.getInputStream().readAllBytes();
      int body = new String(all, 0, 1024, ISO_8859_1).indexOf("\r\n\r\n") + 4;
      assertWhole(
          new GZIPInputStream(new ByteArrayInputStream(all, body, all.length)).readAllBytes());
    }
    assertDiskComesBack();
  }

  @Test
  void anAnswerWithNoRoomOnDiskGoesAtItsReadersPace() throws Exception {
    Runnable free = ClientShares.PARKED.hold("slow", ClientShares.PARKED.poolBytes());
    try (TestServer server = new TestServer(this::answerPastTheShare)) {
      assertWhole(server.send(server.request("/")).body());
      assertEquals(200, server.send(server.request("/next")).statusCode());
    } finally {
      free.run();
    }
    assertDiskComesBack();
  }

  @Test
  void aClientWithNoDownloadIsNotRefusedForOthersThatHaveStalled() {
    long bytes = 2 << 20;
    List<Recipient> begun = new ArrayList<>();
    try {
      while (begun.size() * bytes <= 2 * ClientShares.DOWNLOADS.poolBytes()) {
        begun.add(new Recipient("stalled " + begun.size(), _ -> true));
        begun.getLast().beginDownload(bytes);
      }
      begun.add(new Recipient("newcomer", _ -> false));
      assertDoesNotThrow(() -> begun.getLast().beginDownload(bytes));
    } finally {
      begun.forEach(Recipient::endDownload);
    }
  }
}
