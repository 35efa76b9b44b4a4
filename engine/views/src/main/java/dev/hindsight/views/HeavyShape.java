package dev.hindsight.views;

import dev.hindsight.algebra.Shape;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.LegacyStrayGraphs;
import dev.hindsight.core.Term;
import dev.hindsight.core.Time;
import dev.hindsight.query.Query;
import dev.hindsight.query.ResultSink;
import dev.hindsight.query.plan.QueryBlocks;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A shape that has had heavy runs: how many, which of its constants vary, and its views. */
final class HeavyShape {
  private final Shape shape;
  private final QueryBlocks blocks;
  private final ViewContext context;
  private final RecentChanges log;
  private final Term[] firstParameters;
  private final ViewGuard guard;
  private final Map<Integer, Backoff> rests = new ConcurrentHashMap<>();
  private final LongAdder heavyNanos = new LongAdder();
  private final AtomicInteger heavyRuns = new AtomicInteger();
  private volatile boolean expected;
  private volatile long askedAtNanos = Time.nanos();

  /**
   * The rewrite is null until it is needed. It is right for queries that differ only where is said.
   */
  private record State(BitSet varying, @Nullable Rewrite rewrite) {}

  private volatile State state = new State(new BitSet(), null);

  HeavyShape(Query first, ViewContext context, RecentChanges log) {
    shape = first.shape();
    blocks = QueryBlocks.of(shape);
    firstParameters = first.parameters();
    this.context = context;
    this.log = log;
    guard = new ViewGuard(context.predictedMicros());
  }

  Shape shape() {
    return shape;
  }

  ViewGuard guard() {
    return guard;
  }

  long askedAtNanos() {
    return askedAtNanos;
  }

  int heavyRuns() {
    return heavyRuns.get();
  }

  double meanMillis() {
    return (double) heavyNanos.sum() / 1e6 / Math.max(1, heavyRuns());
  }

  void ranHeavily(Query query, long nanos) {
    guard.ranWithoutViews(query, nanos);
    heavyNanos.add(nanos);
    heavyRuns.incrementAndGet();
    hear(query);
  }

  /** Hears of a query that views answered in an earlier process, which is proof enough. */
  void expect(Query query) {
    expected = true;
    hear(query);
  }

  @Nullable Rewrite rewrite() {
    return state.rewrite;
  }

  /** The rewrite that is in use, if it suits a query. */
  @Nullable Rewrite rewriteFor(Query query) {
    State known = state;
    return fits(known, query) && maySuit(query) ? known.rewrite : null;
  }

  /** Answers a query from views if it can, and says whether it did. */
  boolean answer(Query query, ResultSink sink) {
    State known = hear(query);
    Rewrite rewrite = known.rewrite;
    if (rewrite == null || rewrite.keepsNothing() || !maySuit(query)) {
      return false;
    }
    boolean timed = guard.wantsAnswer() && !rewrite.ready(query).isEmpty();
    return rewrite.answer(query, sink, timed ? nanos -> guard.answered(query, nanos) : _ -> {});
  }

  private boolean maySuit(Query query) {
    return isReadable(query) && !guard.leavesOut(query);
  }

  private State hear(Query query) {
    askedAtNanos = Time.nanos();
    State known = state;
    return fits(known, query) && (known.rewrite != null || !isProven()) ? known : revised(query);
  }

  /** Whether one more heavy run would give it views, if it has none. It counts as being asked. */
  boolean isNearlyProven() {
    askedAtNanos = Time.nanos();
    return expected || heavyRuns() + 1 >= context.settings().heavyRuns();
  }

  private boolean isProven() {
    return expected || heavyRuns() >= context.settings().heavyRuns();
  }

  /** A store that is out of service may have writes that no copy has heard of. */
  private boolean isReadable(Query query) {
    Catalog catalog = query.catalog();
    return log.has(catalog)
        && (catalog.outages().stores() | LegacyStrayGraphs.putOff(catalog)) == 0
        && query.isLocal(blocks);
  }

  private boolean fits(State known, Query query) {
    for (int i = 0; i < firstParameters.length; i++) {
      if (!known.varying.get(i) && !firstParameters[i].equals(query.parameters()[i])) {
        return false;
      }
    }
    return true;
  }

  /** A constant that varies for the first time makes other views of the shape. */
  private synchronized State revised(Query query) {
    if (!fits(state, query) || state.rewrite == null) {
      BitSet varying = (BitSet) state.varying.clone();
      IntStream.range(0, firstParameters.length)
          .filter(i -> !firstParameters[i].equals(query.parameters()[i]))
          .forEach(varying::set);
      state =
          new State(varying, isProven() ? new Rewrite(shape, varying, context, log, rests) : null);
    }
    return state;
  }
}
