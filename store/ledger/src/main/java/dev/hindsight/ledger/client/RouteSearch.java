package dev.hindsight.ledger.client;

import dev.hindsight.core.HindsightException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the node that takes commands, by asking one after another with an empty bunch. Its cost
 * does not depend on how many commands wait, and no node has two of its questions at once. On its
 * sender's thread, which gives it the ticks.
 */
final class RouteSearch {
  private static final int PATIENCE_TICKS = 2;

  /** Clients of relays are many, and their relays are searching too. */
  private static final int REST_TICKS_WITH_RELAYS = 5;

  /** A search that ends sooner has mostly waited for an election. */
  private static final int TICKS_BEFORE_DETOURS = 12;

  private final List<CommandTarget> routes;
  private final Relays relays;
  private final Function<CommandTarget, CompletableFuture<?>> ask;
  private final Consumer<CommandTarget> found;
  private final int restTicks;
  private final Set<CommandTarget> awaited = new HashSet<>();
  private final Deque<CommandTarget> lap = new ArrayDeque<>();
  private @Nullable CommandTarget newest;
  private boolean searching;
  private boolean beganInThisTick;
  private long ticksToStep;
  private long ticksSpent;
  private String lastFailure = "no reply in time";

  /** The futures that {@code ask} gives must complete on the same thread. */
  RouteSearch(
      List<CommandTarget> routes,
      Relays relays,
      Function<CommandTarget, CompletableFuture<?>> ask,
      Consumer<CommandTarget> found) {
    this.routes = routes;
    this.relays = relays;
    this.ask = ask;
    this.found = found;
    restTicks = routes.getFirst().isRelay() ? REST_TICKS_WITH_RELAYS : 1;
  }

  /** Does nothing if a search is under way. */
  void begin(CommandTarget first) {
    if (searching) {
      return;
    }
    searching = true;
    lap.clear();
    lap.add(first);
    usable().filter(route -> !route.equals(first)).forEach(lap::add);
    newest = null;
    ticksToStep = 1;
    if (!beganInThisTick) {
      beganInThisTick = true;
      step();
    }
  }

  private Stream<CommandTarget> usable() {
    return routes.stream().filter(route -> !route.detour() || ticksSpent >= TICKS_BEFORE_DETOURS);
  }

  void end() {
    searching = false;
    ticksSpent = 0;
  }

  boolean isUnderWay() {
    return searching;
  }

  long ticksSpent() {
    return ticksSpent;
  }

  String lastFailure() {
    return lastFailure;
  }

  void tick() {
    beganInThisTick = false;
    if (searching) {
      ticksSpent++;
      if (--ticksToStep <= 0) {
        step();
      }
    }
  }

  private void step() {
    lap.removeIf(awaited::contains);
    if (!lap.isEmpty() && !lap.element().isRelay()) {
      relays.noneHelped();
      if (!relays.mayBeBypassed()) {
        lap.removeIf(route -> !route.isRelay());
      }
    }
    CommandTarget route = lap.poll();
    newest = route;
    if (route == null) {
      usable().forEach(lap::add);
      ticksToStep = restTicks;
      return;
    }
    ticksToStep = PATIENCE_TICKS;
    awaited.add(route);
    ask.apply(route).whenComplete((_, failure) -> answered(route, failure));
  }

  private void answered(CommandTarget route, @Nullable Throwable failure) {
    awaited.remove(route);
    if (!searching) {
      return;
    }
    if (failure == null) {
      end();
      found.accept(route);
      return;
    }
    lastFailure = HindsightException.of(failure).getMessage();
    if (route.equals(newest)) {
      step();
    }
  }
}
