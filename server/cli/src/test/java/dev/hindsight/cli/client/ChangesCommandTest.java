package dev.hindsight.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import dev.hindsight.cli.Main;
import dev.hindsight.rdf.EndMark;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Through a proxy that makes a cut answer look whole. */
class ChangesCommandTest {
  private static String write(int version, int quads) {
    return "H version "
        + version
        + " .\nTX .\n"
        + "A <urn:s> <urn:p> <urn:o> <urn:g> .\n".repeat(quads)
        + "TC .\n";
  }

  private static String cut(String text) {
    return text.substring(0, text.length() - 20);
  }

  /** Runs it against answers by {@code since}, and gives its status and then its output. */
  private static String run(Map<Integer, String> answers, String... options) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/changes",
        exchange -> {
          String since = exchange.getRequestURI().getQuery().replaceAll("since=(\\d+).*", "$1");
          String answer = answers.get(Integer.valueOf(since));
          byte[] body = (answer == null ? "{\"code\": \"VERSION_GONE\"}" : answer).getBytes(UTF_8);
          exchange.getResponseHeaders().add("Hindsight-Version", "9");
          exchange.sendResponseHeaders(answer == null ? 503 : 200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    PrintStream usual = System.out;
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      System.setOut(new PrintStream(out, true, UTF_8));
      String url = "--url=http://127.0.0.1:" + server.getAddress().getPort();
      int status =
          Main.run(
              Stream.concat(Stream.of("changes", "--since=0", url), Stream.of(options))
                  .toArray(String[]::new));
      return status + out.toString(UTF_8);
    } finally {
      System.setOut(usual);
      server.stop(0);
    }
  }

  @Test
  void anAnswerWithoutItsEndMarkFailsAfterItsWholeWrites() throws IOException {
    assertEquals("0" + write(1, 2), run(Map.of(0, write(1, 2) + EndMark.ofChanges(9))));
    assertEquals("1" + write(1, 2), run(Map.of(0, write(1, 2))));
    assertEquals("1" + write(1, 2), run(Map.of(0, write(1, 2) + cut(write(2, 2)))));
  }

  @Test
  void aFollowerAbortsALongWriteThatIsCutAndStopsAtAGap() throws IOException {
    String large = write(2, 40_000);
    String[] parts =
        run(Map.of(0, write(1, 2) + cut(large), 1, large + EndMark.ofChanges(9)), "--follow")
            .split("(?<=\n)TA \\.\n", -1);
    assertTrue(("1" + write(1, 2) + large).startsWith(parts[0]));
    assertEquals(List.of(large), List.of(parts).subList(1, parts.length));
  }
}
