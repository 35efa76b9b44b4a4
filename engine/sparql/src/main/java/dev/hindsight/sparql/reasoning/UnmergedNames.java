package dev.hindsight.sparql.reasoning;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.PathQuery;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds where a query deals in the names of graphs and datatypes. The data's are not merged, so an
 * IRI that the query assigns to one or compares with one must stay as it is written too.
 *
 * <p>Values that are assigned to each other or compared are <em>tied</em>. A variable holds ids if
 * ties lead to it from a triple pattern, and else names if they lead to it from a name.
 */
final class UnmergedNames {
  /** What a value is used as. */
  enum Use {
    NAME,
    /** It meets the data's ids, so even a datatype is merged. */
    ID,
    OTHER
  }

  private static final Set<String> COMPARISONS =
      Set.of("=", "!=", "sameterm", "in", "notin", "strstarts", "strends", "contains");

  /** Their value is that of an argument, or spells it. */
  private static final Set<String> CARRIERS = Set.of("if", "coalesce", "str", "iri", "uri");

  private static final Set<Aggregate.Kind> CHOOSING =
      Set.of(Aggregate.Kind.MIN, Aggregate.Kind.MAX, Aggregate.Kind.SAMPLE);

  /** Stands for every call of DATATYPE. */
  private static final Expression DATATYPE = new Expression.Call("datatype", List.of());

  private final Map<Expression, List<List<Expression>>> ties = new HashMap<>();
  private final Set<Expression> graphs = new HashSet<>();
  private final Set<Expression> ids = new HashSet<>();
  private final Set<Expression> names = new HashSet<>();
  private final IdentityHashMap<Algebra, Set<Integer>> assigned = new IdentityHashMap<>();

  /** Knows of no names, for a query in which nothing is merged. */
  UnmergedNames() {}

  UnmergedNames(Algebra root) {
    root.parts().forEach(this::read);
    ids.removeAll(graphs);
    spread(ids, variable -> !graphs.contains(variable));
    names.addAll(graphs);
    names.add(DATATYPE);
    spread(names, variable -> !ids.contains(variable));
  }

  private void read(Algebra part) {
    switch (part) {
      case Algebra.Triple it -> holdIds(it.subject(), it.predicate(), it.object());
      case Algebra.Closure it -> holdIds(it.subject(), it.object());
      case Algebra.PathSearch it -> read(it);
      case Algebra.Graph it -> graphs.add(it.name());
      case Algebra.Extend it -> tie(List.of(new Operand.Variable(it.slot()), it.value()));
      case Algebra.Group it -> {
        for (Aggregate each : it.aggregates()) {
          if (CHOOSING.contains(each.kind())) {
            tie(List.of(new Operand.Variable(each.slot()), each.arguments().getFirst()));
          }
        }
      }
      default -> {}
    }
    part.expressions().forEach(this::read);
  }

  private void read(Algebra.PathSearch search) {
    holdIds(search.source(), search.destination());
    for (PathQuery.Output output : search.query().outputs()) {
      Operand shown = new Operand.Variable(output.slot());
      if (output.field() == PathQuery.Field.LABEL) {
        tie(List.of(shown, new Operand.Variable(search.query().labels().get(output.label()))));
      } else {
        holdIds(shown);
      }
    }
  }

  private void read(Expression expression) {
    if (expression instanceof Expression.Call(String function, var arguments)) {
      if (COMPARISONS.contains(function)) {
        tie(arguments);
      } else if (function.equals("strdt")) {
        tie(List.of(arguments.getLast(), DATATYPE));
      }
      arguments.forEach(this::read);
    }
  }

  private void holdIds(Operand... places) {
    Stream.of(places).filter(Operand.Variable.class::isInstance).forEach(ids::add);
  }

  private void tie(List<Expression> values) {
    List<Expression> sources = sourcesOf(values);
    for (Expression source : Set.copyOf(sources)) {
      ties.computeIfAbsent(source, _ -> new ArrayList<>(1)).add(sources);
    }
  }

  /** The operands, and the calls of DATATYPE, from which some expressions may take their values. */
  private static List<Expression> sourcesOf(List<Expression> values) {
    List<Expression> sources = new ArrayList<>();
    for (Expression value : values) {
      if (value instanceof Operand) {
        sources.add(value);
      } else if (value instanceof Expression.Call call && isDatatype(call)) {
        sources.add(DATATYPE);
      } else if (value instanceof Expression.Call(String function, var arguments)
          && CARRIERS.contains(function)) {
        sources.addAll(
            sourcesOf(arguments.subList(function.equals("if") ? 1 : 0, arguments.size())));
      }
    }
    return sources;
  }

