package dev.hindsight.query.cache;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Summary;
import org.jspecify.annotations.Nullable;

/**
 * What one answer depends on, for a reader that waits for it to change. It applies the proof that
 * the {@link ResultCache} applies to a kept result, so writes to stores that the query may not read
 * never count. For one thread at a time.
 */
public final class Watch {
  private final VisibleWrites writes;
  private final Dependence dependence;
  private final long @Nullable [] regions;
  private final long stores;
  private boolean dependsOnDataAlone;
  private Summary summary;
  private long version;

  /** With no regions, the answer has read too many to list. */
  Watch(
      VisibleWrites writes,
      Dependence dependence,
      long @Nullable [] regions,
      Catalog read,
      long stores,
      boolean dependsOnDataAlone) {
    this.writes = writes;
    this.dependence = dependence;
    this.regions = regions;
    this.stores = stores;
    this.dependsOnDataAlone = dependsOnDataAlone;
    summary = read.summary();
    version = read.version();
  }

  /** False if the answer may change with no write, as by {@code NOW()} or {@code SERVICE}. */
  public boolean dependsOnDataAlone() {
    return dependsOnDataAlone;
  }

  /** Notes that the answer may change with no write, and returns this. */
  public Watch andOnMoreThanData() {
    dependsOnDataAlone = false;
    return this;
  }

  /** Whether no write up to a later catalog can have changed the answer. */
  public boolean holdsAt(Catalog later) {
    boolean holds =
        regions != null
            && dependence.holdsAcross(summary, later.summary(), stores)
            && writes.untouchedSince(version, regions, stores, later, dependence);
    if (holds && later.version() > version) {
      // The clock of writes forgets old ones, and could not vouch for a long span.
      version = later.version();
      summary = later.summary();
    }
    return holds;
  }

  /** About how much of the heap it takes. */
  public long bytes() {
    return dependence.bytes() + (regions == null ? 0 : 8L * regions.length);
  }
}
