package dev.hindsight.gateway.changes;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.call.OutageGate;
import dev.hindsight.writer.protocol.LoggedChange;
import java.util.List;

/**
 * The writes that a request asks for.
 *
 * @param stores the mask of those whose part it gets
 * @param readsAll whether its caller may read every store
 */
record Range(Catalog catalog, long since, long through, long stores, boolean readsAll) {
  boolean covers(int store) {
    return (stores >>> store & 1) != 0;
  }

  /** Those that may have a commit in it. A shard has its parent's too. */
  List<Shard> shards() {
    return catalog.layout().shards().stream()
        .filter(shard -> !shard.retired() && hasChanged(shard))
        .toList();
  }

  private boolean hasChanged(Shard shard) {
    return covers(shard.store()) && catalog.lastCommit(shard.id()) > since;
  }

  /** Whether a catalog that is no older may show a write to its stores, or an error. */
  boolean mayHaveNewsIn(Catalog later) {
    return (stores == Rights.ALL && later.homes().hasGrownFrom(catalog.homes()))
        || later.timeline().name() != catalog.timeline().name()
        || later.layout().shards().stream()
            .anyMatch(shard -> covers(shard.store()) && later.lastCommit(shard.id()) > since);
  }

  /** Fails if the catalog alone shows that not all of them can be given. */
  Range checked() {
    if (since < catalog.timeline().ancestry().firstVersion()) {
      throw gone("a forced start of the ledger has begun another history");
    }
    if (since > catalog.version()) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          "there is no version %d; the newest is %d".formatted(since, catalog.version()));
    }
    for (Shard shard : catalog.layout().shards()) {
      if (shard.isDropped() && hasChanged(shard)) {
        throw gone(
            "store %s was %s at version %d"
                .formatted(
                    catalog.layout().store(shard.store()).name(),
                    shard.isSalvaged() ? "salvaged" : "dropped",
                    catalog.lastCommit(shard.id())));
      }
    }
    OutageGate.requireInService(catalog, stores);
    return this;
  }

  /** Fails for a write that release 0.4.0 may have kept, without the names of what it cleared. */
  void requireNamedClears(long version) {
    if (version <= catalog.lastVersionBelow(LoggedChange.NAMED_CLEARS_LEVEL)) {
      throw new HindsightException(
          ErrorCode.VERSION_GONE,
          "version %d is from before the upgrade to 0.5.0, so it is not known which graphs it cleared; take the writes with 'changes --since', and drop or replace such graphs again yourself"
              .formatted(version));
    }
  }

  private HindsightException gone(String why) {
    return new HindsightException(
        ErrorCode.VERSION_GONE, "the changes after version %d are gone: %s".formatted(since, why));
  }
}
