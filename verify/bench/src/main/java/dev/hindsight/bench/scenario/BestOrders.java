package dev.hindsight.bench.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hindsight.bench.driver.Driver;
import dev.hindsight.bench.driver.Endpoint;
import dev.hindsight.bench.driver.Load;
import dev.hindsight.bench.driver.Loader;
import dev.hindsight.bench.shape.BestOrder;
import dev.hindsight.bench.shape.BestOrder.Reads;
import dev.hindsight.bench.traffic.ModelTraffic;
import dev.hindsight.bench.workload.Workload;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;

/**
 * Regret against the best order for each query: what the server reads for queries of the traffic,
 * over what the model says that they need. No query is measured twice.
 */
public final class BestOrders {
  private static final int EARLY_SECONDS = 30;
  private static final int LATE_SECONDS = 120;
  private static final double EARLY_REGRET = 2;
  private static final double LATE_REGRET = 1.5;
  private static final int MOMENTS = 4;

  /** A query has gone astray if it reads this many times its best order's entries, and some. */
  private static final int ASTRAY_FACTOR = 20;

  private static final int ASTRAY_ENTRIES = 2_000;
  private static final double MOST_ASTRAY = 0.001;

  private final Driver driver;
  private final Workload workload;
  private final List<ModelTraffic.Draw> draws;
  private final Targets targets;
  private int moment;
  private String options = "";

  /** Measures so many queries at each moment. */
  public BestOrders(Driver driver, Workload workload, int queries, Targets targets) {
    this.driver = driver;
    this.workload = workload;
    this.targets = targets;
    draws =
        new ModelTraffic(workload, new ModelTraffic.Options(0, 0, workload.hasBulkFile()))
            .measure(MOMENTS * queries);
  }

  /** Measures at once, after 30 s and 2 minutes of traffic, and after the bulk file, if any. */
  public void run(Load load, Driver.Listener progress) throws IOException {
    options = Load.fields(false, load.copiesOff(), false);
    measure("at first", Double.POSITIVE_INFINITY, false);
    targets.keep(driver.run(load.lasting(0, EARLY_SECONDS), progress));
    measure("after 30 s", EARLY_REGRET, false);
    targets.keep(driver.run(load.lasting(0, LATE_SECONDS - EARLY_SECONDS), progress));
    measure("after 2 minutes", LATE_REGRET, false);
    if (workload.hasBulkFile()) {
      Loader.send(workload.bulkFile(), Loader.gateways(driver.endpoints(), false), 1, _ -> {});
      measure("after the bulk load", Double.POSITIVE_INFINITY, true);
    }
  }

  private void measure(String when, double mostRegret, boolean withBulk) throws IOException {
    Reads read = new Reads(0, 0);
    Reads needed = read;
    int astray = 0;
    int count = 0;
    for (int i = moment++; i < draws.size(); i += MOMENTS, count++) {
      ModelTraffic.Draw draw = draws.get(i);
      Reads best = BestOrder.of(workload.graph(), withBulk, draw.shape(), draw.constants());
      Reads actual = analyze(driver.endpoints().get(count % driver.endpoints().size()), draw);
      astray += actual.entries() > ASTRAY_FACTOR * best.entries() + ASTRAY_ENTRIES ? 1 : 0;
      read = read.plus(actual);
      needed = needed.plus(best);
    }
    double regret = (double) read.entries() / needed.entries();
    targets.judge(
        regret < mostRegret && astray < MOST_ASTRAY * count,
        "%s: regret %.2f in entries (%,d a query for %,d), %.2f with look-ups; %d of %,d queries went astray"
            .formatted(
                when,
                regret,
                read.entries() / count,
                needed.entries() / count,
                (double) read.total() / needed.total(),
                astray,
                count));
  }

  private Reads analyze(Endpoint gateway, ModelTraffic.Draw draw) throws IOException {
    ByteArrayOutputStream answer = new ByteArrayOutputStream();
    gateway.post(
        "explain?analyze=true" + options, Endpoint.FORM, "*/*", draw.query().form(), answer);
    JsonNode actual = new ObjectMapper().readTree(answer.toByteArray()).path("actual");
    return new Reads(actual.path("indexLookups").asLong(), actual.path("indexEntries").asLong());
  }
}
