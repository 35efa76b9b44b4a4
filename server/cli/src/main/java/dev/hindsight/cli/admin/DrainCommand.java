package dev.hindsight.cli.admin;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Moves.Move;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.node.NodeReport;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.Usage;
import dev.hindsight.node.sharding.DiskReport;
import dev.hindsight.node.sharding.Disks;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Empties a node. Each replica is added elsewhere before it is dropped. */
@Command(name = "drain", description = "Move every replica that a node holds to other nodes.")
final class DrainCommand extends ChangeCommand {
  /** Disks that are about as full go by the number of their shards. */
  private static final int FILL_STEPS = 20;

  @Parameters(paramLabel = "NAME")
  String name = "";

  @Option(
      names = "--on",
      split = ",",
      paramLabel = "NODE",
      description = "Where to. Default: new processes locally, and else the emptiest nodes.")
  List<String> on = List.of();

  @Override
  void change(Reconfiguration reconfiguration) throws IOException {
    reconfiguration.cluster().config().node(name);
    on.forEach(reconfiguration::requireReplicaNode);
    // Drains take turns, or each would fill the node that the other empties.
    try (FileChannel turn =
            FileChannel.open(
                reconfiguration.cluster().folder().resolve("drain.lock"), CREATE, WRITE);
        FileLock _ = take(turn)) {
      // The drain before may have added nodes.
      reconfiguration.cluster().reconfigure(present -> present);
      empty(reconfiguration);

      // An earlier run may have been cut short after its last change.
      reconfiguration.awaitHandover(name);
      Mirrors.complete(reconfiguration);
      reconfiguration.awaitHistory(name);
    }
    System.out.println(name + " holds nothing.");
  }

  private static FileLock take(FileChannel turn) throws IOException {
    FileLock free = turn.tryLock();
    if (free != null) {
      return free;
    }
    System.out.println("Waiting for another drain to end.");
    return turn.lock();
  }

  private void empty(Reconfiguration reconfiguration) throws IOException {
    List<Shard> before = held(reconfiguration);
    boolean marked = reconfiguration.markDrained(name, true);
    try {
      // A split may leave new shards here meanwhile.
      while (!held(reconfiguration).isEmpty()) {
        moveAll(reconfiguration);
      }
    } catch (RuntimeException refusal) {
      // The mark of a drain that never began would keep the node's shards from being split.
      if (marked && held(reconfiguration).equals(before)) {
        reconfiguration.markDrained(name, false);
      }
      throw refusal;
    }
  }

  /** Voters first, since mirrors go where their hosts' voters have gone. */
  private void moveAll(Reconfiguration reconfiguration) throws IOException {
    for (Shard shard : held(reconfiguration)) {
      if (shard.voters().contains(name)) {
        Usage.require(
            move(reconfiguration, shard, Shard::voters),
            "no other node can take a replica; add one");
      }
    }
    for (Shard shard : held(reconfiguration)) {
      // Where every node that could take a read-only replica has the shard already, there is
      // nothing
      // to move.
      if (!shard.voters().contains(name)
          && (shard.isMirror(name) || !move(reconfiguration, shard, Shard::nodes))) {
        Mirrors.complete(shard, reconfiguration);
        reconfiguration.dropReplica(shard, name);
      }
    }
  }

  private List<Shard> held(Reconfiguration reconfiguration) throws IOException {
    return reconfiguration.operator().layout().shardsOn(name).stream()
        .filter(shard -> !shard.retired())
        .toList();
  }

  /**
   * Goes on with a move that has begun, or else begins one. False if no node can take the replica.
   */
  private boolean move(
      Reconfiguration reconfiguration, Shard shard, Function<Shard, List<String>> taken)
      throws IOException {
    Mover mover = new Mover(reconfiguration);
    Move begun = mover.find(shard, name).orElse(null);
    if (begun != null && begun.to().equals(name)) {
      mover.callOff(shard, begun);
    } else if (begun != null
        && (on.isEmpty() || on.contains(begun.to()))
        && reconfiguration.operator().report(begun.to()).state().answers()) {
      mover.finish(shard, begun);
    } else {
      Shard now = reconfiguration.catalog().layout().shard(shard.id());
      if (now.retired() || !now.nodes().contains(name)) {
        // It was split or moved while others had their turn.
        return true;
      }
      String target = choose(reconfiguration, now, taken.apply(now));
      if (target == null) {
        return false;
      }
      if (begun != null) {
        mover.callOff(shard, begun);
      }
      Move move = new Move(shard.id(), name, target, false, "a drain");
      mover.begin(shard, move);
      mover.finish(shard, move);
    }
    return true;
  }

  /**
   * A node other than those taken. One that was drained comes last, and a zone with no other voter
   * first.
   */
  private @Nullable String choose(Reconfiguration reconfiguration, Shard shard, List<String> taken)
      throws IOException {
    if (on.isEmpty() && reconfiguration.cluster().isLocal()) {
      return reconfiguration.spawnFor(shard);
    }
    ClusterConfig config = reconfiguration.cluster().config();
    Layout layout = reconfiguration.operator().layout();
    List<@Nullable String> zones = new ArrayList<>();
    shard.voters().stream()
        .filter(voter -> !voter.equals(name))
        .forEach(voter -> zones.add(config.node(voter).zone()));
    Map<String, NodeReport> candidates =
        reconfiguration.operator().reports(on.isEmpty() ? config.namesWith(Role.REPLICA) : on);
    candidates.values().removeIf(report -> !report.state().answers());
    ShardingSettings settings = new ShardingSettings(reconfiguration.catalog());
    Disks disks =
        new Disks(
            layout, DiskReport.ask(reconfiguration.operator().network(), candidates.keySet()));
    List<String> free = candidates.keySet().stream().filter(node -> !taken.contains(node)).toList();
    Confinement confinement = on.isEmpty() ? reconfiguration.confinement() : Confinement.NONE;
    List<String> allowed =
        free.stream().filter(node -> confinement.allowsMove(layout, shard, name, node)).toList();
    Usage.require(
        free.isEmpty() || !allowed.isEmpty() || !shard.voters().contains(name),
        name + " holds a store with --no-copy; say with --on which nodes may have its data");
    return allowed.stream()
        .min(
            Comparator.<String, Boolean>comparing(
                    node ->
                        layout.shardsOn(node).stream().allMatch(Shard::retired)
                            && settings.isDrained(node))
                .thenComparingInt(node -> Collections.frequency(zones, config.node(node).zone()))
                .thenComparingInt(node -> (int) (FILL_STEPS * disks.fill(node)))
                .thenComparingInt(node -> layout.shardsOn(node).size()))
        .orElse(null);
  }
}
