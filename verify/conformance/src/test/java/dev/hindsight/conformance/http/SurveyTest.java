package dev.hindsight.conformance.http;

import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.bench.driver.Endpoint;
import dev.hindsight.bench.survey.Survey;
import dev.hindsight.bench.survey.SurveyTarget;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class SurveyTest extends OnSmallCluster {
  @Test
  void everyTaskOfTheSurveyGetsItsExpectedAnswer() throws IOException {
    StringWriter table = new StringWriter();
    new Survey(
            new SurveyTarget.Gateway(
                new Endpoint(URI.create(client.url()), null, null), List.of("a", "b")),
            null,
            Duration.ZERO)
        .run(List.of(100, 12_000), Pattern.compile(""), new PrintWriter(table));

    assertTrue(
        table.toString().lines().skip(2).allMatch(line -> line.endsWith("(1) |")), table::toString);
    assertTrue(table.toString().contains("| Load N triples, jsonld |"), table::toString);
  }
}
