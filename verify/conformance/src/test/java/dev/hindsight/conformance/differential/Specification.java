package dev.hindsight.conformance.differential;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.PathQuery;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.core.TermTable;
import dev.hindsight.core.Terms;
import dev.hindsight.functions.Accumulator;
import dev.hindsight.functions.Evaluator;
import dev.hindsight.functions.Scope;
import dev.hindsight.functions.TermOrder;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Evaluates a query bottom-up with nested loops, as section 18 of SPARQL 1.1 Query defines it. It
 * shares the translation and the functions with the engine, and nothing else.
 */
final class Specification implements Scope {
  private static final int MAX_ROWS = 3_000;
  private static final int MAX_CROWDED_ROWS = 40_000;
  private static final int MAX_WAYS = 600;
  private static final int MAX_EDGES = 24;

  /** The case is too large to be worth judging. */
  private static final class TooLarge extends RuntimeException {}

  private final TermTable terms = new TermTable();
  private final IdentityHashMap<Object, Object> locals = new IdentityHashMap<>();
  private final Map<Algebra.Service, List<int[]>> calls = new HashMap<>();
  private final World world;
  private final ParsedQuery query;
  private final Odometer choices;
  private final int maxRows;

  /** The active graph, and the values that EXISTS has substituted for variables. */
  private record Context(List<int[]> triples, int[] substituted) {}

  private Specification(World world, ParsedQuery query, Odometer choices) {
    this.world = world;
    this.choices = choices;
    this.query = query;
    maxRows = world.isCrowded() ? MAX_CROWDED_ROWS : MAX_ROWS;
  }

  /** The rows, with null for unbound; or empty if there are too many on the way. */
  static Optional<List<List<Term>>> answer(World world, ParsedQuery query) {
    return answer(world, query, new Odometer());
  }

  /**
   * The {@link #text} of every answer that is allowed, where the query leaves a choice; or empty if
   * there are too many ways to choose. RAND() is taken to be 0 or 1.
   */
  static Optional<Set<String>> allowedAnswers(World world, ParsedQuery query) {
    Set<String> answers = new TreeSet<>();
    Odometer choices = new Odometer();
    for (int ways = 0; ways < MAX_WAYS; ways++) {
      List<List<Term>> rows = answer(world, query, choices).orElse(null);
      if (rows == null) {
        break;
      }
      answers.add(text(rows, false));
      if (!choices.advance()) {
        return Optional.of(answers);
      }
    }
    return Optional.empty();
  }

  /** The answer of the way to choose that has some number, or of the last. */
  static List<List<Term>> someAnswer(World world, ParsedQuery query, int way) {
    Odometer choices = new Odometer();
    List<List<Term>> rows;
    int ways = 0;
    do {
      rows = answer(world, query, choices).orElseThrow();
    } while (ways++ < way && choices.advance());
    return rows;
  }

  private static Optional<List<List<Term>>> answer(
      World world, ParsedQuery query, Odometer choices) {
    Specification run = new Specification(world, query, choices);
    Context context =
        new Context(run.graph(query.dataset().defaultGraphs()), new int[query.shape().slots()]);
    try {
      return Optional.of(
          run.evaluate(query.shape().root(), context).stream()
              .map(
                  row -> query.shape().outputs().stream().map(slot -> run.term(row[slot])).toList())
              .toList());
    } catch (TooLarge tooLarge) {
      return Optional.empty();
    }
  }

  /** An answer in a form that can be compared and read. */
  static String text(List<List<Term>> answer, boolean ordered) {
    Stream<String> rows = answer.stream().map(List::toString);
    return (ordered ? rows : rows.sorted()).toList().toString().replace(TermKind.XSD, "");
  }

  private Term term(int id) {
    return id == 0 ? null : terms.term(id);
  }

  private List<int[]> graph(List<Term> names) {
    return world.triples(names).stream()
        .map(triple -> triple.stream().mapToInt(terms::intern).toArray())
        .toList();
  }

