package dev.hindsight.sparql;

import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.PackedRows;
import dev.hindsight.algebra.SizeLimit;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.rdf.Nodes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.syntax.ElementBind;
import org.apache.jena.sparql.syntax.ElementData;
import org.apache.jena.sparql.syntax.ElementFilter;
import org.apache.jena.sparql.syntax.ElementGroup;
import org.apache.jena.sparql.syntax.ElementLateral;
import org.apache.jena.sparql.syntax.ElementMinus;
import org.apache.jena.sparql.syntax.ElementNamedGraph;
import org.apache.jena.sparql.syntax.ElementOptional;
import org.apache.jena.sparql.syntax.ElementPathBlock;
import org.apache.jena.sparql.syntax.ElementService;
import org.apache.jena.sparql.syntax.ElementSubQuery;
import org.apache.jena.sparql.syntax.ElementTriplesBlock;
import org.apache.jena.sparql.syntax.ElementUnion;
import org.apache.jena.sparql.syntax.PatternVars;
import org.jspecify.annotations.Nullable;

/** Translates graph patterns, as section 18.2.2 of SPARQL 1.1 Query does. */
public final class Patterns {
  /** A VALUES block with more rows is padded, so that blocks of similar length share a shape. */
  static final int MAX_EXACT_ROWS = 16;

  /** With more rows it is one parameter. No text with so many constants skips the parser. */
  static final int MAX_UNPACKED_ROWS = 2 * Skeleton.MAX_HOLES;

  private final Names names;

  Patterns(Names names) {
    this.names = names;
  }

  public static Algebra join(List<Algebra> inputs) {
    List<Algebra> flat = new ArrayList<>();
    for (Algebra input : inputs) {
      flat.addAll(input instanceof Algebra.Join(List<Algebra> nested) ? nested : List.of(input));
    }
    SizeLimit.JOINED.check(flat.size());
    return flat.size() == 1 ? flat.getFirst() : new Algebra.Join(flat);
  }

  public static Algebra union(List<Algebra> inputs) {
    List<Algebra> flat = new ArrayList<>();
    for (Algebra input : inputs) {
      flat.addAll(input instanceof Algebra.Union(List<Algebra> nested) ? nested : List.of(input));
    }
    SizeLimit.STEPS.check(flat.size());
    return flat.size() == 1 ? flat.getFirst() : new Algebra.Union(flat);
  }

  /** The named variables that a pattern can bind. */
  static List<Var> inScope(Element element) {
    return PatternVars.vars(element).stream().filter(variable -> Var.isNamedVar(variable)).toList();
  }

  Algebra translate(Element element) {
    Paths paths = new Paths(names);
    return switch (element) {
      case ElementGroup group -> {
        Algebra input = unfiltered(group);
        Expressions filters = new Expressions(names, input);
        List<Expression> conditions = conditions(group, filters);
        yield filters.filter(new FilterSeeds(names).seed(input, conditions), conditions);
      }
      // Another endpoint may take other arguments for a search.
      case ElementPathBlock block when !names.isRemote() ->
          join(new TextQueries(names).translate(block.getPattern().getList()));
      case ElementPathBlock block ->
          join(block.getPattern().getList().stream().map(paths::translate).toList());
      case ElementTriplesBlock block ->
          join(block.getPattern().getList().stream().map(paths::triple).toList());
      case ElementUnion union -> union(union.getElements().stream().map(this::translate).toList());
      case ElementNamedGraph graph ->
          new Algebra.Graph(names.operand(graph.getGraphNameNode()), translate(graph.getElement()));
      case ElementData data -> values(data.getVars(), data.getRows());
      case ElementSubQuery subquery -> {
        List<Var> projected = names.bindings().free(Modifiers.projected(subquery.getQuery()));
        // What lies inside is the endpoint's business, and may use its own aggregates.
        yield names.isRemote()
            ? new Algebra.Project(join(List.of()), names.slots(projected))
            : Modifiers.subquery(subquery.getQuery(), projected, names);
      }
      case ElementService service when isPathSearch(service) ->
          new PathSearches(names).translate(service.getElement());
      case ElementService service -> service(service);
      default ->
          throw new HindsightException(ErrorCode.UNSUPPORTED, "not part of SPARQL 1.1: " + element);
    };
  }

  private List<Expression> conditions(ElementGroup group, Expressions expressions) {
    List<Expression> conditions = new ArrayList<>();
    names.surroundings().enterFilters(group);
    for (Element element : group.getElements()) {
      if (element instanceof ElementFilter filter) {
        conditions.addAll(expressions.conjuncts(filter.getExpr()));
      }
    }
    names.surroundings().leave();
    SizeLimit.JOINED.check(conditions.size());
    return conditions;
  }

  private Algebra unfiltered(ElementGroup group) {
    List<Algebra> joined = new ArrayList<>();
    Expressions binds = new Expressions(names);

    names.surroundings().enter(group);
    for (Element element : group.getElements()) {
      names.surroundings().advance();
      switch (element) {
        case ElementFilter _ -> {}
        case ElementLateral lateral -> wrap(joined, left -> lateral(left, lateral));
        case ElementOptional optional ->
            wrap(joined, left -> optional(left, optional.getOptionalElement()));
        case ElementMinus minus ->
            wrap(joined, left -> new Algebra.Minus(left, translate(minus.getMinusElement())));
        case ElementBind bind ->
            wrap(joined, left -> binds.extend(left, bind.getVar(), bind.getExpr()));
        default -> joined.add(translate(element));
      }
    }
    names.surroundings().leave();
    return join(joined);
  }

  private boolean isPathSearch(ElementService service) {
    return !names.isRemote() && service.getServiceNode().hasURI(PathSearches.SERVICE.text());
  }

