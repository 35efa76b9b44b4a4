package dev.hindsight.bench.workload;

import static java.util.Objects.requireNonNull;

import dev.hindsight.bench.graph.Attribute;
import dev.hindsight.bench.graph.Domain;
import dev.hindsight.bench.graph.Graph;
import dev.hindsight.bench.graph.Kind;
import dev.hindsight.bench.graph.Link;
import dev.hindsight.bench.graph.Step;
import dev.hindsight.bench.graph.Terms;
import dev.hindsight.bench.graph.Wiring;
import dev.hindsight.bench.shape.Draft;
import dev.hindsight.bench.shape.Draft.Column;
import dev.hindsight.bench.shape.Draft.Node;
import dev.hindsight.bench.shape.Shape;
import dev.hindsight.bench.shape.Shape.Repeat;
import dev.hindsight.bench.shape.Shape.Triple;
import dev.hindsight.bench.workload.Outline.Feature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes one random shape to an outline, by walking the schema. */
final class Inventor {
  /** Walks stop growing at about this many rows for an average constant. */
  private static final double MOST_EXPECTED_ROWS = 150;

  private static final double SMALL_FAN_OUT = 3;

  private final Graph graph;
  private final Outline outline;
  private final SplittableRandom random;
  private final Draft draft = new Draft();
  private final List<Node> nodes = new ArrayList<>();
  private final Set<List<Integer>> used = new HashSet<>();
  private double expectedRows = 1;

  private Inventor(Graph graph, Outline outline, SplittableRandom random) {
    this.graph = graph;
    this.outline = outline;
    this.random = random;
  }

  /** A shape with everything that the outline asks for, or null if this walk found none. */
  static @Nullable Shape attempt(Graph graph, Outline outline, SplittableRandom random) {
    Inventor inventor = new Inventor(graph, outline, random);
    return inventor.skeleton() && inventor.features() && inventor.fill() ? inventor.select() : null;
  }

  private boolean skeleton() {
    Link link = requireNonNull(any(graph.schema().links().stream()));
    Step first = new Step(link, random.nextBoolean());
    if (first.start().domain().form() != Domain.Form.IRI) {
      return false;
    }
    Node anchor = anchor(first);
    nodes.add(anchor);
    Node centre = follow(anchor, first);
    int spare = outline.unreserved() - 1;
    return switch (outline.form()) {
      case STAR -> spare < 2 || branch(centre, random.nextInt(1 + spare / 2), SMALL_FAN_OUT);
      case CHAIN -> chain(centre, Math.min(spare, 1 + spare / 3 + random.nextInt(2))) != null;
      case SNOWFLAKE -> {
        boolean branched = branch(centre, 2 + random.nextInt(1 + (spare - 3) / 3), 20);
        yield branched && readAny(draft.core, nodes.getLast());
      }
      case CYCLE -> {
        Node end = chain(centre, 1 + random.nextInt(Math.min(2, spare - 1)));
        yield end != null && close(end);
      }
    };
  }

  private Node anchor(Step first) {
    if (outline.has(Feature.NAMED)) {
      Stream<Attribute> identifiers =
          attributes(first.start())
              .filter(
                  each -> each.values() instanceof Attribute.Identifier && each.coverage() == 1);
      Attribute identifier = requireNonNull(any(identifiers));
      Node node = draft.anchorNamed(first, identifier);
      use(node, identifier);
      return node;
    }
    return outline.has(Feature.VALUES)
        ? draft.anchorListed(first, 2 + random.nextInt(5))
        : draft.anchor(first);
  }

  private @Nullable Node chain(Node start, int length) {
    Node end = start;
    for (int i = 0; i < length; i++) {
      Step step = anyStep(end, Double.MAX_VALUE);
      if (step == null) {
        return null;
      }
      end = follow(end, step);
    }
    return end;
  }

  private boolean branch(Node centre, int branches, double mostFanOut) {
    for (int i = 0; i < branches; i++) {
      Step step = anyStep(centre, mostFanOut);
      if (step == null) {
        return false;
      }
      follow(centre, step);
    }
    return true;
  }

