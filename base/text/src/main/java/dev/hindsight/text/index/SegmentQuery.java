package dev.hindsight.text.index;

import dev.hindsight.text.Clause;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/**
 * A clause as a Lucene query on one segment. It matches every document that the clause does, with
 * at least the clause's weight. It may match more: a phrase's words in any order, and anything at
 * all in place of a clause whose words are too many to list.
 */
final class SegmentQuery {
  /**
   * @param isExact whether it matches no more than its clause
   */
  private record Part(Query query, long mostMatches, float mostWeight, boolean isExact) {}

  private final Segment segment;
  private final WordFinder words;
  private final SearchBudget searchBudget;
  private final Part whole;

  SegmentQuery(
      Segment segment, Clause clause, long mostWords, WordFinder words, SearchBudget searchBudget) {
    this.segment = segment;
    this.words = words;
    this.searchBudget = searchBudget;
    whole =
        InMemory.get(
            () -> either(List.of(part(clause, mostWords), marked(Segment.UNREAD, clause))));
  }

  long mostMatches() {
    return whole.mostMatches;
  }

  float mostWeight() {
    return whole.mostWeight;
  }

  /** Its scores are the weights. Null if nothing matches. */
  @Nullable Scorer open(ScoreMode mode) throws IOException {
    if (whole.mostMatches == 0) {
      return null;
    }
    IndexSearcher searcher = new IndexSearcher(segment.texts);
    searcher.setQueryCache(null);
    ScorerSupplier supplier =
        searcher.createWeight(whole.query, mode, 1).scorerSupplier(segment.texts.getContext());
    if (supplier == null) {
      return null;
    }
    supplier.setTopLevelScoringClause();
    return supplier.get(Long.MAX_VALUE);
  }

  /** The ids of its matches, and then {@link Candidates#END} once. */
  IntSupplier ids() {
    Scorer matches = InMemory.<@Nullable Scorer>get(() -> open(ScoreMode.COMPLETE_NO_SCORES));
    DocIdSetIterator documents = matches == null ? DocIdSetIterator.empty() : matches.iterator();
    IntUnaryOperator ids = segment.ids();
    return () -> {
      int next = InMemory.get(documents::nextDoc);
      return next == DocIdSetIterator.NO_MORE_DOCS ? Candidates.END : ids.applyAsInt(next);
    };
  }

  private Part part(Clause clause, long mostWords) throws IOException {
    WordUnion found = words.newUnion(segment);
    return switch (clause) {
      case Clause.Everything all -> anything(all, true);
      case Clause.CutWord cut -> marked(Segment.CUT, cut);
      case Clause.Phrase phrase -> phrase(phrase);
      case Clause.Prefix prefix ->
          words.startingWith(segment, prefix.start(), null, mostWords, found)
              ? part(found, prefix.weight())
              : anything(prefix, false);
      case Clause.Wildcard wildcard ->
          words.matching(segment, wildcard, mostWords, found)
              ? part(found, wildcard.weight())
              : anything(wildcard, false);
      case Clause.Fuzzy fuzzy ->
          mostWords < WordFinder.wordsTriedNear(segment) ? anything(fuzzy, false) : fuzzy(fuzzy);
      case Clause.Pattern pattern -> inPlaceOf(pattern, part(pattern.glob().looser(), mostWords));
      case Clause.FuzzyPhrase phrase ->
          inPlaceOf(phrase, part(Clause.allOf(List.copyOf(phrase.words())), mostWords));
      case Clause.Group group -> group(group, mostWords);
    };
  }

  private Part part(WordUnion found, float weight) {
    searchBudget.reserve(found.finish());
    return new Part(
        new BoostQuery(found, weight),
        found.mostMatches(),
        found.mostMatches() == 0 ? 0 : weight,
        true);
  }

  private static Part inPlaceOf(Clause clause, Part looser) {
    return new Part(
        new BoostQuery(new ConstantScoreQuery(looser.query), clause.weight()),
        looser.mostMatches,
        looser.mostMatches == 0 ? 0 : clause.weight(),
        false);
  }

