package dev.hindsight.bench.shape;

import dev.hindsight.bench.graph.Attribute;
import dev.hindsight.bench.graph.Domain.Form;
import dev.hindsight.bench.graph.Kind;
import dev.hindsight.bench.graph.Property;
import dev.hindsight.bench.graph.Step;
import dev.hindsight.bench.shape.Shape.Filter;
import dev.hindsight.bench.shape.Shape.Output;
import dev.hindsight.bench.shape.Shape.Repeat;
import dev.hindsight.bench.shape.Shape.Triple;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A shape while it is built, pattern by pattern, outwards from its first constant. */
public final class Draft {
  /** An entity in the shape, and the steps that lead to it from the first constant. */
  public record Node(int slot, Kind kind, List<Step> path, boolean constant) {}

  /** A variable that may be selected. {@code owner} is the variable that it describes, or -1. */
  public record Column(int slot, Form form, int owner) {}

  public final List<Triple> core = new ArrayList<>();
  public final List<List<Triple>> union = new ArrayList<>();
  public final List<Triple> absent = new ArrayList<>();
  public final List<List<Triple>> optionals = new ArrayList<>();
  private final List<Column> columns = new ArrayList<>();
  private final List<String> slots = new ArrayList<>();
  private final List<Parameter> parameters = new ArrayList<>();
  private final List<Filter> filters = new ArrayList<>();
  private int[] values = {};

  /** Starts at a constant that has the step. */
  public Node anchor(Step step) {
    int slot = slot("given" + step.start().name());
    parameters.add(new Parameter.Popular(slot, step, null));
    return new Node(slot, step.start(), List.of(), true);
  }

  /** Starts at an entity that is looked up by an identifier that every entity has. */
  public Node anchorNamed(Step step, Attribute identifier) {
    Node node = variable(core, step.start(), List.of());
    int slot = slot("name");
    parameters.add(new Parameter.Popular(slot, step, identifier));
    core.add(triple(node, identifier, slot));
    return node;
  }

  /** Starts at a variable. Constants are drawn around one of its values, which is not shown. */
  public Node anchorUnseen(Step step) {
    anchor(step);
    return variable(core, step.start(), List.of());
  }

  /** Starts at a variable that VALUES binds to so many constants. */
  public Node anchorListed(Step step, int count) {
    Node node = variable(core, step.start(), List.of());
    values = new int[count + 1];
    Arrays.setAll(values, i -> i == 0 ? node.slot : anchor(step).slot);
    return node;
  }

  /** Adds a pattern from the node to a new variable. */
  public Node follow(List<Triple> group, Node from, Step step, Repeat repeat) {
    Node to = variable(group, step.end(), extended(from, step));
    group.add(triple(from, step, to, repeat));
    return to;
  }

  public Node follow(Node from, Step step) {
    return follow(core, from, step, Repeat.ONCE);
  }

  /** Adds a pattern between two nodes that the shape has. */
  public void join(List<Triple> group, Node from, Step step, Node to) {
    group.add(triple(from, step, to, Repeat.ONCE));
  }

  /** Adds a pattern from the node to a second constant, which tends to match. */
  public void pin(Node from, Step step) {
    Node to = new Node(slot("given" + step.end().name()), step.end(), extended(from, step), true);
    parameters.add(new Parameter.Related(to.slot, to.path));
    join(core, from, step, to);
  }

  /** Like {@link #pin}, to an entity that is looked up by an identifier that every entity has. */
  public void pinNamed(Node from, Step step, Attribute identifier) {
    Node to = follow(from, step);
    int entity = slot("given" + step.end().name());
    int name = slot("name");
    parameters.add(new Parameter.Related(entity, to.path));
    parameters.add(new Parameter.Name(name, entity, identifier));
    core.add(triple(to, identifier, name));
  }

