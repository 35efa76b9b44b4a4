package dev.hindsight.cli.admin;

import static java.util.function.Predicate.not;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.cli.client.TextTable;
import dev.hindsight.cli.local.AdminClient;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.gateway.GatewaySettings;
import dev.hindsight.gateway.access.Tokens;
import dev.hindsight.ledger.client.LedgerAdmin;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.node.Polling;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.TextFiles;
import dev.hindsight.replica.LedgerRebuild;
import dev.hindsight.replica.NewestLayout;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for a ledger that will not start. */
final class LedgerCommands {
  private static final String TOKEN_FILE = "rebuild.token";

  private LedgerCommands() {}

  /** Gives members that have only just started the time to read their logs, so that they count. */
  private static LedgerAdmin awaitMembers(Changer changer) {
    List<String> members = changer.cluster().config().namesWith(Role.LEDGER);
    LedgerAdmin admin = new LedgerAdmin(changer.operator().network(), members);
    long running =
        changer.operator().reports(members).values().stream()
            .filter(report -> report.state().answers())
            .count();
    Polling.await(Duration.ofSeconds(30), () -> admin.statuses().size() >= running);
    return admin;
  }

  /** These take turns, since each gives the members a history of its own, one after another. */
  abstract static class Restart extends ChangeCommand {
    abstract void restart(Changer changer) throws IOException;

    @Override
    final void change(Changer changer) throws IOException {
      try (FileChannel turn =
              FileChannel.open(
                  changer.cluster().folder().resolve("ledger.lock"),
                  StandardOpenOption.CREATE,
                  StandardOpenOption.WRITE);
          FileLock _ = turn.lock()) {
        restart(changer);
      }
    }
  }

  @Command(name = "ledger-status", description = "Show what each ledger member says of itself.")
  static final class Status extends ChangeCommand {
    @Override
    boolean onlyLooks() {
      return true;
    }

    @Override
    void change(Changer changer) {
      Map<String, MemberStatus> answers = new HashMap<>();
      awaitMembers(changer).statuses().forEach(status -> answers.put(status.name(), status));
      TextTable table = new TextTable("NAME", "VERSION", "TERM", "LOG", "STATE");
      for (String name : changer.cluster().config().namesWith(Role.LEDGER)) {
        MemberStatus status = answers.get(name);
        if (status == null) {
          table.add(name, "-", "-", "-", "unreachable");
        } else {
          table.add(name, status.version(), status.term(), status.log().index(), status.state());
        }
      }
      System.out.print(table);
    }
  }

  @Command(
      name = "ledger-override",
      description = {
        "Have the running ledger members resume without waiting for the others.",
        "If the replicas know of commits that these members lack, it then waits for a rebuild."
      })
  static final class Resume extends Restart {
    @Override
    void restart(Changer changer) {
      String state = awaitMembers(changer).override(Set.of());
      System.out.println(
          state.isEmpty()
              ? "The ledger has resumed."
              : "The members have resumed. The ledger is " + state + ".");
    }
  }

  private static Set<String> known(List<String> stores, Changer changer) throws IOException {
    Layout layout = changer.operator().lastKnownLayout(Map.of());
    for (String store : stores) {
      if (layout.store(store) == null) {
        throw new HindsightException(ErrorCode.UNKNOWN_STORE, "there is no store " + store);
      }
    }
    return Set.copyOf(stores);
  }

  @Command(
      name = "ledger-waive",
      description = {
        "Have a ledger that has started again go on without hearing from stores that are gone.",
        "Requests that may need them fail, until they are back and confirm the ledger, or are dropped."
      })
  static final class Waive extends Restart {
    @Parameters(arity = "1..*", paramLabel = "STORE", description = "The stores not to wait for.")
    List<String> stores = List.of();

    @Override
    void restart(Changer changer) throws IOException {
      awaitMembers(changer).override(known(stores, changer));
      System.out.println("The ledger has resumed without " + String.join(", ", stores) + ".");
    }
  }

  @Command(
      name = "ledger-rebuild",
      description = {
        "Rebuild a ledger that has lost data or was rolled back, from what the replicas have applied.",
        "First start every node, lost members on empty folders.",
        "Revocations may have been lost, so this ends every token, and prints a new one.",
        "Until then, that is the last line of " + TOKEN_FILE + " in the cluster's folder."
      })
  static final class Rebuild extends Restart {
    @Option(
        names = "--without",
        split = ",",
        paramLabel = "NODE",
        description = "Replica nodes that are lost for good: a minority of each shard at most.")
    List<String> without = List.of();

    @Option(
        names = "--waive",
        split = ",",
        paramLabel = "STORE",
        description = "Stores that are gone, as for ledger-waive.")
    List<String> waived = List.of();

    @Override
    void restart(Changer changer) throws IOException {
      ClusterConfig config = changer.cluster().config();
      without.forEach(config::node);
      AdminClient operator = changer.operator();
      // This may wait, and members and replicas that start meanwhile must count.
      Set<String> roots = config.tls() ? RootTokens.hashes(changer) : Set.of();
      awaitMembers(changer);
      Layout layout =
          NewestLayout.among(
              operator.network(),
              config.namesWith(Role.REPLICA).stream().filter(not(without::contains)).toList(),
              operator.lastKnownLayout(Map.of()));
      // If this command dies once the ledger is rebuilt, nobody else has the one token that works.
      Path kept = changer.cluster().folder().resolve(TOKEN_FILE);
      // An earlier run's may be that one still, or may have been revoked since.
      String earlier = Files.exists(kept) ? TextFiles.read(kept) : "";
      String token = GatewaySettings.newToken();
      List<Change.Setting> settings = new ArrayList<>();
      settings.add(config.settings().policy().asSetting());
      if (config.tls()) {
        TextFiles.writePrivate(kept, earlier + token + "\n");
        settings.addAll(Tokens.startingOver(roots, token));
      }
      long inDoubt;
      try {
        inDoubt =
            LedgerRebuild.run(
                operator.network(),
                config.namesWith(Role.LEDGER),
                layout,
                new LedgerRebuild.Absent(Set.copyOf(without), known(waived, changer)),
                settings);
      } catch (HindsightException failure) {
        if (failure.code() == ErrorCode.CONFLICT && earlier.isEmpty()) {
          Files.deleteIfExists(kept);
        } else if (failure.code() == ErrorCode.CONFLICT) {
          TextFiles.writePrivate(kept, earlier);
        }
        throw failure;
      }
      System.out.println(
          "The ledger has been rebuilt, with every acknowledged write."
              + (inDoubt == 0
                  ? ""
                  : " Up to %d that were never acknowledged are dropped.".formatted(inDoubt)));
      if (config.tls()) {
        System.out.println("Every token has ended, the root token too. This one has admin on '*':");
        System.out.println(token);
        Files.delete(kept);
      } else {
        System.out.println("Every token has ended.");
      }
    }
  }
}
