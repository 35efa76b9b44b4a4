package dev.hindsight.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.gateway.TestServer;
import java.io.ByteArrayOutputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class CompressedTextTest {
  @Test
  void aBodyCutInsideAnyMemberIsRefused() throws Exception {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    for (int member = 0; member < 2; member++) {
      try (GZIPOutputStream out = new GZIPOutputStream(packed)) {
        out.write("CLEAR ALL ;".getBytes(UTF_8));
      }
    }
    try (TestServer server =
        new TestServer(exchange -> exchange.response().send(200, "text/plain", exchange.bytes()))) {
      for (int length = 1; length <= packed.size(); length++) {
        var request =
            server
                .request("/")
                .header("Content-Encoding", "gzip")
                .POST(BodyPublishers.ofByteArray(packed.toByteArray(), 0, length));
        assertEquals(
            length % (packed.size() / 2) == 0 ? 200 : 400,
            server.send(request).statusCode(),
            "cut at " + length);
      }
    }
  }
}
