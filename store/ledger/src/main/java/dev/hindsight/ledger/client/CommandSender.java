package dev.hindsight.ledger.client;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.NoMajority;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.Limits;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.wire.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries commands to the ledger's leader, or to a relay, in bunches. On one thread.
 *
 * <p>Commands go only to a node that has said that it takes them. While that node is slow it is
 * asked whether it still does, and nothing is sent again. A command is repeated only when its bunch
 * has failed, or is overdue and another node takes commands. No node has more than a few bunches
 * open, so what an outage leaves for the next leader is each waiting command once.
 *
 * <p>Limits are counted in ticks, so a pause of this process uses none of them.
 */
public final class CommandSender {
  private static final int MAX_OPEN_BUNCHES = 16;
  private static final long GAP_MICROS_PER_CUBED_BUNCH = 4;
  private static final int MAX_COMMANDS = 20_000;
  private static final long MAX_BYTES = 64 << 20;

  private static final long TICK_MILLIS = 50;
  private static final int OVERDUE_TICKS = 3;
  private static final int LOST_TICKS = 20;

  /** A command that has waited so long has the majority checked, which takes two seconds more. */
  private static final int DOUBT_TICKS = 30;

  /** So long a command waits for a leader. One that is there, and slow, gets the whole limit. */
  private static final int LEADERLESS_TICKS = 70;

  private static final int PROBE_TICKS = 50;

  /**
   * After so long on another route, it looks for its first relay, or for the leader itself, again.
   */
  private static final long RETURN_MICROS = 5_000_000;

  /** So long it goes on searching with nothing to send, after it was asked whether it is lost. */
  private static final int WATCHED_TICKS = 200;

  private static final class Parcel extends CompletableFuture<Outcome> {
    final byte[] command;

    final long lastTick;
    final List<CommandTarget> openAt = new ArrayList<>(1);
    boolean queued;
    boolean unanswered;

    Parcel(byte[] command, long lastTick) {

      this.command = command;
      this.lastTick = lastTick;
    }

    boolean mayBeTaken() {
      return unanswered || !openAt.isEmpty();
    }
  }

  private record Probe(long lastTick, CompletableFuture<Boolean> found) {}

  private record Bunch(long number, CommandTarget route, List<Parcel> parcels, long sentTick) {}

  private final Network network;
  private final Scheduler home;
  private final Relays relays;
  private final List<CommandTarget> routes;
  private final long gapMicros;
  private final long limitMillis;
  private final Consumer<String> onLeader;
  private final RouteSearch search;
  private final Deque<Parcel> byAge = new ArrayDeque<>();
  private final Deque<Parcel> queue = new ArrayDeque<>();
  private final Map<Long, Bunch> open = new LinkedHashMap<>();
  private final Deque<Probe> probes = new ArrayDeque<>();
  private Supplier<CompletableFuture<?>> majority = () -> CompletableFuture.completedFuture(null);
  private long doubtTick;
  private @Nullable CommandTarget route;
  private int commands;
  private long bytes;
  private long bunches;
  private long ticks;
  private long foundTick;
  private long foundMicros;
  private long watchedUntilTick;
  private long sentMicros;
  private boolean ticking;
  private boolean departing;

  /**
   * @param members in the order in which they are tried, after the relays
   * @param gapMicros the least time between bunches
   * @param onLeader hears of each member that has committed a bunch
   */
  CommandSender(
      Network network,
      Scheduler home,
      Relays relays,
      List<String> members,
      long gapMicros,
      long limitMillis,
      Consumer<String> onLeader) {
    this.network = network;
    this.home = home;
    this.relays = relays;
    routes = CommandTarget.inOrder(relays.used(), members);
    this.gapMicros = gapMicros;
    this.limitMillis = limitMillis;
    this.onLeader = onLeader;
    search =
        new RouteSearch(
            routes, relays, asked -> call(asked, asked.begin(LedgerRequest.SUBMIT)), this::found);
    sentMicros = home.nowMicros() - gapMicros;
  }

  /** Whether a refusal says nothing of other copies of its command. */
  static boolean isUndecided(Outcome outcome) {
    return outcome instanceof Outcome.Refused(Outcome.Reason reason, _)
        && (reason == Outcome.Reason.EXPIRED || reason == Outcome.Reason.UNAVAILABLE);
  }

  /** Takes an encoded command. It fails as {@link LedgerClient#submit} does. */
  public CompletableFuture<Outcome> send(byte[] command) {
    if (commands >= MAX_COMMANDS || bytes >= MAX_BYTES) {
      return CompletableFuture.failedFuture(
          new HindsightException(
              ErrorCode.OVERLOADED,
              network.self() + " has too many writes waiting for the ledger"));
    }
    Parcel parcel = new Parcel(command, ticks + limitMillis / TICK_MILLIS);
    commands++;
    bytes += command.length;
    byAge.add(parcel);
    enqueue(parcel);
    keepTicking();
    departSoon();
    return parcel;
  }

