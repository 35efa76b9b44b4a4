package dev.hindsight.gateway.reasoning;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.algebra.Canonical;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.SchemaGraphs;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Term;
import dev.hindsight.query.Query;
import dev.hindsight.query.QueryRunner;
import dev.hindsight.query.cache.ResultCache;
import dev.hindsight.query.cache.SharedWork;
import dev.hindsight.query.cache.Watch;
import dev.hindsight.sparql.reasoning.Entailment;
import dev.hindsight.sparql.reasoning.Identity;
import dev.hindsight.sparql.reasoning.Schema;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Gives each read the schema and the links that its caller can read at its version. */
public final class Reasoner implements MemoryAccount.Cache {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 4;
  private static final int ENTRY_BYTES = 4 << 10;

  /**
   * Names a schema or an identity.
   *
   * @param graphs null for all
   * @param merging for a schema, the identity by which its terms are merged; null for links
   */
  private record Key(@Nullable List<Term> graphs, long readable, @Nullable Identity merging) {}

  /**
   * What has been read.
   *
   * @param triples finds all that it depends on
   * @param bytes about its heap
   * @param mayKeep false if it holds something of a store whose data no gateway may keep
   */
  private record Read(Object value, Canonical triples, long bytes, boolean mayKeep) {}

  private record Entry(Read read, long firstVersion, Watch watch) {
    boolean holdsAt(Catalog catalog) {
      synchronized (watch) {
        return firstVersion <= catalog.version() && watch.holdsAt(catalog);
      }
    }
  }

  private final QueryRunner runner;
  private final Consumer<Query> gate;
  private final ResultCache results;
  private final ToLongFunction<Catalog> barred;
  private final Rewritings rewritings = new Rewritings();
  private final SharedWork<Key> reading = new SharedWork<>();
  private final LongAdder reads = new LongAdder();
  private final LongAdder ruleReads = new LongAdder();
  private final Cache<Key, Entry> entries;
  private volatile long bytes;