  private void spread(Set<Expression> reached, Predicate<Expression> mayJoin) {
    Deque<Expression> waiting = new ArrayDeque<>(reached);
    while (!waiting.isEmpty()) {
      for (List<Expression> tie : ties.getOrDefault(waiting.pop(), List.of())) {
        for (Expression other : tie) {
          if (other instanceof Operand.Variable && mayJoin.test(other) && reached.add(other)) {
            waiting.add(other);
          }
        }
      }
    }
  }

  static boolean isDatatype(Expression.Call call) {
    return call.function().equals("datatype");
  }

  Use useOf(int slot) {
    Operand variable = new Operand.Variable(slot);
    return names.contains(variable) ? Use.NAME : ids.contains(variable) ? Use.ID : Use.OTHER;
  }

  /** The use of each of a call's arguments, given that of its value. */
  List<Use> usesIn(Expression.Call call, Use own) {
    String function = call.function();
    Use common =
        COMPARISONS.contains(function)
            ? useOf(sourcesOf(call.arguments()))
            : CARRIERS.contains(function) && !(own == Use.ID && function.equals("str"))
                ? own
                : Use.OTHER;
    List<Use> uses = new ArrayList<>(call.arguments().stream().map(_ -> common).toList());
    if (function.equals("if")) {
      uses.set(0, Use.OTHER);
    } else if (function.equals("strdt")) {
      uses.set(1, Use.NAME);
    }
    return uses;
  }

  private Use useOf(List<Expression> compared) {
    if (compared.stream().anyMatch(ids::contains)) {
      return Use.ID;
    }
    return compared.stream().anyMatch(it -> !isFixed(it) && names.contains(it))
        ? Use.NAME
        : Use.OTHER;
  }

  private static boolean isFixed(Expression value) {
    return value instanceof Operand.Constant || value instanceof Operand.Parameter;
  }

  /**
   * The variables of GRAPHs whose values the query itself chooses in each of a pattern's solutions.
   * They may be aliases, which must be merged wherever they meet the data's ids.
   */
  Set<Integer> graphsChosenIn(Algebra pattern) {
    if (graphs.isEmpty()) {
      return Set.of();
    }
    Set<Integer> chosen = assigned.get(pattern);
    if (chosen == null) {
      chosen =
          chosenIn(pattern)
              .filter(slot -> graphs.contains(new Operand.Variable(slot)))
              .collect(Collectors.toUnmodifiableSet());
      assigned.put(pattern, chosen);
    }
    return chosen;
  }

  private Stream<Integer> chosenIn(Algebra pattern) {
    List<Algebra> operands = pattern.operands();
    Stream<Integer> ofFirst = operands.stream().limit(1).flatMap(it -> graphsChosenIn(it).stream());
    return switch (pattern) {
      case Algebra.Values it -> it.slots().stream();
      case Algebra.Table it -> it.slots().stream();
      case Algebra.Extend it -> Stream.concat(ofFirst, Stream.of(it.slot()));
      case Algebra.Filter it ->
          Stream.concat(ofFirst, it.conditions().stream().flatMap(UnmergedNames::chosenBy));
      case Algebra.Join _ -> operands.stream().flatMap(it -> graphsChosenIn(it).stream());
      case Algebra.Union _ ->
          ofFirst.filter(
              slot -> operands.stream().allMatch(it -> graphsChosenIn(it).contains(slot)));
      default -> ofFirst;
    };
  }

  /** The variable that a condition keeps to some constants, if any. */
  private static Stream<Integer> chosenBy(Expression condition) {
    if (!(condition instanceof Expression.Call(String function, var arguments))) {
      return Stream.empty();
    }
    if (function.equals("||")) {
      return chosenBy(arguments.getFirst())
          .filter(slot -> arguments.stream().allMatch(it -> chosenBy(it).anyMatch(slot::equals)));
    }
    List<Expression> free = arguments.stream().filter(it -> !isFixed(it)).toList();
    return Set.of("=", "sameterm", "in").contains(function) && free.size() == 1
        ? sourcesOf(free).stream().flatMapToInt(Expression::slots).boxed()
        : Stream.empty();
  }
}