  /** Gives commands up before their limit once this fails as {@code LEDGER_UNREACHABLE}. */
  void checkMajorityWith(Supplier<CompletableFuture<?>> check) {
    majority = check;
  }

  /** Finds out whether a node takes commands now, or within the time of an election. */
  CompletableFuture<Boolean> probe() {
    Probe probe = new Probe(ticks + PROBE_TICKS, new CompletableFuture<>());
    probes.add(probe);
    keepTicking();
    search.begin(route == null ? routes.getFirst() : route);
    return probe.found;
  }

  /** Whether it has been searching for longer than an election takes. */
  public boolean isLost() {
    watchedUntilTick = ticks + WATCHED_TICKS;
    return search.ticksSpent() >= LOST_TICKS;
  }

  private void enqueue(Parcel parcel) {
    if (!parcel.queued && !parcel.isDone()) {
      parcel.queued = true;
      queue.add(parcel);
    }
  }

  private void departSoon() {
    if (queue.isEmpty() || departing) {
      return;
    }
    if (route == null) {
      search.begin(routes.getFirst());
      return;
    }
    departing = true;
    // The last few that may be open are spread out, or the next would wait for a whole commit.
    long dueMicros =
        sentMicros
            + Math.max(gapMicros, GAP_MICROS_PER_CUBED_BUNCH * Math.powExact(openAt(route), 3));
    home.afterMicros(Math.max(0, dueMicros - home.nowMicros()), this::depart);
  }

  private long openAt(CommandTarget to) {
    long count = 0;
    for (Bunch bunch : open.values()) {
      count += bunch.route.equals(to) ? 1 : 0;
    }
    return count;
  }

  private void depart() {
    departing = false;
    CommandTarget to = route;
    if (to == null || openAt(to) >= MAX_OPEN_BUNCHES) {
      return;
    }
    Encoder request = to.begin(LedgerRequest.SUBMIT);
    List<Parcel> parcels = new ArrayList<>();
    while (!queue.isEmpty()
        && (parcels.isEmpty()
            || request.size() + queue.element().command.length <= Limits.BATCH_BYTES)) {
      Parcel parcel = queue.remove();
      parcel.queued = false;
      if (!parcel.isDone() && !parcel.openAt.contains(to)) {
        parcel.openAt.add(to);
        parcels.add(parcel);
        request.raw(parcel.command, 0, parcel.command.length);
      }
    }
    if (!parcels.isEmpty()) {
      Bunch bunch = new Bunch(bunches++, to, parcels, ticks);
      open.put(bunch.number, bunch);
      sentMicros = home.nowMicros();
      call(to, request)
          .thenApply(reply -> outcomes(new Decoder(reply), parcels.size()))
          .whenComplete((outcomes, failure) -> returned(bunch, outcomes, failure));
    }
    departSoon();
  }

  private CompletableFuture<byte[]> call(CommandTarget to, Encoder request) {
    return network
        .call(to.node(), to.service(), request.toBytes(), limitMillis)
        .whenCompleteAsync((_, _) -> {}, home);
  }

  private static List<Outcome> outcomes(Decoder reply, int count) {
    try {
      List<Outcome> outcomes = new ArrayList<>(count);
      while (outcomes.size() < count) {
        outcomes.add(Codec.outcome(reply));
      }
      return outcomes;
    } catch (HindsightException unreadable) {
      throw new HindsightException(ErrorCode.WRITE_OUTCOME_UNKNOWN, unreadable.getMessage());
    }
  }

  private void returned(Bunch bunch, List<Outcome> outcomes, @Nullable Throwable failure) {
    open.remove(bunch.number);
    bunch.parcels.forEach(parcel -> parcel.openAt.remove(bunch.route));
    if (failure != null) {
      failed(bunch, HindsightException.of(failure));
    } else {
      if (!bunch.route.isRelay() && !bunch.route.detour()) {
        onLeader.accept(bunch.route.node());
      }
      for (int i = 0; i < outcomes.size(); i++) {
        answer(bunch.parcels.get(i), outcomes.get(i));
      }
    }
    departSoon();
  }

  private void failed(Bunch bunch, HindsightException cause) {
    switch (cause.code()) {
      case NODE_UNREACHABLE, WRITE_OUTCOME_UNKNOWN, INTERNAL ->
          bunch.parcels.forEach(parcel -> parcel.unanswered = true);
      case NOT_READY -> {}
      default -> {
        bunch.parcels.forEach(parcel -> fail(parcel, cause));
        return;
      }
    }
    if (bunch.route.equals(route)) {
      route = null;
    }
    bunch.parcels.stream().filter(parcel -> parcel.openAt.isEmpty()).forEach(this::enqueue);
  }

