package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Finds what a finished segment without deletions holds, so that it can be loaded as it is. */
public final class SegmentCensus {
  private final Segment segment;
  private final Dictionary.Reader terms;
  private final Slice term = new Slice();

  private SegmentCensus(Segment segment) {
    this.segment = segment;
    terms = segment.dictionary.reader();
  }

  /**
   * Checks the file, names its graphs, and counts what a {@link SegmentBuilder} would have.
   *
   * @param detailed how many of the largest predicates keep single terms
   */
  public static LoadStatistics of(Path file, int detailed, Consumer<Term> graphs)
      throws IOException {
    Segment segment = Segment.openLoaded(file, false);
    try {
      SegmentCensus census = new SegmentCensus(segment);
      Arrays.stream(segment.graphOrdinals)
          .filter(segment::mayHaveRowsIn)
          .forEach(graph -> graphs.accept(census.term(graph)));
      return census.statistics(detailed);
    } finally {
      segment.release();
    }
  }

  private Term term(int ordinal) {
    terms.read(ordinal, term);
    return term.toTerm();
  }

  private LoadStatistics statistics(int detailed) {
    Adjacency.Part[] largestFirst = segment.forward.parts.clone();
    Arrays.sort(largestFirst, Comparator.comparingInt(part -> part.firstRow() - part.endRow()));
    Map<Term, LoadStatistics.PredicateStatistics> predicates = new HashMap<>();
    for (Adjacency.Part part : largestFirst) {
      DegreeList.Collector subjects = new DegreeList.Collector();
      DegreeList.Collector objects = new DegreeList.Collector();
      long triples = count(segment.forward, part, subjects);
      Adjacency backward = segment.backward;
      count(backward, backward.parts[backward.findPart(part.predicate())], objects);
      var all =
          new LoadStatistics.PredicateStatistics(triples, subjects.finish(), objects.finish());
      predicates.put(term(part.predicate()), predicates.size() < detailed ? all : all.brief());
    }
    return new LoadStatistics(segment.rowCount, predicates);
  }

  /** Adds each key with its degree, and returns the triples. */
  private long count(Adjacency index, Adjacency.Part part, DegreeList.Collector degrees) {
    long triples = 0;
    int row = part.firstRow();
    for (int key = part.firstKey(); key < part.endKey(); key++) {
      int end = index.start(part, key + 1);
      int degree = segment.repeatsTriples ? distinctValues(index, row, end) : end - row;
      terms.read(index.keys.get(key), term);
      degrees.add(term.hash(), term.namespace(), degree);
      triples += degree;
      row = end;
    }
    return triples;
  }

  private static int distinctValues(Adjacency index, int first, int end) {
    int values = 0;
    for (int row = first; row < end; row = index.endOfValue(row, end, index.values.get(row))) {
      values++;
    }
    return values;
  }
}
