package dev.hindsight.copy.placement;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Summary;
import dev.hindsight.copy.CopyScope;
import dev.hindsight.core.Term;
import dev.hindsight.query.plan.Coverage;
import dev.hindsight.query.plan.Pattern;
import dev.hindsight.query.plan.QueryBlocks;
import dev.hindsight.query.plan.Sources;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What one shape reads of the stores that a caller may see, and how often. For any thread. */
public final class ShapeDemand {
  private record Needs(Summary summary, Layout layout, CopyScope scope) {}

  private record Covered(CopyScope needs, Coverage coverage, boolean covered) {}

  private record Holding(CopyScope needs, Groups groups, int[] numbers) {}

  final boolean recurs;
  final LongAdder queries = new LongAdder();

  /** Of its queries, those that a planner has been told of. */
  long reported;

  private final QueryBlocks blocks;
  private final long stores;
  private final boolean callsService;
  private volatile Needs needs;
  private volatile @Nullable Covered covered;
  private volatile @Nullable Holding holding;

  ShapeDemand(QueryBlocks blocks, long stores, Catalog catalog, boolean recurs) {
    this.recurs = recurs;
    this.blocks = blocks;
    callsService = blocks.callsService();
    this.stores = stores;
    needs = find(catalog);
  }

  public boolean callsService() {
    return callsService;
  }

  public boolean searchesPaths() {
    return blocks.searchesPaths();
  }

  void update(Catalog catalog) {
    if (needs.summary != catalog.summary() || needs.layout != catalog.layout()) {
      needs = find(catalog);
    }
  }

  private Needs find(Catalog catalog) {
    Sources sources = new Sources(blocks, catalog, stores, true);
    Map<Term, Long> named = new HashMap<>();
    long wholeStores = 0;
    for (int item = 0; item < blocks.items(); item++) {
      Pattern pattern = blocks.pattern(item);
      if (pattern != null && sources.of(item) != 0) {
        Term predicate = pattern.fixedPredicate();
        if (predicate == null) {
          wholeStores |= sources.of(item);
        } else {
          named.merge(predicate, sources.of(item), (a, b) -> a | b);
        }
      }
    }
    CopyScope scope = new CopyScope(0, Map.copyOf(named));
    // A path has patterns over all predicates that it seldom runs.
    if (wholeStores != 0 && !new Sources(blocks, catalog, stores, true, scope).isAllLocal()) {
      scope = new CopyScope(wholeStores, scope.predicates());
    }
    return new Needs(catalog.summary(), catalog.layout(), scope);
  }

  /** The least that a copy must hold to answer it alone. */
  public CopyScope needs() {
    return needs.scope;
  }

  public boolean isCoveredBy(Coverage coverage) {
    CopyScope now = needs();
    Covered last = covered;
    if (last == null || last.coverage != coverage || last.needs != now) {
      last = new Covered(now, coverage, covers(coverage, now));
      covered = last;
    }
    return last.covered;
  }

  /** The places in {@link Groups#all} of the groups that cover it. */
  public int[] holdingGroups(Groups groups) {
    CopyScope now = needs();
    Holding last = holding;
    if (last == null || last.groups != groups || last.needs != now) {
      int[] numbers =
          IntStream.range(0, groups.all().size())
              .filter(number -> covers(groups.all().get(number).scope(), now))
              .toArray();
      last = new Holding(now, groups, numbers);
      holding = last;
    }
    return last.numbers;
  }

  private static boolean covers(Coverage coverage, CopyScope needs) {
    return (needs.wholeStores() & ~coverage.stores(null)) == 0
        && needs.predicates().entrySet().stream()
            .allMatch(need -> (need.getValue() & ~coverage.stores(need.getKey())) == 0);
  }
}
