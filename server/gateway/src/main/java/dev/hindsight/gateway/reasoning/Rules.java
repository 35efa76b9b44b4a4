package dev.hindsight.gateway.reasoning;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Term;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.reasoning.Entailment;
import dev.hindsight.sparql.reasoning.Identity;
import dev.hindsight.sparql.reasoning.Rewriting;
import dev.hindsight.sparql.reasoning.Schema;
import dev.hindsight.wire.Fiber;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The schema and the links that one request can read at its version. */
public final class Rules {
  private final Entailment asked;
  private final Schema schema;
  private final Identity identity;
  private final Reader reader;
  private final @Nullable Rewritings kept;

  /** What is booked for the largest rewriting that the request has got. */
  private long bookedBytes;

  /** With no {@code kept}, nothing that is made from them may outlast the request. */
  Rules(
      Entailment asked,
      Schema schema,
      Identity identity,
      Reader reader,
      @Nullable Rewritings kept) {
    this.asked = asked;
    this.schema = schema;
    this.identity = identity;
    this.reader = reader;
    this.kept = kept;
  }

  /**
   * For a query of the stores in a mask, at a catalog of these rules' version. It is made within
   * the request's deadline, and stays booked in the request's memory, even if it was kept.
   */
  public Rewriting rewriting(ParsedQuery query, Dataset dataset, Catalog read, long stores) {
    MemoryAccount.Holding memory = reader.memory();
    long before = memory.bytes();
    Rewriting rewriting;
    try {
      rewriting = find(query, dataset, read, stores);
    } finally {
      memory.resize(before);
    }
    long more = Math.max(0, rewriting.preparedBytes() - bookedBytes);
    memory.add(more);
    bookedBytes += more;
    return rewriting;
  }

  private Rewriting find(ParsedQuery query, Dataset dataset, Catalog read, long stores) {
    boolean holdsSchema = dataset.equals(Dataset.EVERYTHING) && stores == reader.readable();
    Supplier<Rewriting> anew =
        () ->
            Fiber.offload(
                query.shape().bytes() + schema.axiomCount(),
                () ->
                    Rewriting.of(
                        query,
                        schema,
                        identity,
                        new CatalogData(read.summary(), stores, identity),
                        holdsSchema,
                        reader.budget()));
    return kept == null
        ? anew.get()
        : kept.get(
            new Rewritings.Key(
                schema,
                identity,
                stores,
                holdsSchema,
                query.shape().id(),
                Rewriting.keyOf(query, schema, identity)),
            read.summary(),
            anew);
  }

  /** Whether an answer by these rules may be kept, in the result cache or in a view. */
  public boolean allowCaching() {
    return kept != null;
  }

  /** The term that stands for one in answers. */
  public Term least(Term term) {
    return identity.least(term);
  }

  public int unusedAxioms() {
    return schema.unusedCount();
  }

  /** For an explanation. It names no graph, since the caller may be unable to read some. */
  public Map<String, Object> report() {
    Map<String, Object> report = new LinkedHashMap<>();
    if (asked.reasoning()) {
      report.put("axioms", schema.axiomCount());
      report.put("unusedAxioms", schema.unusedCount());
      report.put("unused", schema.firstUnused());
    }
    if (!asked.sameAs().isEmpty()) {
      report.put("aliases", identity.aliasCount());
    }
    return report;
  }
}
