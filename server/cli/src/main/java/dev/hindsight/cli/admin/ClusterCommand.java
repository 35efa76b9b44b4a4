package dev.hindsight.cli.admin;

import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code hindsight cluster}: the parent of the operator's commands. */
@Command(
    name = "cluster",
    description = "Start, inspect, change and stop a cluster.",
    subcommands = {
      UpCommand.class,
      StatusCommand.class,
      InitCommand.class,
      StoreCommands.AddStore.class,
      StoreCommands.DropStore.class,
      StoreCommands.AddReplica.class,
      StoreCommands.DropReplica.class,
      StoreCommands.Split.class,
      StoreCommands.AddMirror.class,
      StoreCommands.DropMirror.class,
      NodeCommands.AddNode.class,
      NodeCommands.AddGateway.class,
      NodeCommands.Replace.class,
      DrainCommand.class,
      NodeCommands.RemoveNode.class,
      NodeCommands.Restart.class,
      TrustCommands.Set.class,
      TrustCommands.Renew.class,
      RebalanceCommand.class,
      AutoShardCommand.class,
      ReuseSnapshotsCommand.class,
      UpgradeCommand.class,
      LedgerCommands.Status.class,
      LedgerCommands.Resume.class,
      LedgerCommands.Waive.class,
      LedgerCommands.Rebuild.class,
      SalvageCommand.class
    })
public final class ClusterCommand {
  @Command(
      name = "start",
      description =
          "Start one stopped node, on whatever its folder holds. It catches up by itself.")
  void start(@Mixin FolderOption folder, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    folder.open().start(name);
  }

  @Command(name = "stop", description = "Stop one node.")
  void stop(@Mixin FolderOption folder, @Parameters(paramLabel = "NAME") String name)
      throws IOException {
    folder.open().stop(List.of(name));
  }

  @Command(name = "down", description = "Stop every node. The data stays in the folder.")
  void down(@Mixin FolderOption folder) throws IOException {
    folder.open().down();
  }
}
