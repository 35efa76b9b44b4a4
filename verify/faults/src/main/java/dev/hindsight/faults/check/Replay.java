package dev.hindsight.faults.check;

import static java.util.Objects.requireNonNull;

import dev.hindsight.faults.history.Backup;
import dev.hindsight.faults.history.Digest;
import dev.hindsight.faults.history.Exchange;
import dev.hindsight.faults.history.History;
import dev.hindsight.faults.history.Read;
import dev.hindsight.faults.history.View;
import dev.hindsight.faults.history.View.Shape;
import dev.hindsight.faults.history.Write;
import dev.hindsight.faults.model.Effects;
import dev.hindsight.faults.model.Homes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Supplier;

/**
 * Replays the writes in the order of their versions, and compares every answer with the state at
 * its own. A write whose version nobody heard may be in an answer or not, but only whole, and once
 * it has been seen it must be in every answer at that version or later.
 */
final class Replay {
  private record Observation(
      Promise promise, long version, View view, Digest answer, Supplier<String> source) {}

  private record Step(long version, Write write, Digest effect) {}

  /** A write that may have committed, at a version no lower than {@code earliest}. */
  private static final class Doubt {
    final Write write;
    final Map<View, Digest> effects;
    long earliest;

    Doubt(Write write, Map<View, Digest> effects, long earliest) {
      this.write = write;
      this.effects = effects;
      this.earliest = earliest;
    }
  }

  private final Verdict verdict;
  private final Homes homes;
  private final List<Observation> observations = new ArrayList<>();
  private final PriorityQueue<Doubt> acknowledged =
      new PriorityQueue<>(Comparator.comparingLong(write -> write.earliest));
  private final Map<View, List<Doubt>> doubts = new HashMap<>();
  private final Map<View, List<Step>> steps = new HashMap<>();
  private final Map<View, Digest> state = new HashMap<>();

  Replay(History history, Receipts receipts, Horizon horizon, Verdict verdict) {
    this.verdict = verdict;
    homes = new Homes(history.setting().firstStores());
    history.writes().forEach(write -> add(write, receipts, horizon));
    for (Read read : history.reads()) {
      Exchange query = read.exchange();
      if (query.succeeded() && canJudge(read.view(), receipts)) {
        Promise promise = read.view().hidden() == 0 ? Promise.EXACT : Promise.RIGHTS;
        observations.add(
            new Observation(promise, query.version(), read.view(), read.answer(), read::describe));
      }
    }
    for (Backup backup : history.backups()) {
      long version = backup.exchange().version();
      for (Backup.Answer answer : backup.answers()) {
        if (canJudge(answer.view(), receipts)) {
          observations.add(
              new Observation(
                  Promise.BACKUP, version, answer.view(), answer.digest(), backup::describe));
        }
      }
    }
    observations.sort(Comparator.comparingLong(Observation::version));
  }

  private static boolean canJudge(View view, Receipts receipts) {
    return switch (view.shape()) {
      case RANKING -> false;
      case BALANCES, CELL -> receipts.complete();
      default -> true;
    };
  }

  private void add(Write write, Receipts receipts, Horizon horizon) {
    List<Long> seen = receipts.seenBy(write);
    if (write.acknowledgement().isPresent()) {
      long version = write.acknowledgement().orElseThrow().version();
      acknowledged.add(new Doubt(write, Effects.of(write.change(), seen, homes), version));
      List<Integer> cells = Effects.cellsRead(write.change());
      for (int index = 0; index < Math.min(cells.size(), seen.size()); index++) {
        View cell = new View(Shape.CELL, cells.get(index));
        Digest value = Digest.ofNumber(seen.get(index));
        observations.add(
            new Observation(Promise.SERIALIZABLE, version - 1, cell, value, write::describe));
      }
    } else if (write.firstChance().isPresent() && !receipts.ruleOut(write)) {
      long earliest = horizon.before(write.firstChance().orElseThrow().start()) + 1;
      Doubt doubt = new Doubt(write, Effects.of(write.change(), seen, homes), earliest);
      doubt.effects.keySet().forEach(view -> doubtsAbout(view).add(doubt));
    }
  }