  /**
   * Another copy of a refused write may lie in a log that the ledger has lost, which a forced start
   * could go on from.
   */
  private void answer(Parcel parcel, Outcome outcome) {
    if (parcel.mayBeTaken()
        && (isUndecided(outcome)
            || (outcome instanceof Outcome.Refused(Outcome.Reason reason, _)
                && reason != Outcome.Reason.KEY_USED
                && Codec.isCommit(parcel.command)))) {

      fail(
          parcel,
          new HindsightException(
              ErrorCode.WRITE_OUTCOME_UNKNOWN, ((Outcome.Refused) outcome).message()));
    } else if (release(parcel)) {
      parcel.complete(outcome);
    }
  }

  private void fail(Parcel parcel, HindsightException cause) {
    if (release(parcel)) {
      parcel.completeExceptionally(
          parcel.mayBeTaken()
              ? new HindsightException(ErrorCode.WRITE_OUTCOME_UNKNOWN, cause.getMessage(), cause)
              : cause);
    }
  }

  private boolean release(Parcel parcel) {
    if (parcel.isDone()) {
      return false;
    }
    commands--;
    bytes -= parcel.command.length;
    return true;
  }

  private void found(CommandTarget taker) {
    if (taker.isRelay()) {
      relays.heard();
    }
    route = taker;
    while (!probes.isEmpty()) {
      probes.remove().found.complete(true);
    }
    foundTick = ticks;
    foundMicros = home.nowMicros();
    repeatOverdue();
  }

  private void repeatOverdue() {
    CommandTarget to = route;
    for (Bunch bunch : open.values()) {
      if (to != null && !bunch.route.equals(to) && ticks - bunch.sentTick >= OVERDUE_TICKS) {
        bunch.parcels.stream().filter(parcel -> !parcel.openAt.contains(to)).forEach(this::enqueue);
      }
    }
    departSoon();
  }

  private void keepTicking() {
    if (!ticking) {
      ticking = true;
      home.afterMicros(TICK_MILLIS * 1_000, this::tick);
    }
  }

  private void tick() {
    ticks++;
    expire();
    doubtMajority();
    search.tick();
    repeatOverdue();
    doubtRoute();
    ticking = false;
    if (commands > 0
        || !probes.isEmpty()
        || (search.isUnderWay()
            && (search.ticksSpent() < OVERDUE_TICKS || ticks < watchedUntilTick))) {
      keepTicking();
    } else {
      search.end();
    }
  }

  private void expire() {
    while (!byAge.isEmpty() && byAge.element().lastTick <= ticks) {
      Parcel parcel = byAge.remove();
      if (!parcel.isDone()) {
        fail(
            parcel,
            new HindsightException(
                ErrorCode.LEDGER_UNREACHABLE,
                "the ledger does not answer: " + search.lastFailure()));
      }
    }
    if (search.ticksSpent() >= LOST_TICKS) {
      long lastTick = ticks + limitMillis / TICK_MILLIS - LEADERLESS_TICKS;
      // A relay soon says by itself whether it has passed a command on.
      byAge.stream()
          .takeWhile(parcel -> parcel.lastTick <= lastTick)
          .filter(parcel -> parcel.openAt.stream().noneMatch(CommandTarget::isRelay))
          .toList()
          .forEach(
              parcel ->
                  fail(
                      parcel, new NoMajority("the ledger has no leader: " + search.lastFailure())));
    }
    byAge.removeIf(Parcel::isDone);
    queue.removeIf(Parcel::isDone);
    while (!probes.isEmpty() && probes.element().lastTick <= ticks) {
      probes.remove().found.complete(false);
    }
  }

  private void doubtMajority() {
    long limitTicks = limitMillis / TICK_MILLIS;
    if (byAge.isEmpty()
        || ticks < Math.max(doubtTick, byAge.element().lastTick - limitTicks + DOUBT_TICKS)) {
      return;
    }
    doubtTick = ticks + DOUBT_TICKS / 3;
    List<Parcel> waiting =
        byAge.stream()
            .takeWhile(parcel -> parcel.lastTick <= ticks + limitTicks - DOUBT_TICKS * 2 / 3)
            .toList();
    majority
        .get()
        .whenCompleteAsync(
            (_, failure) -> {
              HindsightException cause = failure == null ? null : HindsightException.of(failure);
              if (cause != null && cause.code() == ErrorCode.LEDGER_UNREACHABLE) {
                NoMajority lacking = new NoMajority(cause.getMessage());
                waiting.forEach(parcel -> fail(parcel, lacking));
              }
            },
            home);
  }

  private void doubtRoute() {
    CommandTarget to = route;
    CommandTarget first = routes.getFirst();
    if (to == null) {
      search.begin(first);
    } else if (open.values().stream()
        .anyMatch(
            bunch ->
                bunch.route.equals(to)
                    && ticks - Math.max(bunch.sentTick, foundTick) >= OVERDUE_TICKS)) {
      search.begin(to);
    } else if ((first.isRelay() || to.detour())
        && !to.equals(first)
        && home.nowMicros() - foundMicros > RETURN_MICROS) {
      search.begin(first);
    }
  }
}
