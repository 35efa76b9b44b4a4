package dev.hindsight.copy.parts;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.StorePart;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * The load that shards and tables have lately had. Only what has lasted for several rounds counts,
 * so neither a pause nor the burst after it does. For one thread.
 */
final class PartLoads {
  static final int ROUNDS = 3;

  /** What a request and its reply cost a small machine in packets. */
  private static final double SECONDS_PER_REQUEST = 300e-6;

  /** Each second. */
  record Load(double requests, double cores) {
    static final Load NONE = new Load(0, 0);

    Load plus(Load other) {
      return new Load(requests + other.requests, cores + other.cores);
    }
  }

  /** Some subjects of a store, as tables or as one shard. */
  private record Source(StorePart part, boolean isTables) {}

  private final Deque<Map<Source, Load>> rounds = new ArrayDeque<>();

  void hear(Collection<TableReport> reports, Layout layout) {
    Map<Source, Load> round = new HashMap<>();
    for (TableReport report : reports) {
      for (TableReport.Use use : report.uses()) {
        StorePart part = StorePart.of(use.number(), layout);
        if (part != null) {
          round.merge(
              new Source(part, StorePart.isNumber(use.number())),
              new Load(
                  use.requests(), use.requests() * SECONDS_PER_REQUEST + use.computingSeconds()),
              Load::plus);
        }
      }
    }
    rounds.add(round);
    if (rounds.size() > ROUNDS) {
      rounds.remove();
    }
  }

  /** The most that a part's tables would get: all that its shards and tables get now. */
  Load atMost(StorePart part) {
    return lasting(part, Load::plus);
  }

  /** The least that they would get: one request may be sent to each of its shards now. */
  Load atLeast(StorePart part) {
    return lasting(part, (one, other) -> one.cores > other.cores ? one : other);
  }

  /** Whether a store has had any request in the last round. */
  boolean isAsked(int store) {
    return !rounds.isEmpty()
        && rounds.getLast().keySet().stream().anyMatch(source -> source.part.store() == store);
  }

  private Load lasting(StorePart part, BinaryOperator<Load> ofShards) {
    return rounds.size() < ROUNDS
        ? Load.NONE
        : rounds.stream()
            .map(round -> in(round, part, ofShards))
            .min(Comparator.comparingDouble(Load::cores))
            .orElseThrow();
  }

  private static Load in(Map<Source, Load> round, StorePart part, BinaryOperator<Load> ofShards) {
    Load tables = Load.NONE;
    Load shards = Load.NONE;
    for (Map.Entry<Source, Load> each : round.entrySet()) {
      if (each.getKey().part.overlaps(part)) {
        tables = each.getKey().isTables ? tables.plus(each.getValue()) : tables;
        shards = each.getKey().isTables ? shards : ofShards.apply(shards, each.getValue());
      }
    }
    return tables.plus(shards);
  }
}
