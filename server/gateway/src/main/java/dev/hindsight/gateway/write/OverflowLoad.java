package dev.hindsight.gateway.write;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Quad;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.update.Overflow;
import dev.hindsight.update.Pending;
import dev.hindsight.wire.Fiber;
import dev.hindsight.writer.BulkLoad;
import dev.hindsight.writer.LoadInput;
import dev.hindsight.writer.Write;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Puts an update's overflow into a bulk load, as it is found. */
final class OverflowLoad implements Overflow, AutoCloseable {
  private final Call call;
  private final Commits commits;
  private final Pending pending;

  /**
   * What earlier operations inserted and this one deletes. A load's deletes come before inserts.
   */
  private final Set<Quad> undone = new HashSet<>();

  private @Nullable Load load;
  private CompletableFuture<Void> adding = CompletableFuture.completedFuture(null);

  private record Load(BulkLoad bulk, LoadInput deleter, LoadInput inserter) {}

  OverflowLoad(Call call, Commits commits, Pending pending) {
    this.call = call;
    this.commits = commits;
    this.pending = pending;
  }

  @Override
  public boolean hasBegun() {
    return load != null;
  }

  @Override
  public void add(List<Quad> deletes, List<Quad> inserts) {
    if (load == null) {
      BulkLoad bulk = commits.beginLoad(Write.EMPTY.withHomes(pending.homes()));
      load = new Load(bulk, bulk.deleter(), bulk.inserter());
    }
    Load open = load;
    Rights rights = call.rights();
    Catalog catalog = call.catalog();
    for (Quad quad : deletes) {
      if (pending.inserted().contains(quad)) {
        undone.add(quad);
      }
      Fiber.maybeYield();
    }
    onWorker(
        () -> {
          for (Quad quad : deletes) {
            rights.requireWrite(catalog, quad.graph(), commits.store());
            open.deleter.add(quad);
          }
          for (Quad quad : inserts) {
            rights.requireWrite(catalog, quad.graph(), commits.store());
            open.inserter.add(quad);
          }
        });
  }

  /** Commits it along with the changes that were held, and returns the version. */
  long commit(Write held) {
    Load open = requireNonNull(load);
    add(
        List.of(),
        Fiber.offload(
            held.inserts().size(),
            () -> held.inserts().stream().filter(quad -> !undone.contains(quad)).toList()));
    add(held.deletes(), List.of());
    onWorker(
        () -> {
          open.deleter.close();
          open.inserter.close();
        });
    Fiber.await(adding);
    return commits.commit(open.bulk, held.withoutQuads(), pending);
  }

  /** Inlets block. They take one piece while the next is found. */
  private void onWorker(Runnable work) {
    Fiber.await(adding);
    adding = CompletableFuture.runAsync(work, call.backend().workers());
  }

  @Override
  public void close() {
    if (load != null) {
      BulkLoad bulk = load.bulk;
      adding.whenComplete((_, _) -> bulk.abort());
    }
  }
}
