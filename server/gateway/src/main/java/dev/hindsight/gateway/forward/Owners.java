package dev.hindsight.gateway.forward;

import dev.hindsight.copy.placement.Groups;
import dev.hindsight.core.Term;
import dev.hindsight.core.TermKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The gateways that keep one shape's views. For any thread.
 *
 * <p>All whose copies cover the shape are ranked by rendezvous hashing, so senders agree with no
 * message, and one that comes or goes moves no other's views. The first few divide the constants
 * among them. While they are busy, or keep no view, queries spread down the ranking.
 */
final class Owners {
  static final int FEW = 3;

  /** What a holder says of a query that it has answered. */
  enum Verdict {
    FROM_VIEW,
    /** From a view, after a wait for its loop. */
    BUSY,
    NO_VIEW;

    static Verdict of(boolean fromView, long waitedNanos) {
      return !fromView ? NO_VIEW : isBusy(waitedNanos) ? BUSY : FROM_VIEW;
    }
  }

  private static final long BUSY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** One verdict counts in this time, since a single pause delays many queries. */
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** With these, queries spread until about one verdict in ten is bad. */
  private static final double WIDENING = 1.1;

  private static final double NARROWING = 0.99;
  private static final double HALF_LIFE_NANOS = 60e9;

  private Groups groups = Groups.NONE;
  private int[] covering = {};
  private List<String> ranking = List.of();

  /** Over how many gateways the queries with equal constants are spread. */
  private double width = 1;

  private long sampledNanos;
  private final String shape;

  Owners(String shape, long nowNanos) {
    this.shape = shape;
    sampledNanos = nowNanos;
  }

  static boolean isBusy(long waitedNanos) {
    return waitedNanos > BUSY_NANOS;
  }

  /**
   * Those to ask for a query, in turn. None if any gateway will do as well as another.
   *
   * @param numbers of the groups that cover it
   */
  @SuppressWarnings("ReferenceEquality") // Groups stay one object until they change.
  synchronized List<String> inTurn(Groups now, int[] numbers, Term[] parameters, long nowNanos) {
    if (now != groups || !Arrays.equals(numbers, covering)) {
      groups = now;
      covering = numbers;
      ranking =
          IntStream.of(numbers)
              .boxed()
              .flatMap(number -> now.all().get(number).holders().stream())
              .sorted(Comparator.comparingLong(name -> Term.iri(shape + "@" + name).hash()))
              .toList();
    }
    int spread = (int) widthAt(nowNanos);
    if (ranking.size() <= Math.max(FEW, spread)) {
      return List.of();
    }
    int own = Math.floorMod(hashOfKeys(parameters), FEW);
    int first = ThreadLocalRandom.current().nextInt(spread);
    List<String> order = new ArrayList<>();
    for (int step = 0; step < Math.min(2 * FEW, ranking.size()); step++) {
      int rank = (first + step) % ranking.size();
      order.add(ranking.get(rank < FEW ? (rank + own) % FEW : rank));
    }
    return order;
  }

  /**
   * Typed values are left out: most are the bounds of ranges, all of which one partition serves.
   */
  private static long hashOfKeys(Term[] parameters) {
    long hash = 0;
    for (Term parameter : parameters) {
      hash = parameter.kind().tag() < TermKind.TYPED.tag() ? 31 * hash + parameter.hash() : hash;
    }
    return hash >>> Integer.SIZE;
  }

  synchronized void heard(Verdict verdict, long nowNanos) {
    if (nowNanos - sampledNanos >= SAMPLE_NANOS) {
      double factor = verdict == Verdict.FROM_VIEW ? NARROWING : WIDENING;
      width = Math.clamp(factor * widthAt(nowNanos), 1, 1 + 2.0 * ranking.size());
      sampledNanos = nowNanos;
    }
  }

  private double widthAt(long nowNanos) {
    return Math.max(1, width * Math.pow(0.5, (double) (nowNanos - sampledNanos) / HALF_LIFE_NANOS));
  }
}
