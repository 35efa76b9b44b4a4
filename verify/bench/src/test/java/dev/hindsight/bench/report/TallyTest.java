package dev.hindsight.bench.report;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.bench.report.Tally.Served;
import java.io.IOException;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TallyTest {
  @Test
  void unansweredRequestsFillThePercentilesFromTheTop() {
    Tally tally = new Tally();
    IntStream.rangeClosed(1, 99).forEach(tally::answered);
    tally.count(Tally.Count.FAILED, 1);

    assertEquals(0.050, tally.millis(50));
    assertEquals(0.099, tally.millis(99));
    assertEquals(Double.POSITIVE_INFINITY, tally.millis(99.9));
  }

  @Test
  void theSharesOfWhatServedSurviveAMergeOfReports() throws IOException {
    Tally tally = new Tally();
    IntStream.rangeClosed(1, 4).forEach(tally::answered);
    Stream.of("copy", "copy", "stores", "elsewhere", null)
        .map(Served::of)
        .filter(Objects::nonNull)
        .forEach(tally::servedBy);
    ObjectMapper json = new ObjectMapper();

    Tally merged = json.readValue(json.writeValueAsString(tally), Tally.class).add(tally);

    assertEquals("50.0% copy, 25.0% stores", Summary.served(merged));
    assertEquals(4, merged.served(Served.COPY));
  }
}
