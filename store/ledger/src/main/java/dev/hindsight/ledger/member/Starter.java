package dev.hindsight.ledger.member;

import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.MemberContext;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.ledger.protocol.StartOrder;
import dev.hindsight.ledger.start.ColdStart;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Decides when this member runs a {@link ColdStart}, and has its era founded. For the member's
 * thread.
 */
final class Starter {
  private static final long REST_MICROS = 200_000;
  private static final long STATUS_MILLIS = 2_000;
  private static final long FOUNDING_MILLIS = 60_000;

  /** What the ledger is waiting for, in words, and whether that is only replica nodes. */
  record Wait(String state, boolean forStores) {
    static final Wait NONE = new Wait("starting", false);
  }

  private final MemberContext context;
  private final Images images;
  private ColdStart coldStart;
  private CompletableFuture<Boolean> attempt = CompletableFuture.completedFuture(false);
  private long restsUntilMicros = Long.MIN_VALUE;

  /** Whether an operator has said that a majority of the members is enough. */
  private boolean overridden;

  private volatile Wait awaited = Wait.NONE;

  Starter(MemberContext context, Images images) {
    this.context = context;
    this.images = images;
    coldStart = new ColdStart(context);
  }

  /** For any thread. */
  Wait awaited() {
    return awaited;
  }

  /** An override that came as the ledger was resuming anyway must not count for a later start. */
  void endOverride() {
    overridden = false;
  }

  /** For a member that has entered an era. */
  void stand() {
    overridden = false;
    awaited = Wait.NONE;
    coldStart = new ColdStart(context);
  }

  /**
   * For a member that finds no majority running. It leaves the start to the first by name of those
   * that are in no era.
   *
   * <p>Stores would make up for any logs that members have lost, but not for a forced start that
   * only some stores took part in. So enough members must answer to include a sound one of any
   * majority.
   */
  void consider(MemberStatus self, Collection<MemberStatus> others, boolean promised) {
    List<MemberStatus> present =
        Stream.concat(Stream.of(self), others.stream())
            .sorted(Comparator.comparing(MemberStatus::name))
            .toList();
    int needed =
        overridden
            ? context.majority()
            : Math.min(context.members().size(), context.majority() + 1);
    Optional<MemberStatus> first =
        present.stream().filter(member -> member.able() && member.era() == 0).findFirst();
    if (present.size() < needed) {
      awaited =
          new Wait(
              "waiting for %d of %d ledger members to run; %d do"
                  .formatted(needed, context.members().size(), present.size()),
              false);
    } else if (first.isEmpty()
        || present.stream().filter(MemberStatus::able).count() < context.majority()) {
      awaited = new Wait("waiting for the disks of most ledger members", false);
    } else if (!first.get().name().equals(context.self())) {
      awaited = new Wait(first.get().state(), first.get().awaitsStores());
    } else if (attempt.isDone() && !promised && context.home().nowMicros() >= restsUntilMicros) {
      attempt =
          run(present.stream().map(MemberStatus::name).toList(), needed, StartOrder.UNFORCED)
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      HindsightException cause = HindsightException.of(failure);
                      awaited =
                          new Wait(
                              "waiting for " + cause.getMessage(),
                              cause.code() == ErrorCode.STORE_UNREACHABLE);
                    }
                  });
    }
  }

  /** Gives whether the start was forced. An order that forces nothing is only noted. */
  CompletableFuture<Boolean> obey(StartOrder order, boolean sound) {
    if (!order.mayForce()) {
      overridden = !sound;
      return CompletableFuture.completedFuture(false);
    }
    attempt =
        attempt
            .handle((_, _) -> true)
            .thenCompose(
                _ ->
                    context.atHome(
                        LogOwner.askAll(
                            context.network(),
                            context.members().stream().map(LogOwner::member),
                            LedgerRequest.STATUS.begin(),
                            STATUS_MILLIS,
                            MemberStatus::decode)))
            .thenCompose(present -> run(List.copyOf(present.keySet()), context.majority(), order));
    return attempt;
  }

  private CompletableFuture<Boolean> run(List<String> members, int needed, StartOrder order) {
    return coldStart
        .run(members, needed, order)
        .thenCompose(this::found)
        .whenComplete((_, _) -> restsUntilMicros = context.home().nowMicros() + REST_MICROS);
  }

  private CompletableFuture<Boolean> found(ColdStart.Seed seed) {
    images.addSeed(seed.era(), seed.image());
    Encoder request =
        LedgerRequest.FOUND.begin().number(seed.era()).string(context.self()).number(seed.index());
    return context
        .atHome(
            LogOwner.askAll(
                context.network(),
                seed.members().stream().map(LogOwner::member),
                request,
                FOUNDING_MILLIS,
                _ -> true))
        .thenApply(
            founders -> {
              if (founders.size() < context.majority()) {
                throw new HindsightException(
                    ErrorCode.NOT_READY, "most ledger members to take a new log");
              }
              return seed.forced();
            });
  }
}
