package dev.hindsight.faults;

import dev.hindsight.faults.check.Verdict;
import dev.hindsight.faults.cluster.Cluster;
import dev.hindsight.faults.history.Backup;
import dev.hindsight.faults.history.ChangeReplay;
import dev.hindsight.faults.history.Episode;
import dev.hindsight.faults.history.Feature;
import dev.hindsight.faults.history.Following;
import dev.hindsight.faults.history.History;
import dev.hindsight.faults.history.Route;
import dev.hindsight.faults.history.RunClock;
import dev.hindsight.faults.history.Setting;
import dev.hindsight.faults.inject.Fault;
import dev.hindsight.faults.inject.Nemesis;
import dev.hindsight.faults.load.Backups;
import dev.hindsight.faults.load.ChangesClient;
import dev.hindsight.faults.load.Client;
import dev.hindsight.faults.load.Gateways;
import dev.hindsight.faults.load.Rehearsal;
import dev.hindsight.faults.load.SourceClient;
import dev.hindsight.faults.load.SourceServer;
import dev.hindsight.faults.load.Standby;
import dev.hindsight.faults.load.Workload;
import dev.hindsight.faults.model.Editions;
import dev.hindsight.faults.model.Stock;
import dev.hindsight.faults.report.RunFiles;
import dev.hindsight.faults.report.Summary;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;
import picocli.CommandLine.Option;

