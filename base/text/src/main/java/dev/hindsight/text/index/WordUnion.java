package dev.hindsight.text.index;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermState;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.ConstantScoreScorer;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.DisiWrapper;
import org.apache.lucene.search.DisjunctionDISIApproximation;
import org.apache.lucene.search.DocIdSet;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.FilterDocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.DocIdSetBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The documents of one segment that have any of some words. Short postings are read at once into
 * one set. Long ones are read only as far as a search gets, which is seldom far.
 */
final class WordUnion extends Query {
  private static final int LONG_POSTINGS = 256;
  private static final int MOST_LONG_POSTINGS = 128;
  private static final int BYTES_PER_OPEN_POSTINGS = 2 << 10;

  private record Postings(BytesRef word, TermState place, int length) {}

  private final Segment segment;
  private final Runnable onStep;
  private final PriorityQueue<Postings> longest =
      new PriorityQueue<>(Comparator.comparingInt(Postings::length));
  private @Nullable DocIdSetBuilder gathered;
  private @Nullable PostingsEnum reused;
  private @Nullable TermsEnum words;
  private DocIdSet ofShort = DocIdSet.EMPTY;
  private long mostMatches;

  /** It calls {@code onStep} whenever it is moved, since one step of a query may move it far. */
  WordUnion(Segment segment, Runnable onStep) {
    this.segment = segment;
    this.onStep = onStep;
  }

  /** Adds the word on which an enumeration stands. */
  void add(TermsEnum word) throws IOException {
    mostMatches += word.docFreq();
    if (word.docFreq() < LONG_POSTINGS) {
      gather(word);
      return;
    }
    longest.add(new Postings(BytesRef.deepCopyOf(word.term()), word.termState(), word.docFreq()));
    if (longest.size() > MOST_LONG_POSTINGS) {
      gather(seek(longest.remove()));
    }
  }

  private void gather(TermsEnum word) throws IOException {
    gathered = gathered == null ? new DocIdSetBuilder(segment.size()) : gathered;
    reused = word.postings(reused, PostingsEnum.NONE);
    gathered.add(reused);
  }

  private TermsEnum seek(Postings postings) throws IOException {
    words = words == null ? segment.texts.terms(Segment.TOKENS).iterator() : words;
    words.seekExact(postings.word, postings.place);
    return words;
  }

  /** Ends the adding, and returns the memory that a reading takes. */
  long finish() {
    ofShort = gathered == null ? ofShort : gathered.build();
    gathered = null;
    return ofShort.ramBytesUsed() + (long) BYTES_PER_OPEN_POSTINGS * longest.size();
  }

  long mostMatches() {
    return mostMatches;
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost) {
    return new ConstantScoreWeight(this, boost) {
      @Override
      public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext context) throws IOException {
        return mostMatches == 0
            ? null
            : new DefaultScorerSupplier(
                new ConstantScoreScorer(score(), mode, new Steps(documents())));
      }

      @Override
      public boolean isCacheable(LeafReaderContext context) {
        return false;
      }
    };
  }

  private final class Steps extends FilterDocIdSetIterator {
    Steps(DocIdSetIterator documents) {
      super(documents);
    }

    @Override
    public int nextDoc() throws IOException {
      onStep.run();
      return in.nextDoc();
    }

    @Override
    public int advance(int target) throws IOException {
      onStep.run();
      return in.advance(target);
    }
  }

  private DocIdSetIterator documents() throws IOException {
    List<DocIdSetIterator> lists = new ArrayList<>();
    if (!ofShort.equals(DocIdSet.EMPTY)) {
      lists.add(ofShort.iterator());
    }
    for (Postings postings : longest) {
      lists.add(seek(postings).postings(null, PostingsEnum.NONE));
    }
    return lists.size() == 1
        ? lists.getFirst()
        : DisjunctionDISIApproximation.of(
            lists.stream()
                .map(
                    list ->
                        new DisiWrapper(
                            new ConstantScoreScorer(0, ScoreMode.COMPLETE_NO_SCORES, list), false))
                .toList(),
            Long.MAX_VALUE);
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public String toString(String field) {
    return "up to " + mostMatches + " documents";
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return System.identityHashCode(this);
  }
}