  /**
   * A reasoner with nothing read.
   *
   * @param gate throws if a query may not be answered, even from what is kept
   * @param results hears of all writes
   * @param barred gives the mask of the stores from which nothing may be kept
   */
  public Reasoner(
      QueryRunner runner,
      Consumer<Query> gate,
      ResultCache results,
      ToLongFunction<Catalog> barred) {
    this.runner = runner;
    this.gate = gate;
    this.results = results;
    this.barred = barred;
    entries =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_BYTES)
            .<Key, Entry>weigher(
                (_, entry) -> Math.clamp(ENTRY_BYTES + entry.read.bytes, 0, Integer.MAX_VALUE))
            .<Key, Entry>removalListener((_, entry, _) -> forget(entry))
            .build();
    MemoryAccount.PROCESS.include(this);
  }

  public Rules rules(Entailment asked, Reader reader) {
    reads.increment();
    Identity identity = Identity.NONE;
    Schema schema = Schema.NONE;
    boolean isKept = true;
    if (!asked.sameAs().isEmpty()) {
      Key key = new Key(asked.sameAs(), reader.readable(), null);
      Read links = find(key, reader, true, own -> readLinks(key, own));
      identity = (Identity) links.value;
      isKept = isKept(key, links);
    }
    if (asked.reasoning()) {
      Identity merging = identity;
      Key key = new Key(SchemaGraphs.in(reader.snapshot()), reader.readable(), merging);
      Read axioms = find(key, reader, isKept, own -> readSchema(key, merging, own));
      schema = (Schema) axioms.value;
      isKept = isKept(key, axioms);
    }
    return new Rules(asked, schema, identity, reader, isKept ? rewritings : null);
  }

  private boolean isKept(Key key, Read read) {
    Entry entry = entries.getIfPresent(key);
    return entry != null && entry.read.value.equals(read.value);
  }

  private Read find(Key key, Reader reader, boolean mayKeep, Function<Reader, Read> anew) {
    Read known = kept(key, reader);
    if (known != null) {
      return known;
    }
    // After a change, one request reads for all that wait.
    Query standIn = reader.query(Identity.QUERY, key.graphs);
    if (reading.await(key, standIn, _ -> true) && (known = kept(key, reader)) != null) {
      return known;
    }
    try (SharedWork<Key>.Lead lead = reading.lead(key, standIn)) {
      ruleReads.increment();
      Read read = anew.apply(reader.heldBy(lead.query().congestion()));
      Catalog catalog = reader.read();
      if (mayKeep && read.mayKeep && catalog.version() == reader.snapshot().version()) {
        Watch watch =
            results.watch(read.triples.shape(), read.triples.parameters(), catalog, key.readable);
        entries.put(key, new Entry(read, catalog.version(), watch));
        weigh();
        if (isKept(key, read)) {
          reader.memory().resize(reader.memory().bytes() - read.bytes);
          MemoryAccount.PROCESS.trimCaches();
        }
      }
      return read;
    }
  }

  private @Nullable Read kept(Key key, Reader reader) {
    Entry entry = entries.getIfPresent(key);
    if (entry == null || !entry.holdsAt(reader.read())) {
      return null;
    }
    gate.accept(reader.query(entry.read.triples, key.graphs));
    return entry.read;
  }

  private Read readLinks(Key key, Reader reader) {
    Query query = reader.query(Identity.QUERY, key.graphs);
    boolean mayKeep = !readsBarred(query, reader);
    TripleSink links = read(query, reader);
    Identity identity = Fiber.offload(links.triples().size(), () -> Identity.of(links.triples()));
    return new Read(identity, Identity.QUERY, links.bytes(), mayKeep);
  }

  /** An axiom may name a further predicate for axioms, so it reads until none is new. */
  private Read readSchema(Key key, Identity identity, Reader reader) {
    CatalogData data = new CatalogData(reader.read().summary(), key.readable, Identity.NONE);
    Schema schema = Schema.of(List.of(), identity, null, reader.budget());
    while (true) {
      Canonical wanted = schema.query(data::mayHave);
      boolean mayKeep = !readsBarred(reader.query(wanted, key.graphs), reader);
      TripleSink axioms = new TripleSink(reader.memory());
      List<Term> sources = readEach(wanted, key.graphs, reader, axioms);
      schema =
          Fiber.offload(
              axioms.triples().size(),
              () -> Schema.of(axioms.triples(), identity, sources, reader.budget()));
      Canonical next = schema.query(data::mayHave);
      if (next.shape().equals(wanted.shape())
          && Arrays.equals(next.parameters(), wanted.parameters())) {
        return new Read(schema, schema.query(_ -> true), axioms.bytes(), mayKeep);
      }
      axioms.reset();
    }
  }

  /**
   * Reads some graphs, or all for null, and gives those that had a triple. A rewritten query may
   * name just these, since the caller may be unable to read the others.
   */
  private @Nullable List<Term> readEach(
      Canonical wanted, @Nullable List<Term> graphs, Reader reader, TripleSink all) {
    if (graphs == null) {
      all.take(read(reader.query(wanted, null), reader));
      return null;
    }
    List<Term> sources = new ArrayList<>();
    for (Term graph : graphs) {
      TripleSink own = read(reader.query(wanted, List.of(graph)), reader);
      if (!own.triples().isEmpty()) {
        sources.add(graph);
        all.take(own);
      }
    }
    return sources;
  }

  private boolean readsBarred(Query query, Reader reader) {
    long stores = barred.applyAsLong(reader.snapshot()) & query.stores();
    if (stores == 0) {
      return false;
    }
    TripleSink found = read(query.within(stores), reader);
    boolean any = !found.triples().isEmpty();
    found.reset();
    return any;
  }

  private TripleSink read(Query query, Reader reader) {
    TripleSink sink = new TripleSink(reader.memory());
    runner.run(query, sink);
    return sink;
  }

  /** Drops all that would keep a removed entry's value alive. */
  private void forget(@Nullable Entry removed) {
    if (removed != null) {
      rewritings.dropMadeFrom(removed.read.value);
      entries.asMap().keySet().removeIf(key -> removed.read.value.equals(key.merging));
    }
  }

  @Override
  public long bytes() {
    return bytes + rewritings.bytes();
  }

  @Override
  public void shed(long excess) {
    if (excess > rewritings.bytes()) {
      entries.invalidateAll();
      weigh();
    }
    rewritings.clear();
  }

  private void weigh() {
    bytes = entries.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  /** By their names in the Prometheus text format. */
  public Map<String, Number> metrics() {
    return Map.of(
        "hindsight_reasoning_queries_total",
        reads.sum(),
        "hindsight_reasoning_schema_reads_total",
        ruleReads.sum(),
        "hindsight_reasoning_bytes",
        bytes());
  }
}
