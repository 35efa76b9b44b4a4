package dev.hindsight.storage;

import dev.hindsight.core.Term;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** What a bulk load holds. Those of a store's shards add up to the store's with {@link #plus}. */
public record LoadStatistics(long quads, Map<Term, PredicateStatistics> predicates) {
  public static final LoadStatistics EMPTY = new LoadStatistics(0, Map.of());

  /** One predicate. A triple that went into two segments counts twice. */
  public record PredicateStatistics(long triples, DegreeList subjects, DegreeList objects) {
    PredicateStatistics brief() {
      return new PredicateStatistics(triples, subjects.brief(), objects.brief());
    }

    PredicateStatistics plus(PredicateStatistics other) {
      return new PredicateStatistics(
          triples + other.triples, subjects.plus(other.subjects), objects.plus(other.objects));
    }
  }

  /** Keeps single terms only for the largest predicates, since they take up to 70 KB for each. */
  public LoadStatistics detailing(int mostPredicates) {
    if (predicates.size() <= mostPredicates) {
      return this;
    }
    Map<Term, PredicateStatistics> all = new HashMap<>(predicates);
    predicates.entrySet().stream()
        .filter(entry -> !entry.getValue().subjects.heaviest().isEmpty())
        .sorted(Comparator.comparingLong(entry -> -entry.getValue().triples))
        .skip(mostPredicates)
        .forEach(entry -> all.put(entry.getKey(), entry.getValue().brief()));
    return new LoadStatistics(quads, all);
  }

  public LoadStatistics plus(LoadStatistics other) {

    Map<Term, PredicateStatistics> all = new HashMap<>(predicates);
    other.predicates.forEach((term, more) -> all.merge(term, more, PredicateStatistics::plus));
    return new LoadStatistics(quads + other.quads, all);
  }
}
