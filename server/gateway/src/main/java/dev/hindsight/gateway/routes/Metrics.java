package dev.hindsight.gateway.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Moves;
import dev.hindsight.catalog.PartPlacement;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.admission.Admission;
import dev.hindsight.gateway.call.Backend;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.wire.Fiber;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.ResourceBundle;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Prometheus metrics. Labels are routes, statuses, stores and the busiest clients, so their number
 * is bounded.
 */
public final class Metrics {
  private static final double[] SECONDS = {
    0.001, 0.0025, 0.005, 0.01, 0.02, 0.04, 0.1, 0.25, 1, 5, 30, 300
  };

  private static final ResourceBundle HELP = ResourceBundle.getBundle("metric-help", Locale.ROOT);

  private final Admission admission;
  private final Readiness readiness;
  private final Probes probes;
  private final Supplier<Map<String, Number>> others;
  private final Counter failures =
      Counter.builder()
          .name("hindsight_request_failures_total")
          .help(help("hindsight_request_failures_total"))
          .labelNames("route", "code")
          .withoutExemplars()
          .build();
  private final Histogram durations =
      Histogram.builder()
          .name("hindsight_request_seconds")
          .help(help("hindsight_request_seconds"))
          .labelNames("route")
          .classicOnly()
          .classicUpperBounds(SECONDS)
          .withoutExemplars()
          .build();
  private final List<DistributionDataPoint> durationsByRoute =
      Stream.of(Route.values()).map(route -> durations.labelValues(route.label())).toList();

  /** The supplier's keys are names with their labels, as the text format writes them. */
  public Metrics(
      Admission admission,
      Readiness readiness,
      Probes probes,
      Supplier<Map<String, Number>> others) {
    this.admission = admission;
    this.readiness = readiness;
    this.probes = probes;
    this.others = others;
  }

  /** One that nobody is shown. */
  Metrics unseen() {
    return new Metrics(admission, readiness, probes, others);
  }

  void record(Route route, Exchange exchange) {
    ErrorCode failure = exchange.failure();
    if (failure == null) {
      durationsByRoute.get(route.ordinal()).observe((Time.nanos() - exchange.arrivalNanos()) / 1e9);
    } else {
      CounterDataPoint counter = failures.labelValues(route.label(), failure.name());
      counter.inc();
      exchange.countRepeatsWith(counter::inc);
    }
  }

  /**
   * A gateway that has never reached the ledger can check no token. It then shows only that it is
   * not ready and why, as its other answers do to anyone.
   */
  void serve(Backend backend, Exchange exchange) {
    boolean blind =
        backend.callers().cannotCheck(exchange)
            && Fiber.await(readiness.survey()).catalog() == null;
    String text;
    if (blind) {

      text = textOf(clusterAt(Readiness.Survey.NO_LEDGER));
    } else {
      try (Call call = new Call(backend, exchange)) {

        text = everything(call);
      }
    }
    exchange.response().send(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.getBytes(UTF_8));
  }

  private String everything(Call call) {
    CompletableFuture<List<NodeDirectory.Member>> members = probes.members();
    Readiness.Survey survey = Fiber.await(readiness.survey());
    Endpoint.METRICS.right().check(Probes.rightsDuring(survey, call));
    PrometheusRegistry registry = clusterAt(survey);
    registry.register(failures);
    registry.register(durations);
    addNodes(registry, Fiber.await(members));
    addRequests(registry, false);
    addRequests(registry, true);
    gauge(registry, "heap_used_bytes")
        .set((double) (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()));
    return textOf(registry) + described(others.get());
  }

