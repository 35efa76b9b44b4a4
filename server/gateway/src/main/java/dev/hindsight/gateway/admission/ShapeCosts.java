package dev.hindsight.gateway.admission;

import static dev.hindsight.gateway.admission.Thresholds.FAR_FROM_QUICK_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.GUESSED_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.HEAVY_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.LEAST_REST;
import static dev.hindsight.gateway.admission.Thresholds.MANY_SURPRISES;
import static dev.hindsight.gateway.admission.Thresholds.QUICK_NANOS;
import static dev.hindsight.gateway.admission.Thresholds.SLOW_RUN_COUNTS_NANOS;

import dev.hindsight.core.Time;
import dev.hindsight.wire.Pace;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Foresees which queries are heavy, and how heavy, so that they can be refused as they come. A
 * prediction leaves out the time of functions, so runs are timed too, here and on replicas.
 *
 * <p>A shape whose mean is heavy is only suspect, since with other constants it may be quick. Its
 * query is tried as a light one. Only if a client's tries keep failing is it heavy from the start.
 */
final class ShapeCosts {
  private static final int MOST_KEPT = 20_000;

  /** No run counts for more in the mean, so that one alone never makes its shape suspect. */
  private static final long MOST_NANOS = 3 * HEAVY_NANOS;

  /**
   * {@code heavyNanos} follows its heavy runs, and {@code shortestNanos} is the shortest of them.
   * Both are 0 until one has ended.
   *
   * @param finished whether the latest of them did, or else ran out of time
   * @param slowRunUntilNanos until when one run that was far from quick is remembered
   * @param hasEnded whether any run has come to its end
   */
  private record Cost(
      long meanNanos,
      long heavyNanos,
      long shortestNanos,
      boolean finished,
      long slowRunUntilNanos,
      boolean hasEnded) {
    Cost withHeavyRun(long nanos, boolean toItsEnd) {
      return heavyNanos == 0
          ? new Cost(meanNanos, nanos, nanos, toItsEnd, slowRunUntilNanos, hasEnded)
          : new Cost(
              meanNanos,
              (heavyNanos + nanos) / 2,
              Math.min(shortestNanos, nanos),
              toItsEnd,
              slowRunUntilNanos,
              hasEnded);
    }

    Cost ended() {
      return new Cost(meanNanos, heavyNanos, shortestNanos, finished, slowRunUntilNanos, true);
    }
  }

  private static final Cost UNKNOWN = new Cost(0, 0, 0, false, 0, false);

  private final Map<String, Cost> costs = new ConcurrentHashMap<>();

  /** Whether a shape's runs have lately outlasted the loop's light levels. */
  boolean hasSlowMean(String shape) {
    return costs.getOrDefault(shape, UNKNOWN).meanNanos >= QUICK_NANOS;
  }

  /** Whether a shape has had a heavy run, or lately one that was far from quick and not cold. */
  boolean hasBeenSlow(String shape, long now) {
    Cost cost = costs.get(shape);
    return cost != null && (cost.heavyNanos > 0 || now - cost.slowRunUntilNanos < 0);
  }

  boolean isKnownQuick(String shape, long now) {
    return costs.containsKey(shape) && !hasSlowMean(shape) && !hasBeenSlow(shape, now);
  }

  boolean hasEnded(String shape) {
    return costs.getOrDefault(shape, UNKNOWN).hasEnded;
  }

  /** All the work that a run may need which has done some, and is not known to be a quick one. */
  long slowRunNanos(String shape, long doneNanos) {
    // Not the mean: runs that a view answered, or that were refused, keep that low.
    return Math.max(costs.getOrDefault(shape, UNKNOWN).heavyNanos, doneNanos + GUESSED_NANOS / 3);
  }

  /** Judges a query that is about to run. */
  Meter weigh(String shape, long predictedNanos, Client client) {
    return new Meter(shape, predictedNanos, client);
  }

  /** Follows one run. For its event loop. */
  final class Meter {
    private final String shape;
    private final long predictedNanos;
    private final Client client;
    private final boolean knownQuick;

    /** False for a shape's first runs, which are slow because its code is cold. */
    private final boolean hadRun;

    private final boolean newShape;
    private boolean tried;
    private boolean heavy;
    private boolean surprise;
    private boolean noted;

    private Meter(String shape, long predictedNanos, Client client) {
      this.shape = shape;
      this.predictedNanos = predictedNanos;
      this.client = client;
      Cost cost = costs.get(shape);
      hadRun = cost != null;
      newShape = cost == null || !cost.hasEnded;
      knownQuick = cost != null && cost.meanNanos < QUICK_NANOS;
      heavy = predictedNanos > HEAVY_NANOS || (!knownQuick && isSuspect() && !mayTry());
    }

    boolean isHeavy() {
      return heavy;
    }

    /** Whether its shape is slow, and has had heavy runs. */
    boolean mayProveHeavy() {
      return !knownQuick && (isSuspect() || isKnown());
    }

    /** Whether no run of its shape had come to its end when this one began. */
    boolean isOfNewShape() {
      return newShape;
    }

    boolean isKnownQuick() {
      return knownQuick;
    }

    /** Whether it is expected to outlast the loop's light levels. */
    boolean seemsSlow() {
      return heavy || predictedNanos >= QUICK_NANOS || (!knownQuick && hasSlowMean(shape));
    }

    private Cost cost() {
      return costs.getOrDefault(shape, UNKNOWN);
    }

