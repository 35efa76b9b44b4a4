package dev.hindsight.views;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Dataset;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Rebuilding;
import dev.hindsight.algebra.Shape;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Term;
import dev.hindsight.core.Terms;
import dev.hindsight.query.PlanSource;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.Served;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A shape with tables in place of the subqueries that can be kept, and the views that fill those.
 */
final class Rewrite {
  private static final int MOST_VIEWS = 64;
  private static final int MOST_REMAINDERS = 64;

  /** One view of a subquery, by its place among the definitions. */
  private record Key(int definition, List<Term> fixed, Dataset dataset, long stores) {}

  /** What the optimizer must know of a table. */
  private record Size(int rows, long gaps) {}

  private final Shape shape;
  private final ViewContext context;
  private final RecentChanges log;
  private final Algebra root;
  private final Numbering numbering;
  private final boolean readsClock;
  private final List<Definition> definitions;
  private final int firstTable;
  private final Map<Key, View> views = new ConcurrentHashMap<>();
  private final Map<List<@Nullable Size>, DerivedQuery> remainders = new ConcurrentHashMap<>();
  private final Map<Integer, Backoff> rests;

  /** The {@code rests} are by subquery, and outlast this. */
  Rewrite(
      Shape shape,
      BitSet varying,
      ViewContext context,
      RecentChanges log,
      Map<Integer, Backoff> rests) {
    this.shape = shape;
    this.context = context;
    this.log = log;
    this.rests = rests;
    numbering = new Numbering(shape.slots(), shape.parameters());
    // NOW() is one more constant, which always varies.
    Expression now = new Operand.Parameter(numbering.newParameter());
    root =
        Rewriting.substituted(
            shape.root(),
            value ->
                value instanceof Expression.Call call && call.function().equals("now")
                    ? now
                    : value);
    readsClock = Rewriting.parameters(root).get(shape.parameters());
    BitSet all = (BitSet) varying.clone();
    all.set(shape.parameters());
    definitions =
        Definer.all(
            Subquery.in(root, List.of()),
            shape.outputs(),
            all,
            shape.parameters(),
            numbering,
            log.latest());
    firstTable = numbering.parameters();
    definitions.forEach(_ -> numbering.newParameter());
  }

  boolean keepsNothing() {
    return definitions.isEmpty();
  }

  Collection<View> views() {
    return views.values();
  }

  /** Drops a view. If it is {@code atFault}, its subquery gets no new one for a while. */
  void drop(View view, boolean atFault) {
    if (views.values().remove(view) && atFault) {
      rests.computeIfAbsent(definitions.indexOf(view.definition()), _ -> new Backoff()).begin();
    }
  }

  /** The views that hold all that a query would read of them. */
  List<View> ready(Query query) {
    Term[] parameters = Runner.padded(query.parameters(), shape.parameters() + 1);
    List<View> ready = new ArrayList<>(definitions.size());
    for (int i = 0; i < definitions.size(); i++) {
      View view = views.get(key(i, query, parameters));
      if (view != null && view.has(definitions.get(i).keys(parameters))) {
        ready.add(view);
      }
    }
    return ready;
  }

  boolean isReady(Query query) {
    return !keepsNothing() && ready(query).size() == definitions.size();
  }

  /** The partitions that a query would read. Their views are made if they are missing. */
  List<FillsAhead.Wanted> wantedBy(Query query) {
    Term[] parameters = parametersOf(query);
    Runner runner = new Runner(context.engine(), query, parameters);
    List<FillsAhead.Wanted> wanted = new ArrayList<>();
    for (int i = 0; i < definitions.size() && views.size() < MOST_VIEWS; i++) {
      Definition definition = definitions.get(i);
      View view =
          views.computeIfAbsent(
              key(i, query, parameters), _ -> new View(definition, context, log, runner));
      wanted.add(new FillsAhead.Wanted(view, definition.keys(parameters), parameters));
    }
    return wanted;
  }

  /** Waits for the fills under way that a query would read, and says whether there were any. */
  boolean awaitFills(Query query) {
    Term[] parameters = parametersOf(query);
    boolean waited = false;
    for (int i = 0; i < definitions.size(); i++) {
      List<List<Term>> keys = definitions.get(i).keys(parameters);
      View view = viewFor(i, new Runner(context.engine(), query, parameters), keys, true);
      waited |= view != null && view.fills().arrived(query, keys, parameters);
    }
    return waited;
  }

