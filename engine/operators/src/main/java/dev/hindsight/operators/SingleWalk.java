package dev.hindsight.operators;

import java.util.Arrays;

/**
 * One breadth-first search from a set of starts, for a transitive path that carries no slots. It
 * passes over each edge once, so unlike a {@link PathGraph} it keeps none.
 */
final class SingleWalk {
  private static final int GROWTH = 4;

  private final PathGraph graph;
  private final PathGraph.Side side;
  private final Run run;
  private final Plan.Closure plan;
  private final IdSet starts;
  private final IdSet reached;
  private final Ids unasked = new Ids();
  private final Ids ungiven = new Ids();
  private long work;

  /** Of the graph it uses only the step. */
  SingleWalk(PathGraph graph, PathGraph.Side side) {
    this.graph = graph;
    this.side = side;
    run = graph.run;
    plan = graph.plan;
    starts = new IdSet(run);
    reached = new IdSet(run);
  }

  /** Gives the first row each term that the rows' starts lead to, and earlier starts did not. */
  boolean run(Batch rows, Sink sink) {
    for (int row = 0; row < rows.size(); row++) {
      startAt(rows.value(plan.start(), row));
    }
    FirstMatches exists = run.firstMatches(rows);
    boolean[] wanted = {true};
    Sink follow =
        steps -> {
          follow(steps);
          wanted[0] = ungiven.size() < run.batchRows() || give(rows, sink);
          return wanted[0];
        };
    // Terms leave in growing instalments, so that a reader which needs only some can stop the walk.
    long nextInstalment = work + graph.plainWork(rows.size());
    while (wanted[0] && unasked.size() > 0 && (exists == null || exists.isOpen(rows, 0))) {
      ask(rows.columns().length, follow);
      if (wanted[0] && work >= nextInstalment) {
        nextInstalment = GROWTH * work;
        wanted[0] = give(rows, sink);
      }
    }
    return wanted[0] && give(rows, sink);
  }

  void startAt(int term) {
    if (plan.reflexive()) {
      arrive(term);
    } else if (!reached.contains(term) && starts.add(term)) {
      unasked.add(term);
    }
  }

  /** Walks on without giving anything, until it has taken about so many terms and edges in all. */
  void explore(int width, long allWork) {
    while (work < allWork && !isExhausted()) {
      ask(
          width,
          steps -> {
            follow(steps);
            ungiven.clear();
            return true;
          });
    }
  }

  boolean isExhausted() {
    return unasked.size() == 0;
  }

  boolean hasReached(int term) {
    return reached.contains(term);
  }

  private void ask(int width, Sink steps) {
    int[] asked = unasked.take();
    work += asked.length;
    Batch keys = new Batch(new int[width][], asked.length);
    side.step().run(run, keys.with(side == graph.forward ? plan.from() : plan.to(), asked), steps);
  }

  private void follow(Batch steps) {
    int[] ends = steps.columns()[side == graph.forward ? plan.to() : plan.from()];
    for (int row = 0; row < steps.size(); row++) {
      arrive(ends[row]);
    }
    work += steps.size();
  }

  private void arrive(int term) {
    if (reached.add(term)) {
      ungiven.add(term);
      if (!starts.contains(term)) {
        unasked.add(term);
      }
    }
  }

  private boolean give(Batch rows, Sink sink) {
    while (ungiven.size() > 0) {
      int[] ends = ungiven.take();
      run.passed(ends.length);
      if (!sink.accept(rows.select(new int[ends.length], ends.length).with(plan.end(), ends))) {
        return false;
      }
    }
    return true;
  }

  /** A queue. */
  private final class Ids {
    private int[] ids = new int[16];
    private int head;
    private int tail;

    int size() {
      return tail - head;
    }

    void clear() {
      head = tail;
    }

    void add(int id) {
      if (tail == ids.length) {
        int length = 2 * size() > ids.length ? 2 * ids.length : ids.length;
        run.reserve((long) Integer.BYTES * (length - ids.length));
        ids = Arrays.copyOfRange(ids, head, head + length);
        tail -= head;
        head = 0;
      }
      ids[tail++] = id;
    }

    /** The first, as many as a batch holds. */
    int[] take() {
      int first = head;
      head += Math.min(size(), run.batchRows());
      return Arrays.copyOfRange(ids, first, head);
    }
  }
}
