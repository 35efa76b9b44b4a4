package dev.hindsight.operators;

import java.util.Arrays;

/**
 * One breadth-first search from a set of starts, for a transitive path that carries no slots. It
 * passes over each edge once, so unlike a {@link PathGraph} it keeps none.
 */
final class SingleWalk {
  private static final int GROWTH = 4;

  private final PathGraph graph;
  private final Run run;
  private final Plan.Closure plan;
  private final IdSet starts;
  private final IdSet reached;
  private final Ids unasked = new Ids();
  private final Ids ungiven = new Ids();
  private long work;

  /** Of the graph it uses only the step. */
  SingleWalk(PathGraph graph) {
    this.graph = graph;
    run = graph.run;
    plan = graph.plan;
    starts = new IdSet(run);
    reached = new IdSet(run);
  }

  /** Gives the first row each term that the rows' starts lead to, and earlier starts did not. */
  boolean run(Batch rows, Sink sink) {
    for (int row = 0; row < rows.size(); row++) {
      int start = rows.value(plan.start(), row);
      if (plan.reflexive()) {
        arrive(start);
      } else if (!reached.contains(start) && starts.add(start)) {
        unasked.add(start);
      }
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
      int[] asked = unasked.take();
      work += asked.length;
      Batch keys = new Batch(new int[rows.columns().length][], asked.length);
      graph.forward.step().run(run, keys.with(plan.from(), asked), follow);
      if (wanted[0] && work >= nextInstalment) {
        nextInstalment = GROWTH * work;
        wanted[0] = give(rows, sink);
      }
    }
    return wanted[0] && give(rows, sink);
  }

  private void follow(Batch steps) {
    int[] ends = steps.columns()[plan.to()];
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
