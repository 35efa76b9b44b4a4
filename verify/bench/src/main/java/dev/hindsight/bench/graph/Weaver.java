package dev.hindsight.bench.graph;

import dev.hindsight.bench.graph.Adjacency.Edge;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Draws the edges of one link of the base graph. */
final class Weaver {
  /** Entities whose places agree modulo this share a topic, and prefer each other. */
  static final int TOPICS = 32;

  private static final double SAME_TOPIC_SHARE = 0.5;

  private final SplittableRandom random;
  private final int subjects;
  private final int objects;
  private final int units;
  private final boolean oneKind;
  private final Adjacency[] earlier;
  private final List<Edge> edges = new ArrayList<>();
  private final Set<Long> joined = new HashSet<>();

  /** {@code earlier} holds the links before this one, by {@link Step#id}. */
  Weaver(Link link, long seed, int[] sizes, int units, Adjacency[] earlier) {
    this.random = new SplittableRandom(Dice.roll(seed, link.id()));
    this.subjects = sizes[link.from().id()];
    this.objects = sizes[link.to().id()];
    this.units = units;
    this.oneKind = link.from() == link.to();
    this.earlier = earlier;
  }

  List<Edge> weave(Wiring wiring) {
    switch (wiring) {
      case Wiring.Hierarchy _ -> weaveHierarchy();
      case Wiring.PowerLaw law -> weavePowerLaw(law);
    }
    return edges;
  }

  private void weaveHierarchy() {
    for (int child = 1; child < subjects; child++) {
      for (int parents = random.nextInt(8) == 0 ? 2 : 1; parents > 0; parents--) {
        add(new Edge(child, random.nextInt(child / 8, child / 3 + 1), 0));
      }
    }
  }

  private void weavePowerLaw(Wiring.PowerLaw law) {
    int[] covered =
        IntStream.range(0, subjects).filter(_ -> random.nextDouble() < law.coverage()).toArray();
    long draws = Math.round(covered.length * law.degree());
    for (int draw = 0; draw < draws; draw++) {
      int subject =
          covered[draw < covered.length ? draw : skewed(covered.length, law.subjectSkew())];
      Edge edge = random.nextBoolean() ? shadow(subject, law.shadowed()) : null;
      if (edge == null) {
        edge = new Edge(subject, object(subject, law.objectSkew()), shift(law.crossing()));
      }
      if (add(edge) && law.symmetric()) {
        add(edge.reversed(units));
      }
    }
  }

  /** The edge to the end of a random walk along the path, if the walk gets there. */
  private @Nullable Edge shadow(int subject, List<Step> path) {
    int place = subject;
    int shift = 0;
    for (Step step : path) {
      Adjacency adjacency = earlier[step.id()];
      if (adjacency.degree(place) == 0) {
        return null;
      }
      int edge = adjacency.start()[place] + random.nextInt(adjacency.degree(place));
      place = adjacency.other()[edge];
      shift = (shift + adjacency.shift()[edge]) % units;
    }
    return path.isEmpty() ? null : new Edge(subject, place, shift);
  }

  private int object(int subject, double skew) {
    int object = skewed(objects, skew);
    int inTopic = object - object % TOPICS + subject % TOPICS;
    return random.nextDouble() < SAME_TOPIC_SHARE && inTopic < objects ? inTopic : object;
  }

  private int shift(double crossing) {
    // Always two draws, so that the base graph does not depend on the number of units.
    int far = random.nextInt(1 << 30) % units;
    return random.nextDouble() < crossing ? far : 0;
  }

  private int skewed(int size, double skew) {
    return (int) (size * StrictMath.pow(random.nextDouble(), 1 / (1 - skew)));
  }

  private boolean add(Edge edge) {
    if ((oneKind && edge.subject() == edge.object())
        || !joined.add((long) edge.subject() * objects + edge.object())) {
      return false;
    }
    return edges.add(edge);
  }
}
