package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one item of a {@link Block} does. */
sealed interface Operation
    permits Pattern,
        Operation.Walk,
        Operation.Search,
        Operation.Test,
        Operation.Assign,
        Operation.Extension,
        Operation.Exists,
        Operation.Minus,
        Operation.Union,
        Operation.Values,
        Operation.Subquery,
        Operation.Service,
        Operation.GraphNames,
        Operation.ForEach {
  /**
   * A path's closure.
   *
   * @param starts binds the closure's {@code from} to each term that a walk can start from
   * @param membership for a walk of no steps between variables: matches if {@code from} is in the
   *     graph
   * @param nodes variables that need no such check
   * @param witness a constant that is checked in place of each start
   * @param graph the variable that holds the graph, which each step keeps to; none if it is fixed
   */
  record Walk(
      Algebra.Closure closure,
      Block step,
      Block starts,
      Block membership,
      Slots nodes,
      @Nullable Operand witness,
      Slots graph)
      implements Operation {
    boolean checks(Operand start) {
      return closure.reflexive()
          && closure.subject() instanceof Operand.Variable
          && closure.object() instanceof Operand.Variable
          && !nodes.has(start);
    }
  }

  /**
   * A path search. Its edge pattern is planned twice.
   *
   * @param forward for rows that bind an edge's start
   * @param backward for rows that bind its end
   */
  record Search(Algebra.PathSearch search, Block forward, Block backward) implements Operation {}

  record Test(Expression condition) implements Operation {}

  record Assign(int slot, Expression value) implements Operation {}

  /** OPTIONAL, with its conditions inside the block. */
  record Extension(Block right) implements Operation {}

  /** Binds a mark, and unless {@code keep} is null, keeps only the rows where it has that value. */
  record Exists(Block pattern, int mark, @Nullable Boolean keep) implements Operation {}

  record Minus(Block right, Slots shared) implements Operation {}

  /** With one branch, a group that must not see some of the bindings around it. */
  record Union(List<Block> branches) implements Operation {}

  /** Inline rows: {@link Algebra.Values} or an {@link Algebra.Table}. */
  record Values(Algebra rows, int size) implements Operation {}

  /**
   * Runs on its own.
   *
   * @param modifiers from the outermost in; their inputs mean nothing
   * @param substituted what it reads from outside: an EXISTS's variables, an endpoint or a graph.
   *     It runs once for each of their values.
   * @param seeds variables whose values it may be given, since that only leaves out solutions that
   *     would not join
   * @param original null unless it has copies, whose solutions it must share
   */
  record Subquery(
      Block body,
      List<Algebra> modifiers,
      Slots substituted,
      Slots seeds,
      @Nullable Original original)
      implements Operation {
    /** The variables that go into it by a method. {@code FETCH} runs it apart. */
    Slots seeded(Choices.Method method, Slots bound) {
      return method == Choices.Method.BIND ? seeds.and(bound) : Slots.NONE;
    }

    /** Whether the modifier at a depth gets every row of the body. */
    boolean readsBody(int depth) {
      return modifiers.stream().skip(depth + 1L).allMatch(Algebra.Project.class::isInstance);
    }

    /** This subquery where nothing around it binds other variables than these. */
    Subquery within(Slots outer) {
      return outer.containsAll(substituted) ? this : given(substituted.and(outer));
    }

    /** This subquery with these variables bound when its body starts. */
    Subquery given(Slots slots) {
      return new Subquery(body, modifiers, slots, Slots.NONE, original);
    }
  }

  /** Names what the copies of a subquery were made from, and the graph that they read. */
  record Original(int number, @Nullable Operand graph) {}

  /**
   * A remote endpoint's solutions.
   *
   * @param substituted the variables whose values are written into its query, row by row
   */
  record Service(Algebra.Service service, Slots substituted) implements Operation {}

  /**
   * Binds a slot to each graph of the dataset that holds a triple.
   *
   * @param probe matches if the graph in the slot does
   * @param scan binds the slot to each that does, in one pass over all quads
   */
  record GraphNames(int slot, Block probe, Block scan) implements Operation {}

  /**
   * Runs a body for each value in a slot: a graph, or words to find. It reads that as a parameter.
   */
  record ForEach(int slot, int parameter, Block body) implements Operation {}

  default List<Block> blocks() {
    return switch (this) {
      case Walk walk -> List.of(walk.step, walk.starts, walk.membership);
      case Search search -> List.of(search.forward, search.backward);
      case Extension(Block right) -> List.of(right);
      case Exists exists -> List.of(exists.pattern);
      case Minus minus -> List.of(minus.right);
      case Union(List<Block> branches) -> branches;
      case Subquery subquery -> List.of(subquery.body);
      case ForEach each -> List.of(each.body);
      case Pattern _, Test _, Assign _, Values _, Service _ -> List.of();
      case GraphNames names -> List.of(names.probe, names.scan);
    };
  }
}
