package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import dev.hindsight.storage.Tables.Ints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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

  /** Takes the rows that survive, a batch at a time. */
  private interface Visitor {
    void visit(int predicate, RowRun batch) throws IOException;
  }

  private final Surroundings around;
  private final Runnable checkCancelled;
  private final List<MergeInput> inputs;
  private final List<RowRun.Both> joints;
  private final BitSet droppedSubjects = new BitSet();
  private final SegmentGraphs graphs;

  /** By ordinal in the union of the dictionaries, the first input that has the term. */
  private final Ints origins;

  /** A bit for each term of the union that is kept. */
  private final long[] usedTerms;

  /** For each word of those, the number of kept terms before it. */
  private final int[] usedBefore;

  /** By a graph's place among those of all inputs, its number among those that are kept. */
  private final int[] graphNumbers;

  private int unionSize;
  private int termCount;
  private int steps;
  private boolean hasDeletions;

  /**
   * @param segments oldest first
   * @param wanted only a merge of all layers may leave rows out
   */
  Merge(List<Segment> segments, Surroundings around, Extract wanted, Tables tables)
      throws IOException {
    this.around = around;
    checkCancelled = wanted.checkCancelled();
    inputs =
        IntStream.range(0, segments.size())
            .mapToObj(
                level ->
                    new MergeInput(
                        segments.get(level), level, wanted, around, droppedSubjects, tables))
            .toList();
    joints = Stream.generate(RowRun.Both::new).limit(Math.max(0, inputs.size() - 1)).toList();
    origins =
        tables.ints(Math.toIntExact(1 + inputs.stream().mapToLong(MergeInput::termCount).sum()));
    unite(segments, wanted.subjects());
    int[] allGraphs =
        inputs.stream()
            .flatMapToInt(it -> Arrays.stream(it.segment.graphOrdinals).map(it.united::get))
            .sorted()
            .distinct()
            .toArray();
    inputs.forEach(input -> input.placeGraphs(allGraphs));
    usedTerms = new long[unionSize / Long.SIZE + 1];
    int[] graphRows =
        inputs.stream().allMatch(MergeInput::losesNothing)
            ? useAllTerms(allGraphs)
            : markUsedTerms(allGraphs.length);
    BitSet cleared = neededClears();
    int[] kept =
        IntStream.range(0, allGraphs.length)
            .filter(place -> graphRows[place] > 0 || cleared.get(allGraphs[place]))
            .toArray();
    Arrays.stream(kept).forEach(place -> use(allGraphs[place]));
    usedBefore = new int[usedTerms.length];
    for (int word = 0; word < usedTerms.length; word++) {
      usedBefore[word] = termCount;
      termCount += Long.bitCount(usedTerms[word]);
    }
    graphNumbers = new int[allGraphs.length];
    BitSet clearedNumbers = new BitSet();
    for (int number = 0; number < kept.length; number++) {
      graphNumbers[kept[number]] = number;
      clearedNumbers.set(number, cleared.get(allGraphs[kept[number]]));
    }
    graphs =
        new SegmentGraphs(
            Arrays.stream(kept).map(place -> ordinal(allGraphs[place])).toArray(),
            Arrays.stream(kept).map(place -> graphRows[place]).toArray(),
            clearedNumbers);
  }

  private void unite(List<Segment> segments, LongPredicate subjects) {
    TermUnion union = new TermUnion(segments, place -> inputs.get(place).terms);
    for (; union.advance(); step(1)) {
      if (union.isNew) {
        origins.set(++unionSize, union.segment);
        if (!subjects.test(union.term.hash())) {
          droppedSubjects.set(unionSize);
        }
      }
      inputs.get(union.segment).united.set(union.ordinal, unionSize);
    }
  }

  /** Passes on each term that is kept, with its id in a numbering that has the inputs. */
  void forEachTerm(TermNumbering numbering, LayerLink.Heir heir) {
    for (MergeInput input : inputs) {
      LayerLink link = numbering.linkOf(input.segment);
      for (int own = 1; own <= input.segment.termCount(); own++) {
        int term = input.united.get(own);
        if (term != 0 && (usedTerms[term >>> 6] & 1L << term) != 0) {
          heir.inherit(ordinal(term), link.id(own));
        }
      }
    }
  }

  private void step(int count) {
    steps -= count;
    if (steps < 0) {
      steps = STEPS_PER_CHECK;
      checkCancelled.run();
    }
  }

  private void use(int term) {
    usedTerms[term >>> 6] |= 1L << term;
  }

  /** Also gives the most rows that each graph can have. */
  private int[] useAllTerms(int[] allGraphs) {
    Arrays.fill(usedTerms, -1);
    usedTerms[usedTerms.length - 1] >>>= ~unionSize;
    usedTerms[0] &= ~1L;
    int[] graphRows = new int[allGraphs.length];
    for (MergeInput input : inputs) {
      SegmentGraphs own = input.segment.graphs;
      for (int number = 0; number < own.size(); number++) {
        int place = Arrays.binarySearch(allGraphs, input.united.get(own.ordinals[number]));
        graphRows[place] = Math.addExact(graphRows[place], own.rows[number]);
      }
    }
    return graphRows;
  }

  /** Also counts the rows of each graph. */
  private int[] markUsedTerms(int graphCount) throws IOException {
    int[] graphRows = new int[graphCount];
    forEachBatch(
        false,
        (predicate, batch) -> {
          for (int i = batch.at; i < batch.end; i++) {
            int tag = batch.tags[i];
            if ((tag & RowRun.SPENT) == 0) {
              use(predicate);
              use((int) (batch.pairs[i] >>> Integer.SIZE));
              use((int) batch.pairs[i]);
              graphRows[tag >>> RowRun.FLAG_BITS]++;
              hasDeletions |= (tag & RowRun.DELETED) != 0;
            }
          }
        });
    return graphRows;
  }

  private BitSet neededClears() {
    BitSet cleared = new BitSet();
    for (MergeInput input : inputs) {
      SegmentGraphs own = input.segment.graphs;
      own.cleared.stream()
          .map(number -> own.ordinals[number])
          .filter(graph -> around.mayHaveRowsBelow(input.level, graph))
          .forEach(graph -> cleared.set(input.united.get(graph)));
    }
    return cleared;
  }

  @Override
  public SegmentWriter.Outline outline() {
    return new SegmentWriter.Outline(termCount, graphs, hasDeletions);
  }

  @Override
  public void writeTerms(Dictionary.Writer terms) throws IOException {
    Slice term = new Slice();
    List<Dictionary.Reader> readers =
        inputs.stream().map(input -> input.segment.dictionary.reader()).toList();
    int[] ordinals = new int[inputs.size()];
    for (int united = 1; united <= unionSize; united++, step(1)) {
      if ((usedTerms[united >>> 6] >>> united & 1) != 0) {
        MergeInput input = inputs.get(origins.get(united));
        int ordinal = ordinals[input.level];
        while (input.united.get(ordinal) != united) {
          ordinal++;
        }
        ordinals[input.level] = ordinal;
        readers.get(input.level).read(ordinal, term);
        terms.add(term, term.hash());
      }
    }
  }

  @Override
  public void writeRows(boolean backward, Adjacency.Writer rows) throws IOException {
    int[] keys = new int[RowRun.BATCH];
    int[] values = new int[RowRun.BATCH];
    int[] tags = new int[RowRun.BATCH];
    if (!backward) {
      Arrays.fill(graphs.rows, 0);
    }
    forEachBatch(
        backward,
        (predicate, batch) -> {
          int count = 0;
          for (int i = batch.at; i < batch.end; i++) {
            int tag = batch.tags[i];
            keys[count] = ordinal((int) (batch.pairs[i] >>> Integer.SIZE));
            values[count] = ordinal((int) batch.pairs[i]);
            tags[count] = graphNumbers[tag >>> RowRun.FLAG_BITS] << 1 | (tag & RowRun.DELETED);
            count += (tag & RowRun.SPENT) == 0 ? 1 : 0;
          }
          int ordinal = ordinal(predicate);
          for (int i = 0; i < count; i++) {
            rows.add(ordinal, keys[i], values[i], tags[i]);
          }
          for (int i = 0; !backward && i < count; i++) {
            graphs.rows[tags[i] >>> 1]++;
          }
        });
  }

  /** A kept term's final ordinal, by its ordinal in the union. */
  private int ordinal(int united) {
    return termCount == unionSize
        ? united
        : usedBefore[united >>> 6] + Long.bitCount(usedTerms[united >>> 6] << ~united);
  }

  private void forEachBatch(boolean backward, Visitor visitor) throws IOException {
    inputs.forEach(input -> input.rewind(backward));
    List<MergeInput> having = new ArrayList<>();
    while (true) {
      int predicate = Integer.MAX_VALUE;
      having.clear();
      for (MergeInput input : inputs) {
        int next = input.nextPredicate();
        if (next < predicate) {
          predicate = next;
          having.clear();
        }
        if (next == predicate) {
          having.add(input);
        }
      }
      if (predicate == Integer.MAX_VALUE) {
        return;
      }
      having.forEach(MergeInput::enterPredicate);
      for (RowRun run = joined(having, 0, having.size()); run.hasRow(); run.at = run.end) {
        step(run.end);
        visitor.visit(predicate, run);
      }
    }
  }

  /** The tree is balanced by rows, so that those of a large input pass through few joints. */
  private RowRun joined(List<MergeInput> runs, int from, int to) {
    if (to - from == 1) {
      return runs.get(from);
    }
    long rest = 0;
    for (int i = from; i < to; i++) {
      rest += runs.get(i).rowsLeft();
    }
    int middle = from;
    do {
      rest -= 2L * runs.get(middle++).rowsLeft();
    } while (middle < to - 1 && rest > runs.get(middle).rowsLeft());
    return joints.get(middle - 1).of(joined(runs, from, middle), joined(runs, middle, to));
  }
}