  private List<int[]> evaluate(Algebra algebra, Context in) {
    List<int[]> rows = solutions(algebra, in).limit(maxRows).toList();
    if (rows.size() == maxRows) {
      throw new TooLarge();
    }
    return rows;
  }

  private Stream<int[]> solutions(Algebra algebra, Context in) {
    return switch (algebra) {
      case Algebra.Triple it ->
          in.triples.stream()
              .flatMap(
                  triple -> match(in, List.of(it.subject(), it.predicate(), it.object()), triple));
      case Algebra.Closure it -> closure(it, in);
      case Algebra.PathSearch it -> search(it, in);
      case Algebra.Lateral it ->
          evaluate(it.left(), in).stream()
              .flatMap(row -> merge(row, evaluate(it.right(), new Context(in.triples, row))));
      case Algebra.Join it -> {
        List<int[]> rows = List.of(in.substituted);
        for (Algebra input : it.inputs()) {
          List<int[]> right = evaluate(input, in);
          rows = rows.stream().flatMap(left -> merge(left, right)).limit(20L * maxRows).toList();
          if (rows.size() == 20L * maxRows) {
            throw new TooLarge();
          }
        }
        yield rows.stream();
      }
      case Algebra.LeftJoin it -> {
        List<int[]> right = evaluate(it.right(), in);
        yield evaluate(it.left(), in).stream()
            .flatMap(
                left -> {
                  List<int[]> kept =
                      merge(left, right).filter(row -> pass(it.conditions(), row, in)).toList();
                  return kept.isEmpty() ? Stream.of(left) : kept.stream();
                });
      }
      case Algebra.Minus it -> {
        List<int[]> right = evaluate(it.right(), in);
        Set<Integer> inLeft = inScope(it.left()).collect(Collectors.toSet());
        List<Integer> shared = inScope(it.right()).filter(inLeft::contains).toList();
        yield evaluate(it.left(), in).stream()
            .filter(left -> right.stream().noneMatch(row -> removes(row, left, shared)));
      }
      case Algebra.Union it -> it.inputs().stream().flatMap(input -> evaluate(input, in).stream());
      case Algebra.Filter it ->
          evaluate(it.input(), in).stream().filter(row -> pass(it.conditions(), row, in));
      case Algebra.Extend it ->
          evaluate(it.input(), in).stream()
              .flatMap(row -> bind(row, it.slot(), value(it.value(), row, in)));
      case Algebra.Values it ->
          it.rows().stream()
              .flatMap(
                  cells ->
                      match(
                          in,
                          it.slots().stream().<Operand>map(Operand.Variable::new).toList(),
                          cells.stream().mapToInt(cell -> id(cell, in)).toArray()));
      case Algebra.Graph it ->
          world.namedGraphs(query.dataset()).stream()
              .flatMap(
                  name -> {
                    Context inside = new Context(graph(List.of(name)), in.substituted);
                    return match(in, List.of(it.name()), terms.intern(name))
                        .flatMap(row -> merge(row, evaluate(it.input(), inside)));
                  });
      case Algebra.Group it -> group(it, in);
      case Algebra.Order it -> order(it, in);
      case Algebra.Project it ->
          evaluate(it.input(), in).stream().map(row -> keep(row, it.slots(), in));
      case Algebra.Distinct it -> {
        Set<String> seen = new HashSet<>();
        yield evaluate(it.input(), in).stream().filter(row -> seen.add(Arrays.toString(row)));
      }
      case Algebra.Window it when isOrdered(it.input()) ->
          evaluate(it.input(), in).stream().skip(it.offset()).limit(it.limit());
      case Algebra.Window it -> {
        List<int[]> rows = evaluate(it.input(), in);
        yield choices.subset(rows, Math.clamp(rows.size() - it.offset(), 0, it.limit())).stream();
      }
      case Algebra.Service it -> calls.computeIfAbsent(it, _ -> call(it, in)).stream();
      case Algebra.Table _, Algebra.ForEach _ -> throw new IllegalArgumentException("never drawn");
    };
  }

