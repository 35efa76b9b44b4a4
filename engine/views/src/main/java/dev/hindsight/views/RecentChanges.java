package dev.hindsight.views;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Quad;
import dev.hindsight.core.Term;
import dev.hindsight.quads.ShardChange;
import dev.hindsight.writer.protocol.ShardBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The latest commits of one unbroken history. One thread at a time adds to it. Their quads are
 * decoded only when a view asks.
 */
final class RecentChanges {
  private static final int VERSIONS = 1 << 16;

  /** Decoded quads take about so many times their encoding. */
  private static final int GROWTH = 5;

  /** What one version did to the data. */
  final class Commit {
    private final long version;
    private final @Nullable CommitRecord record;

    /** The mask of the stores in which anything may have changed, whatever a record lists. */
    private final long unlisted;

    private volatile @Nullable List<Quad> quads;
    private volatile boolean decoded;

    private Commit(Change change, Catalog after) {
      version = after.version();
      record = change instanceof CommitRecord own ? own : null;
      unlisted =
          switch (change) {
            case LayoutChange step -> step.addedOrDropped(after.layout());
            case CommitRecord vague when vague.isVague() ->
                after.layout().stores().stream()
                    .mapToLong(Store::mask)
                    .filter(vague::changesAny)
                    .sum();
            default -> 0;
          };
    }

    /** All that it inserted or deleted, whether or not that changed anything. Null if unknown. */
    @Nullable List<Quad> quads() {
      if (!decoded) {
        quads = unlisted != 0 ? null : record == null ? List.of() : decode(record);
        decoded = true;
      }
      return quads;
    }

    /** Whether it may have changed a predicate's triples. */
    boolean mayChange(Term predicate) {
      if (unlisted != 0) {
        return true;
      }
      return record != null
          && (mayHaveHeld(record.wholeStores(), predicate)
              || record.effects().stream()
                  .anyMatch(effect -> !effect.among(Set.of(predicate)).isEmpty()));
    }

    private boolean mayHaveHeld(long stores, Term predicate) {
      Catalog now = latest;
      return stores != 0
          && ((stores & now.summary().stores(predicate)) | now.narrowedAfter(version, stores)) != 0;
    }

    private boolean changesAny(long stores) {
      return (unlisted & stores) != 0 || (record != null && record.changesAny(stores));
    }

    private static @Nullable List<Quad> decode(CommitRecord record) {
      List<ShardBatch> batches = ShardBatch.decode(record.carried());
      if (record.wholeStores() != 0 || batches.size() < record.shards().length) {
        return null;
      }
      List<Quad> all = new ArrayList<>();
      for (ShardBatch each : batches) {
        ShardChange change = ShardChange.decode(new Decoder(each.batch().change()));
        if (each.batch().hasFiles() || !change.clearedGraphs().isEmpty()) {
          return null;
        }
        all.addAll(change.deletes());
        all.addAll(change.inserts());
      }
      return all;
    }

    private long bytes() {
      return record == null
          ? 64
          : 200 + (long) GROWTH * record.carried().length + record.nameBytesHeld();
    }
  }

  private final AtomicReferenceArray<@Nullable Commit> commits =
      new AtomicReferenceArray<>(VERSIONS);
  private final long limitBytes;
  private final long firstVersion;
  private volatile Catalog latest;
  private final AtomicLong bytes = new AtomicLong();
  private long oldest;

  RecentChanges(Catalog start, long limitBytes) {
    this.limitBytes = limitBytes;
    latest = start;
    firstVersion = start.version();
    oldest = firstVersion + 1;
  }

  /** Unless it is wanted, this change and all before it are forgotten. */
  void add(Change change, Catalog after, boolean wanted) {
    long version = after.version();
    Commit commit = new Commit(change, after);
    boolean known =
        wanted
            && (commit.record != null || commit.unlisted != 0 || after.homes() == latest.homes());
    while (oldest < version
        && (!known || bytes.get() > limitBytes || version - oldest >= VERSIONS)) {
      Commit dropped = commits.getAndSet(place(oldest++), null);
      bytes.addAndGet(dropped == null ? 0 : -dropped.bytes());
    }
    if (known) {
      commits.set(place(version), commit);
      bytes.addAndGet(commit.bytes());
    }
    latest = after;
  }

  Catalog latest() {
    return latest;
  }

  long bytes() {
    return bytes.get();
  }

  /** Whether a snapshot is of this history. */
  boolean has(Catalog catalog) {
    Catalog last = latest;
    return catalog.version() >= firstVersion
        && catalog.version() <= last.version()
        && catalog.summary().hasSameOrigin(last.summary());
  }

  /**
   * The commits to some stores between two versions, in either order. Null if some are forgotten.
   */
  @Nullable List<Commit> between(long one, long other, long stores) {
    List<Commit> found = new ArrayList<>();
    for (long version = Math.min(one, other) + 1; version <= Math.max(one, other); version++) {
      Commit commit = commits.get(place(version));
      if (commit == null || commit.version != version) {
        return null;
      }
      if (commit.changesAny(stores)) {
        found.add(commit);
      }
    }
    return found;
  }

  private static int place(long version) {
    return (int) (version % VERSIONS);
  }
}
