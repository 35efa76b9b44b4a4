package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Shape;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Summary;
import dev.hindsight.core.Term;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shape as blocks of items: what the optimizer orders. Immutable, so make one for each shape and
 * keep it.
 */
public final class QueryBlocks {
  private static final int MAX_LOCALITIES = 8;

  private record Locality(
      Summary summary, Layout layout, long stores, Coverage coverage, boolean local) {}

  private final Shape shape;
  private final Block root;
  private final List<Item> items;
  private final int blocks;
  private final int slots;
  private final List<ShapeClass.Place> classPlaces;
  private final MergeEstimates merges;

  /** Kept for a statistics epoch, because every query needs its class. */
  volatile ShapeClass.@Nullable Scales scales;

  volatile Sources.@Nullable Proven proven;

  /** The last few answers of {@link #isLocal}, which every query asks too. */
  private volatile List<Locality> localities = List.of();

  QueryBlocks(Shape shape, Block root, List<Item> items, int blocks, int slots) {
    this.shape = shape;
    this.root = root;
    this.items = items;
    this.blocks = blocks;
    this.slots = slots;
    classPlaces = ShapeClass.places(items);
    merges = new MergeEstimates(root, blocks, shape.outputs());
  }

  /** For a {@linkplain Shape#isWide wide} shape it lets other fibers run, so hold no lock. */
  public static QueryBlocks of(Shape shape) {
    return Normalizer.outline(shape);
  }

  public Shape shape() {
    return shape;
  }

  /** The variables that every solution of some algebra binds. */
  public static int[] certainIn(Algebra algebra) {
    return new Variables.Analysis().of(algebra).certain().toArray();
  }

  /** How many items there are in all blocks. */
  public int items() {
    return items.size();
  }

  /** The item's triple pattern, if it is one. */
  public @Nullable Pattern pattern(int item) {
    return items.get(item).operation() instanceof Pattern pattern ? pattern : null;
  }

