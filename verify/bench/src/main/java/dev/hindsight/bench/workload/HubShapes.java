package dev.hindsight.bench.workload;

import dev.hindsight.bench.graph.Attribute;
import dev.hindsight.bench.graph.Link;
import dev.hindsight.bench.graph.Step;
import dev.hindsight.bench.shape.Draft;
import dev.hindsight.bench.shape.Draft.Node;
import dev.hindsight.bench.shape.Shape;
import dev.hindsight.bench.shape.Shape.Repeat;
import dev.hindsight.bench.shape.Shape.Triple;
import dev.hindsight.bench.workload.HubSchema.Arm;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Makes one shape of the second hostile workload. Its constants are those around one review, so
 * they join, and lead to a hub as often as a review does.
 */
final class HubShapes {
  private static final int SHAPES = 120;

  private enum Trap {
    /** Two or three constants, each with a hub one hop behind it, or none. */
    NEAR,
    /** The same with the hubs up to two hops behind. */
    FAR,
    /** A cycle through entities that may be hubs, between two constants. */
    CYCLE,
    /** Two wide properties, each followed by tests that agree for some values only. */
    CORRELATED
  }

  private final HubSchema data;
  private final SplittableRandom random;
  private final Draft draft = new Draft();
  private final List<Node> nodes = new ArrayList<>();
  private final List<Arm> arms;
  private final Node review;

  private HubShapes(HubSchema data, SplittableRandom random) {
    this.data = data;
    this.random = random;
    arms = new ArrayList<>(data.arms);
    Collections.shuffle(arms, random);
    review = draft.anchorUnseen(data.product.links().getFirst().forward());
    nodes.add(review);
  }

  /** The shapes, the most popular first. Traps take turns, so every seed has each at its head. */
  static List<Shape> ranked(HubSchema data, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    return IntStream.range(0, SHAPES)
        .mapToObj(
            rank ->
                new HubShapes(data, random)
                    .make(Trap.values()[rank % Trap.values().length], random.nextInt(3)))
        .toList();
  }

  static Shape oneOff(HubSchema data, SplittableRandom random) {
    Trap trap = Trap.values()[random.nextInt(Trap.values().length)];
    return new HubShapes(data, random).make(trap, 2 + random.nextInt(3));
  }

  private Shape make(Trap trap, int details) {
    switch (trap) {
      case NEAR -> arms.subList(0, 2 + random.nextInt(4) / 3).forEach(arm -> pinned(arm, 1));
      case FAR -> {
        pinned(arms.get(0), 2);
        pinned(arms.get(1), 1 + random.nextInt(2));
      }
      case CYCLE -> cycle();
      case CORRELATED -> correlated();
    }
    Collections.shuffle(nodes, random);
    nodes.stream().limit(details).forEach(this::detail);
    Collections.shuffle(draft.core, random);
    List<Draft.Column> columns = draft.columns();
    return draft.select(
        trap.name().toLowerCase(Locale.ROOT),
        columns.stream().filter(it -> it == columns.getFirst() || random.nextInt(4) > 0).toList(),
        random.nextBoolean());
  }

  private void cycle() {
    Node author = pinned(data.author, 1);
    if (random.nextBoolean()) {
      draft.join(draft.core, author, data.likes.forward(), pinned(data.product, 1));
    } else {
      pinned(data.site, 1);
      Node product = follow(review, data.product.links().getFirst().forward());
      Node friend = follow(author, data.author.wide().forward());
      draft.join(draft.core, friend, data.likes.forward(), product);
    }
  }

  private void correlated() {
    for (Arm arm : arms.subList(0, 2)) {
      Node neighbour = follow(pinned(arm, 1), arm.wide().forward());
      require(neighbour, "v:tier");
      if (arm == arms.getFirst()) {
        require(neighbour, "v:colour");
      }
    }
  }

  /** Follows an arm to a constant so many hops past its hub, and returns the hub. */
  private Node pinned(Arm arm, int hops) {
    List<Link> links = arm.links();
    Node hub = follow(review, links.getFirst().forward());
    Node last = hops == 1 ? hub : follow(hub, links.get(1).forward());
    Step step = links.get(hops).forward();
    switch (random.nextInt(4)) {
      case 0 -> draft.pinNamed(last, step, data.attribute(step.end(), "rdfs:label"));
      case 1 -> draft.pinNamed(last, step, data.attribute(step.end(), "v:number"));
      default -> draft.pin(last, step);
    }
    return hub;
  }

  private Node follow(Node from, Step step) {
    nodes.add(draft.follow(draft.core, from, step, Repeat.ONCE));
    return nodes.getLast();
  }

  private void require(Node node, String name) {
    Attribute attribute = data.attribute(node.kind(), name);
    draft.require(draft.core, node, attribute, ((Attribute.Category) attribute.values()).terms());
  }

  private void detail(Node node) {
    List<Triple> group = draft.core;
    if (random.nextInt(4) == 0) {
      group = new ArrayList<>();
      draft.optionals.add(group);
    }
    String name = node == review || random.nextBoolean() ? "v:score" : "rdfs:label";
    draft.read(group, node, data.attribute(node.kind(), name));
  }
}
