package dev.hindsight.update;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.sparql.ParsedQuery;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one attempt at an update needs of its request and of the data. Each read of the data sees
 * the attempt's {@link Pending} changes, and is noted there.
 */
public interface UpdateContext {
  Catalog catalog();

  /** The store whose graph takes the triples that name none. */
  Store store();

  /** Whether the request names that store, and so spares the others. */
  boolean namesStore();

  /** The mask of the stores that the caller may read. */
  long readableStores();

  /** The dataset that the request names beside its text, if any. */
  @Nullable Dataset dataset();

  /** Throws if the request must stop. */
  void check();

  /** Hands over each solution once, with null where a variable is unbound. */
  void select(ParsedQuery query, Dataset dataset, Consumer<@Nullable Term[]> solutions);

  /** Hands over each triple of the source, as a quad of the target. */
  void triplesOf(Term source, Term target, Consumer<Quad> quads);

  boolean holdsTriples(Term graph);

  /** Hands over each quad with a predicate and one of some pairs of subject and object. */
  void quadsOf(Term predicate, List<List<Term>> pairs, Consumer<Quad> quads);

  /** Which graphs the stores of a mask had before the update. */
  GraphHomes graphNames(long stores);

  /** The graphs of a store that had triples before the update, and are listed only by digests. */
  List<Term> concealedGraphs(int store);

  /** The quads of the document at an address, each {@linkplain Pending#hold held}. */
  List<Quad> load(String address, Term usualGraph);
}
