package dev.hindsight.gateway.routes;

import static java.util.Objects.requireNonNull;

import dev.hindsight.algebra.Dataset;
import dev.hindsight.catalog.Digests;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.call.Lookups;
import dev.hindsight.gateway.sources.AgeGate;
import dev.hindsight.operators.Deadline;
import dev.hindsight.query.Query;
import dev.hindsight.sparql.ParsedQuery;
import dev.hindsight.sparql.Queries;
import dev.hindsight.wire.Fiber;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/**
 * Finds the names behind the catalog's {@link Digests} for a listing, by asking their store. They
 * stay in memory only. A name that has no triples, or is not found in time, remains a digest.
 */
final class ConcealedNames {
  private static final long LIMIT_MILLIS = 3_000;

  /** After a search that took longer than this, the store is left alone for a while. */
  private static final long QUICK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int REST_PER_WORK = 20;

  private record Search(long version, long nextNanos, Map<Term, Term> names) {}

  private final String text;
  private final UnaryOperator<Term> digest;
  private final Map<Integer, Search> byStore = new ConcurrentHashMap<>();

  private ConcealedNames(String text, UnaryOperator<Term> digest) {
    this.text = text;
    this.digest = digest;
  }

  static ConcealedNames ofGraphs() {
    return new ConcealedNames(Lookups.ALL_GRAPHS, Digests::fullOf);
  }

  static ConcealedNames ofPredicates() {
    return new ConcealedNames("SELECT DISTINCT ?p { ?s ?p ?o }", Digests::shortOf);
  }

  /** By digest, the names of some of these. The caller must be allowed to read the store. */
  Map<Term, Term> find(Collection<Term> listed, Store store, Call call) {
    long version = call.catalog().version();
    Search last = byStore.getOrDefault(store.id(), new Search(-1, Time.nanos(), Map.of()));
    if (last.version == version
        || Time.nanos() - last.nextNanos < 0
        || Fiber.offload(
            listed.size(),
            () -> listed.stream().filter(Digests::isDigest).allMatch(last.names::containsKey))) {
      return last.names;
    }
    long began = Time.nanos();
    Set<Term> wanted = Fiber.offload(listed.size(), () -> Set.copyOf(listed));
    Map<Term, Term> names = Fiber.offload(last.names.size(), () -> new HashMap<>(last.names));
    try {
      ask(
          store,
          call,
          row -> {
            Term name = requireNonNull(row[0]);
            Term key = digest.apply(name);
            if (wanted.contains(key)) {
              names.put(key, name);
            }
          });
    } catch (HindsightException _) {
      // A listing must work while the store is down. The next one asks again.
      version = -1;
    }
    long nanos = Time.nanos() - began;
    byStore.put(
        store.id(),
        new Search(version, began + (nanos < QUICK_NANOS ? 0 : REST_PER_WORK * nanos), names));
    return names;
  }

  private void ask(Store store, Call call, Lookups.Rows rows) {
    ParsedQuery parsed = Queries.parse(text, null);
    Query query =
        new Query(
            parsed.shape(),
            parsed.parameters(),
            Dataset.EVERYTHING,
            call.catalog(),
            store.mask(),
            Deadline.afterMillis(LIMIT_MILLIS),
            true,
            false,
            null);
    AgeGate.behind(call.backend().runner()).run(query, Lookups.decoding(rows));
  }
}
