package dev.hindsight.gateway.call;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.HindsightException;
import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.RequestMemory;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.admission.Lane;
import dev.hindsight.gateway.admission.ShapeCosts;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.query.Congestion;
import dev.hindsight.wire.Fiber;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where one call stands in the gateway's lanes, from its arrival to its end. */
final class LanePosition implements Congestion {
  private final Admission admission;
  private final Exchange exchange;
  private final Object client;
  private final List<Lane.Ticket> kept = new ArrayList<>(0);
  private final List<ShapeCosts.Meter> meters = new ArrayList<>(1);
  private Lane.@Nullable Ticket ticket;
  private Lane.@Nullable Ticket uploadTicket;
  private Lane.@Nullable Ticket rivalsTurn;
  private @Nullable OutsideWaits outside;
  private long timeoutMillis;
  private boolean light;
  private boolean heavy;
  private volatile boolean waiting;

  LanePosition(Admission admission, Exchange exchange, Object client) {
    this.admission = admission;
    this.exchange = exchange;
    this.client = client;
    exchange.recipient().is(client);
  }

  /** Takes a place or is refused, runs {@code placed}, and waits its turn. */
  void enter(Admission.Kind kind, long millis, Runnable placed) {
    light = kind == Admission.Kind.LIGHT;
    enter(lane(kind), millis, placed);
  }

  /**
   * The same for an upload. A store's only upload needs no place among all loads, where those of
   * dead stores may stay for long.
   */
  void enterLoad(int store, long millis, Runnable placed) {
    Lane own = admission.loads(store);
    enter(own, millis, placed);
    uploadTicket = ticket;
    if (own.running() > 1) {
      Lane.Ticket place = ticketFor(lane(Admission.Kind.LOAD), ageNanos());
      kept.add(place);
      if (awaitTurn(place)) {
        Fiber.queueUp();
      }
    }
  }

  /** Whether other uploads wait for its place among all loads, or else for that in its own lane. */
  boolean holdsUpUploads(boolean inOwnLane) {
    return ticket == uploadTicket
        && (kept.stream().anyMatch(Lane.Ticket::isWaitedFor)
            || (inOwnLane && requireNonNull(ticket).isWaitedFor()));
  }

  /** Gives up an upload's places, unless too many have done so. It does not wait. */
  void strand() {
    if (ticket != uploadTicket) {
      return;
    }
    try {
      ticket = admission.stranded().enter(client, 0, 0);
    } catch (Lane.Refusal _) {
      return;
    }
    requireNonNull(uploadTicket).moveOn();
    leaveOthers();
  }

  /** Gives up all places but its latest. */
  void leaveOthers() {
    kept.forEach(Lane.Ticket::moveOn);
    kept.clear();
  }

  private void enter(Lane lane, long millis, Runnable placed) {
    timeoutMillis = millis;
    if (mayRefuse()) {
      admission.snapshots().check(timeoutNanos());
      if (light) {
        exchange.recipient().checkRoom();
      }
    }
    ticket = ticketFor(lane, ageNanos());
    exchange.response().whenStalled(this::standAside);
    placed.run();
    awaitTurn(ticket);
    Fiber.queueUp();
  }

  /**
   * Times a query until {@link #ran}, and moves to the lane of heavy ones if it belongs there. Says
   * whether it had to wait.
   */
  boolean weigh(ShapeCosts.Meter meter) {
    meters.add(meter);
    return meter.isHeavy() && !heavy && becomeHeavy();
  }

  /** Ends the timing of the latest query. One that it ran inside of is timed on. */
  void ran(boolean finished) {
    meters.removeLast().end(finished);
  }

  @Override
  public boolean worked(long remoteNanos) {
    // By the time that it ran out of room it would be too old to refuse.
    if (lacksRoom(exchange.memory()) && mayRefuse()) {
      throw refuseMidway(MemoryAccount.spent());
    }
    if (meters.isEmpty()) {
      return false;
    }
    boolean proved = meters.getLast().provesHeavy(remoteNanos);
    if ((heavy || proved) && ticket != rivalsTurn) {
      meters.getLast().reportTo(requireNonNull(ticket));
    }
    if (!proved || heavy || !requireNonNull(ticket).sheds() || exchange.response().isCommitted()) {
      return false;
    }
    // However old it is, it leaves its place, since newer ones like it no longer come there.
    ticket.moveOn();
    try {
      becomeHeavy();
    } catch (HindsightException refusal) {
      throw refuseMidway(refusal);
    }
    return true;
  }

  private boolean lacksRoom(RequestMemory memory) {
    return memory.isUnlikelyToFit()
        || (memory.isGathering() && admission.memoryTurn().isBehind(System.nanoTime()));
  }

  /** An operator could take a refusal for a cue to move to disk, and go on. */
  private HindsightException refuseMidway(HindsightException refusal) {
    exchange.interrupt(refusal);
    return refusal;
  }

  /** Ends the timing of work that will begin again. */
  void abandonRuns() {
    while (!meters.isEmpty()) {
      ran(false);
    }
  }

