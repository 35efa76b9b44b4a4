package dev.hindsight.quads;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * What one commit does to one shard. Everything is removed before anything is added: graphs are
 * cleared, then segments subtracted and quads deleted, then quads inserted and segments added.
 * Inserting a quad that is there, or deleting one that is not, does nothing.
 *
 * @param subtractedSegments segment files whose quads are deleted
 * @param addedSegments segment files whose quads are inserted
 */
public record ShardChange(
    List<Term> clearedGraphs,
    List<Quad> deletes,
    List<Quad> inserts,
    List<Path> subtractedSegments,
    List<Path> addedSegments) {
  /** Clearing this clears all graphs. No IRI is empty. */
  public static final Term EVERY_GRAPH = Term.iri("");

  public static final ShardChange NONE = of(List.of(), List.of(), List.of());

  /** A change without segments. */
  public static ShardChange of(List<Term> clearedGraphs, List<Quad> deletes, List<Quad> inserts) {
    return new ShardChange(clearedGraphs, deletes, inserts, List.of(), List.of());
  }

  public boolean hasSegments() {
    return !subtractedSegments.isEmpty() || !addedSegments.isEmpty();
  }

  public ShardChange withSegments(List<Path> subtracted, List<Path> added) {
    return new ShardChange(clearedGraphs, deletes, inserts, subtracted, added);
  }

  /** Writes the graphs and quads, each term once. Segments travel as files. */
  public void encode(Encoder out) {
    Map<Term, Integer> numbers = new HashMap<>();
    BiConsumer<Encoder, Term> term =
        (_, next) -> {
          Integer known = numbers.putIfAbsent(next, numbers.size() + 1);
          out.number(known == null ? 0 : known);
          if (known == null) {
            out.term(next);
          }
        };
    BiConsumer<Encoder, Quad> quad =
        (_, next) -> {
          term.accept(out, next.subject());
          term.accept(out, next.predicate());
          term.accept(out, next.object());
          term.accept(out, next.graph());
        };
    out.list(clearedGraphs, term).list(deletes, quad).list(inserts, quad);
  }

  /** Reads what {@link #encode} wrote. */
  public static ShardChange decode(Decoder in) {
    List<Term> seen = new ArrayList<>();
    Function<Decoder, Term> term =
        _ -> {
          int number = in.below(seen.size() + 1);
          if (number > 0) {
            return seen.get(number - 1);
          }
          seen.add(in.term());
          return seen.getLast();
        };
    Function<Decoder, Quad> quad =
        _ -> new Quad(term.apply(in), term.apply(in), term.apply(in), term.apply(in));
    return of(in.list(term), in.list(quad), in.list(quad));
  }
}
