package dev.hindsight.gateway.write;

import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Store;
import dev.hindsight.commit.Write;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.query.Transaction;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The changes of an update so far, and what it has read. */
final class Pending implements Transaction, AutoCloseable {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 3;
  private static final int QUAD_OVERHEAD_BYTES = 200;
  private static final int CHARGE_STEP_BYTES = 1 << 20;

  /**
   * Past this many, reads are recorded by predicate alone, and past as many again, as everything.
   */
  private static final int MAX_READS = 2000;

  /** What all updates in this process hold. */
  private static final AtomicLong HELD_BYTES = new AtomicLong();

  private final Set<Term> cleared = new LinkedHashSet<>();
  private final Set<Quad> deletes = new LinkedHashSet<>();
  private final Set<Quad> inserts = new LinkedHashSet<>();
  private final Map<Term, String> homes = new HashMap<>();
  private final Set<ReadSet.Entry> reads = new LinkedHashSet<>();
  private long usedBytes;
  private long chargedBytes;

  @Override
  public boolean hasChanges() {
    return !(cleared.isEmpty() && deletes.isEmpty() && inserts.isEmpty());
  }

  @Override
  public boolean hides(Quad quad) {
    return deletes.contains(quad) || cleared.contains(quad.graph());
  }

  @Override
  public Collection<Quad> inserted() {
    return inserts;
  }

  @Override
  public void read(@Nullable Term subject, @Nullable Term predicate, @Nullable Term object) {
    reads.add(
        reads.size() < MAX_READS
            ? ReadSet.Entry.of(subject, predicate, object)
            : ReadSet.Entry.of(null, reads.size() < 2 * MAX_READS ? predicate : null, null));
  }

  void readGraphNames() {
    reads.add(ReadSet.GRAPH_NAMES);
  }

  boolean hasRead() {
    return !reads.isEmpty();
  }

  Set<ReadSet.Entry> reads() {
    return reads;
  }

  /** The same for updates that start by reading the same thing. */
  int contentionKey() {
    return reads.iterator().next().hashCode();
  }

  /** Accounts for a quad that the update will keep in memory, and returns it. */
  Quad hold(Quad quad) {
    usedBytes += QUAD_OVERHEAD_BYTES + quad.subject().bytes().length + quad.object().bytes().length;
    if (usedBytes - chargedBytes > CHARGE_STEP_BYTES) {
      long held = HELD_BYTES.addAndGet(usedBytes - chargedBytes);
      chargedBytes = usedBytes;
      if (usedBytes > MAX_BYTES) {
        throw new HindsightException(
            ErrorCode.MEMORY_LIMIT,
            "the update's changes are over the limit of %d MiB; split it, or use a bulk load"
                .formatted(MAX_BYTES >> 20));
      }
      if (held > MAX_BYTES) {
        throw new HindsightException(ErrorCode.OVERLOADED, "too many large updates are under way");
      }
    }
    return quad;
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
    cleared.addAll(graphs);
    deletes.removeIf(quad -> graphs.contains(quad.graph()));
    inserts.removeIf(quad -> graphs.contains(quad.graph()));
  }

  void assign(Term graph, Store store) {
    homes.put(graph, store.name());
  }

  Write toWrite(LongSupplier readVersion) {
    return Write.of(List.copyOf(cleared), List.copyOf(deletes), List.copyOf(inserts))
        .withHomes(homes)
        .withReads(hasRead() ? new ReadSet(readVersion.getAsLong(), List.copyOf(reads)) : null);
  }

  @Override
  public void close() {
    if (chargedBytes > 0) {
      HELD_BYTES.addAndGet(-chargedBytes);
    }
  }
}
