package dev.hindsight.sparql.reasoning;

import dev.hindsight.algebra.Canonical;
import dev.hindsight.algebra.Shape;
import dev.hindsight.core.Budget;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A rewritten shape. It serves every query of the old shape with the same {@link #keyOf key}. */
public final class Rewriting {
  /** Packed rows are longer than this. */
  private static final int LONGEST_PLAIN_BYTES = 1024;

  private final Shape shape;
  private final Map<Long, Integer> slots;

  /** For each new parameter, its index among the query's own and then the added ones. */
  private final int[] sources;

  private final List<Term> added;
  private final long bytes;

  private Rewriting(Canonical canonical, List<Term> added, long addedBytes) {
    shape = canonical.shape();
    slots = canonical.slots();
    sources =
        Stream.of(canonical.parameters()).mapToInt(it -> Integer.parseInt(it.text())).toArray();
    this.added = added;
    bytes = 500 + 16L * shape.bytes() + addedBytes;
  }

  /**
   * Rewrites a query's shape.
   *
   * @param holdsSchema whether the query reads all that its caller may, and so the schema's triples
   */
  public static Rewriting of(
      ParsedQuery query,
      Schema schema,
      Identity identity,
      StoredData data,
      boolean holdsSchema,
      Budget budget) {
    return Queries.withRoomForChains(
        () -> {
          Shape old = query.shape();
          Symbols symbols = new Symbols(old.slots(), query.parameters(), budget);
          var root =
              new ShapeRewriter(old.root(), schema, identity, data, symbols)
                  .rewrite(
                      old.root(),
                      new ShapeRewriter.Context(holdsSchema, false, !old.readers().isEmpty()));
          List<Term> all = symbols.parameters();
          List<Term> indexes = IntStream.range(0, all.size()).mapToObj(Term::integer).toList();
          return new Rewriting(
              Canonical.of(root, old.outputs(), old.readers(), indexes),
              List.copyOf(all.subList(query.parameters().length, all.size())),
              symbols.addedBytes());
        });
  }

  /** The parameters on which a query's rewriting depends, with null for each of the others. */
  public static List<@Nullable Term> keyOf(ParsedQuery query, Schema schema, Identity identity) {
    List<@Nullable Term> key = new ArrayList<>(query.parameters().length);
    for (Term term : query.parameters()) {
      boolean mayBeRows =
          term.kind() == TermKind.STRING && term.bytes().length > LONGEST_PLAIN_BYTES;
      boolean matters =
          mayBeRows ? !identity.isEmpty() : schema.entails(term) || identity.isLinked(term);
      key.add(matters ? term : null);
    }
    return key;
  }

  public ParsedQuery applyTo(ParsedQuery query) {
    Term[] given = query.parameters();
    Term[] parameters = new Term[sources.length];
    for (int at = 0; at < parameters.length; at++) {
      int source = sources[at];
      parameters[at] = source < given.length ? given[source] : added.get(source - given.length);
    }
    return query.with(shape, parameters);
  }

  /** The new slot of one of the old shape's variables, or -1. */
  int slotOf(int old) {
    return slots.getOrDefault((long) old, -1);
  }

  /** About the heap that a request needs to hold it and plan it. */
  public long preparedBytes() {
    return bytes + (shape.isWide() ? shape.preparedBytes() : 0);
  }

  /** About the heap that it takes. */
  public long bytes() {
    return bytes;
  }
}
