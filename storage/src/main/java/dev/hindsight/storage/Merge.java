package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.storage.Tables.Ints;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Neighbouring segments of a stack as one. Dictionaries are sorted, so merging them keeps each
 * segment's rows in order, and the rows merge as streams. Memory goes with terms, not with rows.
 * Overridden rows, deletions and clears that hide nothing, and unused terms are left out.
 */
final class Merge implements SegmentWriter.Content {
  private static final int STEPS_PER_CHECK = 1 << 14;

  /** The stack that the inputs lie in. Rows and graphs are given in one input's own ordinals. */
  interface Surroundings {
    /** For inputs that neither delete nor clear. */
    Surroundings NONE = new Surroundings() {};

    /** Whether a later input clears the graph. */
    default boolean isCleared(int input, int graph) {
      return false;
    }

    /** Whether the layers below all inputs hold the row's quad. */
    default boolean holdsBelow(int input, Layer.Rows row) {
      return false;
    }

    default boolean mayHaveRowsBelow(int input, int graph) {
      return false;
    }
  }

  private interface Visitor {
    void visit(Source source) throws IOException;
  }

  /** One input, and the row that it is on. */
  private final class Source {
    final Segment segment;
    final int level;
    final Ints merged;
    final SegmentRows rows;

    final BitSet clearedGraphs = new BitSet();

    /** The ordinals of the wanted predicates, ascending. */
    final int[] predicates;

    /** The terms that their rows use; null if all predicates are wanted. */
    final @Nullable BitSet terms;

    int nextPredicate;
    long predicateAndKey;
    long valueAndGraph;

    Source(int level, Segment segment, Predicate<Term> wanted, Tables tables) {
      this.level = level;
      this.segment = segment;
      merged = tables.ints(segment.termCount() + 1);
      rows = segment.rows();
      for (int graph : segment.graphOrdinals) {
        clearedGraphs.set(graph, around.isCleared(level, graph));
      }
      Slice term = new Slice();
      predicates =
          Arrays.stream(segment.forward.parts)
              .mapToInt(Adjacency.Part::predicate)
              .filter(
                  predicate -> {
                    segment.read(predicate, term);
                    return wanted.test(term.toTerm());
                  })
              .toArray();
      terms = predicates.length == segment.forward.parts.length ? null : termsOfRows();
    }

    /** Reading a term costs several times as much as reading a row, so it pays to read few. */
    private BitSet termsOfRows() {
      BitSet used = new BitSet(segment.termCount() + 1);
      Arrays.stream(segment.graphOrdinals).forEach(used::set);
      for (int predicate : predicates) {
        used.set(predicate);
        for (Adjacency index : List.of(segment.forward, segment.backward)) {
          Adjacency.Part part = index.parts[index.findPart(predicate)];
          for (int key = part.firstKey(); key < part.endKey(); key++, step()) {
            used.set(index.keys.get(key));
          }
        }
      }
      return used;
    }

    boolean nextRow(boolean backward) {
      while (advance(backward)) {
        if (!clearedGraphs.get(rows.graph)
            && (droppedSubjects.isEmpty() || !droppedSubjects.get(merged.get(rows.subject)))) {
          predicateAndKey = pair(rows.predicate, backward ? rows.object : rows.subject);
          valueAndGraph = pair(backward ? rows.subject : rows.object, rows.graph);
          return true;
        }
      }
      return false;
    }

    private boolean advance(boolean backward) {
      while (!rows.advance()) {
        if (nextPredicate == predicates.length) {
          return false;
        }
        rows.seek(backward, predicates[nextPredicate++], 0, 0);
      }
      return true;
    }

    private long pair(int first, int second) {
      return (long) merged.get(first) << Integer.SIZE | merged.get(second);
    }
  }

  private final Surroundings around;
  private final Runnable checkCancelled;
  private final List<Source> sources;
  private final BitSet droppedSubjects = new BitSet();
  private final BitSet usedTerms = new BitSet();
  private final SegmentGraphs graphs;

  /** Final ordinals, by ordinal in the union of the dictionaries. */
  private final Ints ordinals;

  /** The graphs that are kept, by ordinal in the union. */
  private final int[] unionGraphs;

  private int unionSize;
  private int steps;
  private boolean hasDeletions;

