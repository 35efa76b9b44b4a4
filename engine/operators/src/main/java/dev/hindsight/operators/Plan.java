package dev.hindsight.operators;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A physical plan. All but {@link External} can be sent to a replica. */
public sealed interface Plan {
  /**
   * A pattern in the local shard.
   *
   * @param graph null for the default graph
   * @param firstOnly whether one match for each input row is enough
   */
  record Match(
      Operand subject,
      Operand predicate,
      Operand object,
      @Nullable Operand graph,
      boolean firstOnly)
      implements Plan {
    /** The pattern with these three or four places. */
    public static Match of(List<Operand> places, boolean firstOnly) {
      return new Match(
          places.get(0),
          places.get(1),
          places.get(2),
          places.size() == 4 ? places.get(3) : null,
          firstOnly);
    }

    /** Subject, predicate, object and, outside the default graph, the graph. */
    public List<Operand> places() {
      return graph == null
          ? List.of(subject, predicate, object)
          : List.of(subject, predicate, object, graph);
    }
  }

  /**
   * Binds a slot to the number of matches of a pattern that repeats no variable, without reading
   * them.
   */
  record Count(Match pattern, int slot) implements Plan {}

  /**
   * Gives each row up to {@code draws} evenly spaced matches, and binds {@code weight} to about how
   * many each stands for. With no draws it reads none, and gives a row that has any their number.
   */
  record Sample(Match pattern, int draws, int weight) implements Plan {
    public static final int MAX_DRAWS = 256;
  }

  /** Stages, each feeding the next. */
  record Sequence(List<Stage> stages) implements Plan {}

  /**
   * Members that are joined in the local shard, in this order unless the index shows a better one.
   * They mention at most 64 variables.
   *
   * @param given variables that every input row binds
   * @param kept variables that are read afterwards
   * @param distinct whether it does not matter how often a row comes
   * @param blindRows how many more rows than expected a pattern may give before others are weighed
   */
  record Conjunction(
      List<Member> members,
      int[] given,
      int[] kept,
      boolean distinct,
      int blindRows,
      @Nullable Merging merging)
      implements Plan {
    /** A join that lists all of its rows. */
    public Conjunction(
        List<Member> members, int[] given, int[] kept, boolean distinct, int blindRows) {
      this(members, given, kept, distinct, blindRows, null);
    }

    public static final int MAX_MEMBERS = 32;
    public static final int MAX_VARIABLES = Long.SIZE;
  }

  /**
   * Stages that keep their order, as those that ask stores must, but whose rows may be merged.
   *
   * @param anchors for each, as in a {@link Stage}
   * @param pinned those that must be given their rows whole, a bit each
   */
  record Pipeline(Conjunction stages, List<Anchor> anchors, long pinned) implements Plan {
    /** The order that suits merging best, or null if there is nothing to merge. */
    public int @Nullable [] order() {
      return JoinStep.factoredOrder(new ConjunctionMembers(stages, false, pinned));
    }
  }

  record Filter(Expression condition) implements Plan {}

  /**
   * Tests a term against the {@link KeyFilter} in a parameter, and keeps the rows that pass it if
   * its {@code members} are wanted, or else the others. It needs cluster level 3.
   *
   * @param recurs whether the same filter comes with many queries
   */
  record Membership(Operand term, int parameter, boolean members, boolean recurs) implements Plan {}

  /** Binds a slot. A row that has another value there is dropped; an error binds nothing. */
  record Bind(int slot, Expression value) implements Plan {}

  /** Extends the rows that it can, and keeps the others. It numbers rows in {@code origin}. */
  record LeftJoin(Plan right, int origin) implements Plan {}

  /** Binds {@code mark} to whether the pattern extends the row. */
  record Exists(Plan pattern, int origin, int mark) implements Plan {}

  record Union(List<Plan> branches) implements Plan {}

  /** Inline rows. A variable stands for UNDEF. */
  record Values(int[] slots, List<List<Operand>> rows) implements Plan {}

