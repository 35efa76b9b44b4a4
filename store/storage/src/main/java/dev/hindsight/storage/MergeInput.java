package dev.hindsight.storage;

import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.storage.Tables.Ints;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One input of a {@link Merge}: the terms that are wanted of it, and its rows as a run. */
final class MergeInput extends RowRun {
  private static final int CLEARED = -1;

  final Segment segment;
  final int level;

  /** By its own ordinals, those in the union of the inputs' dictionaries. */
  final Ints united;

  /** The ordinals of the wanted predicates, ascending. */
  final int[] predicates;

  /** The terms that their rows use; null if all predicates are wanted. */
  final @Nullable BitSet terms;

  private final Merge.Surroundings around;
  private final BitSet droppedSubjects;

  /** By the number of each of its graphs, the tag of an inserted row, or {@link #CLEARED}. */
  private final int[] graphTags;

  /**
   * Of the deletions that the first pass found to hide a row. Looking is slow, so few are again.
   */
  private final BitSet hidingSubjects = new BitSet();

  /** Of the others. Only a subject with both kinds needs another look. */
  private final BitSet spentSubjects = new BitSet();

  private final SegmentRows deletion;
  private final int[] keys = new int[BATCH];
  private final int[] keyEnds = new int[BATCH];
  private final int[] values = new int[BATCH];
  private final int[] unitedKeys = new int[BATCH];
  private final int[] unitedValues = new int[BATCH];
  private final int[] keyOfRow = new int[BATCH];
  private int passes;
  private boolean keepsAll;
  private boolean backward;
  private Adjacency index;
  private int place;
  private int row;
  private int endRow;
  private int nextKey;
  private int keyAt;
  private int keyCount;

  /**
   * @param droppedSubjects by ordinal in the union, once that is made
   */
  MergeInput(
      Segment segment,
      int level,
      Extract wanted,
      Merge.Surroundings around,
      BitSet droppedSubjects,
      Tables tables) {
    this.segment = segment;
    this.level = level;
    this.around = around;
    this.droppedSubjects = droppedSubjects;
    index = segment.forward;
    deletion = segment.rows();
    graphTags = new int[segment.graphOrdinals.length];
    predicates = wantedOf(segment, wanted.predicates());
    terms =
        predicates.length == segment.forward.parts.length
            ? null
            : termsOfRows(wanted.checkCancelled());
    united = tables.ints(segment.termCount() + 1);
  }

  private static int[] wantedOf(Segment segment, Predicate<Term> wanted) {
    Slice term = new Slice();
    return Arrays.stream(segment.forward.parts)
        .mapToInt(Adjacency.Part::predicate)
        .filter(
            predicate -> {
              segment.read(predicate, term);
              return wanted.test(term.toTerm());
            })
        .toArray();
  }

  /** Reading a term costs several times as much as reading a row, so it pays to read few. */
  private BitSet termsOfRows(Runnable checkCancelled) {
    long[] words = new long[segment.termCount() / Long.SIZE + 1];
    UsedTerms.mark(words, segment.graphOrdinals, segment.graphOrdinals.length);
    UsedTerms.mark(words, predicates, predicates.length);
    for (int predicate : predicates) {
      checkCancelled.run();
      for (Adjacency each : List.of(segment.forward, segment.backward)) {
        Adjacency.Part part = each.parts[each.findPart(predicate)];
        for (int key = part.firstKey(); key < part.endKey(); key += BATCH) {
          int count = Math.min(BATCH, part.endKey() - key);
          each.keys.read(key, keys, 0, count);
          UsedTerms.mark(words, keys, count);
        }
      }
    }
    return BitSet.valueOf(words);
  }

  int termCount() {
    return terms == null ? segment.termCount() : terms.cardinality();
  }

