package dev.hindsight.operators;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Joins patterns in the local shard, and changes their order during the run.
 *
 * <p>The index knows how long a list is before it is read. So the planned order runs at no extra
 * cost until a pattern is about to give more rows than expected. Only then does a {@link Lookahead}
 * weigh other orders, at a cost that is small beside that of going on. The rows in hand may take
 * another way, or, while no row has left, the whole join may start again from another pattern.
 */
final class ConjunctionOperator implements Operator {
  /** A pattern may give this many times the rows that a sample promised. */
  private static final int SURPRISE = 2;

  private static final int MAX_RESTARTS = 6;

  private final Plan.Conjunction plan;
  private final ConjunctionMembers members;
  private final JoinStep planned;
  private final LookaheadThreshold patience;
  private final RecentAdvice recent = new RecentAdvice();

  ConjunctionOperator(Plan.Conjunction plan) {
    this.plan = plan;
    members = new ConjunctionMembers(plan);
    planned =
        JoinStep.of(
            members, IntStream.range(0, members.count).toArray(), new double[members.count]);
    patience = new LookaheadThreshold(members.count, plan.blindRows());
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    return new Journey((ShardRun) run, input, sink).complete();
  }

  /** One input batch on its way through all members. */
  private final class Journey {
    private final ShardRun run;
    private final Batch input;
    private final Sink sink;
    private final long readsBefore;
    private final @Nullable Split split;
    private @Nullable Lookahead lookahead;
    private @Nullable JoinStep restart;
    private @Nullable JoinOrders orders;
    private int restartsLeft = MAX_RESTARTS;
    private int firstMember;

    private final SideJoins sides = new SideJoins();

    Journey(ShardRun run, Batch input, Sink sink) {
      this.run = run;
      this.input = input;
      this.sink = sink;
      readsBefore = run.probes() + run.entries();
      split = run.splitOf(plan, input);
    }

    boolean complete() {
      JoinStep settled = split == null ? null : split.order();
      if (settled != null) {
        restartsLeft = 0;
        firstMember = settled.member();
        Route route = new Route(this::leave);
        boolean wanted = route.finish(new Visit(route, settled, input, 0, true).timed());
        sides.release();
        return wanted;
      }
      Runnable uncount = members.countsAnywhere() ? run.markCounts() : null;
      boolean wanted = true;
      for (JoinStep first = planned; first != null; first = restart) {
        if (restart != null && uncount != null) {
          // Even the steps that had finished were in vain.
          uncount.run();
          sides.uncount();
        }
        orders = run.isAnalyzed() ? new JoinOrders(planned) : null;
        restart = null;
        firstMember = first.member();
        Route route = new Route(this::leave);
        // A scan that is cut into parts must be read, and by the first step itself.
        wanted =
            route.finish(split == null ? route.follow(first, input) : route.join(first, input));
      }
      if (orders != null) {
        run.joined(ConjunctionOperator.this, orders);
      }
      sides.release();
      return wanted;
    }

    private Lookahead.Advice adviceAt(Lookahead.Halt halt) {
      boolean isFirst = lookahead == null;
      lookahead =
          lookahead == null ? new Lookahead(members, run, input, sides, readsBefore) : lookahead;
      Lookahead.Advice known = isFirst ? recent.take(halt) : null;
      if (known != null) {
        lookahead.met(halt);
        return known;
      }
      Lookahead.Advice advice = lookahead.advise(halt);
      patience.looked(halt.step().member(), halt.inAll(), advice.saving());
      if (isFirst) {
        recent.note(halt, advice);
      }
      return advice;
    }

    private boolean leave(Batch rows) {
      restartsLeft = 0;
      return sink.accept(rows);
    }

    private final class Route extends Passage {
      Route(Sink end) {
        super(Journey.this.run, ConjunctionOperator.this.members, end);
      }

      @Override
      boolean join(JoinStep step, Batch rows) {
        return new Visit(this, step, rows, 0, false).timed();
      }

      @Override
      Passage into(Sink branchSink) {
        return new Route(branchSink);
      }

      @Override
      boolean isAbandoned() {
        return restart != null;
      }
    }

    /** One batch at one member. */
    private final class Visit implements Sink, MatchOperator.Watch {
      private final Route route;
      private final Batch rows;
      private JoinStep step;
      private final long leastAllowance;
      private long allowance;

      /** The way for the rows that this member has left undone. */
      private @Nullable JoinStep detour;

      /** Rows that came for a shorter list stay, or a detour could hand them back for ever. */
      private final boolean diverted;

      private @Nullable ShorterLists shorter;
      private boolean isSide;

      // The rows that it has counted into the member, and out of it.
      private long counted;
      private long given;

      Visit(Route route, JoinStep step, Batch rows, long leastAllowance, boolean diverted) {
        this.route = route;
        this.diverted = diverted;
        this.leastAllowance = leastAllowance;
        this.step = step;
        this.rows = rows;
        allowance = Math.max(leastAllowance, allowed(step, rows.size()));
      }