  /** Runs a plan once, on its own, and joins the slots of its solutions to the input. */
  record HashJoin(Plan right, int[] slots) implements Plan {}

  /**
   * Joins the input to a plan, which runs once for each tuple of the variables that they share. It
   * may leave out pairs whose keys are not equal, and a filter must drop the rest of those.
   *
   * <p>With no keys, which needs level 3, it is an exact join on the {@code slots}. The shared
   * variables may then be unbound, and need not be among those.
   *
   * @param slots those shared, and those of {@code right} that are read afterwards
   * @param spare a slot that nothing binds
   * @param lookUp the same plan for rows that bind the first right key, if that is a variable
   */
  record ValueJoin(
      Plan right,
      int[] shared,
      int[] slots,
      List<Expression> leftKeys,
      List<Expression> rightKeys,
      int spare,
      @Nullable Plan lookUp)
      implements Plan {
    public static final int MAX_KEYS = 3;
  }

  /** SPARQL's MINUS in general, for operands with no variable that both always bind. */
  record Minus(Plan right, int[] slots) implements Plan {}

  /**
   * Binds {@code end} to each term that repeating a step reaches from a bound {@code start}.
   *
   * @param carried slots that all steps of one walk bind alike, such as a graph's. They may start
   *     unbound unless the walk is reflexive.
   * @param stepBack the same step for rows that bind {@code to}, if a walk may also begin at its
   *     end
   * @param merges whether nothing reads {@code start} afterwards, and it does not matter how often
   *     a row comes. Rows that differ only in their starts are then walked for as one.
   */
  record Closure(
      int start,
      int end,
      Plan step,
      int from,
      int to,
      boolean reflexive,
      boolean transitive,
      int[] carried,
      @Nullable Plan stepBack,
      boolean merges)
      implements Plan {}

  /**
   * Keeps the rows from whose start a transitive path leads to a term that a goal keeps. They bind
   * the path's carried slots.
   *
   * @param goal a filter for rows that bind only the path's end and its carried slots
   */
  record Reaches(Closure path, Plan goal) implements Plan {}

  /**
   * A transitive path for counted rows, of which one end is not read. They bind its carried slots.
   *
   * @param bindsEnd whether that end is the start. Otherwise each row only counts for all its ends.
   * @param countSlot where the rows have their counts
   */
  record PathCount(Closure path, boolean bindsEnd, int countSlot) implements Plan {}

  /**
   * Gives the edges that a step finds from some starts, and then level by level from their ends,
   * until it has met so many nodes. Each node that it then leaves unexpanded comes in {@code from},
   * with {@code to} unbound. It reads only the input's {@code from}, and needs level 3.
   */
  record Edges(Plan step, int from, int to, int mostNodes) implements Plan {}

  /** Runs a plan afresh for each value of a slot, as a parameter. Rows with none are dropped. */
  record ForEach(int slot, int parameter, Plan body) implements Plan {}

  /**
   * Runs a plan once for each distinct tuple of {@code keys}, on one row that binds only those, and
   * joins the {@code slots} of its solutions to the rows with that tuple.
   */
  record Correlated(Plan body, int[] keys, int[] slots) implements Plan {}

  /**
   * Runs a plan on rows that bind only {@code keys}, one for each distinct tuple of them, and joins
   * the {@code slots} of its solutions to the input. The keys are among those slots.
   */
  record Seeded(Plan body, int[] keys, int[] slots) implements Plan {}

  /**
   * This and the next three see all solutions of their input, so they run on one row at a time.
   *
   * @param countSlot as in {@link Merging}, or {@link #UNCOUNTED} if each row is one solution
   */
  record Group(Plan input, int[] keys, List<Aggregate> aggregates, int countSlot) implements Plan {
    public static final int UNCOUNTED = -1;

    public Group(Plan input, int[] keys, List<Aggregate> aggregates) {
      this(input, keys, aggregates, UNCOUNTED);
    }
  }

  /** Sorts. Rows after the first {@code needed} may be left out. */
  record Order(Plan input, List<Algebra.SortKey> keys, long needed) implements Plan {}

