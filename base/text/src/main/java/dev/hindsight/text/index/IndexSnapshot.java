package dev.hindsight.text.index;

import dev.hindsight.text.Clause;
import dev.hindsight.text.Search;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** One predicate's index at one moment, for one thread. */
public final class IndexSnapshot implements AutoCloseable {
  /** A substring that is in more words than one for so many terms is common enough for a scan. */
  private static final int TERMS_PER_WORD = 1024;

  private static final int FEW_WORDS = 256;

  // A candidate is looked up by itself, and then costs as much as so many rows of a scan.
  private static final int ROWS_PER_CANDIDATE_OF_SEARCH = 2;
  private static final int ROWS_PER_CANDIDATE_OF_SUBSTRING = 16;

  private final List<Segment> segments;
  private final List<IntsRef> waiting;
  private final TermReader terms;

  IndexSnapshot(List<Segment> segments, List<IntsRef> waiting, TermReader terms) {
    this.segments = segments;
    this.waiting = waiting;
    this.terms = terms;
  }

  /**
   * The objects that may match. Null if they are so many that a scan is quicker.
   *
   * @param isCheapToTest whether a scan would only look for substrings, and split nothing into
   *     words
   */
  public @Nullable Candidates candidates(
      Clause clause, boolean isCheapToTest, SearchBudget searchBudget) {
    long size = segments.stream().mapToLong(Segment::size).sum();
    long left =
        size / (isCheapToTest ? ROWS_PER_CANDIDATE_OF_SUBSTRING : ROWS_PER_CANDIDATE_OF_SEARCH);
    long mostWords = isCheapToTest ? FEW_WORDS + size / TERMS_PER_WORD : Long.MAX_VALUE;
    List<SegmentQuery> queries = new ArrayList<>();
    WordFinder words = new WordFinder(searchBudget);
    segments.sort(Comparator.comparingInt(Segment::size).reversed());
    for (Segment segment : segments) {
      queries.add(new SegmentQuery(segment, clause, mostWords, words, searchBudget));
      left -= queries.getLast().mostMatches();
      if (left < 0) {
        return null;
      }
    }
    return new Candidates(queries, waiting);
  }

  /**
   * The objects of the best so many rows.
   *
   * @param rowsOf how many rows the reader has for an object. It need not count past those wanted.
   */
  public Candidates best(
      Search search, int rows, IntUnaryOperator rowsOf, SearchBudget searchBudget) {
    BestMatches best = new BestMatches(search, rows, rowsOf, terms, searchBudget);
    // Segments of short texts come first, and the others can often be passed over.
    segments.sort(Comparator.comparingInt(segment -> segment.length(segment.size() - 1, 1)));
    segments.forEach(best::offer);
    for (IntsRef ids : waiting) {
      Arrays.stream(ids.ints, 0, ids.length).forEach(best::offer);
    }
    return new Candidates(List.of(), List.of(best.ids()));
  }

  @Override
  public void close() {
    segments.forEach(Segment::release);
  }
}
