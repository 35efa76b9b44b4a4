package dev.hindsight.bench.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.bench.graph.Adjacency.Edge;
import dev.hindsight.bench.graph.Domain.Form;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** A schema at one size and seed: the neighbours, attribute values and spelling of every entity. */
public final class Graph {
  /** A prime above the size of any kind, so that multiplying by it permutes serial numbers. */
  private static final long SCRAMBLER = 2_654_435_761L;

  /** The share of attribute values that follow from the entity's topic. */
  private static final double CORRELATION = 0.5;

  private static final byte[][] CLOSINGS =
      Stream.of(Form.values()).map(form -> form.closing().getBytes(UTF_8)).toArray(byte[][]::new);

  private final Schema schema;
  private final long seed;
  private final int units;
  private final double scale;
  private final int[] sizes;
  private final Adjacency[] adjacencies;

  /** A graph of that many units, each {@code scale} times the schema's own size. */
  public Graph(Schema schema, long seed, int units, double scale) {
    this.schema = schema;
    this.seed = seed;
    this.units = units;
    this.scale = scale;
    this.sizes =
        schema.kinds().stream()
            .mapToInt(kind -> (int) Math.max(2, Math.round(kind.size() * scale)))
            .toArray();
    this.adjacencies = new Adjacency[schema.links().size() * 2];
    for (Link link : schema.links()) {
      List<Edge> edges = new Weaver(link, seed, sizes, units, adjacencies).weave(link.wiring());
      List<Edge> reversed = edges.stream().map(edge -> edge.reversed(units)).toList();
      adjacencies[link.forward().id()] = Adjacency.of(edges, size(link.from()));
      adjacencies[link.backward().id()] = Adjacency.of(reversed, size(link.to()));
    }
  }

  /** The same schema and seed with about that many edges. */
  public Graph resized(long edges) {
    double wanted = (double) edges * units / edges();
    int newUnits = (int) Math.max(1, Math.round(wanted));
    return new Graph(schema, seed, newUnits, scale * wanted / newUnits);
  }

  /** The same base graph in another number of units. */
  public Graph inUnits(int newUnits) {
    return new Graph(schema, seed, newUnits, scale);
  }

  public Schema schema() {
    return schema;
  }

  /** Differs between graphs of one schema that differ. */
  public long identity() {
    return Dice.roll(Dice.roll(seed, units), Double.doubleToLongBits(scale));
  }

  public long seed() {
    return seed;
  }

  public int units() {
    return units;
  }

  /** The entities of the kind in each unit. */
  public int size(Kind kind) {
    return sizes[kind.id()];
  }

  /** The triples of the first load; one that two stores hold counts once. */
  public long edges() {
    double perUnit = 0;
    for (Link link : schema.links()) {
      perUnit += link.bulk() ? 0 : edgesPerUnit(link);
    }
    for (Attribute attribute : schema.attributes()) {
      perUnit += size(attribute.kind()) * attribute.coverage();
    }
    return Math.round(perUnit) * units;
  }

  public int edgesPerUnit(Link link) {
    return adjacencies[link.forward().id()].other().length;
  }

  /** The number of neighbours of a term along the step: 0 if it is of another kind. */
  public int degree(Step step, long term) {
    return degree(step.link(), step.forward(), term);
  }

  public int degree(Link link, boolean forward, long term) {
    Kind start = forward ? link.from() : link.to();
    return Terms.domainId(term) == start.domain().id()
        ? adjacency(link, forward).degree(Terms.place(term))
        : 0;
  }

  public long neighbour(Link link, boolean forward, long entity, int index) {
    Adjacency adjacency = adjacency(link, forward);
    int edge = adjacency.start()[Terms.place(entity)] + index;
    int unit = Terms.unit(entity) + adjacency.shift()[edge];
    return Terms.entity(
        forward ? link.to() : link.from(),
        unit < units ? unit : unit - units,
        adjacency.other()[edge]);
  }

  public boolean joins(Link link, long subject, long object) {
    int degree = degree(link, true, subject);
    if (degree == 0) {
      return false;
    }
    Adjacency adjacency = adjacency(link, true);
    int start = adjacency.start()[Terms.place(subject)];
    int edge = Arrays.binarySearch(adjacency.other(), start, start + degree, Terms.place(object));
    return edge >= 0 && neighbour(link, true, subject, edge - start) == object;
  }

  /** The stores that hold an edge, a bit each. */
  public long holders(Link link, long subject, long object) {
    return link.placement().holders(link.from(), Terms.place(subject), Terms.place(object));
  }

  /** The term's value for the attribute, or 0 if it has none. */
  public long value(Attribute attribute, long term) {
    if (Terms.domainId(term) != attribute.kind().domain().id()) {
      return 0;
    }
    long salt = Dice.roll(~seed, attribute.id());
    if (attribute.coverage() < 1 && Dice.uniform(salt, term) >= attribute.coverage()) {
      return 0;
    }
    return switch (attribute.values()) {
      case Attribute.Identifier(Domain domain) -> Terms.of(domain, Terms.value(term));
      case Attribute.Category(_, long[] terms) -> {
        double draw = draw(salt, term);
        yield terms[(int) (draw * draw * terms.length)];
      }
      case Attribute.Quantity(Domain domain, long least, long bound) ->
          Terms.of(domain, least + (long) (draw(salt, term) * (bound - least)));
    };
  }

  /** The entity that an identifying attribute gives this value, or 0. */
  public long identified(Attribute attribute, long value) {
    long entity = Terms.of(attribute.kind().domain(), Terms.value(value));
    return value(attribute, entity) == value ? entity : 0;
  }

  /** Appends the term's IRI or lexical form. */
  public Text spell(long term, Text out) {
    Domain domain = schema.domainOf(term);
    long value = Terms.value(term);
    if (domain.kindId() >= 0) {
      long size = sizes[domain.kindId()];
      long serial = Terms.unit(term) * size + Terms.place(term);
      value = (serial + 1) * SCRAMBLER % (size * units) + 1;
    }
    domain.speller().spell(value, out);
    return out;
  }

  /** Appends the term as N-Triples and SPARQL write it. */
  public Text write(long term, Text out) {
    Form form = schema.domainOf(term).form();
    return spell(term, out.append(form == Form.IRI ? '<' : '"')).append(CLOSINGS[form.ordinal()]);
  }

  private Adjacency adjacency(Link link, boolean forward) {
    return adjacencies[link.id() * 2 + (forward ? 0 : 1)];
  }

  /** A number in [0, 1) that entities of one topic tend to share, across all attributes. */
  private static double draw(long salt, long entity) {
    double own = Dice.uniform(salt + 1, entity);
    boolean topical = Dice.uniform(salt + 2, entity) < CORRELATION;
    return topical ? (Terms.place(entity) % Weaver.TOPICS + own) / Weaver.TOPICS : own;
  }
}