  /**
   * Answers a query if any view helps it, and says whether it did.
   *
   * @param timing hears the answer's computing time, without the sink's
   */
  boolean answer(Query query, ResultSink sink, LongConsumer timing) {
    long start = Fiber.computingNanos();
    Relabelled relabelled = new Relabelled(sink, new AtomicLong());
    Term[] parameters = parametersOf(query);
    Runner runner = new Runner(context.engine(), query, parameters);
    Term[] withTables = parameters.clone();
    List<@Nullable Size> sizes = new ArrayList<>(definitions.size());
    try (MemoryAccount.Holding memory = query.congestion().memory(MemoryAccount.PROCESS).open()) {
      for (int i = 0; i < definitions.size(); i++) {
        Rows rows = rows(i, runner);
        sizes.add(rows == null ? null : new Size(Rows.tableSize(rows.count()), rows.gaps()));
        if (rows != null) {
          withTables[firstTable + i] = rows.packed();
          memory.add(rows.packed().bytes().length);
        }
      }
      if (sizes.stream().allMatch(Objects::isNull)) {
        return false;
      }
      if (remainders.size() > MOST_REMAINDERS) {
        remainders.clear();
      }
      sink.plan(query.shown(Views.PLAN), PlanSource.LEARNED);
      remainders
          .computeIfAbsent(sizes, this::remainder)
          .run(new Runner(context.engine(), query, withTables), relabelled);
      timing.accept(Fiber.computingNanos() - start - relabelled.nanos.get());
      return true;
    }
  }

  private Term[] parametersOf(Query query) {
    Term[] parameters = Runner.padded(query.parameters(), numbering.parameters());
    if (readsClock) {
      parameters[shape.parameters()] = new Constants(parameters, query.deadline()).now();
    }
    return parameters;
  }

  private Key key(int definition, Query query, Term[] parameters) {
    return new Key(
        definition,
        definitions.get(definition).fixedValues(parameters),
        query.dataset(),
        query.stores());
  }

  /**
   * The view that has a query's partitions, or should get them. A query's arrival and its run are
   * sighted apart, so that it does not count twice.
   */
  private @Nullable View viewFor(
      int index, Runner runner, List<List<Term>> keys, boolean arriving) {
    Key key = key(index, runner.like(), runner.parameters());
    View view = views.get(key);
    if (view != null && view.has(keys)) {
      return view;
    }
    if (!context.isHeavy(runner.like())) {
      return null;
    }
    if (view != null) {
      return view;
    }
    Backoff backoff = rests.get(index);
    if ((backoff != null && !backoff.isOver())
        || views.size() >= MOST_VIEWS
        || !(key.fixed.isEmpty()
            || context
                .doorkeeper()
                .again(31 * key.hashCode() + shape.hashCode() + (arriving ? 1 : 0)))) {
      return null;
    }
    return views.computeIfAbsent(key, _ -> new View(definitions.get(index), context, log, runner));
  }

  private @Nullable Rows rows(int index, Runner runner) {
    Definition definition = definitions.get(index);
    List<List<Term>> keys = definition.keys(runner.parameters());
    View view = viewFor(index, runner, keys, false);
    if (view == null) {
      return null;
    }
    try {
      List<List<Term>> narrow = definition.narrowKeys(runner.parameters());
      Rows rows = narrow != null && view.has(narrow) ? null : view.rows(runner, keys);
      return rows == null && narrow != null ? view.rows(runner, narrow) : rows;
    } catch (HindsightException failure) {
      if (!TooLarge.mayBe(failure)) {
        throw failure;
      }
      drop(view, true);
      return null;
    }
  }

  private DerivedQuery remainder(List<@Nullable Size> sizes) {
    return new DerivedQuery(withTables(root, sizes), shape.outputs(), numbering);
  }

  @SuppressWarnings("ReferenceEquality") // Equal subqueries have a view each.
  private Algebra withTables(Algebra algebra, List<@Nullable Size> sizes) {
    for (int i = 0; i < definitions.size(); i++) {
      Definition definition = definitions.get(i);
      if (definition.subquery().top() == algebra
          && sizes.get(i) instanceof Size(int rows, long gaps)) {
        List<Integer> columns = definition.columns();
        List<Integer> total =
            IntStream.range(0, columns.size())
                .filter(at -> (gaps >>> at & 1) == 0)
                .mapToObj(columns::get)
                .toList();
        return definition
            .over()
            .apply(new Algebra.Table(columns, total, new Operand.Parameter(firstTable + i), rows));
      }
    }
    return Rebuilding.withOperands(algebra, operand -> withTables(operand, sizes));
  }

  private record Relabelled(ResultSink sink, AtomicLong nanos) implements ResultSink {
    @Override
    public void served(Served by) {
      sink.served(Served.VIEW);
    }

    @Override
    public void rows(int[][] columns, int count, Terms terms) {
      long start = Fiber.computingNanos();
      sink.rows(columns, count, terms);
      nanos.addAndGet(Fiber.computingNanos() - start);
    }

    @Override
    public boolean reset() {
      return sink.reset();
    }
  }
}
