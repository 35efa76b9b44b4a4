package dev.hindsight.faults.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Gives nodes wrong clocks, by starting them under libfaketime. */
public final class Clocks {
  private final Path folder;
  private final @Nullable Path library;
  private final Map<String, Double> rates = new ConcurrentHashMap<>();

  /**
   * @param library without it, all nodes keep the true time
   */
  Clocks(Path folder, @Nullable Path library) {
    this.folder = folder;
    this.library = library;
  }

  /** Sets how far a node's time of day is from the true time, unless it has a wrong rate. */
  public void setOffset(String node, long seconds) throws IOException {
    Path draft = Files.writeString(folder.resolve("clock"), "%+d\n".formatted(seconds));
    Files.move(draft, file(node), StandardCopyOption.ATOMIC_MOVE);
  }

  /**
   * Sets how fast all of a node's clocks and timers run, from its next start. Under a running
   * process, the library would set the monotonic clock back, which no machine does.
   */
  public void setRate(String node, double rate) {
    rates.put(node, rate);
  }

  /** What a node must be started with. */
  Map<String, String> environment(String node) {
    Map<String, String> all = new HashMap<>();
    if (library == null) {
      return all;
    }
    all.put("LD_PRELOAD", library.toAbsolutePath().toString());
    all.put("NO_FAKE_STAT", "1");
    double rate = rates.getOrDefault(node, 1.0);
    boolean trueRate = rate == 1;
    // A JVM spins or hangs in its timed waits unless these two are opposites.
    all.put("FAKETIME_DONT_FAKE_MONOTONIC", trueRate ? "1" : "0");
    all.put("FAKETIME_FORCE_MONOTONIC_FIX", trueRate ? "0" : "1");
    if (trueRate) {
      all.put("FAKETIME_TIMESTAMP_FILE", file(node).toString());
      all.put("FAKETIME_CACHE_DURATION", "1");
    } else {
      all.put("FAKETIME", "+0 x" + rate);
    }
    return all;
  }

  Path file(String node) {
    return folder.resolve(node + ".clock");
  }
}
