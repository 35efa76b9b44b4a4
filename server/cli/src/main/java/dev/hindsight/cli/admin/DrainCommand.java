package dev.hindsight.cli.admin;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.node.NodeReport;
import dev.hindsight.node.config.ClusterConfig;
import dev.hindsight.node.config.Role;
import dev.hindsight.node.config.TextFiles;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Empties a node. Each copy is added elsewhere before it is dropped. */
@Command(name = "drain", description = "Move every replica that a node holds to other nodes.")
final class DrainCommand extends ChangeCommand {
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
    try (FileChannel turn = FileChannel.open(file(changer, "drain.lock"), CREATE, WRITE);
        FileLock _ = take(turn)) {
      // The drain before may have added nodes.
      changer.cluster().reconfigure(present -> present);
      // A split may leave new shards here meanwhile.
      while (!held(changer).isEmpty()) {
        moveAll(changer);
      }
      for (Shard shard : changer.operator().layout().shards()) {
        note(changer).end(shard);
      }
      // An earlier run may have been cut short after its last change.
      changer.awaitHandover(name);
      Mirrors.complete(changer);
      TextFiles.writePrivate(drainedMark(changer, name), "");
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

  private static Path file(Changer changer, String fileName) {
    return changer.cluster().folder().resolve(fileName);
  }

  private static Path drainedMark(Changer changer, String node) {
    return file(changer, "drained-" + node);
  }

  /** Voters first, since mirrors go where their hosts' voters have gone. */
  private void moveAll(Changer changer) throws IOException {
    for (Shard shard : held(changer)) {
      if (shard.voters().contains(name)) {
        String target = target(changer, shard, shard.voters());
        Usage.require(target != null, "no other node can take a copy; add one");
        changer.beginCopy(current(changer, shard), requireNonNull(target));
        changer.awaitCopy(shard, target);
        note(changer).beforeItVotes(shard, target);
        changer.finishCopy(current(changer, shard), target, true);
        drop(changer, shard);
      }
    }
    for (Shard shard : held(changer)) {
      if (!shard.voters().contains(name)) {
        moveFollower(changer, current(changer, shard));
        drop(changer, shard);
      }
    }
  }

  private List<Shard> held(Changer changer) throws IOException {
    return changer.operator().layout().shardsOn(name).stream()
        .filter(shard -> !shard.retired())
        .toList();
  }

  private static Shard current(Changer changer, Shard shard) throws IOException {
    return changer.operator().layout().shard(shard.id());
  }

  private void moveFollower(Changer changer, Shard shard) throws IOException {
    int host =
        shard.followers().stream()
            .filter(follower -> follower.node().equals(name))
            .findAny()
            .orElseThrow()
            .hostStore();
    if (host == shard.store()) {
      // Where every node that could take it has the shard already, there is nothing to move.
      String target = target(changer, shard, shard.nodes());
      if (target != null) {
        changer.addCopy(shard, target, false);
      }
    } else {
      for (String node : changer.operator().layout().mirroringNodes(shard, host)) {
        if (!shard.nodes().contains(node)) {
          Mirrors.extend(host, node, changer);
        }
      }
    }
  }

  private void drop(Changer changer, Shard shard) throws IOException {
    changer.dropCopy(shard, name);
    note(changer).end(shard);
  }

  private MoveNote note(Changer changer) {
    return new MoveNote(changer.cluster().folder(), name);
  }

  private @Nullable String target(Changer changer, Shard shard, List<String> taken)
      throws IOException {
    String begun = note(changer).target(shard, changer.operator().layout());
    if (!begun.isEmpty()
        && (on.isEmpty() || on.contains(begun))
        && changer.operator().report(begun).state().answers()) {
      return begun;
    }
    String chosen = choose(changer, shard, taken);
    if (chosen != null) {
      if (!begun.isEmpty()) {
        changer.dropCopy(shard, begun);
      }
      note(changer).begin(shard, chosen);
    }
    return chosen;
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
    return candidates.keySet().stream()
        .filter(node -> !taken.contains(node))
        .min(
            Comparator.<String, Boolean>comparing(
                    node ->
                        layout.shardsOn(node).stream().allMatch(Shard::retired)
                            && Files.exists(drainedMark(changer, node)))
                .thenComparingInt(node -> Collections.frequency(zones, config.node(node).zone()))
                .thenComparingInt(node -> layout.shardsOn(node).size()))
        .orElse(null);
  }
}
