package dev.hindsight.gateway.reasoning;

import dev.hindsight.algebra.Canonical;
import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Budget;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Term;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Congestion;
import dev.hindsight.query.Query;
import dev.hindsight.query.ServingCopy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The request for which a schema or links are read.
 *
 * @param snapshot its own, whose settings count
 * @param read that of the version which it reads
 * @param readable the mask of all stores that its caller may read, even if it asks about one
 * @param memory books what the gateway cannot keep, and is the request's to close
 */
public record Reader(
    Catalog snapshot,
    Catalog read,
    long readable,
    Deadline deadline,
    ServingCopy copy,
    Congestion congestion,
    MemoryAccount.Holding memory) {

  Reader heldBy(Congestion other) {
    return new Reader(snapshot, read, readable, deadline, copy, other, memory);
  }

  Budget budget() {
    return Budget.of(memory, deadline::check);
  }

  /** A query of the union of some graphs, or of all for null. */
  Query query(Canonical triples, @Nullable List<Term> graphs) {
    return new Query(
        triples.shape(),
        triples.parameters(),
        graphs == null ? Dataset.EVERYTHING : new Dataset(graphs, List.of()),
        read,
        readable,
        deadline,
        true,
        false,
        null,
        null,
        copy,
        congestion);
  }
}
