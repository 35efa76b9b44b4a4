package dev.hindsight.gateway.forward;

import dev.hindsight.copy.placement.Group;
import dev.hindsight.copy.placement.Groups;
import dev.hindsight.core.Time;
import dev.hindsight.wire.Network;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses holders for one event loop.
 *
 * <p>Of each group it uses the three nearest that are well, and knows only a few more, so
 * connections grow with the groups and not with the gateways. Gateways start at different places in
 * a group's list, which spreads them over all of it.
 */
final class Holders {
  private static final int USED = 3;
  private static final int KNOWN = 4;
  private static final int KNOWN_LEAVERS = 2;

  private static final long UNCOVERED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MOST_REST_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Of the queries that are forwarded, this share may go to the stores when holders refuse. */
  private static final double SPILL_SHARE = 0.05;

  private static final double MOST_SPILLS = 32;

  /** A holder as a member of one group. */
  static final class Seat {
    final HolderLink holder;
    private long restUntilNanos = Time.nanos();

    private Seat(HolderLink holder) {
      this.holder = holder;
    }

    /** Notes that it does not have the group's copy just now. */
    void uncovered() {
      restUntilNanos = Time.nanos() + UNCOVERED_NANOS;
    }

    /**
     * One that answers pings but is slow to fail, as without the ledger, should delay few queries.
     */
    void failedAfter(long nanos) {
      restUntilNanos = Time.nanos() + Math.min(MOST_REST_NANOS, 4 * nanos);
    }

    private boolean isOpen(List<HolderLink> tried, long nowNanos) {
      return nowNanos - restUntilNanos >= 0
          && !tried.contains(holder)
          && holder.isAnswering(nowNanos);
    }
  }

  private final Network network;
  private final EventExecutor loop;
  private final int place;
  private final Map<String, HolderLink> byName = new HashMap<>();
  private final Map<String, Seat> ofOwners = new HashMap<>();
  private Groups groups = Groups.NONE;
  private Seat[][] seats = {};
  private boolean ticking;
  private double spills = MOST_SPILLS;

  /** The place is this gateway's number among its like. */
  Holders(Network network, EventExecutor loop, int place) {
    this.network = network;
    this.loop = loop;
    this.place = place;
  }

  /**
   * The less busy of two holders in some groups, or null if none is well.
   *
   * @param tried those that are not to be asked again
   */
  @Nullable Seat choose(Groups now, int[] covering, List<HolderLink> tried) {
    if (now != groups) {
      groups = now;
      seats = now.all().stream().map(this::seatsOf).toArray(Seat[][]::new);
    }
    long nowNanos = Time.nanos();
    Seat first = draw(covering, tried, null, nowNanos);
    Seat second = first == null ? null : draw(covering, tried, first.holder, nowNanos);
    return first == null || second == null || first.holder.waiting() <= second.holder.waiting()
        ? first
        : second;
  }

  /**
   * Each group is as likely as it is large, which is how the planners reckon its load. Quick
   * holders are likelier, since machines differ and so does what else they have to do.
   */
  private @Nullable Seat draw(
      int[] covering, List<HolderLink> tried, @Nullable HolderLink drawn, long nowNanos) {
    Seat chosen = null;
    double total = 0;
    for (int number : covering) {
      Group group = groups.all().get(number);
      int size = group.holders().size() + group.leavers().size();
      int used = 0;
      for (int at = 0; at < seats[number].length && used < USED; at++) {
        Seat seat = seats[number][at];
        if (seat.isOpen(tried, nowNanos)) {
          used++;
          if (seat.holder != drawn) {
            double weight = size * seat.holder.appeal();
            total += weight;
            chosen = ThreadLocalRandom.current().nextDouble(total) < weight ? seat : chosen;
          }
        }
      }
    }
    return chosen;
  }

  /** The first of some {@link Owners} that is well. Null if that is this gateway, or none. */
  @Nullable Seat first(List<String> owners, List<HolderLink> tried) {
    for (String name : owners) {
      if (name.equals(network.self())) {
        return null;
      }
      Seat seat = ofOwners.computeIfAbsent(name, this::newSeat);
      if (seat.isOpen(tried, Time.nanos())) {
        return seat;
      }
    }
    return null;
  }

  private Seat newSeat(String name) {
    return new Seat(byName.computeIfAbsent(name, _ -> new HolderLink(name, network)));
  }

  private Seat[] seatsOf(Group group) {
    return Stream.concat(nearest(group.holders(), KNOWN), nearest(group.leavers(), KNOWN_LEAVERS))
        .map(this::newSeat)
        .toArray(Seat[]::new);
  }

  /** The nearest few, and last the farthest, which outlives the loss of this zone's. */
  private Stream<String> nearest(List<String> names, int count) {
    List<String> others = new ArrayList<>(names);
    others.remove(network.self());
    Map<Integer, List<String>> byDistance = new TreeMap<>();
    others.forEach(
        name ->
            byDistance.computeIfAbsent(network.distance(name), _ -> new ArrayList<>()).add(name));
    byDistance.values().forEach(alike -> Collections.rotate(alike, place));
    List<String> sorted = byDistance.values().stream().flatMap(List::stream).toList();
    return sorted.size() <= count
        ? sorted.stream()
        : Stream.concat(sorted.stream().limit(count - 1), Stream.of(sorted.getLast()));
  }

  /** Notes a query that is on its way, so that silence is noticed. */
  void sent() {
    spills = Math.min(MOST_SPILLS, spills + SPILL_SHARE);
    if (!ticking) {
      ticking = true;
      loop.schedule(this::tick, HolderLink.TICK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** Whether a query that the holders have refused may go to the stores, where it costs more. */
  boolean maySpill() {
    boolean may = spills >= 1;
    spills -= may ? 1 : 0;
    return may;
  }

  private void tick() {
    boolean waiting = false;
    for (HolderLink holder : List.copyOf(byName.values())) {
      waiting |= holder.tick();
    }
    ticking = waiting;
    if (waiting) {
      loop.schedule(this::tick, HolderLink.TICK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }
}
