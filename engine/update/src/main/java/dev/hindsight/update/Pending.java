package dev.hindsight.update;

import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Region;
import dev.hindsight.core.Term;
import dev.hindsight.core.Time;
import dev.hindsight.ledger.UnplacedDeletes;
import dev.hindsight.query.Transaction;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.Write;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The changes of an update so far, and what it has read. */
public final class Pending implements Transaction, AutoCloseable {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 3;
  private static final int QUAD_OVERHEAD_BYTES = 200;

  /**
   * Past this many, reads are recorded by predicate alone, and past as many again, as everything.
   */
  private static final int MAX_READS = 20_000;

  private final Set<Term> cleared = new LinkedHashSet<>();
  private final Set<Quad> deletes = new LinkedHashSet<>();
  private final QuadSet inserts = new QuadSet();
  private final Map<Term, String> homes = new HashMap<>();
  private final Set<Region> reads = new LinkedHashSet<>();
  private final UnplacedDeletes.Builder unplaced = new UnplacedDeletes.Builder();
  private long emptiedStores;
  private GraphHomes emptiedHomes = GraphHomes.EMPTY;
  private long storesRead;
  private long usedBytes;
  private final MemoryAccount.Holding memory;
  private final long beganNanos = Time.nanos();
  private long endedNanos = beganNanos;

  public Pending(MemoryAccount account) {
    memory = account.open();
  }

  @Override
  public boolean hasChanges() {
    return emptiedStores != 0
        || !(cleared.isEmpty() && deletes.isEmpty() && inserts.all().isEmpty());
  }

  @Override
  public boolean hides(Quad quad) {
    return deletes.contains(quad) || cleared.contains(quad.graph()) || isEmptied(quad.graph());
  }

  private boolean isEmptied(Term graph) {
    int home = emptiedStores == 0 ? GraphHomes.NONE : emptiedHomes.home(graph);
    return home != GraphHomes.NONE && (emptiedStores >>> home & 1) != 0;
  }

  @Override
  public Collection<Quad> inserted() {
    return inserts.all();
  }

  @Override
  public Collection<Quad> inserted(
      @Nullable Term subject, @Nullable Term predicate, @Nullable Term object) {
    if (subject != null) {
      return inserts.with(QuadSet.Place.SUBJECT, subject);
    }
    if (object != null) {
      return inserts.with(QuadSet.Place.OBJECT, object);
    }
    return predicate == null ? inserts.all() : inserts.with(QuadSet.Place.PREDICATE, predicate);
  }

  @Override
  public Collection<Quad> insertedIn(Term graph) {
    return inserts.with(QuadSet.Place.GRAPH, graph);
  }

  @Override
  public void read(Region pattern, long stores) {
    storesRead |= stores;
    reads.add(
        reads.size() < MAX_READS
            ? pattern
            : reads.size() < 2 * MAX_READS ? pattern.widened() : Region.of(null, null, null));
  }

  /** What it has read, as of a version. */
  public ReadSet readSet(long version) {
    return new ReadSet(version, List.copyOf(reads), storesRead);
  }

  @Override
  public void readGraphNames() {
    reads.add(ReadSet.GRAPH_NAMES);
  }

  /** Notes that it has read the names of the graphs of one store. */
  public void readGraphNames(int store) {
    reads.add(ReadSet.graphNamesOf(store));
  }

  /** Marks the end of the work that a lost attempt has wasted. */
  public void endWork() {
    endedNanos = Time.nanos();
  }

  public long workNanos() {
    return endedNanos - beganNanos;
  }

  public boolean hasRead() {
    return !reads.isEmpty();
  }

  /** A number that is equal for updates that start by reading the same thing. */
  public int contentionKey() {
    return reads.iterator().next().hashCode();
  }

  /** Accounts for a quad that the update will keep in memory, and returns it. */
  public Quad hold(Quad quad) {
    usedBytes += QUAD_OVERHEAD_BYTES + quad.subject().bytes().length + quad.object().bytes().length;
    if (usedBytes > MAX_BYTES) {
      throw new HindsightException(
          ErrorCode.MEMORY_LIMIT,
          "the changes of all but the last of the update's operations are over the limit of %d MiB; split it"
              .formatted(MAX_BYTES >> 20));
    }
    // Quads that were passed on stay charged, since their load may still hold them.
    memory.resize(Math.max(memory.bytes(), usedBytes));
    return quad;
  }

  /** What is held now. {@link #release} returns to it, once later quads have been passed on. */
  long held() {
    return usedBytes;
  }

  void release(long held) {
    usedBytes = held;
  }

  void insert(Quad quad) {
    inserts.add(quad);
  }

  void delete(Quad quad) {
    inserts.remove(quad);
    if (!cleared.contains(quad.graph())) {
      deletes.add(quad);
    }
  }

  void clear(Set<Term> graphs) {
    for (Term graph : graphs) {
      cleared.add(graph);
      List.copyOf(inserts.with(QuadSet.Place.GRAPH, graph)).forEach(inserts::remove);
      Fiber.maybeYield();
    }
  }

  /** Clears all that some stores hold. What the update has inserted stays. */
  void empty(long stores, GraphHomes graphHomes) {
    emptiedStores |= stores;
    emptiedHomes = graphHomes;
  }

  void assign(Term graph, Store store) {
    homes.put(graph, store.name());
  }

  public Map<Term, String> homes() {
    return homes;
  }

  /** What it has asked to remove from whichever graph has it. */
  public UnplacedDeletes.Builder unplaced() {
    return unplaced;
  }

  public Write toWrite() {
    return Write.of(List.copyOf(cleared), List.copyOf(deletes), List.copyOf(inserts.all()))
        .emptying(emptiedStores)
        .withHomes(homes);
  }

  @Override
  public void close() {
    memory.close();
  }
}
