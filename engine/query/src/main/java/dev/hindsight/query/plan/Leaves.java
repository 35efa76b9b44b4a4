package dev.hindsight.query.plan;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Operand;
import dev.hindsight.operators.CommonValues;
import dev.hindsight.operators.Operator;
import dev.hindsight.operators.Plan;
import dev.hindsight.operators.fragment.Fragment;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The operators that only a gateway has. */
public interface Leaves {
  /**
   * A fragment and where it goes.
   *
   * @param route its first pattern, which decides where each key goes; null if it has one shard
   * @param keySlot a slot free for the operator's own use
   * @param firstItem the item that replicas count first in it, or {@code UNCOUNTED}
   * @param pageRows how many rows to ask for at first
   * @param forgets whether the run may forget all terms between two pages
   * @param lookup what it begins with, if that is a pattern of the shape
   */
  record Dispatch(
      Fragment fragment,
      long stores,
      @Nullable Pattern route,
      int keySlot,
      int firstItem,
      long pageRows,
      boolean forgets,
      @Nullable Lookup lookup,
      Subjects subjects,
      List<Reducer> reducers) {
    /** For a fragment that stands for no item, and gives all its rows. */
    public Dispatch(
        Fragment fragment, long stores, @Nullable Pattern route, int keySlot, boolean forgets) {
      this(
          fragment,
          stores,
          route,
          keySlot,
          Plan.Stage.UNCOUNTED,
          Long.MAX_VALUE,
          forgets,
          null,
          Subjects.ANY,
          List.of());
    }

    /** Another fragment with the same stores and parameters, which stands for no item. */
    public Dispatch with(Fragment other) {
      return new Dispatch(
          other,
          stores,
          route,
          keySlot,
          Plan.Stage.UNCOUNTED,
          Long.MAX_VALUE,
          false,
          null,
          subjects,
          reducers);
    }
  }

  /**
   * A filter that goes with a fragment.
   *
   * @param parameter the fragment's parameter that carries it
   * @param chain binds the slot to every value that is wanted, from the one empty row
   * @param mostRows about how many rows the chain may give before it is given up
   */
  record Reducer(int slot, int parameter, Operator chain, long mostRows) {
    Reducer in(int index) {
      return new Reducer(slot, index, chain, mostRows);
    }
  }

  Operator remote(Dispatch dispatch);

  /**
   * The remote operator for a pattern whose one output will come back as its one key.
   *
   * @param mostNodes about how many of those a store may answer for unasked
   */
  Operator step(Dispatch dispatch, int mostNodes);

  /**
   * Runs a star for the subjects that some stores may share, or for all the others.
   *
   * @param key the subject if the input binds it. Otherwise the body's stores pick their subjects.
   */
  Operator starBranch(long stores, @Nullable Operand key, boolean shared, Operator body);

  /**
   * One pattern, by whichever reads less: fetching one kind of lists, or having each row checked.
   */
  Operator listsOrChecks(List<Dispatch> lists, Dispatch checks);

  /**
   * What a join needs so that stores can merge the rows of different keys.
   *
   * @param unread the keys that nothing reads afterwards
   * @param arrival takes the merged rows when they are back
   * @param plain joins the batches whose keys are better answered one by one. With none, every
   *     batch is merged, and each shard gets its keys in one request
   * @param leastRows a smaller batch is one of those
   */
  record Merging(int[] unread, Operator arrival, @Nullable Operator plain, int leastRows) {}

  Operator merging(Dispatch dispatch, Merging merging);

  /**
   * Gathers all the rows of a plan, and runs another on them as one batch, if one request can carry
   * their keys. Otherwise it runs a third from the start.
   *
   * @param slots those that are gathered
   */
  Operator gathering(Operator rows, int[] slots, int[] keys, Operator onAll, Operator otherwise);

  /**
   * What a cycle needs so that it can be closed by intersecting two lists.
   *
   * @param counters those of the two patterns' steps
   * @param rest joins the cycle's other steps afterwards
   * @param otherwise joins the whole cycle, for the batches that do not suit
   * @param leastRows a smaller batch is one of those
   */
  record Closing(
      CommonValues values, int[] counters, Operator rest, Operator otherwise, int leastRows) {}

  /** Each dispatch gives one list for a row, with no repeats. */
  Operator intersection(Dispatch first, Dispatch second, Closing closing);

  /**
   * Quads as an update in progress sees them.
   *
   * @param stored the stored quads, with variables in all four places
   * @param named false to read the default graph, where a triple counts once
   */
  Operator overlay(Dispatch stored, boolean named, int originSlot);

  /**
   * Binds a slot to each graph of the dataset, by probing each name if they are few, else by a
   * scan.
   */
  Operator graphNames(int slot, Operator probe, Operator scan);

  /**
   * How a SERVICE's solutions are used.
   *
   * @param once whether its only input is the solution that binds nothing
   * @param limit any so many of its solutions will do
   * @param forgets whether the run may forget all terms between two pages
   * @param live the slots that the rest of the plan reads
   * @param substituted the slots whose values are written into its query, and not joined
   */
  record ServiceUse(
      boolean once, long limit, boolean forgets, IntPredicate live, IntPredicate substituted) {
    /** For a SERVICE that is only joined. */
    public ServiceUse(boolean once, long limit, boolean forgets, IntPredicate live) {
      this(once, limit, forgets, live, _ -> false);
    }
  }

  Operator service(Algebra.Service service, ServiceUse use);
}
