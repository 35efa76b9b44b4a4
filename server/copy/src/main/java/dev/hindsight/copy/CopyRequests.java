package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Store;
import dev.hindsight.copy.HeldCopies.Kept;
import dev.hindsight.core.Decoder;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.writer.protocol.ShardBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Answers the other gateways, which borrow copies, share builds and tell of loads. */
final class CopyRequests implements Network.Handler {
  private final LedgerClient ledger;
  private final HeldCopies held;
  private final CopyMaintenance maintenance;
  private final CopyLender copyLender;
  private final Executor threads;

  CopyRequests(
      LedgerClient ledger, HeldCopies held, CopyMaintenance maintenance, Executor threads) {
    this.ledger = ledger;
    this.held = held;
    this.maintenance = maintenance;
    this.threads = threads;
    copyLender = maintenance.copyLender;
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    Decoder in = new Decoder(request);
    return switch (in.natural()) {
      case LentImage.READ ->
          BlockingWork.call(threads, () -> copyLender.read(LentImage.Chunk.decode(in)));
      case LentImage.RETURN -> BlockingWork.call(threads, () -> copyLender.takeBack(in.fixed()));
      case CopyLender.BORROW ->
          BlockingWork.call(threads, () -> lend(CopyScope.decode(in), in.fixed()));
      case LoadNotices.EXPECT -> LoadNotices.polled(expect(ShardBatch.decode(in.bytes())));
      case RunningLoads.NOTICE -> CompletableFuture.completedFuture(maintenance.hearOfLoads(in));
      case BuildHelpService.JOIN -> maintenance.help.join(in);
      case BuildHelpService.TASK -> maintenance.help.task(in);
      case BuildHelpService.LEAVE ->
          CompletableFuture.completedFuture(maintenance.help.leave(in.fixed()));
      default -> throw Decoder.malformed("unknown request about a copy");
    };
  }

  /** A request for the copy counts as a query, so that a builder with no clients builds too. */
  private byte[] lend(CopyScope scope, long mostWornBytes) {
    maintenance.asked();
    byte[] passed = copyLender.passOn(scope);
    if (passed != null) {
      return passed;
    }
    if (maintenance.isBuilding(scope)) {
      return CopyLender.Answer.LATER.encode().toBytes();
    }
    Catalog catalog = Fiber.await(ledger.snapshot());
    Kept serving = held.current();
    if (serving != null && serving.copy().scope().equals(scope) && !serving.copy().hasEnded()) {
      Copy own = serving.copy();
      if (requireNonNull(own.tables()).wornBytes() <= mostWornBytes) {
        return copyLender.lend(own, scope);
      }
      return (maintenance.isWorn(own) ? CopyLender.Answer.LATER : CopyLender.Answer.NO)
          .encode()
          .toBytes();
    }
    // The borrower may have heard of a new placement before this gateway's next review.
    boolean coming = maintenance.willBuild(scope, catalog);
    return (coming ? CopyLender.Answer.LATER : CopyLender.Answer.NO).encode().toBytes();
  }

  /**
   * Stages a load, so that its commit can be applied at once. An idle gateway does so too, since
   * catching up later takes longer than a build, until its copy is due to be built anew anyway.
   */
  private CompletableFuture<?> expect(List<ShardBatch> load) {
    Kept current = held.current();
    if (current == null
        || (!maintenance.isQueried()
            && (current.copy().lagging() != 0 || maintenance.isWorn(current.copy())))) {
      return CompletableFuture.completedFuture(null);
    }
    // Its shards may be newer than all that this gateway has heard of.
    return ledger
        .snapshot()
        .thenCompose(catalog -> held.onCurrent(serving -> stage(load, serving, catalog)));
  }

  private CompletableFuture<?> stage(List<ShardBatch> load, Kept serving, Catalog catalog) {
    List<CompletableFuture<?>> waits = new ArrayList<>();
    for (Store store : catalog.layout().stores()) {
      List<ShardBatch> own = serving.copy().batchesOf(load, catalog.layout(), store.id());
      CopyScope current = serving.copy().current(store.id());
      CopyScope scope = current == null ? serving.copy().scope() : current;
      if (StagedLoads.hasFiles(own) && (scope.anyStores() & store.mask()) != 0) {
        waits.add(
            serving
                .copy()
                .loads
                .expect(
                    own,
                    scope,
                    () ->
                        BlockingWork.call(
                            threads,
                            () ->
                                serving.builder().stage(own, it -> scope.holds(store.id(), it)))));
      }
    }
    return CompletableFuture.allOf(waits.toArray(CompletableFuture[]::new));
  }
}
