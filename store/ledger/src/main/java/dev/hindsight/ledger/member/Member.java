package dev.hindsight.ledger.member;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.keeper.KeeperMetadata;
import dev.hindsight.ledger.keeper.StatusReport;
import dev.hindsight.ledger.keeper.StatusRequest;
import dev.hindsight.ledger.leader.LogStateMachine;
import dev.hindsight.ledger.leader.LogView;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.log.LogRecord;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.LogPage;
import dev.hindsight.ledger.protocol.MemberContext;
import dev.hindsight.ledger.protocol.MemberGuard;
import dev.hindsight.ledger.protocol.MemberIdentity;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.ledger.protocol.StartOrder;
import dev.hindsight.ledger.start.ColdStart;
import dev.hindsight.wire.Network;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of the ledger.
 *
 * <pre>
 * Outside --a majority runs an era, or a cold start founds one--&gt; Entering --&gt; Inside
 *    ^---------- sealed by a cold start, left behind by the others, or its Raft has stopped
 * </pre>
 *
 * Requests and questions are for any thread.
 */
public final class Member implements Network.Handler {
  static final String AWAITS_DISK = "waiting for room on its disk, or for the disk to work again";

  private static final Logger LOG = LoggerFactory.getLogger(Member.class);
  private static final Starter.Wait ENROLLING =
      new Starter.Wait("waiting for the other members to reach it under its name", false);
  private static final long STEP_MICROS = 50_000;
  private static final long RESTART_MICROS = 1_000_000;
  private static final long STATUS_MILLIS = 1_000;

  /** How long a sealed member leaves the next move to the one that sealed it. */
  private static final long SEALED_MICROS = 5_000_000;

  private sealed interface State {}

  /** A log from disk. Its state is not kept, since a cold start needs the memory for another. */
  private record Recovered(LogOutline outline, List<byte[]> image) {}

  /** Its log is read from disk when it is first asked for. */
  private static final class Outside implements State {
    @Nullable CompletableFuture<Optional<Recovered>> log;

    /** The era that it has promised, and may still found. */
    long sealedTo;

    long sealedUntilMicros = Long.MIN_VALUE;

    /** While it is asking to join an era. */
    volatile @Nullable Enrolment enrolment;
  }

  /** Compared by identity. */
  private record Entering(long era, boolean founder) implements State {}

  private record Inside(EraState eraState) implements State {}

  private final MemberContext context;
  private final Consensus consensus;
  private final long recentBytes;
  private final Images images;
  private final Starter starter;
  private volatile State state = new Outside();

  /** The highest era that it has been in or sealed to. */
  private long promise;

  /** The last opening or closing of a group. */
  private CompletableFuture<?> opening = CompletableFuture.completedFuture(null);

  private CompletableFuture<?> enrolling = CompletableFuture.completedFuture(null);
  private boolean polling;
  private boolean closed;
  private String logged = "";

