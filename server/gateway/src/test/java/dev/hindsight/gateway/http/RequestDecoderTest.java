package dev.hindsight.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotSame;
import static org.junit.jupiter.api.Assertions.assertSame;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RequestDecoderTest {
  private static final List<String> DAMAGE =
      List.of(
          "\r",
          "\n",
          "\r\n",
          " ",
          "\t",
          "0",
          "7",
          ":",
          "",
          "\0",
          "é",
          "Content-Length: 2\r\n",
          "Transfer-Encoding: chunked\r\n",
          "content-length: 1\r\n",
          "X-Request-Start: 1\r\n",
          "Connection: close\r\n");

  private static String post(String target, String token, String body) {
    return ("POST %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\nAuthorization: %s\r\n"
            + "X-Request-Start: t=%d\r\n\r\n%s")
        .formatted(target, body.length(), token, target.length(), body);
  }

  private static List<Object> decode(KnownHeads known, List<String> reads) {
    var channel =
        new EmbeddedChannel(new RequestDecoder(new HttpDecoderConfig(), known, (_, _) -> false));
    reads.forEach(read -> channel.writeInbound(Unpooled.copiedBuffer(read, ISO_8859_1)));
    return new ArrayList<>(channel.inboundMessages());
  }

  private static RequestHead headOf(KnownHeads known, String request) {
    return (RequestHead) decode(known, List.of(request)).getFirst();
  }

  /** All that a connection would learn from some messages, however their bodies are cut. */
  private static String told(List<Object> messages) {
    StringBuilder text = new StringBuilder();
    for (Object message : messages) {
      if (message instanceof RequestHead head) {
        RequestFields fields = head.fields();
        text.append(
            List.of(
                fields.method(),
                head.target(),
                fields.version(),
                fields.headers().entries(),
                head.declaredBytes(),
                String.valueOf(head.start()),
                head.fault() == null));
      } else if (message instanceof HttpContent content) {
        text.append(content.content().toString(ISO_8859_1));
        text.append(content instanceof LastHttpContent ? content.decoderResult().isSuccess() : "");
        content.release();
      }
    }
    return text.toString();
  }

  @Test
  void requestsThatDifferOnlyInTargetAndLengthShareTheirFields() {
    KnownHeads known = new KnownHeads();
    RequestHead first = headOf(known, post("/sparql", "one", "abc"));
    RequestHead second = headOf(known, post("/sparql?x=1", "one", "a longer body"));
    assertSame(first.fields(), second.fields());
    assertEquals("/sparql?x=1", second.target());
    assertEquals(13, second.declaredBytes());
    assertEquals("t=11", second.start());
    assertNotSame(first.fields(), headOf(known, post("/sparql", "two", "abc")).fields());
  }

  @Test
  void aBodyThatLooksLikeAKnownRequestStaysABody() {
    KnownHeads known = new KnownHeads();
    String inner = post("/update", "one", "abc");
    String outer = post("/sparql", "one", inner);
    headOf(known, inner);
    String head = outer.substring(0, outer.length() - inner.length());
    assertEquals(
        told(decode(new KnownHeads(), List.of(outer))), told(decode(known, List.of(head, inner))));
  }

  /** Netty alone decodes requests that come in one read to a loop that knows nothing. */
  @Test
  void knownHeadsChangeNothingHoweverRequestsAreDamagedAndCut() {
    Random random = new Random(Long.getLong("seed", 1));
    KnownHeads known = new KnownHeads();
    for (int round = 0; round < 20_000; round++) {
      List<String> reads = new ArrayList<>();
      for (int left = 3; left > 0; left--) {
        StringBuilder request =
            new StringBuilder(
                random.nextInt(4) == 0
                    ? "GET /a?%d HTTP/1.1\r\nHost: a\r\n\r\n".formatted(random.nextInt(20))
                    : post("/" + random.nextInt(20), "t", "x".repeat(random.nextInt(12))));
        if (random.nextInt(3) == 0) {
          int at = random.nextInt(request.length());
          request.replace(at, at + random.nextInt(2), DAMAGE.get(random.nextInt(DAMAGE.size())));
        }
        int cut = random.nextInt(5) == 0 ? random.nextInt(request.length()) : 0;
        reads.add(request.substring(0, cut));
        reads.add(request.substring(cut));
      }
      reads.removeIf(String::isEmpty);
      List<String> alone = new ArrayList<>(reads);
      // An empty line before it keeps the first request from being learned.
      alone.set(0, "\r\n" + reads.getFirst());
      assertEquals(
          told(decode(new KnownHeads(), List.of(String.join("", alone)))),
          told(decode(known, reads)),
          reads::toString);
    }
  }
}
