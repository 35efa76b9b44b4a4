package dev.hindsight.ledger.member;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.keeper.Notes;
import dev.hindsight.ledger.keeper.Report;
import dev.hindsight.ledger.keeper.Survey;
import dev.hindsight.ledger.leader.Machine;
import dev.hindsight.ledger.leader.View;
import dev.hindsight.ledger.log.LogRecord;
import dev.hindsight.ledger.log.Outline;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.LogPage;
import dev.hindsight.ledger.protocol.MemberGuard;
import dev.hindsight.ledger.protocol.MemberIdentity;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.ledger.protocol.Setup;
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
  private record Recovered(Outline outline, List<byte[]> image) {}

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

  private record Inside(Tenure tenure) implements State {}

  private final Setup setup;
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

  /** See {@link Machine#RECENT_BYTES}. It does nothing until it is started. */
  public Member(Setup setup, Consensus consensus, long recentBytes) {
    if (!setup.members().contains(setup.self())) {
      throw new HindsightException(
          ErrorCode.BAD_REQUEST,
          setup.self() + " is not one of the ledger's members " + setup.members());
    }
    this.setup = setup;
    this.consensus = consensus;
    this.recentBytes = recentBytes;
    images = new Images(setup);
    starter = new Starter(setup, images);
  }

  public void start() {
    setup.post(this::step);
  }

  /** Whether it takes reads and writes, leads or follows a leader, and can write its log. */
  public boolean isSound() {
    return state instanceof Inside(Tenure tenure) && tenure.isSound();
  }

  public MemberStatus status() {
    boolean able = consensus.isWritable();
    return switch (state) {
      case Inside(Tenure it) -> {
        View view = it.machine.view();
        yield new MemberStatus(
            setup.self(),
            it.group.life(),
            it.era,
            it.votes(),
            it.serves(),
            able,
            it.group.leader(),
            it.group.term(),
            view.lastIndex(),
            view.catalog().version(),
            view.keeping().leaving(view.layout()),
            it.state(),
            false);
      }
      case Entering(long era, boolean founder) ->
          new MemberStatus(
              setup.self(),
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
            setup.self(),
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
      case SURVEY -> atHome(() -> survey(Survey.decode(in).era()));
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
                          StartOrder.decode(in), state instanceof Inside(Tenure it) && it.isSound())
                      .thenApply(forced -> new Encoder().bool(forced).toBytes()));
      default -> tenure().handle(kind, in, request);
    };
  }

  private CompletableFuture<byte[]> atHome(Supplier<CompletableFuture<byte[]>> work) {
    return CompletableFuture.completedFuture(work)
        .thenComposeAsync(
            _ -> {
              if (closed) {
                throw setup.notReady("is stopping");
              }
              return work.get();
            },
            setup::post);
  }

  private Tenure tenure() {
    if (state instanceof Inside(Tenure tenure)) {
      return tenure;
    }
    MemberStatus status = status();
    throw status.awaitsStores()
        ? new HindsightException(
            ErrorCode.STORE_UNREACHABLE, "the ledger has started again, and is " + status.state())
        : setup.notReady("is " + status.state());
  }

  private void step() {
    if (closed) {
      return;
    }
    setup.home().after(STEP_MICROS, this::step);
    images.expire();
    if (state instanceof Inside(Tenure tenure)) {
      if (tenure.group.condition() == Consensus.Condition.STOPPED
          || tenure.machine.guard().isReplaced()) {
        leave();
      } else {
        tenure.tend();
        if (tenure.isSound()) {
          starter.endOverride();
        }
      }
    }
    if (!(state instanceof Entering)
        && !(state instanceof Inside(Tenure tenure)
            && tenure.isTrusted()
            && !tenure.group.leader().isEmpty())) {
      poll();
    }
    String now = status().state();
    if (!now.equals(logged)) {
      logged = now;
      LOG.info("The ledger member {} is {}", setup.self(), now);
    }
  }

  /** Answers count only if they were given after it last left a group. */
  private void poll() {
    if (polling || !enrolling.isDone()) {
      return;
    }
    polling = true;
    State asking = state;
    setup
        .atHome(
            LogOwner.askAll(
                setup.network(),
                setup.others().stream().map(LogOwner::member),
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
    long running = MemberStatus.eraOf(others, setup.majority());
    switch (state) {
      case Inside(Tenure tenure) -> {
        boolean leftBehind =
            running != 0 || others.stream().anyMatch(other -> other.era() > tenure.era);
        boolean stranded = !tenure.isTrusted() && tenure.group.leader().isEmpty();
        if (running != tenure.era && (leftBehind || stranded)) {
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
    return setup.home().nowMicros() < outside.sealedUntilMicros;
  }

  private void enrol(Outside outside, long era, List<MemberStatus> inside) {
    long index = inside.stream().mapToLong(MemberStatus::index).max().orElseThrow();
    if (setup.network().level() < Release.SECOND_LEVEL) {
      long highestTerm = inside.stream().mapToLong(MemberStatus::term).max().orElseThrow();
      join(era, highestTerm, MemberIdentity.first(setup.self()).next(index));
      return;
    }
    Enrolment begun = outside.enrolment;
    Enrolment enrolment = begun != null && begun.era == era ? begun : new Enrolment(setup, era);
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
      throw setup.notReady("is not sealed to that era");
    }
    Entering entering = new Entering(era, true);
    List<byte[]> image = new ArrayList<>();
    return enter(
        entering,
        MemberIdentity.first(setup.self()),
        machine ->
            setup
                .atHome(
                    LogPage.fetch(
                        setup.network(),
                        LogOwner.member(source),
                        new LogPage.Request(era, 0, index),
                        records -> CompletableFuture.completedFuture(image.addAll(records))))
                .thenCompose(
                    _ -> {
                      if (state != entering
                          || !(LogRecord.of(image.getLast()) instanceof LogRecord.Seam(Outline log))
                          || !log.last().equals(new Position(era, index, 0))) {
                        throw LogPage.gone();
                      }
                      return consensus.found(era, image, machine);
                    }));
  }

  private CompletableFuture<byte[]> enter(
      Entering entering,
      MemberIdentity own,
      Function<Machine, CompletableFuture<Consensus.Group>> opener) {
    state = entering;
    promise = Math.max(promise, entering.era);
    Machine machine = new Machine(recentBytes, new MemberGuard(entering.era, own));
    CompletableFuture<byte[]> entered =
        setup
            .atHome(opener.apply(machine))
            .thenApply(
                group -> {
                  if (state != entering) {
                    group.close();
                    throw setup.notReady("has left that era");
                  }
                  starter.stand();
                  images.keepOnly(entering.era);
                  state =
                      new Inside(
                          new Tenure(
                              setup,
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
                leave().sealedUntilMicros = setup.home().nowMicros() + RESTART_MICROS;
              }
              return new byte[0];
            });
    return entered;
  }

  /** Seals every member, so that they start cold, and stop until they can. */
  private void endEra(long era, String why) {
    if (state instanceof Inside(Tenure tenure) && tenure.era == era) {
      LOG.warn("The ledger starts again, since {}", why);
      leave();
      Survey seal = new Survey(ColdStart.eraAbove(promise, 1, setup.random()), null);
      LogOwner.askAll(
          setup.network(),
          setup.members().stream().map(LogOwner::member),
          seal.encode(),
          STATUS_MILLIS,
          Report::decode);
    }
  }

  private Outside leave() {
    if (state instanceof Outside outside) {
      return outside;
    }
    State before = state;
    Outside outside = new Outside();
    state = outside;
    if (before instanceof Inside(Tenure tenure)) {
      opening = tenure.close();
    }
    images.clear();
    return outside;
  }

  private CompletableFuture<byte[]> survey(long era) {
    if (era > promise) {
      promise = era;
      Outside outside = leave();
      outside.sealedTo = era;
      outside.sealedUntilMicros = setup.home().nowMicros() + SEALED_MICROS;
      images.clear();
    }
    Notes notes = Notes.NONE.promising(promise);
    CompletableFuture<Optional<Outline>> own =
        switch (state) {
          case Outside outside -> recover(outside).thenApply(log -> log.map(Recovered::outline));
          case Inside(Tenure tenure) ->
              CompletableFuture.completedFuture(
                  Optional.of(tenure.machine.view().outline())
                      .filter(log -> log.last().era() != 0));
          case Entering _ -> CompletableFuture.completedFuture(Optional.empty());
        };
    return own.thenApply(
        log ->
            new Report(notes.with(log.orElse(Outline.EMPTY).ancestry()), log.orElse(null), Map.of())
                .toBytes());
  }

  private CompletableFuture<Optional<Recovered>> recover(Outside outside) {
    if (outside.log == null || outside.log.isCompletedExceptionally()) {
      outside.log =
          setup
              .atHome(opening)
              .handle((_, _) -> state == outside)
              .thenCompose(
                  still ->
                      still ? consensus.recover() : CompletableFuture.failedFuture(LogPage.gone()))
              .thenApplyAsync(
                  found -> found.map(log -> new Recovered(log.outline(), log.image())),
                  setup.aside());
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
      Machine machine = tenure().machine;
      if (machine.view().lastIndex() >= least && !images.reaches(least) && images.hasRoom()) {
        images.add(
            machine.view().lastIndex(),
            CompletableFuture.supplyAsync(machine::image, setup.aside()));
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