  /** See {@link LogStateMachine#RECENT_BYTES}. It does nothing until it is started. */
  public Member(MemberContext context, Consensus consensus, long recentBytes) {
    if (!context.members().contains(context.self())) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          context.self() + " is not one of the ledger's members " + context.members());
    }
    this.context = context;
    this.consensus = consensus;
    this.recentBytes = recentBytes;
    images = new Images(context);
    starter = new Starter(context, images);
  }

  public void start() {
    context.post(this::step);
  }

  /** Whether it takes reads and writes, leads or follows a leader, and can write its log. */
  public boolean isSound() {
    return state instanceof Inside(EraState eraState) && eraState.isSound();
  }

  public MemberStatus status() {
    boolean able = consensus.isWritable();
    return switch (state) {
      case Inside(EraState it) -> {
        LogView view = it.machine.view();
        yield new MemberStatus(
            context.self(),
            it.group.life(),
            it.era,
            it.votes(),
            it.serves(),
            able,
            it.group.leader(),
            it.group.term(),
            view.lastIndex(),
            view.catalog().version(),
            view.membership().leaving(view.layout()),
            it.state(),
            false);
      }
      case Entering(long era, boolean founder) ->
          new MemberStatus(
              context.self(),
              0,
              era,
              founder,
              false,
              able,
              "",
              0,
              0,
              0,
              List.of(),
              "starting",
              false);
      case Outside outside -> {
        Enrolment enrolment = outside.enrolment;
        Starter.Wait wait = enrolment == null ? starter.awaited() : ENROLLING;
        yield new MemberStatus(
            context.self(),
            enrolment == null ? 0 : enrolment.life,
            0,
            false,
            false,
            able,
            "",
            0,
            0,
            0,
            List.of(),
            able ? wait.state() : AWAITS_DISK,
            wait.forStores());
      }
    };
  }

  @Override
  public CompletableFuture<byte[]> handle(byte[] request) {
    Decoder in = new Decoder(request);
    LedgerRequest kind = LedgerRequest.of(in);
    return switch (kind) {
      case STATUS -> CompletableFuture.completedFuture(status().toBytes());
      case SURVEY -> atHome(() -> survey(StatusRequest.decode(in).era()));
      case READ_LOG -> {
        LogPage.Request page = LogPage.Request.decode(in);
        yield atHome(() -> images.inTurn(page, () -> lend(page)));
      }
      case FOUND -> atHome(() -> found(in.number(), in.string(), in.number()));
      case START ->
          atHome(
              () ->
                  starter
                      .obey(
                          StartOrder.decode(in),
                          state instanceof Inside(EraState it) && it.isSound())
                      .thenApply(forced -> new Encoder().bool(forced).toBytes()));
      default -> eraState().handle(kind, in, request);
    };
  }

  private CompletableFuture<byte[]> atHome(Supplier<CompletableFuture<byte[]>> work) {
    return CompletableFuture.completedFuture(work)
        .thenComposeAsync(
            _ -> {
              if (closed) {
                throw context.notReady("is stopping");
              }
              return work.get();
            },
            context::post);
  }

  private EraState eraState() {
    if (state instanceof Inside(EraState eraState)) {
      return eraState;
    }
    MemberStatus status = status();
    throw status.awaitsStores()
        ? new HindsightException(
            ErrorCode.STORE_UNREACHABLE, "the ledger has started again, and is " + status.state())
        : context.notReady("is " + status.state());
  }

  private void step() {
    if (closed) {
      return;
    }
    context.home().afterMicros(STEP_MICROS, this::step);
    images.expire();
    if (state instanceof Inside(EraState eraState)) {
      if (eraState.group.condition() == Consensus.Condition.STOPPED
          || eraState.machine.guard().isReplaced()) {
        leave();
      } else {
        eraState.tend();
        if (eraState.isSound()) {
          starter.endOverride();
        }
      }
    }
    if (!(state instanceof Entering)
        && !(state instanceof Inside(EraState eraState)
            && eraState.isTrusted()
            && !eraState.group.leader().isEmpty())) {
      poll();
    }
    String now = status().state();
    if (!now.equals(logged)) {
      logged = now;
      LOG.info("The ledger member {} is {}", context.self(), now);
    }
  }

  /** Answers count only if they were given after it last left a group. */
  private void poll() {
    if (polling || !enrolling.isDone()) {
      return;
    }
    polling = true;
    State asking = state;
    context
        .atHome(
            LogOwner.askAll(
                context.network(),
                context.others().stream().map(LogOwner::member),
                LedgerRequest.STATUS.begin(),
                STATUS_MILLIS,
                MemberStatus::decode))
        .thenAccept(
            others -> {
              polling = false;
              if (state == asking && !closed) {
                weigh(others.values());
              }
            });
  }

  private void weigh(Collection<MemberStatus> others) {
    long running = MemberStatus.eraOf(others, context.majority());
    switch (state) {
      case Inside(EraState eraState) -> {
        boolean leftBehind =
            running != 0 || others.stream().anyMatch(other -> other.era() > eraState.era);
        boolean stranded = !eraState.isTrusted() && eraState.group.leader().isEmpty();
        if (running != eraState.era && (leftBehind || stranded)) {
          leave();
        }
      }
      case Outside outside when running == 0 -> {
        outside.enrolment = null;
        starter.consider(status(), others, isSealed(outside));
      }
      case Outside outside -> {
        if (consensus.isWritable() && !isSealed(outside)) {
          enrol(outside, running, others.stream().filter(other -> other.era() == running).toList());
        }
      }
      case Entering _ -> {}
    }
  }

  private boolean isSealed(Outside outside) {
    return context.home().nowMicros() < outside.sealedUntilMicros;
  }

  private void enrol(Outside outside, long era, List<MemberStatus> inside) {
    long index = inside.stream().mapToLong(MemberStatus::index).max().orElseThrow();
    Enrolment begun = outside.enrolment;
    Enrolment enrolment = begun != null && begun.era == era ? begun : new Enrolment(context, era);
    outside.enrolment = enrolment;
    enrolling =
        enrolment
            .ask(inside.stream().map(MemberStatus::name).toList(), index)
            .thenAccept(
                highestTerm -> {
                  if (highestTerm.isPresent()
                      && state == outside
                      && !closed
                      && !isSealed(outside)) {
                    join(era, highestTerm.getAsLong(), enrolment.own());
                  }
                });
  }

  private void join(long era, long highestTerm, MemberIdentity own) {
    enter(new Entering(era, false), own, machine -> consensus.join(era, highestTerm, machine));
  }

  private CompletableFuture<byte[]> found(long era, String source, long index) {
    if (!(state instanceof Outside outside) || outside.sealedTo != era) {
      throw context.notReady("is not sealed to that era");
    }
    Entering entering = new Entering(era, true);
    List<byte[]> image = new ArrayList<>();
    return enter(
        entering,
        MemberIdentity.first(context.self()),
        machine ->
            context
                .atHome(
                    LogPage.fetch(
                        context.network(),
                        LogOwner.member(source),
                        new LogPage.Request(era, 0, index),
                        records -> CompletableFuture.completedFuture(image.addAll(records))))
                .thenCompose(
                    _ -> {
                      if (state != entering
                          || !(LogRecord.of(image.getLast())
                              instanceof LogRecord.Seam(LogOutline log))
                          || !log.last().equals(new Position(era, index, 0))) {
                        throw LogPage.gone();
                      }
                      return consensus.found(era, image, machine);
                    }));
  }

  private CompletableFuture<byte[]> enter(
      Entering entering,
      MemberIdentity own,
      Function<LogStateMachine, CompletableFuture<Consensus.Group>> opener) {
    state = entering;
    promise = Math.max(promise, entering.era);
    LogStateMachine machine = new LogStateMachine(recentBytes, new MemberGuard(entering.era, own));
    CompletableFuture<byte[]> entered =
        context
            .atHome(opener.apply(machine))
            .thenApply(
                group -> {
                  if (state != entering) {
                    group.close();
                    throw context.notReady("has left that era");
                  }
                  starter.stand();
                  images.keepOnly(entering.era);
                  state =
                      new Inside(
                          new EraState(
                              context,
                              entering.era,
                              machine,
                              group,
                              entering.founder,
                              why -> endEra(entering.era, why)));
                  return new byte[0];
                });
    opening =
        entered.exceptionally(
            failure -> {
              if (state == entering) {
                LOG.warn(
                    "The ledger member could not start: {}",
                    HindsightException.of(failure).getMessage());
                leave().sealedUntilMicros = context.home().nowMicros() + RESTART_MICROS;
              }
              return new byte[0];
            });
    return entered;
  }

  /** Seals every member, so that they start cold, and stop until they can. */
  private void endEra(long era, String why) {
    if (state instanceof Inside(EraState eraState) && eraState.era == era) {
      LOG.warn("The ledger starts again, since {}", why);
      leave();
      StatusRequest seal =
          new StatusRequest(ColdStart.eraAbove(promise, 1, context.random()), null);
      LogOwner.askAll(
          context.network(),
          context.members().stream().map(LogOwner::member),
          seal.encode(),
          STATUS_MILLIS,
          StatusReport::decode);
    }
  }

  private Outside leave() {
    if (state instanceof Outside outside) {
      return outside;
    }
    State before = state;
    Outside outside = new Outside();
    state = outside;
    if (before instanceof Inside(EraState eraState)) {
      opening = eraState.close();
    }
    images.clear();
    return outside;
  }

  private CompletableFuture<byte[]> survey(long era) {
    if (era > promise) {
      promise = era;
      Outside outside = leave();
      outside.sealedTo = era;
      outside.sealedUntilMicros = context.home().nowMicros() + SEALED_MICROS;
      images.clear();
    }
    KeeperMetadata metadata = KeeperMetadata.NONE.promising(promise);
    CompletableFuture<Optional<LogOutline>> own =
        switch (state) {
          case Outside outside -> recover(outside).thenApply(log -> log.map(Recovered::outline));
          case Inside(EraState eraState) ->
              CompletableFuture.completedFuture(
                  Optional.of(eraState.machine.view().outline())
                      .filter(log -> log.last().era() != 0));
          case Entering _ -> CompletableFuture.completedFuture(Optional.empty());
        };
    return own.thenApply(
        log ->
            new StatusReport(
                    metadata.with(log.orElse(LogOutline.EMPTY).ancestry()),
                    log.orElse(null),
                    Map.of())
                .toBytes());
  }

  private CompletableFuture<Optional<Recovered>> recover(Outside outside) {
    if (outside.log == null || outside.log.isCompletedExceptionally()) {
      outside.log =
          context
              .atHome(opening)
              .handle((_, _) -> state == outside)
              .thenCompose(
                  still ->
                      still ? consensus.recover() : CompletableFuture.failedFuture(LogPage.gone()))
              .thenApplyAsync(
                  found -> found.map(log -> new Recovered(log.outline(), log.image())),
                  context.aside());
    }
    return outside.log;
  }

  private CompletableFuture<byte[]> lend(LogPage.Request request) {
    long least = request.leastIndex();
    if (request.edition() == LogPage.ANY && state instanceof Outside outside) {
      if (!images.reaches(least) && images.hasRoom()) {
        images.add(
            least, recover(outside).thenApply(log -> log.orElseThrow(LogPage::gone).image()));
      }
    } else if (request.edition() == LogPage.ANY || request.edition() == LogPage.COMMITTED) {
      LogStateMachine machine = eraState().machine;
      if (machine.view().lastIndex() >= least && !images.reaches(least) && images.hasRoom()) {
        images.add(
            machine.view().lastIndex(),
            CompletableFuture.supplyAsync(machine::image, context.aside()));
      }
    }
    return images.read(request);
  }

  /** Completes once its group is closed. */
  public CompletableFuture<?> close() {
    return atHome(
        () -> {
          leave();
          closed = true;
          return opening.handle((_, _) -> new byte[0]);
        });
  }
}