  /**
   * @param inputs oldest first
   * @param wanted only a merge of all layers may leave rows out
   */
  Merge(List<Segment> inputs, Surroundings around, Extract wanted, Tables tables)
      throws IOException {
    this.around = around;
    checkCancelled = wanted.checkCancelled();
    sources =
        IntStream.range(0, inputs.size())
            .mapToObj(level -> new Source(level, inputs.get(level), wanted.predicates(), tables))
            .toList();
    unite(wanted.subjects());
    int[] allGraphs =
        sources.stream()
            .flatMapToInt(it -> Arrays.stream(it.segment.graphOrdinals).map(it.merged::get))
            .sorted()
            .distinct()
            .toArray();
    int[] graphRows = markUsedTerms(allGraphs);
    BitSet cleared = neededClears();
    usedTerms.or(cleared);
    ordinals = tables.ints(unionSize + 1);
    int count = 0;
    for (int term = usedTerms.nextSetBit(0); term >= 0; term = usedTerms.nextSetBit(term + 1)) {
      ordinals.set(term, ++count);
    }
    int kept = 0;
    BitSet clearedNumbers = new BitSet();
    for (int i = 0; i < allGraphs.length; i++) {
      int graph = allGraphs[i];
      if (graphRows[i] > 0 || cleared.get(graph)) {
        clearedNumbers.set(kept, cleared.get(graph));
        graphRows[kept] = graphRows[i];
        allGraphs[kept++] = graph;
      }
    }
    unionGraphs = Arrays.copyOf(allGraphs, kept);
    graphs =
        new SegmentGraphs(
            Arrays.stream(unionGraphs).map(ordinals::get).toArray(),
            Arrays.copyOf(graphRows, kept),
            clearedNumbers);
  }

  private void unite(LongPredicate subjects) {
    for (TermUnion union = union(); union.advance(); step()) {
      if (union.isNew) {
        unionSize++;
        if (!subjects.test(union.term.hash())) {
          droppedSubjects.set(unionSize);
        }
      }
      sources.get(union.segment).merged.set(union.ordinal, unionSize);
    }
  }

  private TermUnion union() {
    return new TermUnion(
        sources.stream().map(source -> source.segment).toList(), place -> sources.get(place).terms);
  }

  private void step() {
    if (steps++ % STEPS_PER_CHECK == 0) {
      checkCancelled.run();
    }
  }

  /** Also counts the rows of each graph. */
  private int[] markUsedTerms(int[] allGraphs) throws IOException {
    int[] graphRows = new int[allGraphs.length];
    forEachRow(
        false,
        source -> {
          usedTerms.set((int) (source.predicateAndKey >>> Integer.SIZE));
          usedTerms.set((int) source.predicateAndKey);
          usedTerms.set((int) (source.valueAndGraph >>> Integer.SIZE));
          usedTerms.set((int) source.valueAndGraph);
          graphRows[Arrays.binarySearch(allGraphs, (int) source.valueAndGraph)]++;
          hasDeletions |= source.rows.deleted;
        });
    return graphRows;
  }

  private BitSet neededClears() {
    BitSet cleared = new BitSet();
    for (Source source : sources) {
      SegmentGraphs own = source.segment.graphs;
      own.cleared.stream()
          .map(number -> own.ordinals[number])
          .filter(graph -> around.mayHaveRowsBelow(source.level, graph))
          .forEach(graph -> cleared.set(source.merged.get(graph)));
    }
    return cleared;
  }

  @Override
  public SegmentWriter.Outline outline() {
    return new SegmentWriter.Outline(usedTerms.cardinality(), graphs, hasDeletions);
  }

  @Override
  public void writeTerms(Dictionary.Writer terms) throws IOException {
    for (TermUnion union = union(); union.advance(); step()) {
      if (union.isNew && usedTerms.get(sources.get(union.segment).merged.get(union.ordinal))) {
        terms.add(union.term, union.term.hash());
      }
    }
  }

  @Override
  public void writeRows(boolean backward, Adjacency.Writer rows) throws IOException {
    forEachRow(
        backward,
        source ->
            rows.add(
                ordinal(source.predicateAndKey >>> Integer.SIZE),
                ordinal(source.predicateAndKey),
                ordinal(source.valueAndGraph >>> Integer.SIZE),
                Arrays.binarySearch(unionGraphs, (int) source.valueAndGraph) << 1
                    | (source.rows.deleted ? 1 : 0)));
  }

  /** Spares a cache miss for each row when no term was left out. */
  private int ordinal(long unionOrdinal) {
    return ordinals.get(unionSize) == unionSize
        ? (int) unionOrdinal
        : ordinals.get((int) unionOrdinal);
  }

  /** Visits the rows that survive, in order. */
  private void forEachRow(boolean backward, Visitor visitor) throws IOException {
    sources.forEach(source -> source.nextPredicate = 0);
    Interleaving<Source> rows =
        new Interleaving<>(sources, Merge::newestFirst, source -> source.nextRow(backward));
    long predicateAndKey = 0;
    long valueAndGraph = 0;
    for (Source source = rows.next(); source != null; source = rows.next()) {
      step();
      if (source.predicateAndKey != predicateAndKey || source.valueAndGraph != valueAndGraph) {
        predicateAndKey = source.predicateAndKey;
        valueAndGraph = source.valueAndGraph;
        if (!source.rows.deleted || around.holdsBelow(source.level, source.rows)) {
          visitor.visit(source);
        }
      }
    }
  }

  private static int newestFirst(Source left, Source right) {
    if (left.predicateAndKey != right.predicateAndKey) {
      return Long.compare(left.predicateAndKey, right.predicateAndKey);
    }
    return left.valueAndGraph != right.valueAndGraph
        ? Long.compare(left.valueAndGraph, right.valueAndGraph)
        : Integer.compare(right.level, left.level);
  }
}