  /** Whether every pattern names its predicate, and each of those passes a test. */
  public boolean everyPredicate(Predicate<Term> test) {
    for (Item item : items) {
      if (item.operation() instanceof Pattern pattern) {
        Term predicate = pattern.fixedPredicate();
        if (predicate == null || !test.test(predicate)) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Whether the same data always gives the same answer: no chance, no clock and no other endpoint.
   */
  public boolean dependsOnDataAlone() {
    return items.stream()
        .allMatch(
            item ->
                switch (item.operation()) {
                  case Operation.Test(var condition) -> isTimeless(condition);
                  case Operation.Assign(_, var value) -> isTimeless(value);
                  case Operation.Subquery subquery ->
                      subquery.modifiers().stream()
                          .flatMap(modifier -> SubqueryModifiers.expressions(modifier).stream())
                          .allMatch(QueryBlocks::isTimeless);
                  case Operation.Service _ -> false;
                  default -> true;
                });
  }

  /** Whether a plan may take the names of all graphs, or all predicates, from the catalog. */
  public boolean listsCatalog() {
    return items.stream()
        .map(Item::operation)
        .anyMatch(
            operation ->
                operation instanceof Operation.GraphNames
                    || (operation instanceof Operation.Subquery subquery
                        && QuickCount.listsPredicates(subquery)));
  }

  /** Whether a copy covers all that this reads of some stores. */
  public boolean isLocal(Catalog catalog, long stores, Coverage coverage) {
    if (coverage == Coverage.NONE) {
      return false;
    }
    if ((catalog.layout().allStores() & stores & ~coverage.stores(null)) == 0) {
      return true;
    }
    List<Locality> known = localities;
    for (Locality each : known) {
      if (each.coverage == coverage
          && each.stores == stores
          && each.summary == catalog.summary()
          && each.layout == catalog.layout()) {
        return each.local;
      }
    }
    // Proofs across patterns are dear, and can only leave fewer stores to cover.
    boolean local =
        new Sources(this, catalog, stores, false, coverage).isAllLocal()
            || new Sources(this, catalog, stores, true, coverage).isAllLocal();
    localities =
        Stream.concat(
                Stream.of(
                    new Locality(catalog.summary(), catalog.layout(), stores, coverage, local)),
                known.stream().filter(each -> each.stores != stores))
            .limit(MAX_LOCALITIES)
            .toList();
    return local;
  }

  /** Whether it has patterns to reorder, and no other endpoint would notice a second start. */
  public boolean mayRunAnotherWay() {
    return items.stream().filter(item -> item.operation() instanceof Pattern).count() > 1
        && !callsService();
  }

  public boolean callsService() {
    return items.stream().anyMatch(item -> item.operation() instanceof Operation.Service);
  }

  public boolean searchesPaths() {
    return items.stream().anyMatch(item -> item.operation() instanceof Operation.Search);
  }

  /** The item in words, with no query's constants. */
  public String describe(int item) {
    return switch (items.get(item).operation()) {
      case Pattern(var subject, var predicate, var object, var graph) ->
          (graph == null ? "" : "GRAPH " + text(graph) + " ")
              + text(subject)
              + " "
              + text(predicate)
              + " "
              + text(object);
      case Operation.Walk walk ->
          "PATH " + text(walk.closure().subject()) + " to " + text(walk.closure().object());
      case Operation.Search(var search, _, _) ->
          "PATH SEARCH " + text(search.source()) + " to " + text(search.destination());
      case Operation.Test(var condition) -> "FILTER " + text(condition);
      case Operation.Assign(int slot, var value) -> "BIND " + text(value) + " AS ?v" + slot;
      case Operation.Extension _ -> "OPTIONAL";
      case Operation.Exists exists -> Boolean.FALSE.equals(exists.keep()) ? "NOT EXISTS" : "EXISTS";
      case Operation.Minus _ -> "MINUS";
      case Operation.Union(var branches) -> branches.size() == 1 ? "GROUP" : "UNION";
      case Operation.Values _ -> "VALUES";
      case Operation.Subquery _ -> "SELECT";
      case Operation.Service _ -> "SERVICE";
      case Operation.GraphNames(int slot, _, _) -> "GRAPH NAMES ?v" + slot;
      case Operation.ForEach each -> "FOR EACH ?v" + each.slot();
    };
  }

  /** The numbers of the blocks inside an item, as {@link Choices#blocks} lists them. */
  public List<Integer> blocksOf(int item) {
    return items.get(item).operation().blocks().stream().map(Block::id).toList();
  }

  /** Whether an item's fan-out is worked out from those of the steps inside it. */
  public boolean isEstimatedFromParts(int item) {
    return items.get(item).isEstimatedFromParts();
  }

  /** Whether a block's reader counts repeats or ignores them, so that equal rows may be merged. */
  public boolean mayMerge(int block) {
    return merges.allows(block);
  }

  MergeEstimates merges() {
    return merges;
  }

  Block root() {
    return root;
  }

  int blocks() {
    return blocks;
  }

  int slots() {
    return slots;
  }

  List<ShapeClass.Place> classPlaces() {
    return classPlaces;
  }

  private static boolean isTimeless(Expression expression) {
    return !(expression instanceof Expression.Call call)
        || (!call.function().equals("now")
            && call.isDeterministic()
            && call.arguments().stream().allMatch(QueryBlocks::isTimeless));
  }

  private static String text(Expression expression) {
    return switch (expression) {
      case Operand.Variable(int slot) -> "?v" + slot;
      case Operand.Parameter(int index) -> "$" + (index + 1);
      case Operand.Constant(Term term) -> term.toString();
      case Expression.Call(var function, var arguments) ->
          arguments.stream()
              .map(QueryBlocks::text)
              .collect(Collectors.joining(", ", function + "(", ")"));
      case Expression.Exists _ -> "EXISTS";
    };
  }
}
