package dev.hindsight.operators;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Runs the members of a {@link Plan.Pipeline} in their order, with the factoring that they allow.
 */
final class PipelineOperator implements Operator {
  private final ConjunctionMembers members;
  private final List<Plan.Member> stages;
  private final JoinStep first;
  private final List<Plan.Anchor> anchors;

  /** For each member, the later ones that prefetch from its input. */
  private final long[] followers;

  PipelineOperator(Plan.Pipeline plan) {
    members = new ConjunctionMembers(plan.stages(), true, plan.pinned());
    first =
        JoinStep.of(
            members, IntStream.range(0, members.count).toArray(), new double[members.count]);
    stages = plan.stages().members();
    followers = new long[members.count];
    anchors = plan.anchors();
    for (int at = 0; at < Math.min(members.count, anchors.size()); at++) {
      for (int earlier : new int[] {anchors.get(at).likely(), anchors.get(at).earliest()}) {
        if (earlier < at) {
          followers[earlier] |= 1L << at;
        }
      }
    }
  }

  /** Whether it would repeat much work for each part of a {@link Split}. */
  boolean needsAllRows() {
    return first.needsAllRows();
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    if (run.isAnalyzed()) {
      run.joined(this, new JoinOrders(first));
    }
    Stages stages = new Stages(run, sink);
    return run.holding(stages, () -> stages.finish(stages.follow(first, input)));
  }

  @Override
  public void prefetch(Run run, Batch input) {
    members.operators[0].prefetch(run, input);
    prefetch(run, 0, followers[0], input);
  }

  private void prefetch(Run run, int at, long some, Batch rows) {
    for (long rest = some; rest != 0; rest &= rest - 1) {
      int later = Long.numberOfTrailingZeros(rest);
      if (anchors.get(later).isAt(at, run, rows)) {
        members.operators[later].prefetch(run, rows);
      }
    }
  }

  private final class Stages extends Passage {
    Stages(Run run, Sink sink) {
      super(run, PipelineOperator.this.members, sink);
    }

    @Override
    void approaching(JoinStep step, Batch rows) {
      prefetch(run, step.member(), followers[step.member()] & ~step.placed(), rows);
    }

    @Override
    boolean join(JoinStep step, Batch rows) {
      run.countInput(step.counter(), rows);
      int outer = run.enter(step.counter());
      boolean wanted = members.operators[step.member()].run(run, rows, new Visit(step, rows));
      run.leave(outer);
      return wanted;
    }

    @Override
    Passage into(Sink branchSink) {
      return new Stages(run, branchSink);
    }

    @Override
    boolean isAbandoned() {
      return false;
    }

    /** One batch at one stage. */
    private final class Visit implements Sink {
      private final JoinStep step;
      private final Batch input;

      Visit(JoinStep step, Batch input) {
        this.step = step;
        this.input = input;
      }

      @Override
      public boolean accept(Batch output) {
        run.count(step.counter(), 0, output.size());
        run.passed(output.size());
        long bytes = run.reserveNewColumns(input, output);
        boolean more = passOn(stages, input, output.without(step.dead()), step.next());
        run.release(bytes);
        return more;
      }

      @Override
      public Object destination() {
        return Stages.this.destination();
      }
    }
  }
}
