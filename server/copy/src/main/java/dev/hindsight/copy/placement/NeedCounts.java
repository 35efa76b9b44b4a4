package dev.hindsight.copy.placement;

import dev.hindsight.copy.CopyScope;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Term;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** How many queries had which needs. Shapes with the same needs count together. */
final class NeedCounts {
  private static final int MOST_RECURRING = 2000;
  private static final int MOST_OTHERS = 1000;

  /**
   * The queries with some needs.
   *
   * @param recurs whether there was more than one. The others are a sample of shapes yet to come.
   */
  record Seen(double queries, boolean recurs) {}

  /** The oldest first. */
  private Map<CopyScope, Seen> seen = new LinkedHashMap<>();

  Map<CopyScope, Seen> seen() {
    return seen;
  }

  double queries() {
    return seen.values().stream().mapToDouble(Seen::queries).sum();
  }

  void add(CopyScope needs, double queries, boolean recurs) {
    seen.merge(
        needs,
        new Seen(queries, recurs),
        (old, more) -> new Seen(old.queries + more.queries, true));
  }

  void addAll(NeedCounts more) {
    more.seen.forEach((needs, its) -> add(needs, its.queries, its.recurs));
  }

  void fade(double factor) {
    seen.replaceAll((_, its) -> new Seen(factor * its.queries, its.recurs));
  }

  /** The share of another's queries whose needs are known here. */
  double knows(NeedCounts other) {
    return other.seen.entrySet().stream()
            .filter(each -> seen.containsKey(each.getKey()))
            .mapToDouble(each -> each.getValue().queries)
            .sum()
        / other.queries();
  }

  /** Keeps the busiest needs that recur, and the newest others, which then stand for the rest. */
  void trim() {
    double total = queries();
    Map<CopyScope, Seen> kept = new LinkedHashMap<>();
    seen.entrySet().stream()
        .filter(each -> each.getValue().recurs)
        .sorted(Comparator.comparingDouble(each -> -each.getValue().queries))
        .limit(MOST_RECURRING)
        .forEach(each -> kept.put(each.getKey(), each.getValue()));
    double rest = total - kept.values().stream().mapToDouble(Seen::queries).sum();
    List<CopyScope> others =
        seen.keySet().stream().filter(needs -> !kept.containsKey(needs)).toList();
    List<CopyScope> sample =
        others.subList(Math.max(0, others.size() - MOST_OTHERS), others.size());
    sample.forEach(needs -> kept.put(needs, new Seen(Math.max(0, rest) / sample.size(), false)));
    seen = kept;
  }

  /** Each predicate is written once. */
  void encode(Encoder out) {
    Map<Term, Integer> numbers = new LinkedHashMap<>();
    seen.keySet().stream()
        .flatMap(needs -> needs.predicates().keySet().stream())
        .forEach(predicate -> numbers.putIfAbsent(predicate, numbers.size()));
    out.list(numbers.keySet(), Encoder::term).number(seen.size());
    seen.forEach(
        (needs, its) ->
            out.signed(needs.wholeStores())
                .list(
                    needs.predicates().entrySet(),
                    (_, need) ->
                        out.number(numbers.getOrDefault(need.getKey(), 0)).signed(need.getValue()))
                .real(its.queries)
                .bool(its.recurs));
  }

  static NeedCounts decode(Decoder in) {
    List<Term> predicates = in.list(Decoder::term);
    NeedCounts traffic = new NeedCounts();
    for (int left = in.count(); left > 0; left--) {
      long wholeStores = in.signed();
      Map<Term, Long> named = new HashMap<>();
      for (int needs = in.count(); needs > 0; needs--) {
        named.put(predicates.get(in.below(predicates.size())), in.signed());
      }
      traffic.add(new CopyScope(wholeStores, Map.copyOf(named)), in.real(), in.bool());
    }
    return traffic;
  }
}
