package dev.hindsight.cli.admin;

import dev.hindsight.catalog.Change;
import dev.hindsight.cli.client.Table;
import dev.hindsight.cli.config.ClusterConfig;
import dev.hindsight.cli.config.Role;
import dev.hindsight.cli.config.Secrets;
import dev.hindsight.cli.local.Operator;
import dev.hindsight.cli.local.Patience;
import dev.hindsight.gateway.GatewaySettings;
import dev.hindsight.gateway.access.Tokens;
import dev.hindsight.ledger.LedgerAdmin;
import dev.hindsight.ledger.MemberStatus;
import dev.hindsight.replica.LedgerRebuild;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands for a ledger that will not start. */
final class LedgerCommands {
  private LedgerCommands() {}

  /** Gives members that have only just started the time to read their logs, so that they count. */
  private static LedgerAdmin awaitMembers(Changer changer) {
    List<String> members = changer.cluster().config().namesWith(Role.LEDGER);
    LedgerAdmin admin = new LedgerAdmin(changer.operator().network(), members);
    long running =
        changer.operator().reports(members).values().stream()
            .filter(report -> report.state().answers())
            .count();
    Patience.await(Duration.ofSeconds(30), () -> admin.statuses().size() >= running);
    return admin;
  }

  @Command(name = "ledger-status", description = "Show what each ledger member says of itself.")
  static final class Status extends ChangeCommand {
    @Override
    void change(Changer changer) {
      Map<String, MemberStatus> answers = new HashMap<>();
      awaitMembers(changer).statuses().forEach(status -> answers.put(status.name(), status));
      Table table = new Table("NAME", "VERSION", "TERM", "LOG", "STATE");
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
        "This loses commits if a running member has lost data that only an absent one has."
      })
  static final class Resume extends ChangeCommand {
    @Override
    void change(Changer changer) {
      awaitMembers(changer).override();
      System.out.println("The ledger has resumed.");
    }
  }

  @Command(
      name = "ledger-rebuild",
      description = {
        "Rebuild a ledger whose majority has lost its data, from what the replicas have applied.",
        "First start every node, lost members on empty folders.",
        "Revocations may have been lost, so this ends every token, and prints a new one."
      })
  static final class Rebuild extends ChangeCommand {
    @Option(
        names = "--without",
        split = ",",
        paramLabel = "NODE",
        description =
            "Replica nodes that are lost for good. Writes that only they applied are lost.")
    List<String> without = List.of();

    @Override
    void change(Changer changer) throws IOException {
      ClusterConfig config = changer.cluster().config();
      without.forEach(config::node);
      Operator operator = changer.operator();
      String token = GatewaySettings.newToken();
      List<Change.Setting> tokens =
          config.tls()
              ? Tokens.startingOver(new Secrets(changer.cluster().folder()).rootToken(), token)
              : List.of();
      awaitMembers(changer);
      long inDoubt =
          LedgerRebuild.run(
              operator.network(),
              config.namesWith(Role.LEDGER),
              operator.lastKnownLayout(Map.of()),
              Set.copyOf(without),
              tokens);
      System.out.println(
          "The ledger has been rebuilt. "
              + (inDoubt == 0
                  ? "These replicas had no write in doubt."
                  : "Up to %d writes were staged, but applied by no replica. Any of them that was acknowledged is lost."
                      .formatted(inDoubt)));
      if (config.tls()) {
        System.out.println("Every token has ended, the root token too. This one has admin on '*':");
        System.out.println(token);
      }
    }
  }
}
