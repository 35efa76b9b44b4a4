package dev.hindsight.text.index;

import dev.hindsight.core.Slice;
import dev.hindsight.text.Scorer;
import dev.hindsight.text.Search;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.PriorityQueue;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.util.IntsRef;

/**
 * Finds the objects of a search's best rows. A segment's documents come in the order in which equal
 * weights rank. So once one has lost, Lucene is told to pass over all that weigh no more, unless
 * the name that is looked up may be among them.
 */
final class BestMatches {
  /** Keeps a weight below the exact one, however floats are rounded. */
  private static final float ROUNDING = 0.99999f;

  /** Weights are multiples of a sixteenth. Lucene rounds a much smaller difference away. */
  private static final float HALF_A_STEP = 1f / 32;

  private record Match(int id, float score, boolean isExact, int rows) {}

  private final Search search;
  private final int wanted;
  private final IntUnaryOperator rowsOf;
  private final TermReader terms;
  private final SearchBudget searchBudget;
  private final Scorer scorer;
  private final WordFinder words;
  private final Slice one = new Slice();
  private final Slice other = new Slice();
  private final PriorityQueue<Match> worstFirst = new PriorityQueue<>(this::compare);
  private long rows;

  BestMatches(
      Search search,
      int wanted,
      IntUnaryOperator rowsOf,
      TermReader terms,
      SearchBudget searchBudget) {
    this.search = search;
    this.wanted = wanted;
    this.rowsOf = rowsOf;
    this.terms = terms;
    this.searchBudget = searchBudget;
    scorer = new Scorer(search, searchBudget::pause);
    words = new WordFinder(searchBudget);
  }

  void offer(Segment segment) {
    int shortest = segment.length(0, 1);
    if (search.clause().weight() < Math.min(leastWeight(shortest), scorer.weightOfName(shortest))) {
      return;
    }
    try {
      offer(
          segment, new SegmentQuery(segment, search.clause(), Long.MAX_VALUE, words, searchBudget));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  private void offer(Segment segment, SegmentQuery query) throws IOException {
    var weights = query.open(ScoreMode.TOP_SCORES);
    if (weights == null) {
      return;
    }
    DocIdSetIterator documents = weights.iterator();
    IntUnaryOperator ids = segment.ids();
    int length = 1;
    float least = 0;
    while (least <= query.mostWeight() && documents.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
      length = segment.length(documents.docID(), length);
      float weight = weights.score();
      int id = ids.applyAsInt(documents.docID());
      boolean hasChance = isGoodEnough(new Match(id, scorer.mostScore(weight, length), false, 0));
      if (hasChance || scorer.mayBeName(weight, length)) {
        offer(id);
      } else {
        words.pauseAtTimes();
      }
      float needed = Math.max(leastWeight(length), hasChance ? 0 : weight + HALF_A_STEP);
      needed = Math.min(needed, scorer.weightOfName(length) * ROUNDING);
      if (needed > least) {
        least = needed;
        weights.setMinCompetitiveScore(least);
      }
    }
  }

  void offer(int id) {
    words.pauseAtTimes();
    int own = rowsOf.applyAsInt(id);
    if (own == 0) {
      return;
    }
    terms.read(id, one);
    Match match = new Match(id, scorer.score(one), scorer.isExact(one), own);
    if (match.score > 0 && isGoodEnough(match)) {
      worstFirst.add(match);
      rows += own;
      while (rows - worstFirst.element().rows >= wanted) {
        rows -= worstFirst.remove().rows;
      }
    }
  }

  private boolean isGoodEnough(Match match) {
    return rows < wanted || compare(match, worstFirst.element()) > 0;
  }

  /** A text of this length, other than the name, has no chance with less. */
  private float leastWeight(int length) {
    return rows < wanted ? 0 : scorer.leastWeight(worstFirst.element().score, length) * ROUNDING;
  }

  /** The better is the greater. */
  private int compare(Match first, Match second) {
    if (first.score != second.score) {
      return Float.compare(first.score, second.score);
    }
    if (first.isExact != second.isExact) {
      return Boolean.compare(first.isExact, second.isExact);
    }
    terms.read(second.id, one);
    terms.read(first.id, other);
    return Slice.compare(one, other);
  }

  IntsRef ids() {
    return new IntsRef(worstFirst.stream().mapToInt(Match::id).toArray(), 0, worstFirst.size());
  }
}
