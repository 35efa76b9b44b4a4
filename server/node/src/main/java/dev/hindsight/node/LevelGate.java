package dev.hindsight.node;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.core.SealedFile;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.NettyNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a release from opening a node's folder if the cluster is at a later level, or if it is at
 * an earlier one and an earlier release still runs it.
 *
 * <p>The folder's file {@code level} is written before any file of that level. A node that was down
 * when the level rose has no such note, so the ledger's members are asked too.
 */
public record LevelGate(Path folder, String cluster, NettyNetwork network, long answerMillis) {
  private static final Logger LOG = LoggerFactory.getLogger(LevelGate.class);
  private static final SealedFile NOTE = new SealedFile("hindsight-level", 1);
  private static final long ANSWER_MILLIS = 2_000;

  LevelGate(Path folder, String cluster, NettyNetwork network) {
    this(folder, cluster, network, ANSWER_MILLIS);
  }

  /** Fails if this release may not run. It changes no file. */
  void admit(List<String> members) {
    network.learnLevel(noted());
    network.knownLevel().requireCurrent();
    Map<String, NodeReport> heard =
        hearMost(members.stream().filter(member -> !member.equals(network.self())).toList());
    network.knownLevel().requireCurrent();
    if (network.level() < Release.OWN.lowestLevel()) {
      heard.forEach(this::requireMixable);
    }
  }

  private void requireMixable(String member, NodeReport report) {
    boolean mixes =
        report.state().answers()
            ? Fiber.await(
                NodeControl.release(network, member, answerMillis)
                    .thenApply(release -> Release.OWN.mixesWith(release, network.level()))
                    .exceptionally(_ -> true))
            : !report.equals(NodeReport.OF_DISTANT_RELEASE);
    if (!mixes) {
      throw new HindsightException(
          ErrorCode.UNSUPPORTED,
          ("%s is refused, and its folder is unchanged: %s runs an earlier release, and the cluster"
                  + " is below level %d. Stop every node before you start release %s, or first"
                  + " finish an upgrade to 0.5.0 with its 'cluster upgrade --finish'")
              .formatted(network.self(), member, Release.OWN.lowestLevel(), Release.OWN.name()));
    }
  }

  /** Gives the reports that have come by then. Any answer brings the level with it. */
  private Map<String, NodeReport> hearMost(List<String> members) {
    Map<String, NodeReport> heard = new ConcurrentHashMap<>();
    CompletableFuture<Boolean> enough = new CompletableFuture<>();
    AtomicInteger answers = new AtomicInteger();
    CompletableFuture.allOf(
            members.stream()
                .map(
                    member ->
                        NodeReport.ask(network, member, answerMillis)
                            .thenAccept(
                                report -> {
                                  heard.put(member, report);
                                  if (report.state().answers()
                                      && answers.incrementAndGet() > members.size() / 2) {
                                    enough.complete(true);
                                  }
                                }))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> enough.complete(true));
    Fiber.await(enough);
    return new TreeMap<>(heard);
  }

  /** For a folder that this process holds. */
  void keepNoted() {
    network.knownLevel().recordWith(this::note);
  }

  private void note(int level) {
    if (level > Math.max(Release.FIRST_LEVEL, noted())) {
      try {
        NOTE.write(fileIn(folder), out -> out.string(cluster).number(level));
      } catch (IOException failure) {
        // A full disk must not stop the node. Each file still has its own format's number.
        LOG.warn("Level {} could not be noted: {}", level, failure.toString());
      }
    }
  }

  private int noted() {
    return notedIn(folder, cluster);
  }

  /** The level that a node has noted. 0 if the note is missing, damaged or another cluster's. */
  public static int notedIn(Path folder, String cluster) {
    try {
      Decoder in = NOTE.read(fileIn(folder));
      return in.string().equals(cluster) ? in.natural() : 0;
    } catch (IOException _) {
      return 0;
    }
  }

  private static Path fileIn(Path folder) {
    return folder.resolve("level");
  }
}
