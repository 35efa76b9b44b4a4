package dev.hindsight.replica.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hindsight.core.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For how long a node has run with each of some folders. No wrong clock makes one seem older. The
 * seconds are in a file beside the folder, and losing it only makes that younger. For one thread at
 * a time.
 */
public final class RunningAges {
  private static final Logger LOG = LoggerFactory.getLogger(RunningAges.class);
  private static final Duration SAVED_EVERY = Duration.ofMinutes(10);

  private record Saved(Duration age, long nanos) {}

  private final LongSupplier nanos;
  private final Map<Path, Saved> saved = new HashMap<>();

  public RunningAges(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** It must be asked often, since that is when it is saved. */
  Duration of(Path folder) {
    Saved last = saved.computeIfAbsent(folder, _ -> new Saved(read(folder), nanos.getAsLong()));
    Duration since = Duration.ofNanos(nanos.getAsLong() - last.nanos);
    if (since.compareTo(SAVED_EVERY) >= 0) {
      set(folder, last.age.plus(since));
    }
    return last.age.plus(since);
  }

  /** Has a folder start at some age, unless one was saved. It writes nothing. */
  void startAt(Path folder, Supplier<Duration> age) {
    Duration found = read(folder);
    saved.put(folder, new Saved(found.isZero() ? age.get() : found, nanos.getAsLong()));
  }

  public void set(Path folder, Duration age) {
    saved.put(folder, new Saved(age, nanos.getAsLong()));
    try {
      DurableFiles.write(fileOf(folder), Long.toString(age.toSeconds()).getBytes(UTF_8));
    } catch (IOException failure) {
      LOG.debug("The age of {} is not saved: {}", folder, failure.getMessage());
    }
  }

  void forget(Path folder) throws IOException {
    saved.remove(folder);
    Files.deleteIfExists(fileOf(folder));
  }

  private static Duration read(Path folder) {
    try {
      return Duration.ofSeconds(
          Integer.toUnsignedLong(Integer.parseUnsignedInt(Files.readString(fileOf(folder)))));
    } catch (IOException | NumberFormatException _) {
      return Duration.ZERO;
    }
  }

  private static Path fileOf(Path folder) {
    return folder.resolveSibling(folder.getFileName() + ".age");
  }
}
