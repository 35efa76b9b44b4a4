package dev.hindsight.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.TestServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class CompressedAnswersTest {
  private static final byte[] TEXT =
      IntStream.range(0, 60_000)
          .mapToObj("<http://example.org/thing/%d>\n"::formatted)
          .collect(Collectors.joining())
          .getBytes(UTF_8);

  private final AtomicLong bookedBytes = new AtomicLong();

  /** What runs in a process that cannot load the library. */
  static final class Chooser {
    private Chooser() {}

    static void main() {
      System.out.print(ContentCoding.chosenBy("gzip, deflate, br, zstd"));
    }
  }

  @Test
  void withoutItsNativeLibraryZstdIsNotChosen() throws IOException {
    Process chooser =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-DZstdNativePath=/no/such/library",
                "-cp",
                System.getProperty("java.class.path"),
                Chooser.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String said = new String(chooser.getInputStream().readAllBytes(), UTF_8);
    assertTrue(said.endsWith("GZIP"), said);
  }

  private void answer(Exchange exchange) {
    Response response = exchange.response();
    if (exchange.path().equals("/whole")) {
      response.end(200, TEXT, TEXT.length);
      return;
    }
    int half = TEXT.length / 2;
    response.part(TEXT, half);
    bookedBytes.set(exchange.memory().heldBytes());
    if (exchange.path().equals("/broken")) {
      throw new HindsightException(ErrorCode.DEADLINE, "too late");
    }
    response.part(TEXT, 0);
    response.end(200, Arrays.copyOfRange(TEXT, half, TEXT.length), TEXT.length - half);
  }

  private static byte[] decoded(HttpResponse<byte[]> response) throws IOException {
    InputStream sent = new ByteArrayInputStream(response.body());
    try (InputStream plain =
        switch (response.headers().firstValue("Content-Encoding").orElse("")) {
          case "zstd" -> new ZstdInputStream(sent);
          case "gzip" -> new GZIPInputStream(sent);
          default -> sent;
        }) {
      return plain.readAllBytes();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          gzip, deflate, br, zstd | zstd
          ZSTD                    | zstd
          br, gzip                | gzip
          zstd;q=0.5, gzip        | gzip
          *                       | gzip
          zstd;q=0, *             | gzip
          gzip;q=0                | none
          identity, gzip;q=0.1    | none
          br                      | none
          """)
  void wholeAndStreamedAnswersComeAsTheClientAsks(String accepted, String coding) throws Exception {
    try (TestServer server = new TestServer(this::answer)) {
      for (String path : new String[] {"/whole", "/parts"}) {
        var response = server.send(server.request(path).header("Accept-Encoding", accepted));
        assertEquals(coding, response.headers().firstValue("Content-Encoding").orElse("none"));
        assertArrayEquals(TEXT, decoded(response));
        if (!coding.equals("none")) {
          assertTrue(response.body().length < TEXT.length / 5);
          assertEquals("accept-encoding", response.headers().firstValue("Vary").orElse(""));
        }
        if (coding.equals("zstd")) {
          assertEquals(response.body().length, Zstd.findFrameCompressedSize(response.body()));
        }
      }
      assertEquals(!coding.equals("none"), bookedBytes.get() > 256 << 10);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"zstd", "gzip"})
  void anAnswerThatFailsHalfwayIsBrokenOff(String coding) {
    try (TestServer server = new TestServer(this::answer)) {
      assertThrows(
          IOException.class,
          () -> server.send(server.request("/broken").header("Accept-Encoding", coding)));
    }
  }
}
