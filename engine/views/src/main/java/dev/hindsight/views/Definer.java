package dev.hindsight.views;

import dev.hindsight.algebra.Aggregate;
import dev.hindsight.algebra.Algebra;
import dev.hindsight.algebra.Expression;
import dev.hindsight.algebra.Operand;
import dev.hindsight.algebra.Rebuilding;
import dev.hindsight.catalog.Catalog;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out the {@link Definition} of one subquery. */
final class Definer {
  /** A group over groups is kept only if a change has about so few rows read again. */
  private static final double MOST_NESTED_ROWS = 1000;

  private static final int MOST_PARTITIONS_READ = 64;

  private final Subquery subquery;
  private final Numbering numbering;
  private final BitSet varying;
  private final int now;
  private final Map<Integer, List<Operand>> lists = new HashMap<>();
  private Algebra body;

  private Definer(Subquery subquery, Numbering numbering, BitSet varying, int now) {
    this.now = now;
    this.subquery = subquery;
    this.numbering = numbering;
    this.varying = (BitSet) varying.clone();
    body = subquery.body();
  }

  /** Those of the outermost subqueries that can be kept. The parameter {@code now} never recurs. */
  static List<Definition> all(
      List<Subquery> subqueries,
      List<Integer> outputs,
      BitSet varying,
      int now,
      Numbering numbering,
      Catalog catalog) {
    List<Definition> all = new ArrayList<>();
    for (Subquery subquery : subqueries) {
      List<Subquery> inner = subquery.inner();
      Definition own = null;
      // A list that cannot be lifted is part of the body after all.
      for (boolean splitsLists : List.of(true, false)) {
        if (own == null && subquery.mayBeKept()) {
          own =
              new Definer(subquery, numbering, varying, now).define(outputs, splitsLists, catalog);
        }
      }
      if (own != null && (inner.isEmpty() || own.anchor().rowsPerValue() <= MOST_NESTED_ROWS)) {
        all.add(own);
      } else {
        all.addAll(all(inner, outputs, varying, now, numbering, catalog));
      }
    }
    return all;
  }

  private @Nullable Definition define(List<Integer> outputs, boolean splitsLists, Catalog catalog) {
    body = withListsSplit(body, splitsLists && subquery.top() instanceof Algebra.Group);
    Algebra top = Rebuilding.rebuilt(subquery.top(), UnaryOperator.identity(), this::bound);

    BitSet liftable = new BitSet();
    lift(new ArrayList<>()).forEach(lifting -> liftable.set(lifting.parameter()));
    Residual residual = new Residual(numbering, varying, liftable);
    body = residual.takeFrom(body);
    List<Algebra> stages = new ArrayList<>();
    List<Lifting> liftings = lift(stages);
    Algebra general = stages.getLast();
    List<Integer> lifted = liftings.stream().map(Lifting::parameter).toList();

    int additive = residual.conditions().isEmpty() && lists.isEmpty() ? soleDistinctCount(top) : -1;
    Anchor anchor = Anchor.choose(general, additive, numbering, catalog);
    if (anchor == null || !lifted.containsAll(lists.keySet())) {
      return null;
    }
    Form form;
    List<Integer> columns;
    UnaryOperator<Algebra> over;
    if (Rebuilding.withFirst(top, body) instanceof Algebra.Group group) {
      form =
          new Grouping(
              group,
              residual.conditions(),
              anchor.slot() == additive ? additive : -1,
              new Shortlist(group, subquery.above()),
              numbering);
      columns = Grouping.outputs(group.keys(), group.aggregates());
      over = UnaryOperator.identity();
    } else {
      List<Algebra.SortKey> keys = ((Algebra.Order) top).keys();
      List<Integer> selected = subquery.selected(outputs);
      form =
          new Ranking(
              new Algebra.Order(body, keys),
              selected,
              subquery.isDistinct(),
              subquery.rowsNeeded(),
              residual.conditions(),
              numbering);
      columns = Ranking.columns(selected, keys);
      over = table -> new Algebra.Order(table, keys);
    }
    if (columns.isEmpty() || columns.size() > Long.SIZE) {
      return null;
    }
    List<Integer> fed =
        Rewriting.joined(liftings.stream().map(Lifting::slot).toList(), form.inputSlots());
    SeededQuery input =
        new SeededQuery(
            anchor.slot(),
            general,
            Grouping.outputs(fed, form.counts()),
            numbering,
            rows -> Grouping.counted(rows, fed, form.counts()));
    BitSet tested = new BitSet();
    residual.conditions().forEach(condition -> tested.or(Rewriting.parameters(condition)));
    return new Definition(
        subquery,
        form,
        anchor,
        input,
        lifted,
        lists,
        varyingIn(Rewriting.parameters(general)),
        varyingIn(tested),
        form instanceof Ranking && !tested.get(now) ? varyingIn(tested) : List.of(),
        columns,
        over);
  }

