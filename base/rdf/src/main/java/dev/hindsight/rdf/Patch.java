package dev.hindsight.rdf;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one or more RDF Patch documents, reduced to their effect: of the committed rows that
 * name a quad, the last decides. So the result can be applied in any order. For one thread at a
 * time.
 */
public final class Patch implements AutoCloseable {
  /** What an entry of one of its maps takes, at most, beyond its terms. */
  private static final int ENTRY_BYTES = 200;

  private final LastRows rows;
  private final Slice usualGraph;

  private final Encoder encoded = new Encoder();
  private final Slice row = new Slice();

  /** By the number of an aborted transaction's first row, that of the row after its last. */
  private final NavigableMap<Long, Long> aborted = new TreeMap<>();

  private final MemoryAccount.Holding memory = MemoryAccount.PROCESS.open();

  /** By triple, the number of the last row that deletes it from every graph. */
  private final Map<List<Term>, Long> everywhere = new HashMap<>();

  /** The same for the rows of the open transaction. */
  private final Map<List<Term>, Long> uncommitted = new HashMap<>();

  private final long mostGraphlessBytes;
  private long graphlessBytes;
  private long count;

  /** The number of the open transaction's first row, or -1. */
  private long begun = -1;

  /**
   * @param usualGraph that of rows which name none
   * @param mostGraphlessBytes if above 0, a deletion that names no graph is instead of every graph.
   *     Those are held in memory, and their terms may take so much
   */
  public Patch(Path scratch, Term usualGraph, long mostGraphlessBytes) {
    rows = new LastRows(scratch);
    this.usualGraph = new Slice().set(usualGraph);
    this.mostGraphlessBytes = mostGraphlessBytes;
  }

  boolean isInTransaction() {
    return begun >= 0;
  }

  void begin() {
    begun = count;
  }

  void end(boolean committed) {
    if (committed) {
      everywhere.putAll(uncommitted);
    } else if (count > begun) {
      memory.add(ENTRY_BYTES);
      aborted.put(begun, count);
    }
    uncommitted.clear();
    begun = -1;
  }

  void add(boolean deleting, Slice subject, Slice predicate, Slice object, @Nullable Slice graph) {
    long number = count++;
    if (graph == null && deleting && mostGraphlessBytes > 0) {
      long bytes = (long) subject.length() + predicate.length() + object.length();
      graphlessBytes += bytes;
      if (graphlessBytes > mostGraphlessBytes) {
        throw new HindsightException(
            ErrorCode.LIMIT_EXCEEDED,
            "the patch's D rows with no graph are over %d MiB, the most that are looked for in every graph; name their graph, or give a store or a graph"
                .formatted(mostGraphlessBytes >> 20));
      }
      memory.add(bytes + ENTRY_BYTES);
      (isInTransaction() ? uncommitted : everywhere)
          .put(triple(subject, predicate, object), number);
      return;
    }
    encoded.clear();
    encoded.slice(subject).slice(predicate).slice(object).slice(graph == null ? usualGraph : graph);
    row.set(encoded.array(), 0, encoded.size());
    rows.add(row, number << 1 | (deleting ? 1 : 0));
  }

  private static List<Term> triple(Slice subject, Slice predicate, Slice object) {
    return List.of(subject.toTerm(), predicate.toTerm(), object.toTerm());
  }

  /** The triples to delete from every graph, before any quad is added. */
  public Set<List<Term>> deletedEverywhere() {
    return everywhere.keySet();
  }

  /**
   * Hands each quad to one of two sinks, once. Additions come first, since they may make graphs.
   */
  public void drainTo(QuadSink deletions, QuadSink additions) {
    drain(false, additions);
    drain(true, deletions);
  }

  private void drain(boolean deletions, QuadSink sink) {
    Slice[] terms = {new Slice(), new Slice(), new Slice(), new Slice()};
    rows.drain(
        rank -> !isAborted(rank >> 1),
        (quad, rank) -> {
          Decoder in = new Decoder(quad.array(), quad.offset(), quad.length());
          for (Slice term : terms) {
            in.slice(term);
          }
          boolean deleted =
              (rank & 1) != 0
                  || (!everywhere.isEmpty()
                      && everywhere.getOrDefault(triple(terms[0], terms[1], terms[2]), -1L)
                          > rank >> 1);
          if (deleted == deletions) {
            sink.accept(terms[0], terms[1], terms[2], terms[3]);
          }
        });
  }

  private boolean isAborted(long number) {
    Map.Entry<Long, Long> range = aborted.isEmpty() ? null : aborted.floorEntry(number);
    return range != null && number < range.getValue();
  }

  @Override
  public void close() {
    rows.close();
    memory.close();
  }
}
