package dev.hindsight.cli.admin;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.GatewaySettings;
import dev.hindsight.gateway.access.Tokens;
import dev.hindsight.ledger.client.LedgerAdmin;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.ledger.protocol.StartOrder;
import dev.hindsight.node.Polling;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.NodeConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.TextFiles;
import dev.hindsight.node.config.Usage;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sees an operator's order for a cold start through, until the ledger serves. */
final class LedgerStart {
  /** If the command dies after a forced start, nobody else has the one token that works. */
  static final String TOKEN_FILE = "rebuild.token";

  private static final Duration MEMBERS_LIMIT = Duration.ofSeconds(30);
  private static final Duration FOUNDING_LIMIT = Duration.ofMinutes(2);

  private final Reconfiguration reconfiguration;
  private final ClusterConfig config;
  private final Duration patience;
  private final LedgerAdmin admin;
  private final Path tokenFile;

  private boolean forced;

  /** Whether a try has failed that may yet come into force. */
  private boolean inDoubt;

  LedgerStart(Reconfiguration reconfiguration, Duration patience) {
    this.reconfiguration = reconfiguration;
    this.patience = patience;
    config = reconfiguration.cluster().config();
    tokenFile = reconfiguration.cluster().folder().resolve(TOKEN_FILE);
    admin = awaitMembers(reconfiguration);
  }

  /** Gives members that have only just started the time to answer, so that they count. */
  static LedgerAdmin awaitMembers(Reconfiguration reconfiguration) {
    List<String> members = reconfiguration.cluster().config().namesWith(Role.LEDGER);
    LedgerAdmin admin = reconfiguration.operator().members();
    long running =
        reconfiguration.operator().reports(members).values().stream()
            .filter(report -> report.state().answers())
            .count();
    Polling.await(MEMBERS_LIMIT, () -> admin.statuses().size() >= running);
    return admin;
  }

  /** It has done its part once the ledger waits for no member. */
  void override() {
    try {
      awaitService(patience);
      System.out.println("The ledger has resumed.");
    } catch (HindsightException failure) {
      if (failure.code() != ErrorCode.STORE_UNREACHABLE) {
        throw failure;
      }
      System.out.println("The members have resumed, and " + failure.getMessage() + ".");
    }
  }

  /** Fails with what the ledger waits for, unless it comes to serve. */
  void run(List<String> waived, List<String> nodesOrZones, long history) throws IOException {
    List<String> lost = nodesOrZones.stream().flatMap(this::nodesOf).distinct().toList();
    List<String> without =
        lost.stream()
            .filter(
                node ->
                    config.node(node).has(Role.REPLICA)
                        || (config.node(node).has(Role.GATEWAY)
                            && (nodesOrZones.contains(node) || isSilent(node))))
            .toList();
    StartOrder order = new StartOrder(waived, without, history, List.of());
    if (order.mayForce()) {
      force(order, lost);
    }
    awaitService(order.mayForce() ? FOUNDING_LIMIT : patience);
    report(order, Fiber.await(reconfiguration.operator().ledger().snapshot()));
  }

  /** Naming a zone does not overrule a gateway there that can say what it has seen. */
  private boolean isSilent(String node) {
    return reconfiguration.operator().reports(List.of(node)).values().stream()
        .noneMatch(report -> report.state().answers());
  }

  private Stream<String> nodesOf(String nodeOrZone) {
    List<String> nodes =
        config.nodes().stream()
            .filter(node -> nodeOrZone.equals(node.name()) || nodeOrZone.equals(node.zone()))
            .map(NodeConfig::name)
            .toList();
    Usage.require(!nodes.isEmpty(), "there is no node or zone " + nodeOrZone);
    return nodes.stream();
  }

  private void force(StartOrder bare, List<String> lost) throws IOException {
    // An earlier run's token may be the one that works, until this start comes into force.
    String earlier = keptTokens();
    List<Change.Setting> settings = new ArrayList<>();
    settings.add(config.settings().policy().asSetting());
    if (config.tls()) {
      String token = GatewaySettings.newToken();
      settings.addAll(Tokens.startingOver(RootTokens.hashes(reconfiguration, lost), token));
      keepTokens(earlier + token + "\n");
    }
    StartOrder order = new StartOrder(bare.waived(), bare.without(), bare.history(), settings);
    try {
      insist(patience, () -> tryOnce(order));
    } catch (HindsightException failure) {
      if (!inDoubt) {
        keepTokens(earlier);
      }
      throw failure;
    }
  }

