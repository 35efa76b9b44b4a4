package dev.hindsight.operators;

import dev.hindsight.core.Term;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Passes rows on until the terms computed from them take too much memory. Its source holds ids, so
 * those terms cannot be forgotten while that runs: the remaining rows wait on disk until it ends.
 */
record SpoolOperator(Plan plan, Operator source, int countSlot) implements Split.Wrapper {
  @Override
  public boolean run(Run run, Batch input, Sink sink) {
    try (Spool spool = new Spool(run, sink)) {
      return source.run(run, input, spool) && spool.drain(input.columns().length);
    }
  }

  @Override
  public void prefetch(Run run, Batch input) {
    source.prefetch(run, input);
  }

  private final class Spool implements Sink, AutoCloseable {
    private final Run run;
    private final Sink sink;
    private @Nullable SpilledRows waiting;

    /** Of the terms that the sink has added since the run last forgot its terms. */
    private long computedBytes;

    private long lastTermBytes;

    Spool(Run run, Sink sink) {
      this.run = run;
      this.sink = sink;
    }

    @Override
    public boolean accept(Batch batch) {
      long before = run.termBytes();
      if (before < lastTermBytes) {
        computedBytes = 0;
      }
      if (waiting == null && run.shouldSpill(computedBytes)) {
        // With no keys, the rows keep their order.
        waiting = new SpilledRows(run, List.of(), List.of());
      }
      if (waiting != null) {
        waiting.add(withCounts(batch, number -> run.terms().intern(Term.integer(number))));
        return true;
      }
      boolean wanted = sink.accept(batch);
      lastTermBytes = run.termBytes();
      computedBytes += lastTermBytes - before;
      return wanted;
    }

    boolean drain(int width) {
      Sink counted =
          rows ->
              sink.accept(withCounts(rows, id -> Integer.parseInt(run.terms().term(id).text())));
      return waiting == null || waiting.pushTo(new TermRows(run, width, counted), Long.MAX_VALUE);
    }

    /**
     * Only terms go to disk, so the two halves of each row's count are turned into terms and back.
     */
    private Batch withCounts(Batch batch, IntUnaryOperator turning) {
      Batch turned = batch;
      for (int slot = countSlot;
          countSlot != Plan.Group.UNCOUNTED && slot <= countSlot + 1;
          slot++) {
        int[] column = batch.column(slot);
        if (column != null) {
          turned =
              turned.with(
                  slot,
                  Arrays.stream(column, 0, batch.size())
                      .map(each -> each == 0 ? 0 : turning.applyAsInt(each))
                      .toArray());
        }
      }
      return turned;
    }

    @Override
    public void close() {
      if (waiting != null) {
        waiting.close();
      }
    }
  }
}