  private Part anything(Clause clause, boolean isExact) {
    return new Part(
        new BoostQuery(new MatchAllDocsQuery(), clause.weight()),
        segment.size(),
        clause.weight(),
        isExact);
  }

  private Part marked(String mark, Clause clause) throws IOException {
    Term term = new Term(Segment.MARKS, mark);
    int count = segment.texts.docFreq(term);
    Query query = new BoostQuery(new ConstantScoreQuery(new TermQuery(term)), clause.weight());
    return new Part(query, count, count == 0 ? 0 : clause.weight(), false);
  }

  /** A document weighs as much as its heaviest part. */
  private static Part either(List<Part> parts) {
    List<Part> matching = parts.stream().filter(part -> part.mostMatches > 0).toList();
    if (matching.size() <= 1) {
      return (matching.isEmpty() ? parts : matching).getFirst();
    }
    return new Part(
        new DisjunctionMaxQuery(matching.stream().map(Part::query).toList(), 0),
        matching.stream().mapToLong(Part::mostMatches).sum(),
        matching.stream().map(Part::mostWeight).reduce(0f, Math::max),
        matching.stream().allMatch(Part::isExact));
  }

  private Part phrase(Clause.Phrase phrase) throws IOException {
    BooleanQuery.Builder all = new BooleanQuery.Builder();
    long mostMatches = Long.MAX_VALUE;
    Occur occur = Occur.MUST;
    for (String word : phrase.words()) {
      WordUnion found = words.newUnion(segment);
      words.exactly(segment, word, found);
      Part part = part(found, phrase.weight());
      if (phrase.words().size() == 1 || part.mostMatches == 0) {
        return part;
      }
      all.add(part.query, occur);
      occur = Occur.FILTER;
      mostMatches = Math.min(mostMatches, part.mostMatches);
    }
    return new Part(all.build(), mostMatches, phrase.weight(), false);
  }

  private Part fuzzy(Clause.Fuzzy fuzzy) throws IOException {
    WordUnion[] byEdits = new WordUnion[fuzzy.mostEdits() + 1];
    Arrays.setAll(byEdits, _ -> words.newUnion(segment));
    words.near(segment, fuzzy, byEdits);
    List<Part> parts = new ArrayList<>();
    for (int edits = 0; edits < byEdits.length; edits++) {
      parts.add(part(byEdits[edits], fuzzy.weightAfter(edits)));
    }
    return either(parts);
  }

  /** Once a required clause has few matches, testing those is quicker than listing more words. */
  private Part group(Clause.Group group, long mostWords) throws IOException {
    BooleanQuery.Builder all = new BooleanQuery.Builder();
    long ofRequired = Long.MAX_VALUE;
    long ofOptional = 0;
    float mostWeight = 0;
    boolean isExact = true;
    for (Clause clause :
        group.required().stream().sorted(Comparator.comparingInt(SegmentQuery::cost)).toList()) {
      Part part = part(clause, Math.min(mostWords, ofRequired));
      if (part.mostMatches == 0) {
        return part;
      }
      all.add(part.query, Occur.MUST);
      ofRequired = Math.min(ofRequired, part.mostMatches);
      mostWeight += part.mostWeight;
      isExact &= part.isExact;
    }
    for (Clause clause : group.optional()) {
      Part part = part(clause, Math.min(mostWords, ofRequired));
      all.add(part.query, Occur.SHOULD);
      ofOptional += part.mostMatches;
      mostWeight += part.mostWeight;
      isExact &= part.isExact;
    }
    for (Clause clause : group.excluded()) {
      Part part = part(clause, Math.min(mostWords, ofRequired));
      if (part.isExact) {
        all.add(part.query, Occur.MUST_NOT);
      }
      isExact &= part.isExact;
    }
    return new Part(
        all.build(), group.required().isEmpty() ? ofOptional : ofRequired, mostWeight, isExact);
  }

  /** Orders clauses by how long their words take to find. */
  private static int cost(Clause clause) {
    return switch (clause) {
      case Clause.Phrase _, Clause.Everything _ -> 0;
      case Clause.Prefix prefix when prefix.weight() > Segment.GRAM -> 1;
      default -> Integer.MAX_VALUE - (int) clause.weight();
    };
  }
}
