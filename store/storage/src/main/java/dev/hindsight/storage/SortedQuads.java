package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A {@link QuadBuffer} in segment order, without repeats. */
final class SortedQuads implements SegmentWriter.Content {
  private static final int VALUE_SHIFT = QuadBuffer.TAG_BITS;
  private static final int KEY_SHIFT = VALUE_SHIFT + TermSorter.ID_BITS;
  private static final int TAG_MASK = (1 << QuadBuffer.TAG_BITS) - 1;

  /** The rows of one predicate. */
  private record Run(int predicate, int from, int to) {}

  private final TermTable terms;
  private final boolean hasDeletions;
  private final int[] idsByOrdinal;
  private final int[] ordinals;

  /** By ordinal, the order in which they are read. */
  private final long[] hashes;

  private final SegmentGraphs graphs;
  private final List<Run> runs = new ArrayList<>();
  private final long[] rows;
  private boolean sortedBackward;

  SortedQuads(QuadBuffer buffer) {
    terms = buffer.terms;
    hasDeletions = buffer.hasDeletions;
    idsByOrdinal = TermSorter.of(terms);
    ordinals = new int[idsByOrdinal.length];
    hashes = new long[ordinals.length];
    for (int ordinal = 1; ordinal < ordinals.length; ordinal++) {
      ordinals[idsByOrdinal[ordinal]] = ordinal;
      hashes[ordinal] = terms.hash(idsByOrdinal[ordinal]);
    }
    int[] graphOrdinals = buffer.graphs.stream().map(id -> ordinals[id]).sorted().toArray();
    rows = new long[buffer.size];
    int[] ends = groupByPredicate(buffer, graphOrdinals);
    int[] graphRows = new int[graphOrdinals.length];
    for (int predicate = 1; predicate < ordinals.length; predicate++) {
      if (ends[predicate] > ends[predicate - 1]) {
        runs.add(sortDistinct(predicate, ends[predicate - 1], ends[predicate], graphRows));
      }
    }
    graphs = new SegmentGraphs(graphOrdinals, graphRows, new BitSet());
    buffer.cleared.stream().forEach(id -> graphs.cleared.set(graphs.numberOf(ordinals[id])));
  }

  /** A counting sort. Returns where each predicate's rows end. */
  private int[] groupByPredicate(QuadBuffer buffer, int[] graphOrdinals) {
    int[] next = new int[ordinals.length + 1];
    int[] source = buffer.rows;
    for (int at = 0; at < 4 * buffer.size; at += 4) {
      next[ordinals[source[at + 1]] + 1]++;
    }
    for (int i = 1; i < next.length; i++) {
      next[i] += next[i - 1];
    }
    for (int at = 0; at < 4 * buffer.size; at += 4) {
      int graph = Arrays.binarySearch(graphOrdinals, ordinals[source[at + 3] >>> 1]);
      rows[next[ordinals[source[at + 1]]]++] =
          pack(ordinals[source[at]], ordinals[source[at + 2]], graph << 1 | (source[at + 3] & 1));
    }
    return next;
  }

  private Run sortDistinct(int predicate, int from, int to, int[] graphRows) {
    Arrays.sort(rows, from, to);
    int end = from;
    for (int i = from; i < to; i++) {
      if (end == from || rows[i] != rows[end - 1]) {
        rows[end++] = rows[i];
        graphRows[tag(rows[i]) >>> 1]++;
      }
    }
    return new Run(predicate, from, end);
  }

  private static long pack(int key, int value, int tag) {
    return (long) key << KEY_SHIFT | (long) value << VALUE_SHIFT | tag;
  }

  private static int key(long row) {
    return (int) (row >>> KEY_SHIFT);
  }

  private static int value(long row) {
    return (int) (row >>> VALUE_SHIFT) & TermSorter.ID_MASK;
  }

  private static int tag(long row) {
    return (int) row & TAG_MASK;
  }

  private void turn(boolean backward) {
    if (backward == sortedBackward) {
      return;
    }
    sortedBackward = backward;
    for (Run run : runs) {
      for (int i = run.from; i < run.to; i++) {
        rows[i] = pack(value(rows[i]), key(rows[i]), tag(rows[i]));
      }
      Arrays.sort(rows, run.from, run.to);
    }
  }

  @Override
  public SegmentWriter.Outline outline() {
    return new SegmentWriter.Outline(terms.size(), graphs, hasDeletions);
  }

  @Override
  public void writeTerms(Dictionary.Writer writer) throws IOException {
    Slice term = new Slice();
    for (int ordinal = 1; ordinal < idsByOrdinal.length; ordinal++) {
      terms.read(idsByOrdinal[ordinal], term);
      writer.add(term, hashes[ordinal]);
    }
  }

  @Override
  public void writeRows(boolean backward, Adjacency.Writer writer) throws IOException {
    turn(backward);
    for (Run run : runs) {
      for (int i = run.from; i < run.to; i++) {
        writer.add(run.predicate, key(rows[i]), value(rows[i]), tag(rows[i]));
      }
    }
  }

  /** Writes the segment, and gathers its statistics while the rows are in each order. */
  SegmentBuilder.Built build(Path directory) throws IOException {
    int[] namespaces = new int[idsByOrdinal.length];
    Slice term = new Slice();
    for (int id = 1; id < namespaces.length; id++) {
      terms.read(id, term);
      namespaces[ordinals[id]] = term.namespace();
    }
    List<DegreeList> subjects = runs.stream().map(run -> degrees(run, namespaces)).toList();
    Path file = SegmentWriter.write(directory, this);
    turn(true);
    Map<Term, LoadStatistics.PredicateStatistics> predicates = new HashMap<>();
    for (int i = 0; i < runs.size(); i++) {
      Run run = runs.get(i);
      predicates.put(
          term(run.predicate),
          new LoadStatistics.PredicateStatistics(
              triples(run.from, run.to), subjects.get(i), degrees(run, namespaces)));
    }
    return new SegmentBuilder.Built(
        List.of(file), new LoadStatistics(graphs.rowCount(), predicates));
  }

  private Term term(int ordinal) {
    return terms.term(idsByOrdinal[ordinal]);
  }

  private DegreeList degrees(Run run, int[] namespaces) {
    DegreeList.Collector degrees = new DegreeList.Collector();
    int start = run.from;
    for (int i = start + 1; i <= run.to; i++) {
      if (i == run.to || key(rows[i]) != key(rows[start])) {
        int key = key(rows[start]);
        degrees.add(hashes[key], namespaces[key], triples(start, i));
        start = i;
      }
    }
    return degrees.finish();
  }

  private int triples(int from, int to) {
    int triples = 1;
    for (int i = from + 1; i < to; i++) {
      triples += rows[i] >>> VALUE_SHIFT == rows[i - 1] >>> VALUE_SHIFT ? 0 : 1;
    }
    return triples;
  }
}
