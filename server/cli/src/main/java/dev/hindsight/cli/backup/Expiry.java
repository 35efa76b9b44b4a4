package dev.hindsight.cli.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Deletes the chains of a locked {@link BackupFolder} that no recent time needs. */
final class Expiry {
  private final BackupFolder folder;

  /** By place. Reading a chain takes long, and readers may put off the deletion many times. */
  private final Map<Path, Boolean> verified = new HashMap<>();

  /** The date of each earlier chain's last write, by place. */
  private final Map<Path, Long> lastWrites = new HashMap<>();

  Expiry(BackupFolder folder) {
    this.folder = folder;
  }

  /** Keeps all that can restore this time of day or a later one. */
  void deleteBefore(long horizonMillis) throws IOException {
    List<Path> expired = expired(horizonMillis);
    if (!expired.isEmpty()) {
      if (!folder.readers().runAlone(() -> folder.expire(expired))) {
        return;
      }
      verified.clear();
      lastWrites.clear();
    }
    folder.deleteExpired();
    expired.forEach(
        place ->
            System.out.printf("Deleted the base and changes in %s, which had expired.%n", place));
  }

  /** Those that ended by the horizon, and come before a whole chain that had begun by then. */
  private List<Path> expired(long horizonMillis) throws IOException {
    List<Path> places = folder.finished();
    for (int at = 0; at < places.size(); at++) {
      List<Path> ended = new ArrayList<>();
      for (Path earlier : places.subList(at + 1, places.size())) {
        if (hasEnded(earlier, horizonMillis)) {
          ended.add(earlier);
        }
      }
      if (ended.isEmpty() || isWholeFrom(places.get(at), horizonMillis)) {
        return ended.reversed();
      }
    }
    return List.of();
  }

  /**
   * A later chain's date alone would not do, since it may come from a clock that was behind. So may
   * this one's head, which every round dates anew. The cluster has dated its writes.
   */
  private boolean hasEnded(Path place, long horizonMillis) throws IOException {
    try {
      Chain chain = folder.chainIn(place);
      if (chain.head().millis() > horizonMillis) {
        return false;
      }
      if (!lastWrites.containsKey(place)) {
        lastWrites.put(place, chain.lastWriteMillis());
      }
      return lastWrites.get(place) <= horizonMillis;
    } catch (Damaged _) {
      return true;
    }
  }

  private boolean isWholeFrom(Path place, long horizonMillis) throws IOException {
    try {
      Chain chain = folder.chainIn(place);
      if (chain.base().millis() > horizonMillis) {
        return false;
      }
      if (!verified.containsKey(place)) {
        chain.verify();
        verified.put(place, true);
      }
    } catch (Damaged _) {
      verified.put(place, false);
    }
    return verified.getOrDefault(place, false);
  }
}
