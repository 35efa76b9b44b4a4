package dev.hindsight.algebra;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The SPARQL algebra over numbered variables.
 *
 * <p>A variable that a subquery does not project has a slot of its own. Blank nodes of the query
 * are variables. Paths are spelled out as joins, unions and filters, down to their {@link
 * Closure}s.
 */
public sealed interface Algebra {
  /** The patterns whose solutions it works on, from the left. */
  default List<Algebra> operands() {
    return switch (this) {
      case Triple _, Closure _, PathSearch _, Values _, Table _, Service _ -> List.of();
      case Join it -> it.inputs;
      case Union it -> it.inputs;
      case LeftJoin it -> List.of(it.left, it.right);
      case Minus it -> List.of(it.left, it.right);
      case Lateral it -> List.of(it.left, it.right);
      case ForEach it -> List.of(it.input);
      case Filter it -> List.of(it.input);
      case Extend it -> List.of(it.input);
      case Graph it -> List.of(it.input);
      case Group it -> List.of(it.input);
      case Order it -> List.of(it.input);
      case Project it -> List.of(it.input);
      case Distinct it -> List.of(it.input);
      case Window it -> List.of(it.input);
    };
  }

  /** The expressions that it evaluates itself. */
  default List<Expression> expressions() {
    return switch (this) {
      case LeftJoin it -> it.conditions;
      case Filter it -> it.conditions;
      case Extend it -> List.of(it.value);
      case Order it -> it.keys.stream().map(SortKey::value).toList();
      case Group it -> it.aggregates.stream().flatMap(each -> each.arguments().stream()).toList();
      default -> List.of();
    };
  }

  /**
   * Itself and all that is inside it, also in EXISTS and in a search's edges. A closure's step is
   * left out.
   */
  default Stream<Algebra> parts() {
    Stream<Algebra> inner =
        this instanceof PathSearch search
            ? Stream.of(search.edge)
            : Stream.concat(
                operands().stream(), expressions().stream().flatMap(Expression::patterns));
    return Stream.concat(Stream.of(this), inner.flatMap(Algebra::parts));
  }

  /** Whether it is a solution modifier of a query or subquery, or its grouping. */
  default boolean isModifier() {
    return this instanceof Window
        || this instanceof Distinct
        || this instanceof Project
        || this instanceof Order
        || this instanceof Group;
  }

  /** Whether every solution needs a triple, so that it proves that its graph exists. */
  default boolean matchesTriple() {
    return switch (this) {
      case Triple _ -> true;
      case Join(var inputs) -> inputs.stream().anyMatch(Algebra::matchesTriple);
      case Union(var inputs) -> inputs.stream().allMatch(Algebra::matchesTriple);
      case Filter(var input, _) -> input.matchesTriple();
      case Extend(var input, _, _) -> input.matchesTriple();
      case LeftJoin(var left, _, _) -> left.matchesTriple();
      case Lateral(var left, _) -> left.matchesTriple();
      default -> false;
    };
  }

  /** A triple pattern in the active graph. */
  record Triple(Operand subject, Operand predicate, Operand object) implements Algebra {}

  /**
   * The distinct pairs joined by repeating a step: {@code ?}, {@code *} or {@code +}.
   *
   * @param step binds the slots {@code from} and {@code to}; none of its slots is used outside it
   * @param reflexive whether no step at all counts ({@code ?} and {@code *})
   * @param transitive whether many steps count ({@code +} and {@code *})
   */
  record Closure(
      Operand subject,
      Operand object,
      Algebra step,
      int from,
      int to,
      boolean reflexive,
      boolean transitive)
      implements Algebra {}

