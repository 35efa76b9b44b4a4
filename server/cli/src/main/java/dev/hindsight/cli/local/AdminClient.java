package dev.hindsight.cli.local;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Outages;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.gateway.audit.AuditLog;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.client.LedgerAdmin;
import dev.hindsight.ledger.client.RemoteLedger;
import dev.hindsight.node.NodeControl;
import dev.hindsight.node.NodeReport;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.Secrets;
import dev.hindsight.node.config.TextFiles;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.NettyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** A command's seat on the nodes' network, from which it asks nodes and the ledger. */
public final class AdminClient implements AutoCloseable {
  private static final long REPORT_TIMEOUT_MILLIS = 1_500;

  /** A command that has just started makes its TLS handshakes slowly, and one after another. */
  private static final long HANDSHAKE_MILLIS = 40;

  private final ClusterConfig config;
  private final Path auditFile;
  private final Path layoutFile;
  private final NettyNetwork network;
  private final LedgerClient ledger;
  private CompletableFuture<?> looking = CompletableFuture.completedFuture(null);

  AdminClient(ClusterConfig config, Path folder) {
    this.config = config;
    this.auditFile = folder.resolve("audit.jsonl");
    this.layoutFile = folder.resolve("last-layout");
    this.network = new Secrets(folder).connect(config, Secrets.OPERATOR, 1);
    this.ledger = RemoteLedger.connect(network, config.namesWith(Role.LEDGER));
  }

  public NettyNetwork network() {
    return network;
  }

  public LedgerClient ledger() {
    return ledger;
  }

  public LedgerAdmin members() {
    return new LedgerAdmin(network, config.namesWith(Role.LEDGER));
  }

  /** Asks all the nodes at once. */
  public Map<String, NodeReport> reports(List<String> nodes) {
    Map<String, CompletableFuture<NodeReport>> asked = new LinkedHashMap<>();
    long timeoutMillis = patienceFor(nodes);
    for (String node : nodes) {
      asked.put(node, NodeReport.ask(network, node, timeoutMillis));
    }
    Map<String, NodeReport> reports = new LinkedHashMap<>();
    asked.forEach((node, report) -> reports.put(node, report.join()));
    network.knownLevel().requireCurrent();
    return reports;
  }

  /** Of the nodes that answer. Asking also tells them the level that this client knows. */
  public Map<String, Release> releases(List<String> nodes) {
    Map<String, Release> releases = new ConcurrentHashMap<>();
    nodes.stream()
        .map(
            node ->
                NodeControl.release(network, node, patienceFor(nodes))
                    .thenAccept(release -> releases.put(node, release)))
        .toList()
        .forEach(asked -> asked.handle((_, _) -> true).join());
    network.knownLevel().requireCurrent();
    return releases;
  }

  private long patienceFor(List<String> nodes) {
    return REPORT_TIMEOUT_MILLIS + (config.tls() ? HANDSHAKE_MILLIS * nodes.size() : 0);
  }

  /**
   * Whether a node is ready, or lacks only shards that no wait would bring.
   *
   * @param hopeless picks the mask of such stores
   */
  public boolean isReady(String node, NodeReport report, ToLongFunction<Outages> hopeless) {
    if (!report.awaitsOnlyShards()) {
      return report.state().isReady();
    }
    // It is asked again and again, also while the ledger is down.
    looking = looking.isDone() ? ledger.snapshot() : looking;
    Catalog catalog = ledger.latest();
    if (catalog == null) {
      return false;
    }
    long lacking =
        Store.maskOf(
            catalog.layout().shardsOn(node).stream()
                .filter(shard -> !shard.retired() && !report.readyShards().contains(shard.id()))
                .map(Shard::store)
                .collect(Collectors.toSet()));
    return lacking != 0 && (lacking & ~hopeless.applyAsLong(catalog.outages())) == 0;
  }

  /** Tells the operator of each store that was waived or fenced when the ledger was last asked. */
  public void printOutages() {
    Catalog catalog = ledger.latest();
    if (catalog != null) {
      Store.idsIn(catalog.outages().stores())
          .mapToObj(catalog.layout()::store)
          .forEach(
              store -> System.out.println("For now " + catalog.outages().explain(store) + "."));
    }
  }

  /** Has the gateways that answer note a command in their audit logs, or else this folder. */
  public void audit(String command, String result) {
    String user = System.getProperty("user.name");
    if (!NodeControl.audit(network, config.namesWith(Role.GATEWAY), user, command, result)) {
      try (AuditLog log = new AuditLog(auditFile)) {
        log.add(NodeControl.auditLine(user, command, result));
      }
    }
  }

  public NodeReport report(String node) {
    return requireNonNull(reports(List.of(node)).get(node));
  }

  /** The layout now. It is noted in the folder, for when the ledger is down. */
  public Layout layout() throws IOException {
    Layout layout = Fiber.await(ledger.snapshot()).layout();
    Encoder out = new Encoder();
    layout.encode(out);
    TextFiles.writePrivate(layoutFile, layoutHeading() + HexFormat.of().formatHex(out.toBytes()));
    return layout;
  }

  private String layoutHeading() {
    return "layout 1 " + config.id() + "\n";
  }

  /** The layout now if the reports show a working ledger, and else the last that was seen. */
  public Layout lastKnownLayout(Map<String, NodeReport> reports) throws IOException {
    List<String> members = config.namesWith(Role.LEDGER);
    long answering =
        members.stream()
            .filter(name -> reports.getOrDefault(name, NodeReport.UNREACHABLE).state().isReady())
            .count();
    if (answering > members.size() / 2) {
      try {
        return layout();
      } catch (HindsightException justFailed) {
        return notedLayout();
      }
    }
    return notedLayout();
  }

  private Layout notedLayout() throws IOException {
    String noted = Files.exists(layoutFile) ? TextFiles.read(layoutFile) : "";
    return noted.startsWith(layoutHeading())
        ? Layout.decode(
            new Decoder(HexFormat.of().parseHex(noted.substring(layoutHeading().length()))))
        : config.firstLayout();
  }

  @Override
  public void close() {
    ledger.close();
    network.close();
  }
}