  private Algebra lateral(Algebra left, ElementLateral lateral) {
    names.substituting().push(left);
    Algebra right = translate(lateral.getLateralElement());
    names.substituting().pop();
    return new Algebra.Lateral(left, right);
  }

  private static void wrap(List<Algebra> joined, UnaryOperator<Algebra> operator) {
    Algebra wrapped = operator.apply(join(joined));
    joined.clear();
    joined.add(wrapped);
  }

  /** Only the filters of the OPTIONAL's own group see the left side, not those of nested groups. */
  private Algebra optional(Algebra left, Element right) {
    if (!(right instanceof ElementGroup group)) {
      return new Algebra.LeftJoin(left, translate(right), List.of());
    }
    Algebra input = unfiltered(group);
    Expressions filters = new Expressions(names, left, input);
    List<Expression> conditions = conditions(group, filters);
    Algebra seeded = new FilterSeeds(names).seedOptional(input, conditions);
    return new Algebra.LeftJoin(left, filters.prepare(seeded), conditions);
  }

  Algebra values(List<Var> variables, List<Binding> rows) {
    return names
        .bindings()
        .agreeing(variables, names, own -> new Patterns(own).table(variables, rows));
  }

  /**
   * A long block is padded to a power of two with copies of its last row. A hidden column numbers
   * the rows, and a filter drops those past the real count, which is a parameter.
   */
  private Algebra table(List<Var> variables, List<Binding> rows) {
    boolean padded = rows.size() > MAX_EXACT_ROWS;
    List<Integer> slots = new ArrayList<>(names.slots(variables));
    if (new HashSet<>(slots).size() < slots.size()) {
      throw new HindsightException(ErrorCode.QUERY_SYNTAX, "VALUES lists a variable twice");
    }
    if (rows.size() > MAX_UNPACKED_ROWS && !slots.isEmpty()) {
      return packed(
          slots, rows.size(), (row, column) -> term(rows.get(row).get(variables.get(column))));
    }
    List<List<Operand>> table = new ArrayList<>();
    int length = padded ? powerOfTwoFrom(rows.size()) : rows.size();
    for (int i = 0; i < length; i++) {
      Binding binding = rows.get(Math.min(i, rows.size() - 1));
      List<Operand> row = new ArrayList<>();
      for (Var variable : variables) {
        Node cell = binding.get(variable);
        if (cell == null) {
          row.add(names.variable(variable));
        } else {
          row.add(padded ? names.ownParameter(Nodes.term(cell)) : names.operand(cell));
        }
      }
      if (padded) {
        row.add(new Operand.Constant(Term.integer(i)));
      }
      table.add(row);
    }
    if (!padded) {
      return new Algebra.Values(slots, table);
    }
    slots.add(names.freshSlot());
    Operand count = names.ownParameter(Term.integer(rows.size()));
    Expression real =
        new Expression.Call("<", List.of(new Operand.Variable(slots.getLast()), count));
    return new Algebra.Filter(new Algebra.Values(slots, table), List.of(real));
  }

  /** Gives the cells of a table. Null is UNDEF. */
  interface Cells {
    @Nullable Term at(int row, int column);
  }

  Algebra packed(List<Integer> slots, int rows, Cells cells) {
    PackedRows packed = new PackedRows();
    List<Integer> total = new ArrayList<>(slots);
    for (int row = 0; row < rows; row++) {
      for (int column = 0; column < slots.size(); column++) {
        Term cell = cells.at(row, column);
        packed.add(cell);
        if (cell == null) {
          total.removeAll(List.of(slots.get(column)));
        }
      }
    }
    return new Algebra.Table(
        slots, total, names.ownParameter(packed.toTerm()), powerOfTwoFrom(rows));
  }

  private static int powerOfTwoFrom(int count) {
    return 2 * Integer.highestOneBit(count - 1);
  }

  private static @Nullable Term term(@Nullable Node cell) {
    return cell == null ? null : Nodes.term(cell);
  }

  private Algebra service(ElementService service) {
    Map<String, Integer> variables = new TreeMap<>();
    for (Var variable : names.bindings().free(inScope(service.getElement()))) {
      variables.put(variable.getVarName(), names.slot(variable));
    }
    Names own = Names.remote().binding(names.bindings());
    boolean joinable =
        isJoinable(new Patterns(own).translate(service.getElement()))
            && !ServiceBody.ofWhole(service.getElement()).isSteeredByValues();
    WrittenService written = (WrittenService) service;
    return new Algebra.Service(
        names.operand(service.getServiceNode()),
        written.template(names.bindings(), Set.copyOf(own.parameters())),
        names.ownParameter(Term.string(written.query(names.bindings()))),
        variables,
        service.getSilent(),
        joinable ? List.of() : names.slots(own.named()));
  }

  /** Whether joining a value to its solutions is surely the same as substituting it. */
  private static boolean isJoinable(Algebra pattern) {
    return switch (pattern) {
      case Algebra.Triple _, Algebra.Values _, Algebra.Table _ -> true;
      case Algebra.Closure path ->
          !path.reflexive()
              || !(path.subject() instanceof Operand.Variable
                  && path.object() instanceof Operand.Variable);
      case Algebra.Join it -> it.inputs().stream().allMatch(Patterns::isJoinable);
      case Algebra.Union it -> it.inputs().stream().allMatch(Patterns::isJoinable);
      case Algebra.Graph it -> isJoinable(it.input());
      case Algebra.Filter(var input, var conditions) ->
          isJoinable(input)
              && conditions.stream().noneMatch(Expression::hasExists)
              && conditions.stream()
                  .flatMapToInt(Expression::slots)
                  .allMatch(slot -> FilterSeeds.alwaysBinds(input, new Operand.Variable(slot)));
      default -> false;
    };
  }
}
