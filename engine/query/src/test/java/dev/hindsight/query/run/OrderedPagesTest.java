package dev.hindsight.query.run;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.query.Endpoints;
import dev.hindsight.query.Query;
import dev.hindsight.query.TestFederation;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.sparql.Queries;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OrderedPagesTest {
  /** Enough that a sort under a LIMIT cuts its rows as it goes. */
  private static final int ROWS = 40_000;

  private static final int PAGE = 300;

  private static List<Quad> tags(int store, int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(i -> TestFederation.quad(store, "d" + i * 7919 % ROWS, "tag", "t" + i % 3))
        .toList();
  }

  @Test
  void tiesFallInTheOrderOfTheirTermsFromStoresCopyAndDisk(@TempDir Path folder) {
    try (TestFederation federation = new TestFederation(folder, 1, 2)) {
      federation.insert(0, tags(0, 100, 25_000));
      federation.insert(1, tags(1, 24_000, ROWS));
      federation.flush();
      // The ids of these are not in the order of their terms.
      federation.insert(0, tags(0, 0, 100));
      List<List<Term>> expected =
          tags(0, 0, ROWS).stream()
              .sorted(Comparator.comparing(Quad::object).reversed().thenComparing(Quad::subject))
              .map(quad -> List.of(quad.subject()))
              .toList();
      QueryEngine roomy = new QueryEngine(federation, Endpoints.NONE);
      QueryEngine spilling =
          new QueryEngine(
              federation,
              Endpoints.NONE,
              new QueryEngine.Limits(8192, 8192, 1L << 30, 1L << 30, Long.MAX_VALUE, 1 << 16),
              folder);

      for (int page = 0; page < 8; page++) {
        int offset = page * PAGE + (page < 4 ? 0 : 12_000);
        Query query =
            federation.query(
                Queries.parse(
                    "SELECT ?d { ?d <urn:x:tag> ?t } ORDER BY DESC(?t) LIMIT "
                        + PAGE
                        + " OFFSET "
                        + offset,
                    null));
        assertEquals(
            expected.subList(offset, offset + PAGE),
            federation.select(
                page % 4 < 2 ? roomy : spilling,
                page % 2 == 0 ? query : query.on(federation.copy(Coverage.ALL)),
                new ArrayList<>()));
      }
    }
  }
}
