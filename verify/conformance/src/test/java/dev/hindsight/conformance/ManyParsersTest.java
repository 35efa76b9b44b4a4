package dev.hindsight.conformance;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** On a large machine a load has eight parsers, whose memory must not add up unseen. */
class ManyParsersTest {
  @Test
  void loadsThatGiveEachParserALongLiteralDoNotKillTheGateway() throws Exception {
    String bases = "ACGT".repeat(2_500_000);
    // While one parser passes over these, another takes the next statement.
    String comments = "#\n".repeat(12 << 20);
    byte[] file =
        SmallHeaps.joined(
                8, i -> "<urn:g%d> <urn:bases> \"%s\" .\n%s".formatted(i, bases, comments))
            .getBytes(US_ASCII);
    try (SmallHeaps heaps = new SmallHeaps("-Xmx320m -XX:ActiveProcessorCount=16", 500)) {
      IntFunction<Endpoint.Reply> load = _ -> heaps.endpoint.send("POST", "/load?format=nt", file);

      heaps.together(2, load);

      heaps.patiently(load);
      heaps.assertRows(8, heaps.select("SELECT ?g { ?g <urn:bases> ?o }"));
    }
  }
}