  record Distinct(Plan input, int[] slots) implements Plan {}

  /**
   * Gives the rows of its input, but may leave out each whose key is worse than the best keys of so
   * many distinct tuples of the {@code identity}. It runs on one row at a time, and needs level 3.
   *
   * @param identity the slots of a group or a DISTINCT; with none, each row counts
   * @param exact whether it leaves out every such row, so that all replicas give the same. It then
   *     needs an identity, and runs its input twice
   */
  record Cutoff(Plan input, Algebra.SortKey key, int[] identity, int needed, boolean exact)
      implements Plan {
    public static final int MAX_NEEDED = 4096;

    /** Whether one can serve an order of which so many rows are needed. */
    public static boolean suits(List<Algebra.SortKey> keys, long needed) {
      return needed > 0
          && needed <= MAX_NEEDED
          && !keys.isEmpty()
          && !keys.getFirst().breaksTies()
          && keys.getFirst().value().slots().findAny().isPresent();
    }
  }

  record Window(Plan input, long offset, long limit) implements Plan {}

  /** An operator that only a gateway has. */
  record External(Operator operator) implements Plan {}

  /**
   * Lets a join give fewer rows than it has solutions.
   *
   * @param countSlot the first of {@link #SLOTS} that are its own. It and the next hold each row's
   *     count.
   * @param counted whether rows must say how many solutions they stand for. If not, repeats are
   *     dropped.
   * @param readers the sets of variables that are needed in one row, if that is not all that are
   *     kept
   * @param domains for each member in turn, about how many subjects and how many objects it has in
   *     the data; infinite or missing where that is not known
   * @param leastRows fewer rows than this at a time are joined plainly
   */
  record Merging(
      int countSlot, boolean counted, List<int[]> readers, double[] domains, int leastRows) {
    public static final int SLOTS = 3;

    /** Where a branch numbers its rows. */
    int originSlot() {
      return countSlot + 2;
    }
  }

  /**
   * One member of a {@link Conjunction}.
   *
   * @param item the counter of its rows, or {@link Stage#UNCOUNTED}
   * @param binds variables that all its rows bind
   * @param needs variables that must be bound first
   * @param after the members that must run first, a bit each
   * @param fanOut the rows that the optimizer expects for each row in
   */
  record Member(
      Plan plan, int item, int[] mentions, int[] binds, int[] needs, long after, double fanOut) {
    /**
     * Turns a counter into an {@code item} that counts the member in any place that it takes, and
     * back. A plain one counts it only where it asks what was planned, which is what history needs.
     */
    public static int anywhere(int counter) {
      return Stage.UNCOUNTED - 1 - counter;
    }

    boolean isCountedAnywhere() {
      return item < Stage.UNCOUNTED;
    }
  }

  /**
   * One stage of a {@link Sequence}.
   *
   * @param item the counter of its rows, or {@link #UNCOUNTED}
   * @param dead slots that nothing reads after it
   */
  record Stage(Plan plan, int item, int[] dead, Anchor anchor) {
    public static final int UNCOUNTED = -1;

    /** A stage that is neither counted nor prefetched. */
    public static Stage uncounted(Plan plan, int... dead) {
      return new Stage(plan, UNCOUNTED, dead, Anchor.NONE);
    }
  }

  /**
   * The earlier stages from whose input a stage may prefetch.
   *
   * @param likely one whose input is a good guess of its own
   * @param earliest the first whose input has its keys. That will do if the rows prove few.
   * @param costPerRow the keys and matches that each of those rows is expected to cost
   */
  record Anchor(int likely, int earliest, double costPerRow) {
    public static final Anchor NONE = new Anchor(Integer.MAX_VALUE, Integer.MAX_VALUE, 0);

    /** Whether to prefetch from the input of an earlier stage. */
    boolean isAt(int stage, Run run, Batch input) {
      return stage == likely
          || (stage == earliest && input.size() * costPerRow <= run.wasteForARound());
    }
  }
}
