package dev.hindsight.writer;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Degrees;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Tells the catalog how the quads of an ordinary write spread over their terms, as a bulk load
 * does. It does so only for a predicate that grows enough to have plans costed again in any case.
 */
final class InsertedDegrees {
  /** A term with fewer triples is never in a class of its own, so it is not worth listing. */
  private static final long LEAST_HEAVY_DEGREE = 8;

  private InsertedDegrees() {}

  /** For the quads that a write inserts into one store, and deletes from it. */
  static void note(
      CommitRecordBuilder record,
      Catalog catalog,
      int store,
      List<Quad> inserts,
      List<Quad> deletes) {
    Map<Term, Long> deleted = deletes.stream().collect(groupingBy(Quad::predicate, counting()));
    // A write must not be refused for the room that estimates take.
    boolean hasRoom = catalog.contentBytes() < Catalog.MAX_CONTENT_BYTES / 2;
    inserts.stream()
        .collect(groupingBy(Quad::predicate))
        .forEach(
            (predicate, quads) -> {
              long growth = quads.size() - deleted.getOrDefault(predicate, 0L);
              if (catalog.counts(store, predicate).isMovedBy(growth)) {
                record.measured(
                    store,
                    predicate,
                    new Counts(
                        quads.size(),
                        degrees(quads, Quad::subject, hasRoom),
                        degrees(quads, Quad::object, hasRoom)));
              }
            });
  }

  private static Degrees degrees(List<Quad> quads, Function<Quad, Term> end, boolean withTerms) {
    Map<Long, Long> byHash = new HashMap<>();
    quads.forEach(quad -> byHash.merge(end.apply(quad).hash(), 1L, Long::sum));
    long distinct = byHash.size();
    double squares = byHash.values().stream().mapToDouble(degree -> (double) degree * degree).sum();
    byHash.values().removeIf(degree -> !withTerms || degree < LEAST_HEAVY_DEGREE);
    return new Degrees(distinct, squares, byHash);
  }
}
