package dev.hindsight.node;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Release;
import dev.hindsight.core.SealedFile;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.NettyNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a release from opening the folder of a node whose cluster is at a level that it lacks.
 *
 * <p>The folder's file {@code level} is written before any file of that level. A node that was down
 * when the level rose has no such note, so the ledger's members are asked too.
 */
record LevelGate(Path folder, String cluster, NettyNetwork network) {
  private static final Logger LOG = LoggerFactory.getLogger(LevelGate.class);
  private static final SealedFile NOTE = new SealedFile("hindsight-level", 1);
  private static final long ANSWER_MILLIS = 2_000;

  /** Fails if this release may not run. It changes no file. */
  void admit(List<String> members) {
    network.learnLevel(noted());
    network.knownLevel().requireCurrent();
    hearMost(members.stream().filter(member -> !member.equals(network.self())).toList());
    network.knownLevel().requireCurrent();
    if (network.level() != 0 && network.level() < Release.OWN.lowestLevel()) {
      throw Release.OWN.refusal(network.self(), network.level());
    }
  }

  /** Any answer brings the level with it. */
  private void hearMost(List<String> members) {
    CompletableFuture<Boolean> enough = new CompletableFuture<>();
    AtomicInteger answers = new AtomicInteger();
    CompletableFuture.allOf(
            members.stream()
                .map(
                    member ->
                        NodeReport.ask(network, member, ANSWER_MILLIS)
                            .thenAccept(
                                report -> {
                                  if (report.state().answers()
                                      && answers.incrementAndGet() > members.size() / 2) {
                                    enough.complete(true);
                                  }
                                }))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> enough.complete(true));
    Fiber.await(enough);
  }

  /** For a folder that this process holds. */
  void keepNoted() {
    network.knownLevel().recordWith(this::note);
  }

  private void note(int level) {
    if (level > Math.max(Release.FIRST_LEVEL, noted())) {
      try {
        NOTE.write(file(), out -> out.string(cluster).number(level));
      } catch (IOException failure) {
        // A full disk must not stop the node. Each file still has its own format's number.
        LOG.warn("Level {} could not be noted: {}", level, failure.toString());
      }
    }
  }

  /** 0 if the note is missing, damaged or another cluster's. */
  private int noted() {
    try {
      Decoder in = NOTE.read(file());
      return in.string().equals(cluster) ? in.natural() : 0;
    } catch (IOException _) {
      return 0;
    }
  }

  private Path file() {
    return folder.resolve("level");
  }
}
