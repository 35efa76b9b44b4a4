package dev.hindsight.operators;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.algebra.Operand;
import dev.hindsight.wire.DeepStacks;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Runs stages one into the next, and counts the rows around each for the predictor. */
final class SequenceOperator implements Operator {

  private final List<Plan.Stage> plan;
  private final Plan.Stage[] stages;
  private final Operator[] operators;

  /** For each stage, the later ones that prefetch from its input. */
  private final int[][] followers;

  /** The stages that begin a new piece of stack. */
  private final BitSet beginsPiece = new BitSet();

  SequenceOperator(List<Plan.Stage> list) {
    this(list, Operators.compileInTurn(list.stream().map(Plan.Stage::plan).toList()));
  }

  SequenceOperator(List<Plan.Stage> list, Operator... operators) {
    plan = list;
    stages = list.toArray(Plan.Stage[]::new);
    this.operators = operators;
    followers = new int[stages.length][];
    Arrays.setAll(
        followers,
        at ->
            IntStream.range(at + 1, list.size())
                .filter(
                    later ->
                        list.get(later).anchor().likely() == at
                            || list.get(later).anchor().earliest() == at)
                .toArray());
    for (int at = 0, steps = 0; at < stages.length; at++) {
      if (steps >= DeepStacks.STEPS_PER_PIECE) {
        beginsPiece.set(at);
        steps = 0;
      }
      steps += stages[at].plan() instanceof Plan.Conjunction join ? join.members().size() : 1;
    }
  }

  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    return new Journey(run, sink).runFrom(0, input);
  }

  @Override
  public void prefetch(Run run, Batch input) {
    if (stages.length > 0) {
      prefetchFrom(0, run, input);
      prefetchFollowers(0, run, input);
    }
  }

  /** It looks past the stages that only copy a value, as those before a path do. */
  private void prefetchFrom(int at, Run run, Batch input) {
    if (run.asksStores()
        && at + 1 < stages.length
        && stages[at].plan() instanceof Plan.Bind(_, Operand _)) {
      operators[at].run(
          run,
          input,
          rows -> {
            prefetchFrom(at + 1, run, rows.without(stages[at].dead()));
            return true;
          });
    } else {
      operators[at].prefetch(run, input);
    }
  }

  /** One input batch on its way through all stages. */
  private final class Journey {
    private final Run run;
    private final Sink sink;

    Journey(Run run, Sink sink) {
      this.run = run;
      this.sink = sink;
    }

    boolean runFrom(int at, Batch input) {
      if (at == stages.length) {
        return sink.accept(input);
      }
      if (!beginsPiece.get(at)) {
        return new Visit(at, input).complete();
      }
      boolean[] wanted = {false};
      DeepStacks.inNewPiece(() -> wanted[0] = new Visit(at, input).complete());
      return wanted[0];
    }

    /** One batch at one stage. */
    private final class Visit implements Sink {
      private final int at;
      private final Batch input;

      Visit(int at, Batch input) {
        this.at = at;
        this.input = input;
      }

      boolean complete() {
        prefetchFollowers(at, run, input);
        run.countInput(stages[at].item(), input);
        int outer = run.enter(stages[at].item());
        boolean wanted = operators[at].run(run, input, this);
        run.leave(outer);
        return wanted;
      }

      @Override
      public boolean accept(Batch output) {
        Plan.Stage stage = stages[at];
        run.count(stage.item(), 0, output.size());
        run.passed(output.size());
        long bytes = run.reserveNewColumns(input, output);
        Batch rows = stage.dead().length == 0 ? output : output.without(stage.dead());
        Cutoff cutoff = at + 1 < stages.length ? run.cutoffAfter(plan, input, rows) : null;
        boolean more =
            cutoff == null
                ? runFrom(at + 1, rows)
                : cutoff.admit(run, rows, own -> runFrom(at + 1, own), () -> true);
        run.release(bytes);
        return more;
      }

      @Override
      public Object destination() {
        return requireNonNullElse(sink.destination(), Journey.this);
      }
    }
  }

  private void prefetchFollowers(int at, Run run, Batch input) {
    for (int later : followers[at]) {
      if (stages[later].anchor().isAt(at, run, input)) {
        operators[later].prefetch(run, input);
      }
    }
  }
}
