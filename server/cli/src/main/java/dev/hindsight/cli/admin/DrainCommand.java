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
  void change(Changer changer) throws IOException {
    changer.cluster().config().node(name);
    on.forEach(changer::requireReplicaNode);
    // Drains take turns, or each would fill the node that the other empties.
    try (FileChannel turn =
            FileChannel.open(changer.cluster().folder().resolve("drain.lock"), CREATE, WRITE);
        FileLock _ = take(turn)) {
      // The drain before may have added nodes.
      changer.cluster().reconfigure(present -> present);
      empty(changer);

      // An earlier run may have been cut short after its last change.
      changer.awaitHandover(name);
      Mirrors.complete(changer);
      changer.awaitHistory(name);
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

  private void empty(Changer changer) throws IOException {
    List<Shard> before = held(changer);
    boolean marked = changer.markDrained(name, true);
    try {
      // A split may leave new shards here meanwhile.
      while (!held(changer).isEmpty()) {
        moveAll(changer);
      }
    } catch (RuntimeException refusal) {
      // The mark of a drain that never began would keep the node's shards from being split.
      if (marked && held(changer).equals(before)) {
        changer.markDrained(name, false);
      }
      throw refusal;
    }
  }

  /** Voters first, since mirrors go where their hosts' voters have gone. */
  private void moveAll(Changer changer) throws IOException {
    for (Shard shard : held(changer)) {
      if (shard.voters().contains(name)) {
        Usage.require(
            move(changer, shard, Shard::voters), "no other node can take a replica; add one");
      }
    }
    for (Shard shard : held(changer)) {
      // Where every node that could take a read-only replica has the shard already, there is
      // nothing
      // to move.
      if (!shard.voters().contains(name)
          && (shard.isMirror(name) || !move(changer, shard, Shard::nodes))) {
        Mirrors.complete(shard, changer);
        changer.dropReplica(shard, name);
      }
    }
  }

  private List<Shard> held(Changer changer) throws IOException {
    return changer.operator().layout().shardsOn(name).stream()
        .filter(shard -> !shard.retired())
        .toList();
  }

  /**
   * Goes on with a move that has begun, or else begins one. False if no node can take the replica.
   */
  private boolean move(Changer changer, Shard shard, Function<Shard, List<String>> taken)
      throws IOException {
    Mover mover = new Mover(changer);
    Move begun = mover.find(shard, name).orElse(null);
    if (begun != null && begun.to().equals(name)) {
      mover.callOff(shard, begun);
    } else if (begun != null
        && (on.isEmpty() || on.contains(begun.to()))
        && changer.operator().report(begun.to()).state().answers()) {
      mover.finish(shard, begun);
    } else {
      Shard now = changer.catalog().layout().shard(shard.id());
      if (now.retired() || !now.nodes().contains(name)) {
        // It was split or moved while others had their turn.
        return true;
      }
      String target = choose(changer, now, taken.apply(now));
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
  private @Nullable String choose(Changer changer, Shard shard, List<String> taken)
      throws IOException {
    if (on.isEmpty() && changer.cluster().isLocal()) {
      return changer.spawnFor(shard);
    }
    ClusterConfig config = changer.cluster().config();
    Layout layout = changer.operator().layout();
    List<@Nullable String> zones = new ArrayList<>();
    shard.voters().stream()
        .filter(voter -> !voter.equals(name))
        .forEach(voter -> zones.add(config.node(voter).zone()));
    Map<String, NodeReport> candidates =
        changer.operator().reports(on.isEmpty() ? config.namesWith(Role.REPLICA) : on);
    candidates.values().removeIf(report -> !report.state().answers());
    ShardingSettings settings = new ShardingSettings(changer.catalog());
    Disks disks =
        new Disks(layout, DiskReport.ask(changer.operator().network(), candidates.keySet()));
    List<String> free = candidates.keySet().stream().filter(node -> !taken.contains(node)).toList();
    Confinement confinement = on.isEmpty() ? changer.confinement() : Confinement.NONE;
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
