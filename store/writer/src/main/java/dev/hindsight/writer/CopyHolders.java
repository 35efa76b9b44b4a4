package dev.hindsight.writer;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.Store;
import dev.hindsight.writer.protocol.ShardBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The gateways that keep serving copies, as a writer sees them. */
public interface CopyHolders {
  CopyHolders NONE = _ -> false;

  /** Whether a store's data may leave its replicas, other than in answers. */
  boolean mayCopy(Store store);

  /** The stores whose names must not leave their replicas either, as far as it is configured. */
  default Confinement confinement() {
    return Confinement.NONE;
  }

  /**
   * Lets holders take in a load's files before it commits. The future completes within the given
   * time, and never fails.
   */
  default CompletableFuture<?> expect(List<ShardBatch> load, long mostMillis) {
    return CompletableFuture.completedFuture(null);
  }

  /** Lets the holders of the stores' own tables do so too. The load may be of any store. */
  default CompletableFuture<?> expectAtStores(
      Catalog catalog, List<ShardBatch> load, long mostMillis) {
    return CompletableFuture.completedFuture(null);
  }
}
