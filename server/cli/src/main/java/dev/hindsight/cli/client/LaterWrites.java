package dev.hindsight.cli.client;

import dev.hindsight.ledger.VersionSpan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What the headers of the writes after a bad one tell: their clears, and which have been undone.
 */
final class LaterWrites {
  /** A header that says that a write has taken a store back, or has replayed its writes. */
  record Repair(String store, long version, ChangeLine header) {
    boolean isReplay() {
      return header.kind() == ChangeLine.Kind.REPLAYED;
    }

    /** A patch from another cluster may name any versions, but only earlier ones can be meant. */
    VersionSpan replayed() {
      VersionSpan named = VersionSpan.parse(header.value());
      return new VersionSpan(named.after(), Math.min(named.through(), version - 1));
    }
  }

  private record Clear(long version, ChangeLine header) {}

  final VersionSpan all;

  /** The latest first. */
  private final List<Repair> repairs = new ArrayList<>();

  private final List<Clear> clears = new ArrayList<>();
  private final Map<String, List<String>> releases = new HashMap<>();

  // What the next header is about.
  private String store = "";
  private long version;

  /** Reads all of a stream that begins after the bad write, and names clears. */
  LaterWrites(long bad, ChangesAnswer stream) {
    all = new VersionSpan(bad, stream.through());
    stream.forEachLine(this::learn);
  }

  private void learn(ChangeLine line) {
    switch (line.kind()) {
      case VERSION -> version = line.version();
      case STORE -> store = line.value();
      case CLEARED, EMPTIED -> clears.add(new Clear(version, line));
      case RELEASED -> releases.computeIfAbsent(store, _ -> new ArrayList<>()).add(line.text());
      case REVERTED, REPLAYED -> repairs.addFirst(new Repair(store, version, line));
      default -> {}
    }
  }

  /**
   * The writes whose rows make up a store's content: those that it has not been taken back from.
   */
  List<VersionSpan> applied(String of) {
    return standing(of, all, false);
  }

  /**
   * The same as clients asked for them. An earlier repair stands for the writes that it replayed.
   */
  List<VersionSpan> intended(String of) {
    return standing(of, all, true);
  }

  private List<VersionSpan> standing(String of, VersionSpan within, boolean seesThroughRepairs) {
    List<VersionSpan> spans = new ArrayList<>();
    long first = Math.max(within.after(), all.after());
    long last = within.through();
    for (Repair repair : repairs) {
      if (!repair.store.equals(of) || !new VersionSpan(first, last).has(repair.version)) {
        continue;
      }
      VersionSpan since = new VersionSpan(repair.version, last);
      if (repair.isReplay()) {
        if (seesThroughRepairs) {
          spans.addAll(standing(of, repair.replayed(), true));
          last = repair.version - 1;
        }
      } else if (repair.header.version() == within.after() - 1) {
        // An earlier try at the same repair was not meant to end the later writes.
        last = repair.version - 1;
      } else if (repair.header.version() >= all.after()
          || (seesThroughRepairs && isReplayedAfter(repair))) {
        // Any other that goes back further has replaced the bad write's result, and counts as a
        // write.
        last = repair.header.version();
      }
      if (last < repair.version) {
        spans.add(since);
      }
    }
    spans.add(new VersionSpan(first, last));
    spans.removeIf(VersionSpan::isEmpty);
    return spans;
  }

  private boolean isReplayedAfter(Repair revert) {
    return replays().stream()
        .anyMatch(
            replay ->
                replay.version > revert.version
                    && replay.replayed().after() == revert.header.version() + 1);
  }

  /** One for each store of each replay. */
  List<Repair> replays() {
    return repairs.stream().filter(Repair::isReplay).toList();
  }

  /** The graphs that some writes have cleared, or the stores that they have emptied. */
  Set<String> named(ChangeLine.Kind kind, List<VersionSpan> writes) {
    return clears.stream()
        .filter(clear -> clear.header.kind() == kind && VersionSpan.anyHas(writes, clear.version))
        .map(clear -> clear.header.value())
        .collect(Collectors.toSet());
  }

  /** The stores that each of some writes has emptied, by version. */
  SortedMap<Long, List<String>> emptyings(VersionSpan writes) {
    return clears.stream()
        .filter(
            clear -> clear.header.kind() == ChangeLine.Kind.EMPTIED && writes.has(clear.version))
        .collect(
            Collectors.groupingBy(
                Clear::version,
                TreeMap::new,
                Collectors.mapping(clear -> clear.header.value(), Collectors.toList())));
  }

  /** The headers of the prefixes that a store has given up. */
  List<String> releasesOf(String of) {
    return releases.getOrDefault(of, List.of());
  }
}