  /** One is never drawn inside an EXISTS, and one that fails only under SILENT. */
  private List<int[]> call(Algebra.Service service, Context in) {
    if (id(service.endpoint(), in) != terms.intern(ModelEndpoint.ADDRESS)) {
      return List.<int[]>of(in.substituted);
    }
    ParsedQuery remote = Queries.parse(terms.term(id(service.query(), in)).text(), null);
    List<int[]> rows = new ArrayList<>();
    for (List<Term> solution : answer(world, remote, choices).orElseThrow(TooLarge::new)) {
      int[] row = in.substituted.clone();
      for (int at = 0; at < solution.size(); at++) {
        if (solution.get(at) != null) {
          row[service.variables().get(remote.variables().get(at))] =
              terms.intern(ModelEndpoint.relabelled(solution.get(at), 0));
        }
      }
      rows.add(row);
    }
    return rows;
  }

  private static boolean isOrdered(Algebra algebra) {
    return algebra instanceof Algebra.Order
        || ((algebra instanceof Algebra.Project || algebra instanceof Algebra.Distinct)
            && isOrdered(algebra.operands().getFirst()));
  }

  private Stream<int[]> closure(Algebra.Closure path, Context in) {
    List<int[]> edges =
        evaluate(path.step(), new Context(in.triples, new int[in.substituted.length]));
    Set<Integer> starts = new TreeSet<>(List.of(id(path.subject(), in), id(path.object(), in)));
    starts.remove(0);
    in.triples.forEach(triple -> starts.addAll(List.of(triple[0], triple[2])));
    List<int[]> pairs = new ArrayList<>();
    for (int start : starts) {
      Set<Integer> reached = new LinkedHashSet<>();
      for (Deque<Integer> open = new ArrayDeque<>(List.of(start)); !open.isEmpty(); ) {
        int from = open.pop();
        for (int[] edge : edges) {
          if (edge[path.from()] == from && reached.add(edge[path.to()]) && path.transitive()) {
            open.add(edge[path.to()]);
          }
        }
      }
      if (path.reflexive()) {
        reached.add(start);
      }
      reached.forEach(end -> pairs.add(new int[] {start, end}));
    }
    return pairs.stream().flatMap(pair -> match(in, List.of(path.subject(), path.object()), pair));
  }

  /**
   * It finds the paths for every value that a given end might have, and leaves the rest to joins.
   */
  private Stream<int[]> search(Algebra.PathSearch search, Context in) {
    PathQuery asked = search.query();
    List<PlainPaths.Edge> edges =
        evaluate(search.edge(), new Context(in.triples, new int[in.substituted.length])).stream()
            .map(
                row ->
                    new PlainPaths.Edge(
                        term(row[asked.from()]),
                        term(row[asked.to()]),
                        asked.labels().stream().map(slot -> term(row[slot])).toList()))
            .distinct()
            .toList();
    if (edges.size() > MAX_EDGES) {
      throw new TooLarge();
    }
    List<Operand> places = new ArrayList<>(List.of(search.source(), search.destination()));
    asked.outputs().forEach(output -> places.add(new Operand.Variable(output.slot())));
    Map<List<Term>, Integer> counts = new HashMap<>();
    List<int[]> rows = new ArrayList<>();
    for (PlainPaths.Path path :
        PlainPaths.find(
            edges,
            null,
            null,
            asked.kind(),
            asked.minLength(),
            asked.maxLength(),
            asked.bothWays())) {
      List<Term> series =
          Arrays.asList(
              asked.givenSource() ? path.source() : null,
              asked.givenDestination() ? path.destination() : null);
      int index = counts.merge(series, 1, Integer::sum) - 1;
      int length = path.steps().size();
      for (int at = 0; at < (asked.kind() == PathQuery.Kind.DISTANCE ? 1 : length); at++) {
        PlainPaths.Edge edge = path.steps().get(at).edge();
        List<Term> values = new ArrayList<>(path.ends());
        for (PathQuery.Output output : asked.outputs()) {
          values.add(
              switch (output.field()) {
                case START -> edge.start();
                case END -> edge.end();
                case LABEL -> edge.labels().get(output.label());
                case PATH_INDEX -> Term.integer(index);
                case EDGE_INDEX -> Term.integer(at);
                case LENGTH -> Term.integer(length);
              });
        }
        int[] bound =
            IntStream.range(0, values.size()).filter(i -> values.get(i) != null).toArray();
        match(
                in,
                IntStream.of(bound).mapToObj(places::get).toList(),
                IntStream.of(bound).map(i -> terms.intern(values.get(i))).toArray())
            .forEach(rows::add);
      }
    }
    return rows.stream();
  }