/** {@code hindsight faults}. */
@Command(
    name = "faults",
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Run a cluster under load and faults, and check what its clients saw against the promises.")
public final class FaultsCommand implements Callable<Integer> {
  /** Above the gateways' ports, and below the nodes'. */
  private static final int RESTORED_PORT = 9;

  private static final int STANDBY_PORT = 8;

  private static final Set<Feature> NEED_OWN_CLUSTER =
      EnumSet.range(Feature.STREAMS, Feature.UPGRADE);

  @Option(names = "--seed", description = "Chooses the faults and the requests.")
  private long seed = 1;

  @Option(names = "--duration", defaultValue = "5m", description = "No fault begins after this.")
  private Duration duration = Duration.ZERO;

  @Option(
      names = "--episodes",
      showDefaultValue = Help.Visibility.NEVER,
      description = "Nor after so many draws of faults.")
  private int draws = Integer.MAX_VALUE;

  @Option(
      names = "--settle",
      defaultValue = "80s",
      description = "Load without faults at the end. What is past 60s of it tests P4.")
  private Duration settle = Duration.ZERO;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description =
          "Only these kinds, such as kill,pause,empty-disk. See docs/guides/fault-tests.md.")
  private @Nullable List<String> faults;

  @Option(names = "--reads", description = "Queries a second.")
  private int reads = 200;

  @Option(names = "--writes", description = "Small writes a second.")
  private int writes = 40;

  @Option(
      names = "--clients",
      split = ",",
      paramLabel = "KIND",
      description =
          "Further clients to run and check: graphs, tokens, rights, cancels, homes, writers.")
  private @Nullable List<Client> clients;

  @Option(
      names = "--features",
      split = ",",
      paramLabel = "NAME",
      description =
          "Also use and check these, and fail if one never serves: search, versions, patches,"
              + " groups, stars, streams, rollbacks, standby, splits; or all of those; and joins, paths, tables, named, reasoning, sources, warmup, rounds and reuse.")
  private @Nullable List<String> features;

  @Option(
      names = "--upgrade-from",
      paramLabel = "PROGRAM",
      description =
          "An earlier release's hindsight. The cluster starts with it, and is upgraded between faults.")
  private @Nullable Path oldRelease;

  @Option(names = "--out", description = "A new folder for the cluster, report and timeline.")
  private @Nullable Path out;

  @Option(names = "--stores", split = ",", description = "The stores to make, or to write to.")
  private List<String> stores = List.of("alpha", "beta", "gamma");

  @Option(names = "--shards", description = "For each store.")
  private int shards = 2;

  @Option(names = "--replicas", description = "For each shard.")
  private int replicas = 3;

  @Option(names = "--gateways", description = "At most 8.")
  private int gatewayCount = 2;

  @Option(names = "--copy-memory", paramLabel = "SIZE", description = "As for cluster up.")
  private @Nullable String copyMemory;

  @Option(names = "--table-memory", paramLabel = "SIZE", description = "As for cluster up.")
  private @Nullable String tableMemory;

  @Option(names = "--no-copy", paramLabel = "STORE", description = "As for cluster up.")
  private @Nullable List<String> uncopied;

  @Option(
      names = "--served",
      split = ",",
      paramLabel = "ROUTE",
      description =
          "Fail unless answers come by each of these: cache, view, copy, forwarded, mixed, stores."
              + " By default stores; copy too unless --copy-memory or --url is given; and then view unless --no-copy is.")
  private @Nullable List<Route> routes;

  @Option(names = "--rebuilds", description = "Fail unless so many serving copies are replaced.")
  private int rebuilds = 0;

  @Option(names = "--relays", description = "Nodes that read the ledger for gateways.")
  private int relays = 0;

  @Option(names = "--cells", description = "Groups of nodes that each hold all the data.")
  private int cells = 0;

  @Option(names = "--nodes", description = "Processes; 0 gives each role its own.")
  private int nodes = 6;

  @Option(names = "--java-options", paramLabel = "ROLE=OPTIONS", description = "As for cluster up.")
  private @Nullable List<String> javaOptions;

  @Option(names = "--port", description = "Gateways listen from here up, nodes from 10 higher.")
  private int port = 7270;

  @Option(
      names = "--loop-disks",
      description =
          "Mount a file system for each node, which adds full-disk, slow-disk and power-cut."
              + " Needs Linux and root.")
  private boolean loopDisks;

  @Option(
      names = "--faketime",
      paramLabel = "LIBRARY",
      description = "The path of libfaketimeMT.so.1, which adds clock jumps.")
  private @Nullable Path faketime;

  @Option(
      names = "--clock-rates",
      description = "With --faketime: add clock-rate, which makes a node's clocks fast or slow.")
  private boolean clockRates;

  @Option(
      names = "--url",
      split = ",",
      description =
          "Only load and check these gateways, while you inject faults. The test data stays.")
  private @Nullable List<URI> urls;

  @Option(names = "--token-file", description = "With --url: a token that may read and write.")
  private @Nullable Path tokenFile;

  @Option(names = "--authority", description = "With --url: the cluster's authority.pem.")
  private @Nullable Path authority;

  private final RunClock clock = new RunClock();
  private Following following = Following.NONE;

  @Override
  public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
    require(reads > 0 && writes > 0, "--reads and --writes must be at least 1");
    require(gatewayCount > 0 && gatewayCount < RESTORED_PORT, "--gateways must be from 1 to 8");
    require(urls == null || faults == null, "with --url, the faults are yours to inject");
    require(
        urls == null || urls.stream().allMatch(url -> url.toString().matches("https?://.+")),
        "--url must begin with http:// or https://");
    require(faketime == null || Files.isRegularFile(faketime), "no such file: " + faketime);
    require(
        faketime != null || !clockRates,
        "--clock-rates needs --faketime with the path of libfaketimeMT.so.1; install libfaketime");
    require(oldRelease == null || Files.isExecutable(oldRelease), "no such program: " + oldRelease);
    require(
        urls == null || Collections.disjoint(features(), NEED_OWN_CLUSTER),
        "with --url, there can be no streams, rollbacks, standby, sources, splits or upgrade");
    require(
        oldRelease == null || !features().contains(Feature.SOURCES),
        "an earlier release has no sources");
    require(relays > 0 || !features().contains(Feature.ROUNDS), "rounds needs --relays");
    require(
        oldRelease == null || !features().contains(Feature.REASONING),
        "an earlier release has no reasoning");
    require(
        !features().contains(Feature.REUSE) || (oldRelease == null && faketime == null),
        "reuse needs this release, and clocks that run");
    require(
        !features().contains(Feature.MOVES) || features().contains(Feature.JOINS),
        "moves needs joins");
    require(stores.size() > 1 || !features().contains(Feature.STREAMS), "streams needs two stores");
    require(
        urls != null || shards > 1 || !features().contains(Feature.TABLES),
        "tables needs two shards");
    List<Fault> kinds = kinds();
    Path folder =
        out == null ? Files.createTempDirectory("hindsight-faults-") : Files.createDirectories(out);
    require(!Files.exists(folder.resolve("cluster")), folder + " holds an earlier run");
    System.out.println("Seed " + seed + "; results go to " + folder);
    Rehearsal.hold();
    Cluster cluster = new Cluster(folder.resolve("cluster"), faketime, oldRelease);
    History history = urls == null ? runLocal(cluster, kinds) : run(urls, null, null, kinds);
    Verdict verdict = Verdict.of(history, following);
    String summary = Summary.of(history, verdict);
    RunFiles.write(folder, history, verdict, summary);
    System.out.print("\n" + summary);
    if (!verdict.broken().isEmpty()) {
      throw new IOException(
          "broken promises: " + verdict.broken() + "; see " + folder.resolve("violations.txt"));
    }
    cluster.deleteData();
    return 0;
  }

  private Setting setting() {
    Set<Route> usual =
        copyMemory == null && urls == null
            ? uncopied == null
                ? Set.of(Route.VIEW, Route.COPY, Route.STORES)
                : Set.of(Route.COPY, Route.STORES)
            : Set.of(Route.STORES);
    return new Setting(
        stores,
        uncopied == null ? Set.of() : Set.copyOf(uncopied),
        routes == null ? usual : Set.copyOf(routes),
        rebuilds,
        copyMemory != null,
        features());
  }

  private Set<Feature> features() {
    Set<Feature> chosen =
        oldRelease == null ? EnumSet.noneOf(Feature.class) : EnumSet.of(Feature.UPGRADE);
    for (String name : features == null ? List.<String>of() : features) {
      List<Feature> named =
          EnumSet.complementOf(EnumSet.of(Feature.UPGRADE)).stream()
              .filter(
                  feature -> name.equals("all") ? feature.isInAll() : name.equals(feature.label()))
              .toList();
      require(!named.isEmpty(), "there is no feature '" + name + "'; see --help");
      chosen.addAll(named);
    }
    return chosen;
  }

  private List<Fault> kinds() {
    Map<String, Fault> possible = new LinkedHashMap<>();
    for (Fault kind : Fault.values()) {
      if ((loopDisks || !kind.needsLoopDisks())
          && (features().contains(Feature.SPLITS) || kind != Fault.AUTO_SPLIT)
          && (features().contains(Feature.WARMUP) || !kind.needsWarmup())
          && (features().contains(Feature.REUSE) || kind != Fault.SWITCH_REUSE)
          && (faketime != null || kind != Fault.CLOCK)
          && (clockRates || kind != Fault.CLOCK_RATE)
          && (relays >= Nemesis.RELAYS_OF_A_NODE || kind != Fault.RELAYS_DOWN)
          && (nodes == 0 || !(kind.needsOwnPlanners() || kind == Fault.FENCE))) {
        possible.put(kind.label(), kind);
      }
    }
    List<Fault> kinds = new ArrayList<>();
    for (String name : faults == null ? possible.keySet() : faults) {
      require(
          possible.containsKey(name),
          "'%s' is not one of %s; --loop-disks, --faketime, --clock-rates, --relays 3, --nodes 0 and --features splits,warmup,reuse add more"
              .formatted(name, possible.keySet()));
      kinds.add(possible.get(name));
    }
    // Between other faults, the cluster seldom has the calm in which it splits.
    if (features().contains(Feature.SPLITS) && !kinds.contains(Fault.AUTO_SPLIT)) {
      kinds.add(Fault.AUTO_SPLIT);
    }
    return kinds;
  }

  /** Some features appear only with much data or on large machines, unless nodes are told. */
  private List<String> javaOptions() {
    List<String> all = new ArrayList<>(javaOptions == null ? List.of() : javaOptions);
    if (features().contains(Feature.WARMUP)) {
      addOption(all, "gateway=", "-Dhindsight.warmup.triples=0");
    }
    if (features().contains(Feature.ROUNDS)) {
      // A process takes the options of the first of its roles.
      for (String role : List.of("gateway=", "replica=", "ledger=")) {
        addOption(all, role, "-Dhindsight.ledger.cores=8");
      }
    }
    return all;
  }

  private static void addOption(List<String> all, String role, String option) {
    String own = all.stream().filter(it -> it.startsWith(role)).findAny().orElse(role);
    all.remove(own);
    all.add(own + " " + option);
  }

  private History runLocal(Cluster cluster, List<Fault> kinds)
      throws IOException, InterruptedException, GeneralSecurityException {
    List<String> options =
        new ArrayList<>(
            List.of(
                "--stores="
                    + String.join(",", stores)
                    + (features().contains(Feature.ROLLBACKS) ? "," + Stock.STORE : "")
                    + (features().contains(Feature.SOURCES) ? "," + Editions.STORE : ""),
                "--shards=" + shards,
                "--replicas=" + replicas,
                "--gateways=" + gatewayCount,
                "--relays=" + relays,
                "--cells=" + cells,
                "--port=" + port,
                "--node-port=" + (port + 10),
                "--loops=gateway=2",
                "--loops=replica=1"));
    if (copyMemory != null) {
      options.add("--copy-memory=" + copyMemory);
    }
    if (tableMemory != null) {
      options.add("--table-memory=" + tableMemory);
    }
    setting().uncopied().forEach(store -> options.add("--no-copy=" + store));
    javaOptions().forEach(option -> options.add("--java-options=" + option));
    if (nodes != 0) {
      options.add("--nodes=" + nodes);
    }
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  try {
                    cluster.close();
                  } catch (IOException failure) {
                    System.err.println("hindsight: " + failure.getMessage());
                  }
                }));
    try (cluster;
        SourceServer source = features().contains(Feature.SOURCES) ? new SourceServer() : null) {
      if (source != null) {
        options.add("--allow-address=" + source.address());
      }
      System.out.println("Faults: " + kinds.stream().map(Fault::label).toList());
      return run(cluster.create(options, loopDisks).gateways(), cluster, source, kinds);
    }
  }

  private History run(
      List<URI> addresses,
      @Nullable Cluster cluster,
      @Nullable SourceServer source,
      List<Fault> kinds)
      throws IOException, InterruptedException, GeneralSecurityException {
    String token =
        tokenFile == null ? null : Files.readString(tokenFile).replace("\uFEFF", "").strip();
    try (Gateways gateways = new Gateways(addresses, token, authority, clock);
        Workload workload = new Workload(gateways, setting(), clock, seed)) {
      if (cluster != null) {
        return underFaults(workload, cluster, source, kinds);
      }
      start(workload);
      Thread.sleep(duration);
      return workload.finish(false, List.of());
    }
  }

  private void start(Workload workload) throws IOException, InterruptedException {
    workload.start(reads, writes, clients == null ? List.of() : clients);
    System.out.println("The load has begun.");
  }

  private History underFaults(
      Workload workload, Cluster cluster, @Nullable SourceServer source, List<Fault> kinds)
      throws IOException, InterruptedException, GeneralSecurityException {
    Path saved = cluster.folder().resolve("saved");
    try (ChangesClient stream = new ChangesClient(workload.gateways(), clock, null);
        ChangesClient limited =
            features().contains(Feature.STREAMS)
                ? new ChangesClient(workload.gateways(), clock, workload.limitedReader())
                : null;
        Standby standby =
            features().contains(Feature.STANDBY)
                ? new Standby(workload, clock, saved, port + STANDBY_PORT, seed)
                : null) {
      if (standby != null) {
        standby.start();
      }
      start(workload);
      SourceClient follower = source == null ? null : workload.follow(source);
      if (features().contains(Feature.SPLITS)) {
        cluster.command("auto-shard", "on", "--bound=1m");
      }
      if (features().contains(Feature.REUSE)) {
        cluster.command("reuse-snapshots", "100");
      }
      Backups backups = new Backups(workload, clock, saved);
      List<ChangesClient> streams = limited == null ? List.of(stream) : List.of(stream, limited);
      List<Episode> episodes;
      try (backups) {
        backups.start();
        workload.startChurn();
        streams.forEach(ChangesClient::start);
        episodes =
            new Nemesis(cluster, workload, clock, System.out).run(kinds, seed, duration, draws);
      }
      if (standby != null) {
        standby.stop();
      }
      if (episodes.stream().allMatch(episode -> episode.problems().isEmpty())) {
        Thread.sleep(settle);
      }
      History history = workload.finish(true, episodes);
      following = follower == null ? Following.NONE : follower.finish();
      List<ChangeReplay> replays = new ArrayList<>();
      for (ChangesClient each : streams) {
        replays.addAll(each.finish());
      }
      List<Backup> compared = new ArrayList<>(backups.restoreLast(port + RESTORED_PORT));
      if (standby != null) {
        compared.addAll(standby.finish(port + RESTORED_PORT));
      }
      return history.with(compared, replays);
    }
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
