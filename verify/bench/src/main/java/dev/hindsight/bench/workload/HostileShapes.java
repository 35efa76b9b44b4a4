package dev.hindsight.bench.workload;

import dev.hindsight.bench.graph.Attribute;
import dev.hindsight.bench.graph.Step;
import dev.hindsight.bench.shape.Draft;
import dev.hindsight.bench.shape.Draft.Node;
import dev.hindsight.bench.shape.Shape;
import dev.hindsight.bench.shape.Shape.Repeat;
import dev.hindsight.bench.shape.Shape.Triple;
import dev.hindsight.bench.workload.HostileSchema.Family;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Makes one planner-hostile shape: a trap, a family, random details, and shuffled patterns. */
final class HostileShapes {
  private static final int SHAPES = 120;

  private enum Trap {
    /** A wide and a rare property of the same cases; the rare one must go first. */
    CORRELATED,
    /** Two light constants, one with a hub right behind it; the other must go first. */
    BEHIND,
    /** Two properties that meet; the wide one must only be checked. */
    CYCLE,
    /** A property that must go first until the bulk file lands, and last afterwards. */
    FLIP
  }

  private final HostileSchema data;
  private final SplittableRandom random;
  private final Draft draft = new Draft();
  private final List<Node> nodes = new ArrayList<>();
  private final Set<List<Integer>> detailed = new HashSet<>();

  private HostileShapes(HostileSchema data, SplittableRandom random) {
    this.data = data;
    this.random = random;
  }

  /** The shapes, the most popular first. Traps take turns, so every seed has each at its head. */
  static List<Shape> ranked(HostileSchema data, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    return IntStream.range(0, SHAPES)
        .mapToObj(
            rank ->
                new HostileShapes(data, random)
                    .make(Trap.values()[rank % Trap.values().length], random.nextInt(3)))
        .toList();
  }

  static Shape oneOff(HostileSchema data, SplittableRandom random) {
    Trap trap = Trap.values()[random.nextInt(Trap.values().length)];
    return new HostileShapes(data, random).make(trap, 3 + random.nextInt(4));
  }

  private Shape make(Trap trap, int details) {
    int index = random.nextInt(data.families.size());
    Family family = data.families.get(index);
    switch (trap) {
      case CORRELATED -> correlated(family);
      case BEHIND -> behind(family, index);
      case CYCLE -> cycle(family);
      case FLIP -> flip(family, index);
    }
    for (int i = 0; i < details; i++) {
      detail(nodes.get(random.nextInt(nodes.size())));
    }
    Collections.shuffle(draft.core, random);
    List<Draft.Column> columns = draft.columns();
    return draft.select(
        trap.name().toLowerCase(Locale.ROOT),
        columns.stream().filter(it -> it == columns.getLast() || random.nextInt(4) > 0).toList(),
        random.nextBoolean());
  }

  private void correlated(Family family) {
    Node patient = patient(family);
    grade(follow(patient, family.wide().forward()), 2, 8);
    Node rare = follow(patient, family.rare().forward());
    if (random.nextBoolean()) {
      grade(rare, 0, 1);
    }
  }

  private void behind(Family family, int index) {
    boolean quietFirst = random.nextBoolean();
    Step crowded = family.crowded().forward();
    Step quiet = family.quiet().forward();
    Step hospital = data.atHospital.get(index).forward();
    Step practice = data.atPractice.get(index).forward();
    Step first = quietFirst ? quiet : crowded;
    Node site = follow(draft.anchor(first), first);
    Node patient = follow(site, (quietFirst ? practice : hospital).link().backward());
    Node otherSite = follow(patient, quietFirst ? hospital : practice);
    draft.pin(otherSite, (quietFirst ? crowded : quiet).link().backward());
  }

  private void cycle(Family family) {
    Node patient = patient(family);
    Node agent = follow(patient, (random.nextBoolean() ? family.usual() : family.rare()).forward());
    draft.join(draft.core, patient, family.wide().forward(), agent);
    if (random.nextBoolean()) {
      Node neighbour = follow(agent, data.similar.forward());
      grade(neighbour, 0, 2);
    }
  }

  private void flip(Family family, int index) {
    Node patient = patient(family);
    grade(follow(patient, data.noted.get(index).forward()), 0, 1);
    grade(follow(patient, family.usual().forward()), 3, 8);
  }

  private Node patient(Family family) {
    Step lists = family.lists().forward();
    return follow(draft.anchor(lists), lists);
  }

  private Node follow(Node from, Step step) {
    nodes.add(draft.follow(draft.core, from, step, Repeat.ONCE));
    return nodes.getLast();
  }

  /** Requires one of the grades in the range; the earlier ones are the more common. */
  private void grade(Node node, int from, int to) {
    Attribute grade = attribute(node, "v:grade");
    long[] grades = ((Attribute.Category) grade.values()).terms();
    draft.require(draft.core, node, grade, Arrays.copyOfRange(grades, from, to));
  }

  private void detail(Node node) {
    String name = List.of("rdfs:label", "v:score", "dct:modified").get(random.nextInt(3));
    Attribute attribute = attribute(node, name);
    if (!detailed.add(List.of(node.slot(), attribute.id()))) {
      return;
    }
    List<Triple> group = draft.core;
    if (attribute.coverage() < 1 || random.nextInt(4) == 0) {
      group = new ArrayList<>();
      draft.optionals.add(group);
    }
    draft.read(group, node, attribute);
  }

  private Attribute attribute(Node node, String name) {
    return data.schema.attributes().stream()
        .filter(it -> it.kind() == node.kind() && it.property().name().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