  private Stream<int[]> group(Algebra.Group group, Context in) {
    Map<String, List<int[]>> groups = new LinkedHashMap<>();
    for (int[] row : evaluate(group.input(), in)) {
      groups
          .computeIfAbsent(Arrays.toString(keep(row, group.keys(), in)), _ -> new ArrayList<>())
          .add(row);
    }
    if (groups.isEmpty() && group.keys().isEmpty()) {
      groups.put("", List.of());
    }
    List<int[]> result = new ArrayList<>();
    for (List<int[]> rows : groups.values()) {
      int[] out = keep(rows.isEmpty() ? in.substituted : rows.getFirst(), group.keys(), in);
      for (Aggregate aggregate : group.aggregates()) {
        out[aggregate.slot()] = aggregate(aggregate, rows, in);
      }
      result.add(out);
    }
    return result.stream();
  }

  private int aggregate(Aggregate it, List<int[]> rows, Context in) {
    List<Expression> slots =
        IntStream.range(0, it.arguments().size())
            .<Expression>mapToObj(Operand.Variable::new)
            .toList();
    Accumulator accumulator =
        Accumulator.compile(
                new Aggregate(0, it.kind(), it.distinct(), it.star(), slots, it.separator()))
            .get();
    int moved =
        switch (it.kind()) {
          case SAMPLE -> 1;
          case GROUP_CONCAT -> rows.size();
          default -> 0;
        };
    for (int[] row : choices.reordered(rows, moved)) {
      int[] values =
          it.arguments().stream().mapToInt(argument -> value(argument, row, in)).toArray();
      accumulator.add(this, columns(values), 0, 0);
    }
    return accumulator.result(this, 0);
  }

  private Stream<int[]> order(Algebra.Order order, Context in) {
    List<int[]> rows = evaluate(order.input(), in);
    Comparator<Integer> comparator = (_, _) -> 0;
    for (Algebra.SortKey key : order.keys()) {
      int[] ids = rows.stream().mapToInt(row -> value(key.value(), row, in)).toArray();
      int[] ranks = TermOrder.ranks(terms, ids, ids.length, _ -> {});
      comparator = comparator.thenComparingInt(row -> key.descending() ? -ranks[row] : ranks[row]);
    }
    return IntStream.range(0, rows.size()).boxed().sorted(comparator).map(rows::get);
  }

  private boolean pass(List<Expression> conditions, int[] row, Context in) {
    return conditions.stream()
        .allMatch(it -> Evaluator.compile(decided(it, row, in)).test(this, columns(row), 0));
  }

  private int value(Expression expression, int[] row, Context in) {
    return Evaluator.compile(decided(expression, row, in)).value(this, columns(row), 0);
  }

  /** The expression with each EXISTS and RAND replaced by its outcome for the row. */
  private Expression decided(Expression expression, int[] row, Context in) {
    return switch (expression) {
      case Expression.Exists(Algebra pattern) ->
          new Operand.Constant(
              Term.bool(!evaluate(pattern, new Context(in.triples, row)).isEmpty()));
      case Expression.Call call when call.function().equals("rand") ->
          new Operand.Constant(Term.integer(choices.choose(2)));
      case Expression.Call(String function, List<Expression> arguments) ->
          new Expression.Call(
              function, arguments.stream().map(it -> decided(it, row, in)).toList());
      case Operand operand -> operand;
    };
  }

