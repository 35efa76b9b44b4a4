package dev.hindsight.rdf;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermTable;
import java.util.Arrays;
import java.util.Map;

/**
 * Counts each predicate's triples among quads, once however many graphs have them. Triples are told
 * apart by a hash, since the counts are estimates for the planner. For one thread.
 */
final class TripleCensus {
  private static final int PREDICATE_BITS = 24;

  private final TermTable predicates = new TermTable();
  private long[] counts = new long[16];

  /** Counts the first rows of a table. No other table may have their triples. */
  void add(TermTable table, int rows) {
    long[] keys = new long[rows];
    Slice row = new Slice();
    Slice term = new Slice();
    for (int id = 1; id <= rows; id++) {
      table.read(id, row);
      Decoder in = new Decoder(row.array(), row.offset(), row.length());
      in.slice(in.slice(term));
      int predicate = predicates.intern(term.array(), term.offset(), term.length());
      long triple = Term.hash(row.array(), row.offset(), QuadRows.tripleBytes(row));
      keys[id - 1] = triple << PREDICATE_BITS | predicate;
    }
    if (predicates.size() >= counts.length) {
      counts = Arrays.copyOf(counts, 2 * predicates.size());
    }
    Arrays.sort(keys);
    for (int at = 0; at < rows; at++) {
      if (at == 0 || keys[at] != keys[at - 1]) {
        counts[(int) keys[at] & ((1 << PREDICATE_BITS) - 1)]++;
      }
    }
  }

  void addTo(Map<Term, Long> totals) {
    for (int id = 1; id <= predicates.size(); id++) {
      totals.merge(predicates.term(id), counts[id], Long::sum);
    }
  }
}
