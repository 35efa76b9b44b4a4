package dev.hindsight.text.index;

import dev.hindsight.text.Clause;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.ConjunctionUtils;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/** Finds the words of a segment that a clause stands for. For one search. */
final class WordFinder {
  private static final int STEPS_BETWEEN_PAUSES = 32;

  /** Of the words with a substring's rarest trigram, about one in so many has all of it. */
  private static final int TRIED_PER_FOUND = 8;

  private static final int MOST_WORDS_TRIED_NEAR = 1024;

  private final SearchBudget searchBudget;
  private long tried;

  WordFinder(SearchBudget searchBudget) {
    this.searchBudget = searchBudget;
  }

  /** {@link #near} takes about as long as listing so many words. */
  static int wordsTriedNear(Segment segment) {
    return Math.min(MOST_WORDS_TRIED_NEAR, segment.words.maxDoc() / TRIED_PER_FOUND);
  }

  private static TermsEnum tokensOf(LeafReader reader) throws IOException {
    return Terms.getTerms(reader, Segment.TOKENS).iterator();
  }

  WordUnion newUnion(Segment segment) {
    return new WordUnion(segment, this::pauseAtTimes);
  }

  void exactly(Segment segment, String word, WordUnion into) throws IOException {
    TermsEnum words = tokensOf(segment.texts);
    if (words.seekExact(new BytesRef(word))) {
      into.add(words);
    }
  }

  /** Returns false if it gives up, since more than so many words would have to be tried. */
  boolean startingWith(
      Segment segment, String start, @Nullable Predicate<String> test, long most, WordUnion into)
      throws IOException {
    if (start.isEmpty() && segment.words.maxDoc() > most) {
      return false;
    }
    TermsEnum words = tokensOf(segment.texts);
    BytesRef prefix = new BytesRef(start);
    BytesRef word = words.seekCeil(prefix) == TermsEnum.SeekStatus.END ? null : words.term();
    for (long left = most;
        word != null && StringHelper.startsWith(word, prefix);
        word = words.next()) {
      if (--left < 0) {
        return false;
      }
      pauseAtTimes();
      if (test == null || test.test(word.utf8ToString())) {
        into.add(words);
      }
    }
    return true;
  }

  /**
   * Finds the words that match a wildcard, and returns false if that would try more than {@code
   * most}. Unless its start is long, it goes by the trigrams of its parts.
   */
  boolean matching(Segment segment, Clause.Wildcard wildcard, long most, WordUnion into)
      throws IOException {
    String start = wildcard.parts().getFirst();
    Set<String> grams = new HashSet<>();
    List<String> parts = new ArrayList<>(wildcard.parts());
    parts.add(parts.removeLast() + Segment.WORD_END);
    for (String part : parts) {
      int[] characters = part.codePoints().toArray();
      for (int at = 0; at + Segment.GRAM <= characters.length; at++) {
        grams.add(new String(characters, at, Segment.GRAM));
      }
    }
    if (grams.isEmpty() || start.length() > Segment.GRAM) {
      return startingWith(segment, start, wildcard.test(), most, into);
    }
    List<DocIdSetIterator> lists = new ArrayList<>();
    TermsEnum known = tokensOf(segment.words);
    for (String gram : grams) {
      if (!known.seekExact(new BytesRef(gram))) {
        return true;
      }
      lists.add(known.postings(null, PostingsEnum.NONE));
    }
    DocIdSetIterator withAll =
        lists.size() == 1 ? lists.getFirst() : ConjunctionUtils.intersectIterators(lists);
    if (withAll.cost() / (lists.size() == 1 ? 1 : TRIED_PER_FOUND) > most) {
      return false;
    }
    BinaryDocValues spellings = segment.words.getBinaryDocValues(Segment.VALUE);
    TermsEnum words = tokensOf(segment.texts);
    for (long left = most; withAll.nextDoc() != DocIdSetIterator.NO_MORE_DOCS; ) {
      if (--left < 0) {
        return false;
      }
      pauseAtTimes();
      spellings.advanceExact(withAll.docID());
      BytesRef word = spellings.binaryValue();
      if (wildcard.test().test(word.utf8ToString()) && words.seekExact(word)) {
        into.add(words);
      }
    }
    return true;
  }

  void near(Segment segment, Clause.Fuzzy fuzzy, WordUnion[] byEdits) throws IOException {
    TermsEnum words = tokensOf(segment.texts);
    for (Map.Entry<BytesRef, Integer> found : segment.graphs.near(fuzzy, searchBudget).entrySet()) {
      pauseAtTimes();
      words.seekExact(found.getKey());
      byEdits[found.getValue()].add(words);
    }
  }

  /** For each word or document that the search looks at. */
  void pauseAtTimes() {
    if (++tried % STEPS_BETWEEN_PAUSES == 0) {
      searchBudget.pause();
    }
  }
}
