package dev.hindsight.operators;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.wire.IdleCores;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a plan into something that takes all of its rows, such as groups. If a long scan drives the
 * plan, idle cores do parts of it, each into a gatherer of its own, and those are merged. What a
 * helper has no memory for is left to the main run, which can spill.
 */
final class ParallelAggregation {
  /** Takes rows, and never stops them. */
  interface Gatherer<G> extends Sink, AutoCloseable {
    /** Takes in all that a helper's has. */
    void absorb(G other, HelperRun helper);

    @Override
    void close();
  }

  private final Operator source;
  private final @Nullable Plan head;

  /** Only if its gatherers can be merged does it use other cores. */
  ParallelAggregation(Plan plan, Operator source, boolean merges) {
    this.source = source;
    head = merges ? Split.headOf(plan) : null;
  }

  <G extends Gatherer<G>> boolean run(Run any, Batch input, G own, Function<Run, G> gatherers) {
    if (head == null || !(any instanceof ShardRun run) || !isShareable(run, input)) {
      return source.run(any, input, own);
    }
    Split split = new Split(head, input);
    run.within(split, () -> source.run(run, input, own));
    if (split.others() > 0) {
      new Rest<>(run, input, split, own, gatherers).run();
    }
    return true;
  }

  /** Whether the input is one row, of terms that the view has. */
  static boolean isShareable(ShardRun run, Batch input) {
    boolean isOneRow = input.size() == 1 && run.firstMatches(input) == null;
    for (int slot = 0; isOneRow && slot < input.columns().length; slot++) {
      isOneRow = input.value(slot, 0) >= 0;
    }
    return isOneRow;
  }

  /** The parts after the first. */
  private final class Rest<G extends Gatherer<G>> {
    private final ShardRun main;
    private final Batch input;
    private final Split split;
    private final G own;
    private final Function<Run, G> gatherers;
    private final List<Worker> workers = new ArrayList<>();

    Rest(ShardRun main, Batch input, Split split, G own, Function<Run, G> gatherers) {
      this.main = main;
      this.input = input;
      this.split = split;
      this.own = own;
      this.gatherers = gatherers;
    }

    void run() {
      try {
        IdleCores.share(split.others(), this::hire, Worker::take);
        for (Worker worker : workers) {
          worker.handOver();
        }
      } finally {
        workers.forEach(Worker::close);
      }
      for (Worker worker : workers) {
        worker.undone.stream().forEach(part -> run(main, own, part));
      }
    }

    private Worker hire() {
      workers.add(new Worker(workers.isEmpty() ? null : new HelperRun(main, main.view().fork())));
      return workers.getLast();
    }

    private void run(ShardRun run, G into, int part) {
      run.within(split.other(part), () -> source.run(run, input, into));
    }

    private final class Worker {
      /** Null for the main run itself. */
      private final @Nullable HelperRun helper;

      private final G gatherer;
      private final BitSet done = new BitSet();
      private final BitSet undone = new BitSet();
      private boolean failed;

      Worker(@Nullable HelperRun helper) {
        this.helper = helper;
        gatherer = helper == null ? own : gatherers.apply(helper);
      }

      void take(int part) {
        if (helper == null) {
          run(main, own, part);
        } else if (failed || helper.isFull()) {
          undone.set(part);
        } else {
          done.set(part);
          help(() -> run(helper, gatherer, part));
        }
      }

      private void help(Runnable work) {
        try {
          work.run();
        } catch (HindsightException failure) {
          if (failure.code() != ErrorCode.MEMORY_LIMIT && failure.code() != ErrorCode.OVERLOADED) {
            throw failure;
          }
          failed = true;
          undone.or(done);
        }
      }

      void handOver() {
        if (helper != null && !failed) {
          own.absorb(gatherer, helper);
          main.absorb(helper, done.cardinality());
        }
      }

      void close() {
        if (helper != null) {
          gatherer.close();
          helper.close();
        }
      }
    }
  }
}
