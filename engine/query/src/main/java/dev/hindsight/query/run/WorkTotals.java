package dev.hindsight.query.run;

import dev.hindsight.query.RunStats;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Sums the work of a gateway's runs, trials included. */
final class WorkTotals {
  private record Total(String name, ToLongFunction<RunStats> amount, LongAdder sum) {
    Total(String name, ToLongFunction<RunStats> amount) {
      this("hindsight_work_" + name + "_total", amount, new LongAdder());
    }
  }

  private final List<Total> totals =
      List.of(
          new Total("runs", _ -> 1),
          new Total("disturbed_runs", run -> run.disturbed() ? 1 : 0),
          new Total("stores", run -> Long.bitCount(run.stores())),
          new Total("requests", run -> run.work().requests()),
          new Total("rounds", run -> run.work().rounds()),
          new Total("keys", run -> run.work().keys()),
          new Total("probes", run -> run.work().probes()),
          new Total("entries", run -> run.work().entries()),
          new Total("cells", run -> run.work().cells()));

  void add(RunStats run) {
    for (Total total : totals) {
      total.sum.add(total.amount.applyAsLong(run));
    }
  }

  Map<String, Number> metrics() {
    return totals.stream().collect(Collectors.toMap(Total::name, total -> total.sum.sum()));
  }
}