  private boolean close(Node end) {
    Node earlier = nodes.get(random.nextInt(nodes.size() - 2));
    Step step = any(steps(end).filter(each -> each.end() == earlier.kind()));
    if (step == null || !use(earlier, new Step(step.link(), !step.forward()))) {
      return false;
    }
    draft.join(draft.core, end, step, earlier);
    expectedRows = Math.max(1, expectedRows / 10);
    return true;
  }

  private boolean features() {
    for (Feature feature : outline.features()) {
      boolean added = false;
      for (int attempt = 0; attempt < 4 && !added; attempt++) {
        added = add(feature, anyVariable());
      }
      if (!added) {
        return false;
      }
    }
    return true;
  }

  private boolean add(Feature feature, Node node) {
    return switch (feature) {
      case FILTER -> filter(node);
      case CATEGORY -> categorize(draft.core, node);
      case OPTIONAL -> optional(node);
      case UNION -> union(node);
      case NOT_EXISTS -> exclude(node);
      case PATH -> path(node);
      case SECOND_CONSTANT -> pin(node);
      case NAMED, VALUES, GROUP_BY, TOP, DISTINCT -> true;
    };
  }

  private boolean filter(Node node) {
    Attribute attribute = any(unread(node).filter(it -> it.values() instanceof Attribute.Quantity));
    if (attribute == null || !(attribute.values() instanceof Attribute.Quantity quantity)) {
      return false;
    }
    boolean below = random.nextBoolean();
    long span = quantity.bound() - quantity.least();
    long[] bounds =
        random
            .doubles(8, 0.1, 0.7)
            .mapToLong(kept -> quantity.least() + (long) (span * (below ? kept : 1 - kept)))
            .map(value -> Terms.of(quantity.domain(), value))
            .toArray();
    draft.compare(node, attribute, below, bounds);
    return use(node, attribute);
  }

  private boolean categorize(List<Triple> group, Node node) {
    Attribute attribute = any(unread(node).filter(it -> it.values() instanceof Attribute.Category));
    if (attribute == null || !(attribute.values() instanceof Attribute.Category(_, long[] terms))) {
      return false;
    }
    draft.require(group, node, attribute, Arrays.copyOf(terms, Math.min(3, terms.length)));
    return use(node, attribute);
  }

  private boolean optional(Node node) {
    List<Triple> group = new ArrayList<>();
    Step step = random.nextBoolean() ? anyStep(node, SMALL_FAN_OUT) : null;
    if (step != null) {
      use(node, step);
      draft.follow(group, node, step, Repeat.ONCE);
    } else if (!readAny(group, node)) {
      return false;
    }
    return draft.optionals.add(group);
  }

  private boolean union(Node node) {
    Step left = anyStep(node, 20);
    Step right =
        left == null
            ? null
            : any(steps(node).filter(it -> it.end() == left.end() && !it.equals(left)));
    if (left == null || right == null) {
      return false;
    }
    draft.union.addAll(List.of(new ArrayList<>(), new ArrayList<>()));
    Node end = draft.follow(draft.union.getFirst(), node, left, Repeat.ONCE);
    draft.join(draft.union.getLast(), node, right, end);
    return use(node, left) && use(node, right);
  }

  private boolean exclude(Node node) {
    Node other = nodes.get(random.nextInt(nodes.size()));
    Step closing = any(steps(node).filter(step -> other != node && step.end() == other.kind()));
    if (closing != null) {
      draft.join(draft.absent, node, closing, other);
      return true;
    }
    Step step = random.nextBoolean() ? any(steps(node).filter(it -> fanOut(it) < 1.2)) : null;
    if (step == null) {
      return categorize(draft.absent, node);
    }
    draft.follow(draft.absent, node, step, Repeat.ONCE);
    return use(node, step);
  }

  private boolean path(Node node) {
    Step step = any(steps(node).filter(it -> it.link().wiring() instanceof Wiring.Hierarchy));
    if (step == null) {
      return false;
    }
    Repeat repeat = random.nextBoolean() ? Repeat.ZERO_OR_MORE : Repeat.ONE_OR_MORE;
    nodes.add(draft.follow(draft.core, node, step, repeat));
    return use(node, step);
  }

  private boolean pin(Node node) {
    Step step = any(steps(node));
    if (step == null) {
      return false;
    }
    draft.pin(node, step);
    return use(node, step);
  }

