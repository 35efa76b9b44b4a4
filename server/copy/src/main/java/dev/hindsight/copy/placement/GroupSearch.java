package dev.hindsight.copy.placement;

import dev.hindsight.copy.CopyScope;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Looks for the groups that serve a workload best, counting what it costs to change to them. */
final class GroupSearch {
  /** A set of groups is a mask in a long. */
  private static final int MOST_GROUPS = Long.SIZE - 1;

  /** What a shape may be worth in a second group. Little room wants little. */
  private static final double[] AGAIN = {0.001, 0.005, 0.025};

  /** How many of the present groups may be packed anew. */
  private static final int[] REPACKED = {0, 1, 2, 4, MOST_GROUPS};

  /** A change must save this share of a query's cost, and more for the copies that it ends. */
  private static final double LEAST_SAVING = 0.02;

  private static final double SAVING_PER_GROUP = 0.005;

  /** A saving counts only as far as it is beyond chance. */
  private static final double STANDARD_ERRORS = 2;

  private record Sketch(List<CopyScope> scopes, int[] seats, double cost) {}

  private final GroupCosts workload;
  private final Pieces pieces;
  private final GroupAssignment groupAssignment;
  private final List<Group> present;
  private final double rebuildSaving;

  /**
   * A search from the present groups, which list only holders that are to be seated.
   *
   * @param rebuildSaving the share of a query's cost that would be worth all gateways' copies
   */
  GroupSearch(
      GroupCosts workload,
      GroupAssignment groupAssignment,
      List<Group> present,
      double rebuildSaving) {
    this.rebuildSaving = rebuildSaving;
    this.workload = workload;
    this.groupAssignment = groupAssignment;
    this.present = present;
    pieces = workload.pieces;
  }

  /** Whether some groups serve the workload enough better than the present ones. */
  boolean isWorthChangingTo(List<Group> groups) {
    int[] seats = seatsOf(groups);
    List<CopyScope> scopes = groups.stream().map(Group::scope).toList();
    double noise =
        workload.noise(
            scopes.stream().map(pieces::of).toList(),
            present.stream().map(group -> pieces.of(group.scope())).toList());
    return withChange(split(scopes).cost(seats), scopes, seats) + STANDARD_ERRORS * noise
        < presentCost();
  }

  double presentCost() {
    return split(present.stream().map(Group::scope).toList()).cost(seatsOf(present));
  }

  /** The share of queries that some groups cover, and the share that needs no forward. */
  String describe(List<Group> groups) {
    GroupCosts.Split split = split(groups.stream().map(Group::scope).toList());
    return "%.1f%% of queries on copies, %.1f%% with no forward"
        .formatted(100 * split.covered(-1), 100 * split.local(seatsOf(groups)));
  }

  /**
   * The best groups that it finds.
   *
   * @param sound those of the present scopes that may be kept
   */
  List<Group> best(List<CopyScope> sound, long roomBytes) {
    Packer packer = new Packer(workload, roomBytes);
    int mostGroups = Math.min(MOST_GROUPS, groupAssignment.mostGroups());
    List<CopyScope> ranked = byUse(sound);
    List<Sketch> sketches = new ArrayList<>();
    for (int count :
        IntStream.of(REPACKED)
            .map(repacked -> Math.clamp(ranked.size() - repacked, 0, mostGroups))
            .distinct()
            .toArray()) {
      List<CopyScope> kept = ranked.subList(0, count);
      sketches.add(sketch(kept));
      for (double again : AGAIN) {
        Stream<CopyScope> added =
            packer.extend(kept.stream().map(pieces::of).toList(), mostGroups, again).stream()
                .skip(count)
                .map(pieces::scope);
        sketches.add(pruned(Stream.concat(kept.stream(), added).distinct().toList()));
      }
    }
    Sketch best = sketches.stream().min(Comparator.comparingDouble(Sketch::cost)).orElseThrow();
    List<List<String>> holders =
        groupAssignment.seat(best.seats, best.scopes.stream().map(this::incumbents).toList());
    GroupCosts.Split split = split(best.scopes);
    return IntStream.range(0, holders.size())
        .mapToObj(
            at ->
                new Group(best.scopes.get(at), holders.get(at), List.of(), split.covered(1L << at)))
        .toList();
  }

  /** Those that would be missed least come last. */
  private List<CopyScope> byUse(List<CopyScope> scopes) {
    GroupCosts.Split split = split(scopes);
    List<CopyScope> ranked = new ArrayList<>();
    for (long left = (1L << scopes.size()) - 1; left != 0; ) {
      long among = left;
      int spared =
          BitSet.valueOf(new long[] {among}).stream()
              .boxed()
              .max(Comparator.comparingDouble(group -> split.covered(among & ~(1L << group))))
              .orElseThrow();
      ranked.addFirst(scopes.get(spared));
      left &= ~(1L << spared);
    }
    return ranked;
  }

  /** Drops groups for as long as they are not worth their builds and connections. */
  private Sketch pruned(List<CopyScope> scopes) {
    List<CopyScope> ranked = byUse(scopes);
    Sketch best = sketch(ranked);
    while (!best.scopes.isEmpty()) {
      Sketch fewer = sketch(ranked.subList(0, best.scopes.size() - 1));
      if (fewer.cost > best.cost * (1 + SAVING_PER_GROUP)) {
        break;
      }
      best = fewer;
    }
    return best;
  }

  private Sketch sketch(List<CopyScope> scopes) {
    GroupCosts.Split split = split(scopes);
    int[] seats = groupAssignment.seats(split, scopes.size());
    return new Sketch(scopes, seats, withChange(split.cost(seats), scopes, seats));
  }

  private double withChange(double cost, List<CopyScope> scopes, int[] seats) {
    int staying =
        IntStream.range(0, seats.length)
            .map(at -> Math.min(seats[at], incumbents(scopes.get(at)).size()))
            .sum();
    int losing = IntStream.of(seatsOf(present)).sum() - staying;
    return cost * (1 + LEAST_SAVING + rebuildSaving * losing / groupAssignment.gateways().size());
  }

  private List<String> incumbents(CopyScope scope) {
    return present.stream()
        .filter(group -> group.scope().equals(scope))
        .flatMap(group -> group.holders().stream())
        .toList();
  }

  private GroupCosts.Split split(List<CopyScope> scopes) {
    return workload.split(scopes.stream().map(pieces::of).toList());
  }

  private static int[] seatsOf(List<Group> groups) {
    return groups.stream().mapToInt(group -> group.holders().size()).toArray();
  }
}
