package dev.hindsight.cli.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What the headers of the writes after a bad one tell: their clears, and which have been undone.
 */
final class LaterWrites {
  /** A store's writes after one version cancel out, up to the one that took it back there. */
  private record Span(String store, long after, long through) {
    boolean has(String written, long version) {
      return store.equals(written) && after < version && version <= through;
    }
  }

  private record Clear(long version, ChangeLine header) {}

  private final long bad;

  /** Both lists have the latest first. */
  private final List<Span> reverts = new ArrayList<>();

  private final List<Span> undone = new ArrayList<>();
  private final List<Clear> clears = new ArrayList<>();
  private final Map<String, List<String>> releases = new HashMap<>();

  // Those of the present write.
  private final List<String> stores = new ArrayList<>();
  private long version;

  LaterWrites(long bad) {
    this.bad = bad;
  }

  /** Takes each line of the stream, before anything is asked. */
  void learn(ChangeLine line) {
    follow(line);
    switch (line.kind()) {
      case CLEARED, EMPTIED -> clears.add(new Clear(version, line));
      case RELEASED ->
          releases.computeIfAbsent(stores.getLast(), _ -> new ArrayList<>()).add(line.text());
      case REVERTED -> revert(line.version());
      default -> {}
    }
  }

  private void revert(long target) {
    // One that goes back further has replaced the bad write's result too.
    if (target >= bad) {
      reverts.addFirst(new Span(stores.getLast(), target, version));
      undone.clear();
      for (Span revert : reverts) {
        if (!isUndone(revert.store, revert.through)) {
          undone.add(revert);
        }
      }
    }
  }

  /**
   * Takes each line of the stream again, and says whether it still has its effect. Rows name no
   * store, so one that stands speaks for all.
   */
  boolean stands(ChangeLine line) {
    follow(line);
    return !stores.stream().allMatch(store -> isUndone(store, version));
  }

  /** The runs of versions up to one that a store has not been taken back from, as FIRST-LAST. */
  List<String> standing(String store, long through) {
    List<String> runs = new ArrayList<>();
    long last = through;
    for (Span span : undone) {
      if (span.store.equals(store)) {
        addRun(runs, span.through, last);
        last = span.after;
      }
    }
    addRun(runs, bad, last);
    return runs;
  }

  private static void addRun(List<String> runs, long after, long last) {
    if (after < last) {
      runs.add(after + 1 + "-" + last);
    }
  }

  /** The graphs that were cleared, or the stores that were emptied, as far as a store goes. */
  Set<String> named(ChangeLine.Kind kind, String store) {
    return clears.stream()
        .filter(clear -> clear.header.kind() == kind && !isUndone(store, clear.version))
        .map(clear -> clear.header.value())
        .collect(Collectors.toSet());
  }

  /** The headers of the prefixes that a store has given up. */
  List<String> releasesOf(String store) {
    return releases.getOrDefault(store, List.of());
  }

  private void follow(ChangeLine line) {
    if (line.kind() == ChangeLine.Kind.VERSION) {
      version = line.version();
      stores.clear();
    } else if (line.kind() == ChangeLine.Kind.STORE) {
      stores.add(line.value());
    }
  }

  private boolean isUndone(String store, long written) {
    return undone.stream().anyMatch(span -> span.has(store, written));
  }
}
