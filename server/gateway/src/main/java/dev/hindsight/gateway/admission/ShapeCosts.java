package dev.hindsight.gateway.admission;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.hindsight.core.Tries;
import dev.hindsight.operators.Deadline;
import dev.hindsight.wire.Fiber;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells heavy queries from light ones. A prediction leaves out the time of functions, so runs are
 * timed too, here and on replicas.
 *
 * <p>A shape that has lately been slow is only suspect, since with other constants it may be quick.
 * Its query starts as a light one, and is heavy once it has taken that long. Only if such tries
 * keep failing is it heavy from the start.
 */
public final class ShapeCosts {
  private static final int MOST_KEPT = 10_000;

  /** The weight of the newest run. */
  private static final double STEP = 0.25;

  /** No run counts for more, so that one alone never makes its shape suspect. */
  private static final double MOST_MICROS = 3 * Admission.HEAVY_MICROS;

  /** A shape whose mean is below this is known to be quick. */
  private static final double QUICK_MICROS = Admission.HEAVY_MICROS / 10;

  /** With so many heavy runs among the light, a client's shapes are suspect unless quick. */
  private static final int MANY_STRAYS = 4;

  private static final int CLIENT_TRIES_PER_SECOND = 1;
  private static final int ALL_TRIES_PER_SECOND = 3;

  private final Map<String, Double> meanMicros = bounded();
  private final Map<Object, Tries> clientTries = bounded();
  private final Tries allTries = new Tries(ALL_TRIES_PER_SECOND);
  private final Map<Object, Integer> strays = new ConcurrentHashMap<>();

  private static <K, V> Map<K, V> bounded() {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .maximumSize(MOST_KEPT)
        .<K, V>build()
        .asMap();
  }

  /** Judges a query that the calling fiber is about to run. */
  public Meter weigh(String shape, double predictedMicros, Object client, Deadline deadline) {
    return new Meter(shape, predictedMicros, client, deadline);
  }

  /** Follows the processor time of one run. For its event loop. */
  public final class Meter {
    private final String shape;
    private final Object client;
    private final Deadline deadline;
    private final boolean knownQuick;
    private final long usedBeforeNanos = Fiber.usedNanos();
    private long ownNanos;
    private long remoteNanos;
    private long reportedNanos;
    private @Nullable Tries lent;
    private boolean heavy;
    private boolean stray;
    private boolean noted;

    private Meter(String shape, double predictedMicros, Object client, Deadline deadline) {
      this.shape = shape;
      this.client = client;
      this.deadline = deadline;
      knownQuick = meanMicros.getOrDefault(shape, QUICK_MICROS) < QUICK_MICROS;
      heavy = predictedMicros > Admission.HEAVY_MICROS || (!knownQuick && isSuspect() && !mayTry());
    }

    public boolean isHeavy() {
      return heavy;
    }

    private boolean isSuspect() {
      return mean() > Admission.HEAVY_MICROS
          || (!knownQuick && !stray && strays.getOrDefault(client, 0) >= MANY_STRAYS);
    }

    private boolean mayTry() {
      if (lent == null) {
        Tries own = clientTries.computeIfAbsent(client, _ -> new Tries(CLIENT_TRIES_PER_SECOND));
        if (own.tryTake()) {
          if (allTries.tryTake()) {
            lent = own;
          } else {
            own.giveBack();
          }
        }
      }
      return lent != null;
    }

    /** Hears that the run goes on, and says, once, that it belongs with the heavy ones. */
    public boolean provesHeavy(long moreRemoteNanos) {
      remoteNanos += moreRemoteNanos;
      double micros = usedMicros();
      if (micros >= MOST_MICROS) {
        note(MOST_MICROS);
      }
      if (heavy || micros < QUICK_MICROS) {
        return false;
      }
      boolean over = micros > Admission.HEAVY_MICROS;
      heavy = isSuspect() && (over || !mayTry());
      setStray(over && !heavy);
      return heavy;
    }

    /** Tells the run's lane of the work that {@link #provesHeavy} has heard of meanwhile. */
    public void reportTo(Lane.Ticket place) {
      long usedNanos = ownNanos + remoteNanos;
      if (usedNanos > reportedNanos) {
        place.worked(usedNanos - reportedNanos);
        reportedNanos = usedNanos;
      }
    }

    /** A run that was cut off shows only the least that it needed. */
    public void end(boolean finished) {
      double micros = usedMicros();
      if (!finished && micros >= QUICK_MICROS && deadline.remainingMillis() <= 0) {
        note(MOST_MICROS);
      } else if (finished || micros > Math.max(QUICK_MICROS, mean())) {
        note(micros);
      }
      setStray(false);
      if (lent != null && finished && !heavy) {
        lent.giveBack();
        allTries.giveBack();
      }
    }

    private void setStray(boolean now) {
      if (stray != now) {
        stray = now;
        strays.merge(
            client, now ? 1 : -1, (count, more) -> count + more == 0 ? null : count + more);
      }
    }

    private double usedMicros() {
      ownNanos = Math.max(ownNanos, Fiber.usedNanos() - usedBeforeNanos);
      return (ownNanos + remoteNanos) / 1000.0;
    }

    private double mean() {
      return meanMicros.getOrDefault(shape, 0.0);
    }

    private void note(double micros) {
      // The usual run of a quick shape writes nothing that threads share.
      if (!noted && (!knownQuick || micros >= QUICK_MICROS)) {
        double before = mean();
        meanMicros.put(shape, before + STEP * (Math.min(MOST_MICROS, micros) - before));
      }
      noted = true;
    }
  }
}
