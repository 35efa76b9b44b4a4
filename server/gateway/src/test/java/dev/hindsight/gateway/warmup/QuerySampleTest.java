package dev.hindsight.gateway.warmup;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import dev.hindsight.sparql.QueryText;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class QuerySampleTest {
  private static final Instant NOW = Instant.ofEpochSecond(1_800_000_000);

  private final QuerySample sample = new QuerySample();

  private static SampledQuery asking(Object text) {
    return SampledQuery.invented("ASK {} #" + text, true);
  }

  @Test
  void keepsAllOfAQueryAndSendsItAsOne() {
    SampledQuery query =
        new SampledQuery(
            new QueryText("ASK { ?é ?p 'x&update=y' }", "urn:base/", Map.of("p", Term.iri("a:b"))),
            new Dataset(List.of(Term.iri("urn:g")), List.of()),
            "text/csv",
            false,
            5,
            true);
    sample.add(query, 5, NOW);
    Encoder out = new Encoder();
    sample.encode(out);
    QuerySample read = new QuerySample();
    read.addAll(new Decoder(out.toBytes()));

    assertEquals(List.of(query), read.queries());
    assertEquals(
        "query=ASK+%7B+%3F%C3%A9+%3Fp+%27x%26update%3Dy%27+%7D&base=urn%3Abase%2F"
            + "&%24p=%3Ca%3Ab%3E&default-graph-uri=urn%3Ag&cache=off",
        query.form(""));
  }

  @Test
  void isBoundedInCountAndBytes() {
    sample.add(asking("x".repeat(QuerySample.MOST_QUERY_BYTES)), 1, NOW);
    assertEquals(List.of(), sample.queries());
    for (int i = 0; i < 3 * QuerySample.MOST_QUERIES; i++) {
      sample.add(asking(i), 1, NOW);
    }
    assertEquals(QuerySample.MOST_QUERIES, sample.queries().size());
    for (int i = 0; i < 2000; i++) {
      sample.add(asking("x".repeat(8000)), 1, NOW);
    }
    assertTrue(sample.queries().stream().mapToLong(it -> it.text().length()).sum() <= 4 << 20);
  }

  @Test
  void dropsOldQueriesAndThoseThatCouldReadAnotherStore() {
    sample.add(asking("old"), 0b01, NOW.minus(QuerySample.KEPT).minusSeconds(1));
    sample.add(asking("both"), 0b11, NOW);
    sample.add(asking("first"), 0b01, NOW);
    assertTrue(sample.keepOnly(0b101, NOW));
    assertEquals(List.of(asking("first")), sample.queries());
    assertFalse(sample.keepOnly(0b101, NOW));
  }
}