  /** Parses a long text in its turn. Its place goes to another meanwhile. */
  <T> T withParser(Supplier<T> parse) {
    Lane.Ticket turn = ticketFor(admission.parsers(), ageNanos());
    CompletableFuture<T> parsed = new CompletableFuture<>();
    try {
      standAside(
          () -> {
            awaitTurn(turn);
            parsed.complete(parse.get());
          });
    } finally {
      turn.leave();
    }
    return parsed.join();
  }

  private boolean becomeHeavy() {
    heavy = true;
    // In this order, or it would wait for a long fiber's turn in a light query's place.
    boolean waited = moveTo(lane(Admission.Kind.HEAVY));
    Fiber.becomeLong();
    return waited;
  }

  /** For a wait that takes none of its lane's work. The memory account bounds the rest. */
  void standAside(Runnable wait) {
    leaveOthers();
    requireNonNull(ticket).standAside(wait);
  }

  @Override
  public <T> T awaitServer(String address, Supplier<T> wait) {
    if (outside == null) {
      outside =
          new OutsideWaits(
              exchange,
              client,
              () -> {
                leaveOthers();
                // Rivals that ran meanwhile would only spoil its attempt, and a turn is short.
                return ticket == rivalsTurn ? () -> {} : requireNonNull(ticket).stepAside();
              });
    }
    return outside.await(address, wait);
  }

  private Lane.Ticket ticketFor(Lane lane, long ageNanos) {
    try {
      return lane.enter(
          client, ageNanos, timeoutNanos() - (System.nanoTime() - exchange.arrivalNanos()));
    } catch (HindsightException refusal) {
      throw heldBack(refusal, lane);
    }
  }

  /** Refuses a request now if it is sure to be refused, so that it need not be read or decoded. */
  void screen(Admission.Kind kind) {
    if (!mayRefuse()) {
      return;
    }
    Lane lane = lane(kind);
    try {
      lane.screen(client);
    } catch (HindsightException refusal) {
      throw heldBack(refusal, lane);
    }
  }

  private HindsightException heldBack(HindsightException refusal, Lane lane) {
    if (exchange.nanosSinceRefusal() < TimeUnit.SECONDS.toNanos(Exchange.RETRY_AFTER_SECONDS)) {
      long holdNanos = Math.min(lane.spaceRefusal(), Lane.MOST_WAIT_NANOS - ageNanos());
      if (holdNanos > 0) {
        Fiber.promptly(() -> Fiber.sleepNanos(holdNanos));
      }
    }
    return admission.snapshots().explain(refusal);
  }

  @Override
  public MemoryAccount memory(MemoryAccount otherwise) {
    return exchange.memory();
  }

  long timeoutNanos() {
    return TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
  }

  long ageNanos() {
    return exchange.ageNanos();
  }

  @Override
  public boolean mayRefuse() {
    return exchange.mayRefuse();
  }

  /**
   * To a loop that is behind, every store seems late, and moving would only let more queries in.
   */
  @Override
  public boolean awaitTurn(String store) {
    return light
        && mayRefuse()
        && !requireNonNull(ticket).isHeldUp()
        && moveTo(admission.congested(store, exchange.loop()));
  }

  private Lane lane(Admission.Kind kind) {
    return admission.lane(kind, exchange.loop());
  }

  /**
   * Takes a place in another lane, and says whether it had to wait. A request that is too old to be
   * refused keeps its place in a lane that sheds, so that newer ones are refused in its stead.
   * Keeping any other could deadlock.
   */
  private boolean moveTo(Lane lane) {
    light = false;
    Lane.Ticket last = requireNonNull(ticket);
    long ageNanos = ageNanos();
    if (ageNanos > Lane.MOST_WAIT_NANOS && last.sheds()) {
      kept.add(last);
    } else {
      last.moveOn();
    }
    ticket = ticketFor(lane, ageNanos);
    boolean waited = awaitTurn(ticket);
    if (waited) {
      Fiber.queueUp();
    }
    return waited;
  }

  /**
   * Moves to a lane whose place it loses after some time, though it goes on. Says whether it had to
   * wait.
   */
  boolean takeTurn(Lane lane, long mostNanos) {
    boolean waited = moveTo(lane);
    Lane.Ticket turn = requireNonNull(ticket);
    rivalsTurn = turn;
    exchange.loop().schedule(turn::moveOn, mostNanos, TimeUnit.NANOSECONDS);
    return waited;
  }

  private boolean awaitTurn(Lane.Ticket place) {
    if (place.admitted().isDone()) {
      return false;
    }
    waiting = true;
    try {
      // A refusal must not wait behind the work that caused it.
      Fiber.promptly(() -> exchange.await(place.admitted()));
    } catch (Lane.Refusal refusal) {
      throw admission.snapshots().explain(refusal);
    }
    waiting = false;
    return true;
  }

  /** Any thread may ask. */
  boolean isWaiting() {
    return waiting;
  }

  void leave() {
    while (!meters.isEmpty()) {
      ran(exchange.response().isCommitted() && exchange.failure() == null);
    }
    if (outside != null) {
      outside.close();
    }
    if (ticket != null) {
      ticket.leave();
    }
    leaveOthers();
  }
}