  private static String textOf(PrometheusRegistry registry) {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, registry.scrape());
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return text.toString(UTF_8);
  }

  /** Puts a help text and a type before each metric's first sample. */
  private static String described(Map<String, Number> samples) {
    StringBuilder text = new StringBuilder();
    Set<String> seen = new HashSet<>();
    new TreeMap<>(samples)
        .forEach(
            (sample, value) -> {
              String name = sample.replaceFirst("\\{.*", "");
              if (seen.add(name)) {
                String type = name.endsWith("_total") ? "counter" : "gauge";
                text.append("# HELP %s %s\n# TYPE %s %s\n".formatted(name, help(name), name, type));
              }
              text.append(sample).append(' ').append(value).append('\n');
            });
    return text.toString();
  }

  private static void addNodes(PrometheusRegistry registry, List<NodeDirectory.Member> nodes) {
    Gauge ready = gauge(registry, "node_ready", "node");
    Gauge free = gauge(registry, "node_disk_free_bytes", "node");
    Gauge size = gauge(registry, "node_disk_size_bytes", "node");
    Gauge history = gauge(registry, "node_history_fill_ratio", "node");
    Gauge end = gauge(registry, "node_certificate_end_timestamp_seconds", "node");
    Gauge member = gauge(registry, "ledger_member_ready", "node");
    for (NodeDirectory.Member node : nodes) {
      ready.labelValues(node.name()).set(node.ready() ? 1 : 0);
      if (node.roles().contains("ledger")) {
        member.labelValues(node.name()).set(node.votesInLedger() ? 1 : 0);
      }
      if (node.diskBytes() > 0) {
        free.labelValues(node.name()).set((double) node.diskFreeBytes());
        size.labelValues(node.name()).set((double) node.diskBytes());
        history.labelValues(node.name()).set(node.historyPercent() / 100.0);
      }
      if (node.certificateEndSecond() > 0) {
        end.labelValues(node.name()).set((double) node.certificateEndSecond());
      }
    }
  }

  private PrometheusRegistry clusterAt(Readiness.Survey survey) {
    PrometheusRegistry registry = new PrometheusRegistry();
    Catalog catalog = survey.catalog();
    gauge(registry, "ready").set(readiness.problem(survey) == null ? 1 : 0);
    gauge(registry, "ledger_up").set(catalog == null ? 0 : 1);
    if (catalog != null) {
      gauge(registry, "version").set((double) catalog.version());
      addSharding(registry, catalog);
    }
    Gauge readable = gauge(registry, "store_readable", "store");
    Gauge writable = gauge(registry, "store_writable", "store");
    Gauge voters = gauge(registry, "store_voters", "store");
    Gauge missing = gauge(registry, "store_missing_voters", "store");
    Gauge out = gauge(registry, "store_out_of_service", "store");
    for (Store store : survey.stores()) {
      out.labelValues(store.name()).set(survey.isOut(store) ? 1 : 0);
      missing.labelValues(store.name()).set(survey.missingVoters(store));
      readable.labelValues(store.name()).set(survey.isReadable(store) ? 1 : 0);
      writable.labelValues(store.name()).set(survey.isWritable(store) ? 1 : 0);
      voters.labelValues(store.name()).set(survey.servingVoters(store));
    }
    return registry;
  }

  private static void addSharding(PrometheusRegistry registry, Catalog catalog) {
    Gauge shards = gauge(registry, "store_shards", "store");
    Gauge parts = gauge(registry, "store_table_parts", "store");
    Gauge holders = gauge(registry, "store_table_holders", "store");
    for (Store store : catalog.layout().liveStores()) {
      List<PartPlacement> tables = PartPlacement.inService(catalog, store.id());
      parts.labelValues(store.name()).set(tables.size());
      holders
          .labelValues(store.name())
          .set(tables.stream().mapToInt(each -> each.serving().size()).min().orElse(0));
      shards.labelValues(store.name()).set(catalog.layout().shardsOf(store.id()).size());
    }
    gauge(registry, "replicas_moving").set(Moves.of(catalog).all().size());
    gauge(registry, "nodes_holding_loads").set(new ShardingSettings(catalog).heldNodes().size());
  }

  private void addRequests(PrometheusRegistry registry, boolean waiting) {
    String state = waiting ? "waiting" : "running";
    Gauge gauge = gauge(registry, "requests_" + state, "lane");
    for (Admission.Kind kind : Admission.Kind.values()) {
      gauge.labelValues(kind.name().toLowerCase(Locale.ROOT)).set(admission.count(kind, waiting));
    }
  }

  private static Gauge gauge(PrometheusRegistry registry, String name, String... labels) {
    return Gauge.builder()
        .name("hindsight_" + name)
        .help(help("hindsight_" + name))
        .labelNames(labels)
        .withoutExemplars()
        .register(registry);
  }

  private static String help(String name) {
    return HELP.containsKey(name) ? HELP.getString(name) : name.replace('_', ' ');
  }
}