  /** Takes the graphs of all inputs, ascending, once the union is made. */
  void placeGraphs(int[] allGraphs) {
    keepsAll = !segment.hasDeletions && droppedSubjects.isEmpty();
    for (int number = 0; number < graphTags.length; number++) {
      int graph = segment.graphOrdinals[number];
      graphTags[number] =
          around.isCleared(level, graph)
              ? CLEARED
              : Arrays.binarySearch(allGraphs, united.get(graph)) << FLAG_BITS;
      keepsAll &= graphTags[number] != CLEARED;
    }
  }

  /** Whether each of its terms will be used by some row, of its own or of a newer input. */
  boolean losesNothing() {
    return keepsAll && terms == null && !segment.hasClears();
  }

  /** Starts before its first predicate. */
  void rewind(boolean backward) {
    this.backward = backward;
    index = backward ? segment.backward : segment.forward;
    place = -1;
    passes++;
  }

  /** The next predicate in the union's ordinals, or the greatest int. */
  int nextPredicate() {
    return place + 1 < predicates.length ? united.get(predicates[place + 1]) : Integer.MAX_VALUE;
  }

  /** Becomes the run of the next predicate. */
  void enterPredicate() {
    Adjacency.Part part = part(++place);
    row = part.firstRow();
    endRow = part.endRow();
    nextKey = part.firstKey();
    keyAt = keyCount;
    at = end;
  }

  int rowsLeft() {
    return endRow - row;
  }

  private Adjacency.Part part(int at) {
    return index.parts[index.findPart(predicates[at])];
  }

  @Override
  int fill() {
    int kept = 0;
    while (kept == 0 && row < endRow) {
      int count = read();
      kept = keepsAll ? keepAll(count) : keepSome(count);
    }
    return kept;
  }

  /** Each column is read, and then translated, in a loop of its own, so that misses overlap. */
  private int read() {
    if (keyAt == keyCount) {
      Adjacency.Part part = part(place);
      keyAt = 0;
      keyCount = Math.min(BATCH, part.endKey() - nextKey);
      index.keys.read(nextKey, keys, 0, keyCount);
      index.readStarts(part, nextKey + 1, keyEnds, keyCount);
      united.lookUp(keys, unitedKeys, keyCount);
      nextKey += keyCount;
    }
    int count = Math.min(BATCH, keyEnds[keyCount - 1] - row);
    index.values.read(row, values, 0, count);
    index.readTags(row, tags, count);
    united.lookUp(values, unitedValues, count);
    int key = keyAt;
    for (int i = 0; i < count; i++) {
      keyOfRow[i] = key;
      key += (keyEnds[key] - row - i - 2) >>> 31;
    }
    keyAt = key;
    row += count;
    return count;
  }

  private int keepAll(int count) {
    for (int i = 0; i < count; i++) {
      pairs[i] = (long) unitedKeys[keyOfRow[i]] << Integer.SIZE | unitedValues[i];
      tags[i] = graphTags[tags[i] >>> 1];
    }
    return count;
  }

  private int keepSome(int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int key = unitedKeys[keyOfRow[i]];
      int tag = graphTags[tags[i] >>> 1];
      if (tag != CLEARED && !droppedSubjects.get(backward ? unitedValues[i] : key)) {
        if (segment.isDeletion(tags[i])) {
          tag |= hidesBelow(keys[keyOfRow[i]], values[i], tags[i]) ? DELETED : SPENT;
        }
        pairs[kept] = (long) key << Integer.SIZE | unitedValues[i];
        tags[kept++] = tag;
      }
    }
    return kept;
  }

  private boolean hidesBelow(int key, int value, int tag) {
    deletion.subject = backward ? value : key;
    deletion.predicate = predicates[place];
    deletion.object = backward ? key : value;
    deletion.graph = segment.graphOrdinals[tag >>> 1];
    if (passes > 1
        && !(hidingSubjects.get(deletion.subject) && spentSubjects.get(deletion.subject))) {
      return hidingSubjects.get(deletion.subject);
    }
    boolean hides = around.holdsBelow(level, deletion);
    (hides ? hidingSubjects : spentSubjects).set(deletion.subject);
    return hides;
  }
}
