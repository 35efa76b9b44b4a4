package dev.hindsight.algebra;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.algebra.Tree.Tag;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;

/** From algebra to a {@link Tree}. {@link TreeReader} is its inverse. */
final class TreeWriter {
  private TreeWriter() {}

  static Tree query(Algebra root, List<Integer> outputs, List<List<Integer>> readers) {
    List<Tree> parts = new ArrayList<>(List.of(slots(Tag.LIST, outputs), pattern(root, true)));
    readers.forEach(reader -> parts.add(slots(Tag.BAG, reader)));
    return Tree.of(Tag.LIST, parts);
  }

  private static Tree pattern(Algebra algebra) {
    return pattern(algebra, false);
  }

  /**
   * The order of a sorted subquery's variables decides its ties. For the {@code outermost} SELECT,
   * the outputs give that order.
   */
  private static Tree pattern(Algebra algebra, boolean outermost) {
    return switch (algebra) {
      case Algebra.Triple it ->
          Tree.of(Tag.TRIPLE, value(it.subject()), value(it.predicate()), value(it.object()));
      case Algebra.Closure it ->
          Tree.of(
              Tag.CLOSURE,
              value(it.subject()),
              value(it.object()),
              pattern(it.step()),
              slot(it.from()),
              slot(it.to()),
              flag(it.reflexive()),
              flag(it.transitive()));
      case Algebra.PathSearch it -> search(it);
      case Algebra.Lateral it -> Tree.of(Tag.LATERAL, pattern(it.left()), pattern(it.right()));
      case Algebra.ForEach it ->
          Tree.of(Tag.FOR_EACH, slot(it.slot()), value(it.parameter()), pattern(it.input()));
      case Algebra.Join it -> Tree.of(Tag.JOIN, each(Tag.BAG, it.inputs(), TreeWriter::pattern));
      case Algebra.LeftJoin it ->
          Tree.of(
              Tag.LEFT_JOIN, pattern(it.left()), pattern(it.right()), conditions(it.conditions()));
      case Algebra.Minus it -> Tree.of(Tag.MINUS, pattern(it.left()), pattern(it.right()));
      case Algebra.Union it -> Tree.of(Tag.UNION, each(Tag.LIST, it.inputs(), TreeWriter::pattern));
      case Algebra.Filter it ->
          Tree.of(Tag.FILTER, pattern(it.input()), conditions(it.conditions()));
      case Algebra.Extend it ->
          Tree.of(Tag.EXTEND, pattern(it.input()), slot(it.slot()), value(it.value()));
      case Algebra.Values it ->
          Tree.of(
              Tag.VALUES,
              slots(Tag.LIST, it.slots()),
              each(Tag.LIST, it.rows(), TreeWriter::values));
      case Algebra.Table it ->
          Tree.of(
              Tag.TABLE,
              slots(Tag.LIST, it.slots()),
              slots(Tag.LIST, it.total()),
              value(it.rows()),
              Tree.leaf(Tag.NUMBER, it.size()));
      case Algebra.Graph it -> Tree.of(Tag.GRAPH, value(it.name()), pattern(it.input()));
      case Algebra.Service it -> service(it);
      case Algebra.Group it ->
          Tree.of(
              Tag.GROUP,
              pattern(it.input()),
              slots(Tag.BAG, it.keys()),
              each(Tag.BAG, it.aggregates(), TreeWriter::aggregate));
      case Algebra.Order it ->
          Tree.of(
              Tag.ORDER,
              pattern(it.input()),
              each(
                  Tag.LIST,
                  it.keys(),
                  key -> Tree.of(Tag.LIST, value(key.value()), flag(key.descending()))));
      case Algebra.Project it ->
          Tree.of(
              Tag.PROJECT,
              pattern(it.input()),
              slots(
                  !outermost && it.input() instanceof Algebra.Order ? Tag.LIST : Tag.BAG,
                  it.slots()));
      case Algebra.Distinct it -> Tree.of(Tag.DISTINCT, pattern(it.input(), outermost));
      case Algebra.Window it ->
          Tree.of(
              Tag.WINDOW,
              pattern(it.input(), outermost),
              Tree.leaf(Tag.NUMBER, it.offset()),
              Tree.leaf(Tag.NUMBER, it.limit()));
    };
  }

  private static Tree search(Algebra.PathSearch it) {
    PathQuery query = it.query();
    return Tree.of(
        Tag.PATH_SEARCH,
        value(it.source()),
        value(it.destination()),
        pattern(it.edge()),
        number(query.kind().ordinal()),
        number(query.minLength()),
        number(query.maxLength()),
        flag(query.bothWays()),
        flag(query.givenSource()),
        flag(query.givenDestination()),
        slot(query.from()),
        slot(query.to()),
        slots(Tag.LIST, query.labels()),
        each(
            Tag.BAG,
            query.outputs(),
            output ->
                Tree.of(
                    Tag.LIST,
                    slot(output.slot()),
                    number(output.field().ordinal()),
                    number(output.label()))));
  }

  private static Tree number(int value) {
    return Tree.leaf(Tag.NUMBER, value);
  }

  private static Tree service(Algebra.Service it) {
    Tree variables =
        each(
            Tag.LIST,
            new TreeMap<>(it.variables()).entrySet(),
            entry -> Tree.of(Tag.LIST, text(entry.getKey()), slot(entry.getValue())));
    List<Tree> parts =
        new ArrayList<>(
            List.of(
                value(it.endpoint()),
                text(it.template()),
                variables,
                flag(it.silent()),
                value(it.query())));
    it.sensitive().forEach(slot -> parts.add(slot(slot)));
    return Tree.of(Tag.SERVICE, parts);
  }

  static Tree value(Expression expression) {
    return switch (expression) {
      case Operand.Variable it -> slot(it.slot());
      case Operand.Parameter it -> Tree.leaf(Tag.PARAMETER, it.index());
      case Operand.Constant it -> Tree.leaf(Tag.CONSTANT, it.term().bytes());
      case Expression.Call it -> Tree.of(Tag.CALL, text(it.function()), values(it.arguments()));
      case Expression.Exists it -> Tree.of(Tag.EXISTS, pattern(it.pattern()));
    };
  }

  static Tree aggregate(Aggregate aggregate) {
    return Tree.of(
        Tag.LIST,
        slot(aggregate.slot()),
        text(aggregate.kind().name()),
        flag(aggregate.distinct()),
        flag(aggregate.star()),
        conditions(aggregate.arguments()),
        text(aggregate.separator()));
  }

  private static Tree values(List<? extends Expression> expressions) {
    return each(Tag.LIST, expressions, TreeWriter::value);
  }

  private static Tree conditions(List<Expression> expressions) {
    return each(Tag.BAG, expressions, TreeWriter::value);
  }

  private static Tree slots(Tag tag, List<Integer> slots) {
    return each(tag, slots, TreeWriter::slot);
  }

  private static <T> Tree each(Tag tag, Collection<T> items, Function<T, Tree> writer) {
    List<Tree> children = new ArrayList<>(items.size());
    for (T item : items) {
      children.add(writer.apply(item));
    }
    return Tree.of(tag, children);
  }

  private static Tree slot(int slot) {
    return Tree.leaf(Tag.VARIABLE, slot);
  }

  private static Tree flag(boolean value) {
    return Tree.leaf(Tag.NUMBER, value ? 1 : 0);
  }

  private static Tree text(String text) {
    return Tree.leaf(Tag.TEXT, text.getBytes(UTF_8));
  }
}
