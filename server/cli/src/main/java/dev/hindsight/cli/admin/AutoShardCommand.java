package dev.hindsight.cli.admin;

import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.node.config.Usage;
import dev.hindsight.wire.Fiber;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "auto-shard",
    description = {
      "Turn automatic splitting and moving of shards on or off.",
      "It is on by default. After 'off', moves that have begun are finished."
    })
final class AutoShardCommand extends ChangeCommand {
  @Parameters(paramLabel = "on|off")
  String state = "";

  @Option(
      names = "--bound",
      paramLabel = "SIZE",
      converter = ByteSize.class,
      description =
          "Splits shards that are larger, such as 2g. With 0, the default, it goes by the machines.")
  @Nullable Long bound;

  @Option(
      names = "--use",
      split = ",",
      paramLabel = "NODE",
      description = "Has it use a node again that was drained, in whole or in part.")
  List<String> used = List.of();

  @Override
  void change(Reconfiguration reconfiguration) throws IOException {
    Usage.require(state.equals("on") || state.equals("off"), "say on or off");
    Usage.require(bound == null || bound == 0 || bound >= 1 << 20, "--bound is 0, or at least 1m");
    used.forEach(reconfiguration::requireReplicaNode);
    for (String node : used) {
      reconfiguration.markDrained(node, false);
    }
    LedgerClient ledger = reconfiguration.operator().ledger();
    if (bound != null) {
      Fiber.await(ledger.amend(ShardingSettings.bound(bound)));
    }
    Fiber.await(ledger.amend(ShardingSettings.turn(state.equals("on"))));
    reconfiguration.alertPlanners();
    System.out.println("Automatic sharding is " + state + ".");
  }
}
