package dev.hindsight.bench.scenario;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Endpoint;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.driver.RealTime;
import dev.hindsight.bench.report.Tally;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** Measures what endless queries cost their neighbours, and whether they stop when they should. */
public final class Heavy {
  private static final int ROUNDS = 3;
  private static final int QUERY_SECONDS = 30;
  private static final int SECONDS_BEFORE_STOP = 5;
  private static final int MOST_SECONDS_TO_STOP = 3;
  private static final int MOST_SECONDS_WATCHED = 30;
  private static final long SECOND_NANOS = 1_000_000_000;

  /** A query that still runs takes a whole core. */
  private static final double IDLE_CORES = 0.3;

  private enum Ending {
    ABANDONED,
    CANCELLED,
    TIMED_OUT
  }

  private final Driver driver;
  private final List<String> queries;
  private final int clients;

  /** One of the queries reads only {@code store}. */
  public Heavy(Driver driver, String store, int clients) {
    this.driver = driver;
    this.queries = HeavyClients.queries(store);
    this.clients = clients;
  }

  public void run(Load load, Targets targets, Driver.Listener progress) throws IOException {
    Tally alone = new Tally();
    Tally beside = new Tally();
    for (int round = 1; round <= ROUNDS; round++) {
      Tally calm = targets.keep(driver.run(load.lasting(2, QUERY_SECONDS / 2), progress)).queries();
      alone.add(calm);
      try (HeavyClients heavy = start(QUERY_SECONDS)) {
        Tally light =
            targets.keep(driver.run(load.lasting(0, QUERY_SECONDS + 2), progress)).queries();
        beside.add(light);
        targets.note(
            "round %d: %s; heavy queries ended with %s"
                .formatted(round, compare(calm, light), heavy.outcomes()));
      }
    }
    targets.judge(beside.millis(99) < 2 * alone.millis(99), "in all: " + compare(alone, beside));
    if (!driver.processes().nodes().isEmpty()) {
      for (Ending ending : Ending.values()) {
        end(ending, targets);
      }
    }
  }

  private static String compare(Tally alone, Tally beside) {
    return "light p99 from %.1f to %.1f ms (%.2f times), p50 from %.1f to %.1f ms"
        .formatted(
            alone.millis(99),
            beside.millis(99),
            beside.millis(99) / alone.millis(99),
            alone.millis(50),
            beside.millis(50));
  }

  private HeavyClients start(int timeoutSeconds) {
    return new HeavyClients(driver.endpoints(), queries, clients, timeoutSeconds);
  }

  private void end(Ending ending, Targets targets) throws IOException {
    HeavyClients heavy = start(ending == Ending.TIMED_OUT ? SECONDS_BEFORE_STOP : QUERY_SECONDS);
    try {
      coresUsed(1);
      heavy.finish();
      double busy = coresUsed(SECONDS_BEFORE_STOP - 1);
      switch (ending) {
        case ABANDONED -> heavy.close();
        case CANCELLED -> cancelAll();
        case TIMED_OUT -> {}
      }
      int seconds = 0;
      while (seconds < MOST_SECONDS_WATCHED && coresUsed(1) > IDLE_CORES) {
        seconds++;
      }
      targets.judge(
          busy > IDLE_CORES && seconds <= MOST_SECONDS_TO_STOP,
          "%s queries: the nodes went from %.1f cores to under %.1f after %d s"
              .formatted(
                  ending.name().toLowerCase(Locale.ROOT).replace('_', '-'),
                  busy,
                  IDLE_CORES,
                  seconds));
    } finally {
      heavy.close();
    }
  }

  private void cancelAll() throws IOException {
    for (Endpoint endpoint : driver.endpoints()) {
      for (var running : new ObjectMapper().readTree(endpoint.get("queries")).path("queries")) {
        if (queries.contains(running.path("text").asText())) {
          try {
            endpoint.request("DELETE", "queries/" + running.path("id").asText());
          } catch (IOException _) {
            // It has ended since it was listed. If it has not, the nodes stay busy.
          }
        }
      }
    }
  }

  /** Waits, and returns the cores that the server used meanwhile. */
  private double coresUsed(int seconds) {
    double before = driver.processes().cpuSeconds();
    Driver.sleepUntil(RealTime.nanos() + seconds * SECOND_NANOS);
    return (driver.processes().cpuSeconds() - before) / seconds;
  }
}