  /** Spends the patterns that are left on attributes, as queries that show details do. */
  private boolean fill() {
    for (int attempt = 0; attempt < 40 && draft.patterns() < outline.patterns(); attempt++) {
      Node node = outline.form() == Outline.Form.STAR ? nodes.get(1) : anyVariable();
      if (outline.has(Feature.OPTIONAL) && random.nextInt(4) == 0) {
        optional(node);
      } else if (!readAny(draft.core, node)) {
        readAny(draft.core, anyVariable());
      }
    }
    return draft.patterns() == outline.patterns();
  }

  private boolean readAny(List<Triple> group, Node node) {
    boolean label = random.nextInt(3) == 0;
    Attribute attribute =
        any(
            unread(node)
                .filter(it -> !it.property().name().equals("rdf:type"))
                .filter(it -> !label || it.values() instanceof Attribute.Identifier));
    if (attribute == null) {
      return false;
    }
    draft.read(group, node, attribute);
    return use(node, attribute);
  }

  private @Nullable Shape select() {
    String form = outline.form().name().toLowerCase(Locale.ROOT);
    int limit = outline.has(Feature.TOP) ? new int[] {10, 20, 50, 100, 200}[random.nextInt(5)] : 0;
    if (outline.has(Feature.GROUP_BY)) {
      Node counted = anyVariable();
      Set<Integer> bound = draft.core.stream().map(Triple::object).collect(Collectors.toSet());
      Column key =
          any(
              draft.columns().stream()
                  .filter(it -> it.slot() != counted.slot() && bound.contains(it.slot())));
      return key == null ? null : draft.count(form, key, counted, limit);
    }
    // The last variable is always selected: it is what the query was written for.
    List<Column> offered = draft.columns();
    List<Column> selected =
        offered.stream()
            .filter(it -> it == offered.getLast() || random.nextInt(offered.size()) < 3)
            .toList();
    boolean distinct = outline.has(Feature.DISTINCT);
    return limit > 0
        ? draft.top(form, selected, distinct, limit)
        : draft.select(form, selected, distinct);
  }

  private Node follow(Node from, Step step) {
    Node to = draft.follow(from, step);
    use(from, step);
    // Going back along a link is a question only where it leads to many others.
    Step back = new Step(step.link(), !step.forward());
    if (fanOut(back) < SMALL_FAN_OUT || outline.form() != Outline.Form.CHAIN) {
      use(to, back);
    }
    nodes.add(to);
    expectedRows *= Math.max(1, fanOut(step));
    return to;
  }

  private @Nullable Step anyStep(Node node, double mostFanOut) {
    double most = Math.min(mostFanOut, Math.max(1.5, MOST_EXPECTED_ROWS / expectedRows));
    return any(steps(node).filter(step -> fanOut(step) <= most));
  }

  private Stream<Step> steps(Node node) {
    List<Step> steps = new ArrayList<>();
    for (Link link : graph.schema().links()) {
      if (link.from() == node.kind()) {
        steps.add(link.forward());
      }
      if (link.to() == node.kind()
          && !(link.wiring() instanceof Wiring.PowerLaw law && law.symmetric())) {
        steps.add(link.backward());
      }
    }
    return steps.stream().filter(step -> !used.contains(List.of(node.slot(), step.id())));
  }

  private double fanOut(Step step) {
    return (double) graph.edgesPerUnit(step.link()) / graph.size(step.start());
  }

  private Stream<Attribute> attributes(Kind kind) {
    return graph.schema().attributes().stream().filter(attribute -> attribute.kind() == kind);
  }

  private Stream<Attribute> unread(Node node) {
    return attributes(node.kind()).filter(it -> !used.contains(List.of(node.slot(), ~it.id())));
  }

  private boolean use(Node node, Step step) {
    return used.add(List.of(node.slot(), step.id()));
  }

  private boolean use(Node node, Attribute attribute) {
    return used.add(List.of(node.slot(), ~attribute.id()));
  }

  private Node anyVariable() {
    return nodes.get(1 + random.nextInt(nodes.size() - 1));
  }

  private <T> @Nullable T any(Stream<T> options) {
    List<T> list = options.toList();
    return list.isEmpty() ? null : list.get(random.nextInt(list.size()));
  }
}
