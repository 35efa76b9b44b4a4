package dev.hindsight.cli.backup;

import dev.hindsight.cli.client.ChangeLine;
import dev.hindsight.core.HindsightException;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.apache.commons.io.function.IORunnable;

/** Reads all of a backup as a restore would, with no cluster, and changes nothing. */
final class Verification {
  private final Set<String> faults = new LinkedHashSet<>();

  private Verification() {}

  /** Prints what each whole part holds, and fails with the faults of all others. */
  static void run(BackupFolder folder) throws IOException {
    Verification verification = new Verification();
    for (Path place : folder.finished().reversed()) {
      verification.attempt(() -> read(folder.chainIn(place)));
    }
    verification.attempt(folder::requireAllParts);
    verification.attempt(folder::tellIfWithoutOrigin);
    if (!verification.faults.isEmpty()) {
      throw new Damaged(String.join("; and ", verification.faults), -1);
    }
  }

  private void attempt(IORunnable check) {
    try {
      check.run();
    } catch (IOException | UncheckedIOException | HindsightException failure) {
      faults.add(Usage.describe(failure));
    }
  }

  /** Its last version needs the base and every change, so all earlier ones restore if it does. */
  private static void read(Chain chain) throws IOException {
    LongAdder quads = new LongAdder();
    try (SavedVersion last = new SavedVersion(chain, chain.head().through(), Instant.MAX)) {
      Homes homes = last.manifest().homes();
      boolean isOfOneStore = last.manifest().graphs().size() == 1;
      last.quads(
          quad -> {
            String graph = ChangeLine.graphOf(quad);
            if (!isOfOneStore && homes.storeOf(graph) == null) {
              throw new UnknownHome(graph, "a restore needs a cluster that has given it one");
            }
            quads.increment();
          });
    }
    System.out.printf(
        "%s is whole: %s, ending with %,d quads.%n", chain.folder(), chain.span(), quads.sum());
  }
}
