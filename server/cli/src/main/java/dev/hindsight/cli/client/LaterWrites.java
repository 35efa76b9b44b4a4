package dev.hindsight.cli.client;

import dev.hindsight.ledger.VersionSpan;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the headers of the writes after a version tell: their stores, clears and repairs. */
final class LaterWrites {
  private record Clear(long version, ChangeLine header) {}

  final VersionSpan all;
  final Set<String> stores = new LinkedHashSet<>();

  /** Those that have been taken back, or have got a repair's patch. */
  final Set<String> repaired = new LinkedHashSet<>();

  /** It is right only if the stream is of one store. */
  final RepairLog repairs;

  private final List<Clear> clears = new ArrayList<>();

  // What the next header is about.
  private String store = "";
  private long version;

  /** Reads all of a stream that begins after that version, and names clears. */
  LaterWrites(long after, ChangesAnswer stream) {
    all = new VersionSpan(after, stream.through());
    repairs = new RepairLog(after);
    stream.forEachLine(this::learn);
  }

  private void learn(ChangeLine line) {
    switch (line.kind()) {
      case VERSION -> version = line.version();
      case STORE -> {
        store = line.value();
        stores.add(store);
      }
      case CLEARED, EMPTIED, REPLACED -> clears.add(new Clear(version, line));
      case REVERTED, REPLAYED, AMENDED, UNDELETED, ADAPTED -> repaired.add(store);
      default -> {}
    }
    repairs.learn(line, version);
  }

  /** The graphs that some writes have cleared. */
  Set<String> cleared(List<VersionSpan> writes) {
    return clears.stream()
        .filter(clear -> clear.header.kind() == ChangeLine.Kind.CLEARED)
        .filter(clear -> VersionSpan.anyHas(writes, clear.version))
        .map(clear -> clear.header.value())
        .collect(Collectors.toSet());
  }

  /** A write that holds only the difference to a store, or to one graph if that is not null. */
  record Replacement(long version, String store, @Nullable String graph) {}

  /** Those among some writes, in order. */
  List<Replacement> replacements(VersionSpan writes) {
    return clears.stream()
        .filter(
            clear -> clear.header.kind() == ChangeLine.Kind.REPLACED && writes.has(clear.version))
        .map(
            clear -> {
              String[] names = clear.header.value().split(" ", 2);
              return new Replacement(clear.version, names[0], names.length > 1 ? names[1] : null);
            })
        .toList();
  }

  /** The stores that each of some writes has emptied, by version. */
  NavigableMap<Long, List<String>> emptyings(List<VersionSpan> writes) {
    return clears.stream()
        .filter(clear -> clear.header.kind() == ChangeLine.Kind.EMPTIED)
        .filter(clear -> VersionSpan.anyHas(writes, clear.version))
        .collect(
            Collectors.groupingBy(
                Clear::version,
                TreeMap::new,
                Collectors.mapping(clear -> clear.header.value(), Collectors.toList())));
  }
}