      boolean timed() {
        int outer = run.enter(step.counter());
        boolean wanted = complete();
        if (restart != null) {
          // Its rows were cut short and thrown away, so they tell neither history nor a reader.
          run.count(step.counter(), -counted, -given);
        }
        if (orders != null) {
          orders.took(step, isSide ? rows.size() : counted);
        }
        run.leave(outer);
        return wanted;
      }

      private boolean complete() {
        Split driven = step.placed() == 0 ? split : null;
        if (driven != null) {
          driven.begin(() -> step.needsAllRows());
        }
        SideJoin side = builtSide();
        if (side != null) {
          isSide = true;
          return side.join(rows, joined -> passOn(side.last().next(), joined));
        }
        counted = run.countInput(step.counter(), rows);

        Operator operator = members.operators[step.member()];
        if (!(operator instanceof MatchOperator pattern)) {
          return operator.run(run, rows, new Onward());
        }
        MatchOperator.Watch watch = diverted ? null : this;
        Intersection both = driven == null ? Intersection.of(run, members, step, rows) : null;
        int done =
            both != null
                ? intersect(both, watch)
                : pattern.join(
                    run, rows, step.needsOneMatch(), step.dead(), allowance, watch, driven, this);
        if (driven != null) {
          driven.follow(step);
        }
        if (done == MatchOperator.STOPPED
            || restart != null
            || (shorter != null
                && !shorter.send((way, own) -> new Visit(route, way, own, 0, true).timed()))) {
          return false;
        }
        if (detour == null) {
          return true;
        }
        run.took(Shortcut.REORDERED_JOIN);
        int left = rows.size() - done;
        run.count(step.counter(), -left, 0);
        counted -= left;
        Batch rest = rows.range(done, rows.size());
        // The allowance grows with each detour, so two orders cannot hand rows back for ever.
        return new Visit(route, detour, rest, 2 * allowance + 1, false).timed();
      }

      /** Runs this member and the next as one. */
      private int intersect(Intersection both, MatchOperator.@Nullable Watch watch) {
        int done = both.join(allowance, watch, closed -> passOn(both.after(step), closed));
        if (restart != null) {
          both.uncount();
        }
        return done;
      }

      /** Takes the rows of a member that leaves its dead slots in them. */
      private final class Onward implements Sink {
        @Override
        public boolean accept(Batch output) {
          return Visit.this.accept(output.without(step.dead()));
        }

        @Override
        public Object destination() {
          return List.of(route.destination(), step.placed());
        }
      }

      private @Nullable SideJoin sideAt(JoinStep first) {
        return diverted ? null : SideJoin.of(run, members, first, rows);
      }

      private @Nullable SideJoin builtSide() {
        SideJoin side = sideAt(step);
        SideJoin ready = side == null ? null : sides.ready(side, step, rows, allowance);
        if (side != null && ready == null && sides.isDear(step.member())) {
          // The order may have been chosen for the side's sake.
          allowance = Math.min(allowance, Math.max(leastAllowance, patience.rows(step.member())));
        }
        return ready;
      }

      @Override
      public boolean accept(Batch output) {
        run.count(step.counter(), 0, output.size());
        given += output.size();
        run.passed(output.size());
        long bytes = run.reserveNewColumns(rows, output);
        boolean wanted = passOn(step.next(), output);
        run.release(bytes);
        return wanted;
      }

      private boolean passOn(@Nullable JoinStep next, Batch output) {
        return restart == null && route.passOn(plan.members(), rows, output, next);
      }

      @Override
      public boolean mayTake() {
        return step.rivals() != 0;
      }

      @Override
      public boolean takes(int row, long ofRow) {
        shorter = shorter == null ? new ShorterLists(run, members, step, rows) : shorter;
        boolean taken = shorter.takes(row, ofRow);
        counted -= taken ? 1 : 0;
        return taken;
      }

      @Override
      public long exceeded(int row, long ofRow, long inAll) {
        boolean mayRestart = restartsLeft > 0 && step.placed() != 0;
        if (step.next() == null && !mayRestart) {
          return Long.MAX_VALUE;
        }
        Lookahead.Advice advice =
            adviceAt(new Lookahead.Halt(step, rows, row, ofRow, inAll, firstMember, mayRestart));
        advice.sides().forEach(sides::expect);
        JoinStep best = advice.step();
        if (best.placed() != step.placed()) {
          restart = best;
          restartsLeft--;
          return -1;
        }
        if (best.member() != step.member()
            || (!sides.isDear(best.member())
                && sides.mayPay(best.member(), rows)
                && sideAt(best) != null)) {
          detour = best;
          return -1;
        }
        step = best;
        allowance = Math.max(SURPRISE * inAll, inAll - ofRow + allowed(best, rows.size() - row));
        return allowance;
      }
    }
  }

  private long allowed(JoinStep step, int rows) {
    return patience.rows(step.member()) + (long) Math.min(SURPRISE * step.fanOut() * rows, 0x1p50);
  }
}