  private List<Integer> varyingIn(BitSet parameters) {
    return parameters.stream().filter(varying::get).boxed().toList();
  }

  /**
   * Lifts each varying parameter that can be. The body before each, and after all, goes to a list.
   */
  private List<Lifting> lift(List<Algebra> stages) {
    List<Lifting> liftings = new ArrayList<>();
    stages.add(body);
    for (int parameter : varyingIn(Rewriting.parameters(body))) {
      Lifting lifting = new Lifting(parameter, numbering.newSlot());
      Algebra general = lifting.of(stages.getLast());
      if (general != null) {
        stages.add(general);
        liftings.add(lifting);
      }
    }
    return liftings;
  }

  /** A variable that the body binds to the value. */
  private Expression bound(Expression value) {
    if (value instanceof Operand.Variable) {
      return value;
    }
    int slot = numbering.newSlot();
    body = new Algebra.Extend(body, slot, value);
    return new Operand.Variable(slot);
  }

  /**
   * The variable whose distinct values a group counts, if it does nothing else but count. All rows
   * of an anchor's value change together, so for the anchor such counts add up.
   */
  private static int soleDistinctCount(Algebra top) {
    if (!(top instanceof Algebra.Group(_, _, var aggregates))
        || aggregates.stream().anyMatch(it -> it.kind() != Aggregate.Kind.COUNT)) {
      return -1;
    }
    int[] counted =
        aggregates.stream()
            .filter(Aggregate::distinct)
            .mapToInt(Grouping::argumentOf)
            .distinct()
            .toArray();
    return counted.length == 1 ? counted[0] : -1;
  }

  /**
   * Gives each constant that is joined with the whole body a VALUES of its own. The solutions for a
   * list are those for each of its terms together, so one parameter can stand for them in turn.
   */
  private Algebra withListsSplit(Algebra algebra, boolean longToo) {
    if (algebra instanceof Algebra.Extend(Algebra.Join(var none), int slot, Operand.Parameter value)
        && none.isEmpty()) {
      return values(slot, value);
    }
    if (algebra instanceof Algebra.Join(var inputs)) {
      return new Algebra.Join(
          inputs.stream()
              .map(input -> withListsSplit(input, longToo))
              .flatMap(
                  input ->
                      input instanceof Algebra.Join(var nested)
                          ? nested.stream()
                          : Stream.of(input))
              .toList());
    }
    if (Rewriting.isTail(algebra)) {
      return Rebuilding.withFirst(algebra, withListsSplit(algebra.operands().getFirst(), longToo));
    }
    if (!(algebra instanceof Algebra.Values(var slots, var rows))
        || !Rewriting.parameters(algebra).intersects(varying)
        || rows.stream().flatMap(List::stream).anyMatch(Operand.Variable.class::isInstance)) {
      return algebra;
    }
    if (rows.size() == 1) {
      return new Algebra.Join(
          IntStream.range(0, slots.size())
              .mapToObj(i -> values(slots.get(i), rows.getFirst().get(i)))
              .toList());
    }
    int combinations =
        lists.values().stream().mapToInt(List::size).reduce(rows.size(), (a, b) -> a * b);
    if (!longToo || slots.size() > 1 || combinations > MOST_PARTITIONS_READ) {
      return algebra;
    }
    int parameter = numbering.newParameter();
    varying.set(parameter);
    lists.put(parameter, rows.stream().map(List::getFirst).toList());
    return values(slots.getFirst(), new Operand.Parameter(parameter));
  }

  private static Algebra values(int slot, Operand value) {
    return new Algebra.Values(List.of(slot), List.of(List.of(value)));
  }
}