  private int id(Operand operand, Context in) {
    return switch (operand) {
      case Operand.Variable(int slot) -> in.substituted[slot];
      case Operand.Constant(Term term) -> terms.intern(term);
      case Operand.Parameter(int index) -> terms.intern(parameter(index));
    };
  }

  private Stream<int[]> match(Context in, List<Operand> operands, int... values) {
    int[] row = in.substituted.clone();
    for (int i = 0; i < values.length; i++) {
      if (operands.get(i) instanceof Operand.Variable(int slot) && row[slot] == 0) {
        row[slot] = values[i];
      } else if (id(operands.get(i), new Context(in.triples, row)) != values[i]) {
        return Stream.empty();
      }
    }
    return Stream.of(row);
  }

  private static Stream<int[]> bind(int[] row, int slot, int id) {
    int[] single = new int[row.length];
    single[slot] = id;
    return merge(row, List.of(single));
  }

  private static Stream<int[]> merge(int[] left, List<int[]> right) {
    return right.stream()
        .filter(row -> compatible(left, row))
        .map(row -> IntStream.range(0, row.length).map(i -> Math.max(left[i], row[i])).toArray());
  }

  private static boolean compatible(int[] left, int[] right) {
    for (int i = 0; i < left.length; i++) {
      if (left[i] != 0 && right[i] != 0 && left[i] != right[i]) {
        return false;
      }
    }
    return true;
  }

  private static boolean removes(int[] right, int[] left, List<Integer> shared) {
    return compatible(left, right) && shared.stream().anyMatch(i -> left[i] != 0 && right[i] != 0);
  }

  /** The slots that a pattern itself can bind. Its rows also carry what EXISTS has substituted. */
  private static Stream<Integer> inScope(Algebra algebra) {
    return switch (algebra) {
      case Algebra.Triple it -> slots(it.subject(), it.predicate(), it.object());
      case Algebra.Closure it -> slots(it.subject(), it.object());
      case Algebra.Join it -> it.inputs().stream().flatMap(Specification::inScope);
      case Algebra.Union it -> it.inputs().stream().flatMap(Specification::inScope);
      case Algebra.LeftJoin it -> Stream.concat(inScope(it.left()), inScope(it.right()));
      case Algebra.Lateral it -> Stream.concat(inScope(it.left()), inScope(it.right()));
      case Algebra.PathSearch it -> it.slots().boxed();
      case Algebra.Minus it -> inScope(it.left());
      case Algebra.Filter it -> inScope(it.input());
      case Algebra.Extend it -> Stream.concat(inScope(it.input()), Stream.of(it.slot()));
      case Algebra.Graph it -> Stream.concat(inScope(it.input()), slots(it.name()));
      case Algebra.Values it -> it.slots().stream();
      case Algebra.Service it -> it.variables().values().stream();
      case Algebra.Project it -> it.slots().stream();
      case Algebra.Distinct it -> inScope(it.input());
      case Algebra.Window it -> inScope(it.input());
      default -> throw new IllegalArgumentException("not a graph pattern: " + algebra);
    };
  }

  private static Stream<Integer> slots(Operand... operands) {
    return Stream.of(operands)
        .flatMap(it -> it instanceof Operand.Variable(int slot) ? Stream.of(slot) : Stream.empty());
  }

  private static int[] keep(int[] row, List<Integer> slots, Context in) {
    int[] kept = in.substituted.clone();
    slots.forEach(slot -> kept[slot] = row[slot]);
    return kept;
  }

  private static int[][] columns(int[] row) {
    return IntStream.of(row).mapToObj(id -> new int[] {id}).toArray(int[][]::new);
  }

  @Override
  public Terms terms() {
    return terms;
  }

  @Override
  public Term parameter(int index) {
    return query.parameters()[index];
  }

  @Override
  public long nowMillis() {
    return 0;
  }

  @Override
  public void checkpoint() {}

  @Override
  @SuppressWarnings("unchecked")
  public <T> T local(Object key, Supplier<T> initial) {
    return (T) locals.computeIfAbsent(key, _ -> initial.get());
  }
}