    private boolean isSuspect() {
      return cost().meanNanos > HEAVY_NANOS
          || (!knownQuick && client.surprises.get() >= MANY_SURPRISES);
    }

    private boolean mayTry() {
      tried = tried || client.attemptBudget.tryTake();
      return tried;
    }

    /**
     * Whether it may be refused even if it need not wait. One that might not end in time alone may
     * not, and on a mere guess only one that gets little of its loop.
     */
    boolean mayBeSlowedTooMuch(double speed, long usedNanos, long timeLeftNanos) {
      return (isKnown() || speed < 0.5) && 2 * leftNanos(usedNanos) < timeLeftNanos;
    }

    boolean isKnown() {
      return cost().heavyNanos > 0;
    }

    /** The work that a heavy run still has before it. One that has outrun its guess will go on. */
    long leftNanos(long usedNanos) {
      long allNanos = isKnown() ? cost().heavyNanos : Math.max(predictedNanos, GUESSED_NANOS);
      return Math.max(allNanos - usedNanos, usedNanos - allNanos) + QUICK_NANOS;
    }

    /**
     * The work that a heavy run is promised once it is let in. Runs of a shape differ, so that is
     * twice what earlier ones needed. A shape that has had the promise of an unknown one, and did
     * not end, gets none.
     */
    long promisedNanos(long allowedNanos) {
      Cost cost = cost();
      long guessedNanos = Pace.guessedNanos(allowedNanos);
      if (cost.finished) {
        return Math.max(guessedNanos, 2 * cost.heavyNanos);
      }
      return cost.heavyNanos < guessedNanos ? guessedNanos : 0;
    }

    /** Whether earlier runs, which this one has not outrun, needed less than some time. */
    boolean isKnownToFit(long usedNanos, long nanos) {
      return cost().finished && usedNanos < cost().heavyNanos && cost().heavyNanos < nanos;
    }

    /**
     * The time that a heavy run is likely to need at least. A client's first is never given up on a
     * guess, and can expect the time of its later ones if those are. Nobody would gain by giving up
     * a lone one.
     */
    double leastTimeNanos(Permits.Permit permit, long usedNanos, double speed) {
      if (permit.isAlone()) {
        return 0;
      }
      Cost cost = cost();
      // Not the mean, which one run with other constants can raise without bound.
      double knownNanos = (double) Math.max(0, cost.shortestNanos - usedNanos);
      long rank = permit.rank();
      if (rank == 0) {
        return knownNanos / speed;
      }
      double rest =
          knownNanos > 0
              ? knownNanos / (double) Math.max(1, usedNanos)
              : LEAST_REST * (double) rank;
      if (usedNanos < cost.heavyNanos) {
        rest = Math.min(rest, (double) cost.heavyNanos / (double) Math.max(1, usedNanos) - 1);
      }
      return rest * (double) permit.workingNanos();
    }

    /** Hears that the run goes on, and says, once, that it has turned out heavy. */
    boolean provesHeavy(long usedNanos) {
      if (usedNanos >= MOST_NANOS) {
        note(usedNanos);
      }
      if (heavy || usedNanos < QUICK_NANOS) {
        return false;
      }
      boolean suspect = isSuspect();
      heavy = usedNanos > HEAVY_NANOS || (suspect && !mayTry());
      surprise = heavy && !suspect;
      if (surprise) {
        client.surprises.incrementAndGet();
      }
      return heavy;
    }

    /** A run that did not finish shows only the least that it needed. */
    void end(long usedNanos, boolean finished, boolean timedOut) {
      if (timedOut && usedNanos >= QUICK_NANOS) {
        note(MOST_NANOS);
      } else if (finished) {
        note(usedNanos);
      } else if (usedNanos > Math.max(QUICK_NANOS, cost().meanNanos)) {
        // A shape must not come to count as quick by a first run that was cut short.
        note(costs.containsKey(shape) ? usedNanos : Math.max(usedNanos, 4 * QUICK_NANOS));
      }
      if (heavy && (finished || (timedOut && usedNanos > cost().heavyNanos))) {
        keep(cost().withHeavyRun(Math.max(1, usedNanos), finished));
      }
      if (finished && newShape) {
        keep(cost().ended());
      }
      if (surprise) {
        client.surprises.decrementAndGet();
      }
      if (tried && finished && !heavy) {
        client.attemptBudget.giveBack();
      }
    }

    private void note(long nanos) {
      // The usual run of a quick shape writes nothing that threads share.
      if (!noted && (!knownQuick || nanos >= QUICK_NANOS)) {
        Cost before = cost();
        long mean = before.meanNanos + (Math.min(MOST_NANOS, nanos) - before.meanNanos) / 4;
        long untilNanos = slowRunUntilNanos(nanos);
        keep(
            new Cost(
                mean,
                before.heavyNanos,
                before.shortestNanos,
                before.finished,
                untilNanos,
                before.hasEnded));
      }
      noted = true;
    }

    private long slowRunUntilNanos(long runNanos) {
      if (runNanos >= FAR_FROM_QUICK_NANOS && hadRun) {
        return Time.nanos() + SLOW_RUN_COUNTS_NANOS;
      }
      Cost before = costs.get(shape);
      return before == null ? Time.nanos() : before.slowRunUntilNanos;
    }

    private void keep(Cost cost) {
      // Forgetting costs each shape one more run to be learnt, and reading stays free of writes.
      if (costs.size() >= MOST_KEPT) {
        costs.clear();
      }
      costs.put(shape, cost);
    }
  }
}
