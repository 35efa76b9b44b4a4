package dev.hindsight.query.run;

import dev.hindsight.query.RunStats;
import dev.hindsight.query.plan.Work;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sums the work of a gateway's runs, trials included. */
final class WorkTotals {
  private static final List<String> NAMES =
      List.of(
          "runs",
          "disturbed_runs",
          "stores",
          "requests",
          "rounds",
          "keys",
          "probes",
          "entries",
          "cells");

  private final LongAdder[] sums =
      Stream.generate(LongAdder::new).limit(NAMES.size()).toArray(LongAdder[]::new);

  void add(RunStats run) {
    Work work = run.work();
    long[] amounts = {
      1,
      run.disturbed() ? 1 : 0,
      Long.bitCount(run.stores()),
      work.requests(),
      work.rounds(),
      work.keys(),
      work.probes(),
      work.entries(),
      work.cells()
    };
    for (int at = 0; at < sums.length; at++) {
      if (amounts[at] != 0) {
        sums[at].add(amounts[at]);
      }
    }
  }

  Map<String, Number> metrics() {
    return IntStream.range(0, sums.length)
        .boxed()
        .collect(
            Collectors.toMap(
                at -> "hindsight_work_" + NAMES.get(at) + "_total", at -> sums[at].sum()));
  }
}