  /** Adds a pattern that reads an attribute into a new variable, and returns its slot. */
  public int read(List<Triple> group, Node node, Attribute attribute) {
    int slot = slot(attribute.property().name().split(":")[1]);
    group.add(triple(node, attribute, slot));
    if (group != absent) {
      columns.add(
          new Column(slot, attribute.values().domain().form(), node.constant ? -1 : node.slot));
    }
    return slot;
  }

  /** Adds a pattern that requires one of the terms as the attribute's value. */
  public void require(List<Triple> group, Node node, Attribute attribute, long... terms) {
    group.add(triple(node, attribute, choice("wanted", terms)));
  }

  /** Adds a pattern and a filter that compares the attribute's value with one of the bounds. */
  public void compare(Node node, Attribute attribute, boolean below, long... bounds) {
    filters.add(new Filter(read(core, node, attribute), below, choice("bound", bounds)));
  }

  /** The variables that may be selected, in the order in which they were added. */
  public List<Column> columns() {
    return columns;
  }

  public int patterns() {
    return Stream.of(List.of(core, absent), union, optionals)
        .flatMap(List::stream)
        .mapToInt(List::size)
        .sum();
  }

  /** Selects the columns, in no order. */
  public Shape select(String form, List<Column> selected, boolean distinct) {
    return finish(form, new Output(slotsOf(selected), distinct, -1, 0, 0));
  }

  /** Selects the first rows by the columns, adding those that make the order total. */
  public Shape top(String form, List<Column> selected, boolean distinct, int limit) {
    List<Column> keys =
        columns.stream()
            .filter(column -> column.form != Form.ENGLISH)
            .filter(
                column ->
                    selected.contains(column)
                        || selected.stream()
                            .anyMatch(
                                other -> other.form == Form.ENGLISH && other.owner == column.slot))
            .sorted(Comparator.comparing(column -> !column.form.isQuantity()))
            .toList();
    if (keys.isEmpty()) {
      return select(form, selected, distinct);
    }
    List<Column> all = Stream.concat(keys.stream(), selected.stream()).distinct().toList();
    return finish(form, new Output(slotsOf(all), distinct, -1, keys.size(), limit));
  }

  /** Counts a variable for each value of a key; with a limit, selects the largest counts. */
  public Shape count(String form, Column key, Node counted, int limit) {
    int[] selected = {slot("count"), key.slot};
    return finish(
        form, new Output(selected, false, counted.slot, 2, key.form == Form.ENGLISH ? 0 : limit));
  }

  private Shape finish(String form, Output output) {
    return new Shape(
        form, form, slots, parameters, values, core, filters, union, absent, optionals, output);
  }

  private Node variable(List<Triple> group, Kind kind, List<Step> path) {
    int slot = slot(kind.name());
    if (group != absent) {
      columns.add(new Column(slot, kind.domain().form(), -1));
    }
    return new Node(slot, kind, path, false);
  }

  private int choice(String name, long[] terms) {
    int slot = slot(name);
    parameters.add(new Parameter.Choice(slot, terms));
    return slot;
  }

  private int slot(String word) {
    String base = Character.toLowerCase(word.charAt(0)) + word.substring(1);
    String name = base;
    for (int number = 2; slots.contains(name); number++) {
      name = base + number;
    }
    slots.add(name);
    return slots.size() - 1;
  }

  private static Triple triple(Node from, Step step, Node to, Repeat repeat) {
    Property property = step.link().property();
    long stores = step.link().placement().mask();
    return step.forward()
        ? new Triple(from.slot, property, to.slot, repeat, stores)
        : new Triple(to.slot, property, from.slot, repeat, stores);
  }

  private static Triple triple(Node node, Attribute attribute, int value) {
    return new Triple(
        node.slot, attribute.property(), value, Repeat.ONCE, attribute.placement().mask());
  }

  private static List<Step> extended(Node node, Step step) {
    return Stream.concat(node.path.stream(), Stream.of(step)).toList();
  }

  private static int[] slotsOf(List<Column> selected) {
    return selected.stream().mapToInt(Column::slot).toArray();
  }
}
