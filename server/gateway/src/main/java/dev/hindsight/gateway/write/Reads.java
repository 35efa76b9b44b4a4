package dev.hindsight.gateway.write;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.Digests;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.LegacyStrayGraphs;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.gateway.call.OutageGate;
import dev.hindsight.query.Transaction;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.update.Pending;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All that one attempt at a write may ask of the data. Each answer is noted in its pending changes,
 * and {@link Commits} has the ledger check those notes, so the write is serializable with it.
 */
final class Reads {
  private final Call call;
  private final Pending pending;

  Reads(Call call, Pending pending) {
    this.call = call;
    this.pending = pending;
  }

  /** Hands over each solution once. It sees the pending changes. */
  void select(ParsedQuery query, Dataset dataset, Lookups.Rows rows) {
    new Lookups(call, pending).select(query, dataset, rows);
  }

  /** It sees the pending changes. */
  boolean holdsTriples(Term graph) {
    return new Lookups(call, pending).hasTriples(graph);
  }

  /** Each quad with a predicate and a pair of subject and object. It sees the pending changes. */
  void quadsOf(Term predicate, List<List<Term>> pairs, Consumer<Quad> quads) {
    long stores = call.catalog().summary().stores(predicate);
    for (List<Term> pair : pairs) {
      pending.read(Region.of(pair.getFirst(), predicate, pair.getLast()), stores);
      Fiber.maybeYield();
    }
    new Lookups(call, new AlreadyNoted(pending)).quadsOf(predicate, pairs, quads);
  }

  /**
   * Which graphs some stores have. A write that makes a new one meanwhile must not survive their
   * clearing in part.
   */
  GraphHomes graphNames(long stores) {
    OutageGate.requireInService(call.catalog(), stores & call.rights().read());
    LegacyStrayGraphs.requireNone(
        call.catalog(), LegacyStrayGraphs.putOff(call.catalog()) & stores, call.rights().read());
    if (stores == Rights.ALL) {
      pending.readGraphNames();
    } else {
      BitSet.valueOf(new long[] {stores}).stream().forEach(pending::readGraphNames);
    }
    return call.catalog().homes();
  }

  /** The names behind a store's digests. A graph that is not found is noted as read, and empty. */
  List<Term> concealedGraphs(int store) {
    Map<Term, Term> found = new HashMap<>();
    new Lookups(call, null).graphsOf(store, graph -> found.put(Digests.fullOf(graph), graph));
    List<Term> names = new ArrayList<>();
    for (Term listed : Commits.graphsOf(call.catalog().layout().store(store), call.catalog())) {
      Term name = found.get(listed);
      if (name != null) {
        names.add(name);
      } else if (Digests.isDigest(listed)) {
        pending.read(
            new Region(Region.ANY, Region.ANY, Region.ANY, Digests.hashOf(listed)), 1L << store);
        pending.read(ReadSet.ofGraphIn(store), 0);
      }
      Fiber.maybeYield();
    }
    return names;
  }

  /**
   * Whether the caller could see a graph before the write. One triple proves that, so other changes
   * to the graph are no conflict.
   */
  boolean existed(Term graph) {
    int home = call.catalog().home(graph);
    if (home != GraphHomes.NONE && !call.rights().canRead(home)) {
      return false;
    }
    if (home != GraphHomes.NONE && GraphHomes.isOwn(graph)) {
      return true;
    }
    LegacyStrayGraphs.requireNone(
        call.catalog(), LegacyStrayGraphs.mayHold(call.catalog(), graph), call.rights().read());
    if (home == GraphHomes.NONE) {
      OutageGate.requireInService(call.catalog(), call.rights().read());
    }
    Quad proof = home == GraphHomes.NONE ? null : new Lookups(call, null).anyQuad(graph);
    Region read =
        proof == null
            ? Region.of(null, null, null)
            : Region.of(proof.subject(), proof.predicate(), proof.object());
    pending.read(read, graph, call.catalog(), home == GraphHomes.NONE ? 0 : 1L << home);
    return proof != null;
  }

  /** The pending changes, for a lookup that has been noted more exactly than its plan would. */
  private record AlreadyNoted(Pending pending) implements Transaction {
    @Override
    public boolean hasChanges() {
      return pending.hasChanges();
    }

    @Override
    public boolean hides(Quad quad) {
      return pending.hides(quad);
    }

    @Override
    public Collection<Quad> inserted() {
      return pending.inserted();
    }

    @Override
    public Collection<Quad> inserted(
        @Nullable Term subject, @Nullable Term predicate, @Nullable Term object) {
      return pending.inserted(subject, predicate, object);
    }

    @Override
    public Collection<Quad> insertedIn(Term graph) {
      return pending.insertedIn(graph);
    }

    @Override
    public void readGraphNames() {}

    @Override
    public void read(Region pattern, long stores) {}
  }
}