  private List<Doubt> doubtsAbout(View view) {
    return doubts.computeIfAbsent(view, _ -> new ArrayList<>());
  }

  void check() {
    for (Observation observation : observations) {
      while (!acknowledged.isEmpty() && acknowledged.element().earliest <= observation.version()) {
        Doubt next = acknowledged.remove();
        apply(next, next.earliest);
      }
      placeByNamedVersions(observation);
      Digest expected = state.getOrDefault(observation.view(), Digest.NONE);
      List<Doubt> open = openAt(observation);
      Digest surplus = observation.answer().minus(expected);
      verdict.expect(
          observation.promise(),
          settle(observation, open, surplus),
          () ->
              "%s at version %d gave %d rows (or that value), expected %d with %d writes in doubt; %s; %s"
                  .formatted(
                      observation.view().describe(),
                      observation.version(),
                      observation.answer().rows(),
                      expected.rows(),
                      open.size(),
                      open.size() > Subsets.MAX_EFFECTS
                          ? "too many to try"
                          : explain(observation.view(), surplus),
                      observation.source().get()));
    }
  }

  private List<Doubt> openAt(Observation observation) {
    return doubtsAbout(observation.view()).stream()
        .filter(doubt -> doubt.earliest <= observation.version())
        .sorted(Comparator.comparingLong(doubt -> doubt.write.firstChance().orElseThrow().start()))
        .toList();
  }

  /** Holds writes to the versions that their errors named. That only rules explanations out. */
  private void placeByNamedVersions(Observation observation) {
    for (Doubt doubt : openAt(observation)) {
      Long named = doubt.write.namedVersion().orElse(null);
      if (named != null && named <= observation.version()) {
        confirm(doubt, observation.version());
      } else if (named != null) {
        doubt.earliest = named;
      }
    }
  }

  private void confirm(Doubt doubt, long version) {
    doubt.effects.keySet().forEach(view -> doubtsAbout(view).remove(doubt));
    apply(doubt, version);
  }

  /** Looks for sets of doubtful writes that make up the surplus, and keeps what all agree on. */
  private boolean settle(Observation observation, List<Doubt> open, Digest surplus) {
    List<Digest> effects =
        open.stream().map(doubt -> requireNonNull(doubt.effects.get(observation.view()))).toList();
    if (open.size() > Subsets.MAX_EFFECTS) {
      // Writes commit roughly as they were sent. An answer that cannot be explained so is wrong.
      return Subsets.roughPrefixSumsTo(surplus, effects);
    }
    Subsets found = Subsets.summingTo(surplus, effects);
    if (found == null) {
      return false;
    }
    for (int index = 0; index < open.size(); index++) {
      Doubt doubt = open.get(index);
      if ((found.inAll() >> index & 1) == 1) {
        confirm(doubt, observation.version());
      } else if ((found.inAny() >> index & 1) == 0) {
        doubt.earliest = observation.version() + 1;
      }
    }
    return true;
  }

  private void apply(Doubt write, long version) {
    write.effects.forEach(
        (view, effect) -> {
          state.merge(view, effect, Digest::plus);
          steps
              .computeIfAbsent(view, _ -> new ArrayList<>())
              .add(new Step(version, write.write, effect));
        });
  }

  private String explain(View view, Digest surplus) {
    Digest undone = surplus;
    for (Step step : steps.getOrDefault(view, List.of()).reversed()) {
      if (surplus.plus(step.effect()).equals(Digest.NONE)) {
        return "it lacks " + step.write().describe();
      }
      undone = undone.plus(step.effect());
      if (undone.equals(Digest.NONE)) {
        return "it is the state before version " + step.version();
      }
    }
    return "no single lost write or older state explains it";
  }
}
