package dev.hindsight.cli.admin;

import dev.hindsight.cli.client.TextTable;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.ledger.protocol.StartOrder;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for a ledger that will not start. */
final class LedgerCommands {
  private static final String NEW_TOKEN =
      "A forced start ends every token, and prints a new one. If the command is interrupted, the token is the last line of "
          + LedgerStart.TOKEN_FILE
          + " in the cluster's folder.";

  private LedgerCommands() {}

  /** These take turns, since each may begin a history, with a token of its own. */
  abstract static class Restart extends ChangeCommand {
    @Option(
        names = "--wait",
        paramLabel = "TIME",
        description = "For nodes that are still starting. Default: 45s.")
    Duration patience = Duration.ofSeconds(45);

    abstract void restart(LedgerStart start) throws IOException;

    @Override
    final void change(Reconfiguration reconfiguration) throws IOException {
      try (FileChannel turn =
              FileChannel.open(
                  reconfiguration.cluster().folder().resolve("ledger.lock"),
                  StandardOpenOption.CREATE,
                  StandardOpenOption.WRITE);
          FileLock _ = turn.lock()) {
        restart(new LedgerStart(reconfiguration, patience));
      }
    }
  }

  @Command(
      name = "ledger-status",
      description = "Show each ledger member's state, and what it is waiting for.")
  static final class Status extends ChangeCommand {
    @Override
    boolean onlyLooks() {
      return true;
    }

    @Override
    void change(Reconfiguration reconfiguration) {
      Map<String, MemberStatus> answers = new HashMap<>();
      LedgerStart.awaitMembers(reconfiguration)
          .statuses()
          .forEach(status -> answers.put(status.name(), status));
      TextTable table = new TextTable("NAME", "VERSION", "TERM", "LOG", "STATE");
      for (String name : reconfiguration.cluster().config().namesWith(Role.LEDGER)) {
        MemberStatus status = answers.get(name);
        if (status == null) {
          table.add(name, "-", "-", "-", "unreachable");
        } else {
          table.add(name, status.version(), status.term(), status.index(), status.state());
        }
      }
      System.out.print(table);
    }
  }

  @Command(
      name = "ledger-override",
      description = {
        "Have the running ledger members resume without waiting for the others.",
        "Nothing is lost, since they still recover the log from more than half of the stores."
      })
  static final class Resume extends Restart {
    @Override
    void restart(LedgerStart start) {
      start.override();
    }
  }

  @Command(
      name = "ledger-waive",
      description = {
        "Force the ledger to start without stores that are gone. Writes that only they hold are left behind.",
        "Requests that may need them fail, until they are back or are dropped.",
        NEW_TOKEN
      })
  static final class Waive extends Restart {
    @Parameters(arity = "1..*", paramLabel = "STORE", description = "The stores not to wait for.")
    List<String> stores = List.of();

    @Override
    void restart(LedgerStart start) throws IOException {
      start.run(stores, List.of(), StartOrder.ANY_HISTORY);
    }
  }

  @Command(
      name = "ledger-rebuild",
      description = {
        "Recover the ledger from the log that the stores keep, or say what it is waiting for.",
        "First start every node that you can, lost members on empty folders.",
        "It implies ledger-override. Only --without, --waive and --history force the start.",
        NEW_TOKEN
      })
  static final class Rebuild extends Restart {
    @Option(
        names = "--without",
        split = ",",
        paramLabel = "NODE|ZONE",
        description = "Nodes that are lost. A majority of each store's first shard must be left.")
    List<String> without = List.of();

    @Option(
        names = "--waive",
        split = ",",
        paramLabel = "STORE",
        description = "Stores that are gone, as for ledger-waive.")
    List<String> waived = List.of();

    @Option(
        names = "--history",
        paramLabel = "NUMBER",
        description = "The one to go on from, where forced starts have left several.")
    @Nullable Long history;

    @Override
    void restart(LedgerStart start) throws IOException {
      Usage.require(
          history == null || history >= 0, "--history is a number that ledger-status shows");
      start.run(waived, without, history == null ? StartOrder.ANY_HISTORY : history);
    }
  }
}