  private void tryOnce(StartOrder order) {
    try {
      forced = admin.force(order);
    } catch (HindsightException failure) {
      inDoubt |=
          switch (failure.code()) {
            case BAD_REQUEST, UNKNOWN_STORE, STORE_UNREACHABLE, LEDGER_UNREACHABLE -> false;
            default -> true;
          };
      throw switch (failure.code()) {
        case STORE_UNREACHABLE, NOT_READY ->
            new HindsightException(
                failure.code(), "the ledger is waiting for " + failure.getMessage(), failure);
        default -> failure;
      };
    }
  }

  /** The override is repeated, for members that start meanwhile. */
  private void awaitService(Duration limit) {
    insist(
        limit,
        () -> {
          List<MemberStatus> members = admin.statuses();
          if (!admin.isServing(members)) {
            admin.override();
            throw members.stream()
                .max(
                    Comparator.comparing(MemberStatus::awaitsStores)
                        .thenComparing(member -> !member.serves()))
                .map(
                    member ->
                        new HindsightException(
                            member.awaitsStores()
                                ? ErrorCode.STORE_UNREACHABLE
                                : ErrorCode.NOT_READY,
                            "the ledger is " + member.state()))
                .orElseGet(
                    () -> new HindsightException(ErrorCode.NOT_READY, "the ledger is starting"));
          }
        });
  }

  /** Repeats a step while time may mend its failure, and then throws the last. */
  private static void insist(Duration limit, Runnable step) {
    AtomicReference<@Nullable HindsightException> last = new AtomicReference<>();
    BooleanSupplier succeeds =
        () -> {
          try {
            step.run();
            return true;
          } catch (HindsightException failure) {
            if (failure.code() == ErrorCode.BAD_REQUEST
                || failure.code() == ErrorCode.UNKNOWN_STORE) {
              throw failure;
            }
            last.set(failure);
            return false;
          }
        };
    if (!Polling.await(limit, succeeds)) {
      throw requireNonNull(last.get());
    }
  }

  /** It also hands over the token of an earlier run that was cut short. */
  private void report(StartOrder order, Catalog catalog) throws IOException {
    Optional<String> token =
        keptTokens().lines().filter(secret -> Tokens.isInForce(secret, catalog)).findAny();
    if (forced) {
      System.out.println("The ledger has resumed, by a forced start.");
      costsOf(order).forEach(System.out::println);
      System.out.println(
          "If this folder missed a 'cluster set', check whom gateways now trust: "
              + config.settings().policy().asSetting().value());
    } else if (token.isPresent()) {
      System.out.println("The ledger serves, since an earlier forced start.");
    } else {
      System.out.println("The ledger serves. Nothing was forced, so its writes and tokens stand.");
    }
    reconfiguration.operator().printOutages();
    if (token.isPresent()) {
      System.out.println("Every token has ended, the root token too. This one has admin on '*':");
      System.out.println(token.get());
    } else if (forced) {
      System.out.println("Every token has ended.");
    }
    keepTokens("");
  }

  private static List<String> costsOf(StartOrder order) {
    List<String> costs = new ArrayList<>();
    if (!order.waived().isEmpty()) {
      costs.add(
          "Writes that only %s held are left behind. A store that returns with any is fenced until 'cluster salvage'."
              .formatted(String.join(", ", order.waived())));
    }
    if (!order.without().isEmpty()) {
      costs.add(
          "If one of the other replicas runs on an old copy of its disk, its store may lack acknowledged writes until it hears from %s, and is then fenced until 'cluster salvage'."
              .formatted(String.join(", ", order.without())));
    }
    if (order.history() != StartOrder.ANY_HISTORY) {
      costs.add("A store with writes of another history is fenced until 'cluster salvage'.");
    }
    costs.add("The settings are again those of " + ClusterConfig.FILE_NAME + ".");
    return costs;
  }

  private String keptTokens() throws IOException {
    return Files.exists(tokenFile) ? TextFiles.read(tokenFile) : "";
  }

  private void keepTokens(String lines) throws IOException {
    if (lines.isEmpty()) {
      Files.deleteIfExists(tokenFile);
    } else {
      TextFiles.writePrivate(tokenFile, lines);
    }
  }
}
