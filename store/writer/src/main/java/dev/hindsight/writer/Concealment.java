package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.CommitRecord.Effect;
import dev.hindsight.catalog.CommitRecord.GraphHome;
import dev.hindsight.catalog.Digests;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.StoreOperation;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import java.util.List;

/**
 * Puts {@link Digests} in place of the names that the ledger must not be told. A name that the
 * catalog has keeps the form that it has there.
 *
 * @param confined the mask of the stores whose new names are concealed
 */
record Concealment(Catalog catalog, long confined) {
  Concealment {
    confined = catalog.level() >= Release.SECOND_LEVEL ? confined : 0;
  }

  CommitRecord of(CommitRecord plain) {
    if ((confined | catalog.summary().concealed() | catalog.homes().concealed()) == 0) {
      return plain;
    }
    return new CommitRecord(
        plain.id(),
        plain.shards(),
        plain.graphs().stream().map(home -> new GraphHome(nameOf(home), home.store())).toList(),
        plain.operations().stream().map(this::of).toList(),
        plain.effects().stream().map(effect -> effect.under(nameOf(effect))).toList(),
        plain.wholeStores(),
        plain.carried());
  }

  private StoreOperation of(StoreOperation plain) {
    return plain instanceof StoreOperation.Announce(int store, long load, List<Term> graphs)
        ? new StoreOperation.Announce(
            store, load, graphs.stream().map(graph -> nameOf(new GraphHome(graph, store))).toList())
        : plain;
  }

  /** A graph that has no home yet may be meant for any store. */
  Term ofHomeless(Term graph) {
    return confined == 0 ? graph : Digests.fullOf(graph);
  }

  private Term nameOf(GraphHome home) {
    Term graph = home.graph();
    GraphHomes homes = catalog.homes();
    if (homes.listed().containsKey(graph)) {
      return graph;
    }
    GraphHomes.Claim claim = homes.claimOn(graph);
    if (claim != null && claim.store() == home.store()) {
      return isConfined(home.store()) ? Digests.shortOf(graph) : graph;
    }
    return isConfined(home.store()) || homes.home(graph) == home.store()
        ? Digests.fullOf(graph)
        : graph;
  }

  private Term nameOf(Effect effect) {
    Term predicate = effect.predicate();
    if (effect.isUnlisted() || catalog.summary().lists(effect.store(), predicate)) {
      return predicate;
    }
    Term digest = Digests.shortOf(predicate);
    return isConfined(effect.store()) || catalog.summary().lists(effect.store(), digest)
        ? digest
        : predicate;
  }

  private boolean isConfined(int store) {
    return (confined >>> store & 1) != 0;
  }
}
