package dev.hindsight.query.run;

import dev.hindsight.query.RunStats;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;

/**
 * How much work a run may do.
 *
 * @param mostMicros what it may not pass even if a stall has made it do work twice
 * @param overrun asked when the work passes the budget. It returns a higher budget, or 0 to give
 *     up. A run whose rows have begun to leave cannot give up, and goes on to its end.
 * @param failed hears how far a run had come when it ended in an error, such as a timeout
 */
public record Budget(
    double micros,
    double mostMicros,
    ToDoubleFunction<RunStats> overrun,
    Consumer<RunStats> failed) {
  public Budget(double micros, double mostMicros, ToDoubleFunction<RunStats> overrun) {
    this(micros, mostMicros, overrun, _ -> {});
  }

  public Budget(double micros, ToDoubleFunction<RunStats> overrun) {
    this(micros, Double.POSITIVE_INFINITY, overrun);
  }
}
