package dev.hindsight.cli.admin;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Mirror;
import dev.hindsight.catalog.Shard;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.RolePlacement;
import dev.hindsight.node.config.Topology;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change stores, their shards and their replicas. */
final class StoreCommands {
  private StoreCommands() {}

  static class ShardOptions {
    @Parameters(index = "0", paramLabel = "STORE")
    String store = "";

    @Option(names = "--shard", paramLabel = "N", description = "One shard, from 0. Default: all.")
    @Nullable Integer shard;
  }

  @Command(name = "add-store", description = "Add an empty store.")
  static final class AddStore extends ChangeCommand {
    @Parameters(paramLabel = "NAME")
    String name = "";

    @Option(names = "--shards", paramLabel = "N", description = "Default: 1.")
    int shards = 1;

    @Option(names = "--replicas", paramLabel = "N", description = "Default: 3.")
    int replicas = 3;

    @Option(
        names = "--on",
        split = ",",
        paramLabel = "NODE",
        description = "Nodes that take the replicas in turn. Default, locally: new processes.")
    List<String> on = List.of();

    @Override
    void change(Reconfiguration reconfiguration) throws IOException {
      Topology.of(List.of(name), shards, replicas, 1);
      // A trial on a copy of the layout refuses a bad name before any process starts.
      LayoutChange trial = new LayoutChange.AddStore(name, List.of(List.of("trial")));
      reconfiguration.operator().layout().with(trial);
      Usage.require(on.isEmpty() || on.size() >= replicas, "--on needs a node for each replica");
      on.forEach(reconfiguration::requireReplicaNode);
      List<List<String>> voters = new ArrayList<>();
      for (int shard = 0; shard < shards; shard++) {
        voters.add(new ArrayList<>());
        for (int replica = 0; replica < replicas; replica++) {
          voters
              .getLast()
              .add(
                  on.isEmpty()
                      ? reconfiguration
                          .spawn(RolePlacement.replicaPrefix(name, shard), Role.REPLICA)
                          .name()
                      : on.get((shard * replicas + replica) % on.size()));
        }
      }
      reconfiguration.place(new LayoutChange.AddStore(name, voters), on);
      reconfiguration.awaitStore(name);
      System.out.println("Store " + name + " is ready.");
    }
  }

  @Command(
      name = "drop-store",
      description = "Delete a store and all its data, for good. No rollback brings it back.")
  static final class DropStore extends ChangeCommand {
    @Parameters(paramLabel = "NAME")
    String name = "";

    @Override
    void change(Reconfiguration reconfiguration) throws IOException {
      Set<String> nodes = new TreeSet<>();
      reconfiguration.shards(name, null).forEach(shard -> nodes.addAll(shard.nodes()));
      reconfiguration.amend(new LayoutChange.DropStore(name));
      Mirrors.forget(
          each -> each.store().equals(name) || each.host().equals(name),
          reconfiguration.operator());
      Mirrors.complete(reconfiguration);
      Layout layout = reconfiguration.operator().layout();
      nodes.removeIf(node -> !layout.shardsOn(node).isEmpty());
      System.out.println(
          "Store "
              + name
              + " is dropped."
              + (nodes.isEmpty()
                  ? ""
                  : " These nodes now hold no shard: " + String.join(", ", nodes) + "."));
    }
  }

  @Command(name = "add-replica", description = "Give a store's shards one more replica.")
  static final class AddReplica extends ChangeCommand {
    @Mixin ShardOptions target = new ShardOptions();

    @Option(names = "--on", paramLabel = "NODE", description = "Default, locally: a new process.")
    @Nullable String on;

    @Option(
        names = "--read-only",
        description = "A replica that serves reads and holds up no write.")
    boolean readOnly;

    @Override
    void change(Reconfiguration reconfiguration) throws IOException {
      for (Shard shard : reconfiguration.shards(target.store, target.shard)) {
        Usage.require(
            !readOnly || on == null || !shard.voters().contains(on),
            on + " already has a voting replica");
        reconfiguration.addReplica(
            shard, on == null ? reconfiguration.spawnFor(shard) : on, !readOnly);
      }
    }
  }

  @Command(
      name = "drop-replica",
      description = "Remove a store's replicas from a node. Fewer voters survive fewer failures.")
  static final class DropReplica extends ChangeCommand {
    @Mixin ShardOptions target = new ShardOptions();

    @Option(names = "--on", required = true, paramLabel = "NODE", description = "The node.")
    String on = "";

    @Override
    void change(Reconfiguration reconfiguration) throws IOException {
      List<Shard> held =
          reconfiguration.shards(target.store, target.shard).stream()
              .filter(shard -> shard.nodes().contains(on))
              .toList();
      Usage.require(!held.isEmpty(), on + " has no such replica");
      for (Shard shard : held) {
        reconfiguration.dropReplica(shard, on);
      }
      if (held.stream().noneMatch(this::isMirroredHere)) {
        Mirrors.complete(reconfiguration);
      }
    }

    private boolean isMirroredHere(Shard shard) {
      return shard.followers().stream()
          .anyMatch(replica -> replica.node().equals(on) && replica.hostStore() != shard.store());
    }
  }

  @Command(
      name = "split",
      description = "Split shards in two, on the same nodes. Later shards' numbers rise by one.")
  static final class Split extends ChangeCommand {
    @Mixin ShardOptions target = new ShardOptions();

    @Override
    void change(Reconfiguration reconfiguration) throws IOException {
      List<Shard> shards = reconfiguration.shards(target.store, target.shard);
      reconfiguration.requireUp(shards);
      for (Shard shard : shards) {
        reconfiguration.amend(new LayoutChange.SplitShard(shard.id()));
        reconfiguration.awaitShards(
            reconfiguration.shards(target.store, null).stream()
                .filter(half -> half.parent() == shard.id())
                .toList());
        System.out.printf(
            "%s has %d shards.%n", target.store, reconfiguration.shards(target.store, null).size());
      }
    }
  }

  @Command(
      name = "add-mirror",
      description = "Have OTHER's nodes keep read-only replicas of STORE.")
  static final class AddMirror extends ChangeCommand {
    @Parameters(paramLabel = "STORE=OTHER")
    String pair = "";

    @Override
    void change(Reconfiguration reconfiguration) throws IOException {
      Mirror mirror = Mirror.parse(pair);
      reconfiguration.requireUp(reconfiguration.shards(mirror.store(), null));
      Mirrors.noteAll(reconfiguration.operator());
      reconfiguration.amend(new LayoutChange.AddMirror(mirror.store(), mirror.host()));
      Mirrors.note(mirror, reconfiguration.operator());
      reconfiguration.awaitStore(mirror.store());
      System.out.println(mirror.host() + " mirrors " + mirror.store() + ".");
    }
  }

  @Command(name = "drop-mirror", description = "Undo add-mirror.")
  static final class DropMirror extends ChangeCommand {
    @Parameters(paramLabel = "STORE=OTHER")
    String pair = "";

    @Override
    void change(Reconfiguration reconfiguration) throws IOException {
      Mirror mirror = Mirror.parse(pair);
      reconfiguration.amend(new LayoutChange.DropMirror(mirror.store(), mirror.host()));
      Mirrors.forget(mirror::equals, reconfiguration.operator());
      Mirrors.complete(reconfiguration);
      System.out.println(mirror.host() + " does not mirror " + mirror.store() + ".");
    }
  }
}