  /**
   * The paths between two ends that repeat no node, as a row for each edge of each.
   *
   * @param edge binds the query's {@code from}, {@code to} and labels; none of its slots is used
   *     outside it
   */
  record PathSearch(Operand source, Operand destination, Algebra edge, PathQuery query)
      implements Algebra {
    /** This search between other ends, or over other edges. */
    public PathSearch with(Operand newSource, Operand newDestination, Algebra newEdge) {
      return new PathSearch(newSource, newDestination, newEdge, query);
    }

    /** The variables that its solutions may bind. */
    public IntStream slots() {
      return IntStream.concat(
              IntStream.concat(source.slots(), destination.slots()),
              query.outputs().stream().mapToInt(PathQuery.Output::slot))
          .distinct();
    }
  }

  /** Each solution of the left, with those that the right has when its values are substituted. */
  record Lateral(Algebra left, Algebra right) implements Algebra {}

  /**
   * The solutions of a pattern for each value that the patterns around it give a variable.
   *
   * @param parameter what the pattern reads that value from
   */
  record ForEach(int slot, Operand.Parameter parameter, Algebra input) implements Algebra {}

  /** A join in any order. With no inputs, the one empty solution. */
  record Join(List<Algebra> inputs) implements Algebra {}

  record LeftJoin(Algebra left, Algebra right, List<Expression> conditions) implements Algebra {}

  record Minus(Algebra left, Algebra right) implements Algebra {}

  record Union(List<Algebra> inputs) implements Algebra {}

  /** Keeps the solutions that pass every condition. */
  record Filter(Algebra input, List<Expression> conditions) implements Algebra {}

  record Extend(Algebra input, int slot, Expression value) implements Algebra {}

  /** Inline data. A cell is a constant or a parameter; a variable there means {@code UNDEF}. */
  record Values(List<Integer> slots, List<List<Operand>> rows) implements Algebra {}

  /**
   * Inline data too long for a parameter in each cell.
   *
   * @param total the slots that no row leaves UNDEF
   * @param rows a parameter that holds {@link PackedRows}
   * @param size their number, up to the next power of two
   */
  record Table(List<Integer> slots, List<Integer> total, Operand rows, int size)
      implements Algebra {}

  record Graph(Operand name, Algebra input) implements Algebra {}

  /**
   * A remote endpoint's solutions.
   *
   * @param template the query with a blank for each constant that is no part of a shape
   * @param query a string: a whole SELECT query for the endpoint, with its constants in place
   * @param variables the slot of each variable that it selects, by name
   * @param sensitive variables for which joining a value is not the same as substituting it
   */
  record Service(
      Operand endpoint,
      String template,
      Operand query,
      Map<String, Integer> variables,
      boolean silent,
      List<Integer> sensitive)
      implements Algebra {}

  /** Groups by slots. Keys that are expressions have been bound by an {@link Extend} below. */
  record Group(Algebra input, List<Integer> keys, List<Aggregate> aggregates) implements Algebra {}

  record Order(Algebra input, List<SortKey> keys) implements Algebra {}

  record Project(Algebra input, List<Integer> slots) implements Algebra {}

  /** Its input is a {@link Project}. */
  record Distinct(Algebra input) implements Algebra {}

  /** OFFSET and LIMIT. With no limit, it is {@link Long#MAX_VALUE}. */
  record Window(Algebra input, long offset, long limit) implements Algebra {}

  /** One key of an {@link Order}. */
  record SortKey(Expression value, Direction direction) {
    /** How a key's values are put in order. */
    public enum Direction {
      ASCENDING,
      DESCENDING,
      /** By the bytes of a variable's term, so that only equal terms tie. Such keys come last. */
      TIE_BREAK
    }

    public SortKey(Expression value, boolean descending) {
      this(value, descending ? Direction.DESCENDING : Direction.ASCENDING);
    }

    /** The optimizer adds these, and no shape holds one. */
    public static SortKey tieBreak(int slot) {
      return new SortKey(new Operand.Variable(slot), Direction.TIE_BREAK);
    }

    public boolean descending() {
      return direction == Direction.DESCENDING;
    }

    public boolean breaksTies() {
      return direction == Direction.TIE_BREAK;
    }
  }
}
