package dev.hindsight.operators;

import java.util.List;
import java.util.stream.Stream;

/** Keeps a fragment that streams from holding every term that it has computed. */
public final class BatchTerms {
  private BatchTerms() {}

  /**
   * A plan with equal results, for a {@link ShardRun} whose sink drops its ids when told. From its
   * first BIND on, the terms of a batch may end with that batch, if no later stage gathers rows.
   */
  public static Plan bounded(Plan plan) {
    if (plan instanceof Plan.Sequence(List<Plan.Stage> stages)) {
      // The first stage has only one batch.
      for (int at = 1; at < stages.size(); at++) {
        List<Plan.Stage> rest = stages.subList(at, stages.size());
        if (steps(rest.getFirst().plan()).anyMatch(Plan.Bind.class::isInstance)
            && rest.stream().flatMap(stage -> steps(stage.plan())).allMatch(BatchTerms::streams)) {
          return cut(stages, at);
        }
      }
    }
    return plan;
  }

  private static Plan cut(List<Plan.Stage> stages, int at) {
    Plan.Stage first = stages.get(at);
    Operator operator = Operators.compile(first.plan());
    Operator bounded =
        (run, input, sink) -> ((ShardRun) run).withOwnTerms(() -> operator.run(run, input, sink));
    Plan.Stage[] all = stages.toArray(Plan.Stage[]::new);
    all[at] =
        new Plan.Stage(new Plan.External(bounded), first.item(), first.dead(), first.anchor());
    return new Plan.Sequence(List.of(all));
  }

  private static Stream<Plan> steps(Plan plan) {
    return plan instanceof Plan.Conjunction conjunction
        ? conjunction.members().stream().map(Plan.Member::plan)
        : Stream.of(plan);
  }

  private static boolean streams(Plan step) {
    return step instanceof Plan.Match
        || step instanceof Plan.Filter
        || step instanceof Plan.Bind
        || step instanceof Plan.Membership;
  }
}
