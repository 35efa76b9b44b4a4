package dev.hindsight.cli.client;

import dev.hindsight.ledger.VersionSpan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which of a store's writes after a bad one should make up its content. These are the clients' own
 * writes, but for those that a repair has undone, or that a rollback with no replay has passed
 * over. No repair is among them: it only stands for the writes that it made again.
 *
 * <p>The exception is an amended replay, whose rows are the operator's own. Those stand instead of
 * the writes that it replayed, unless one of these is undone.
 *
 * <p>The writes are judged from the newest back, since a repair that is undone counts for nothing.
 */
final class StandingWrites {
  /** How a bad write is undone. */
  enum Way {
    /** By a rollback or restore, and a replay. */
    REPLAY,
    /** What it added stays. */
    UNDELETE
  }

  /** A rollback or restore, and the version whose content it gave the store. */
  record Revert(long version, long to) {}

  /** The bad writes, also from before the span. */
  final NavigableMap<Long, Way> undone = new TreeMap<>();

  /** For those that a replay has undone, the revert that came before it. */
  final NavigableMap<Long, Revert> reverts = new TreeMap<>();

  /** The writes of the span whose deletions have hidden quads from later ones, and do not stand. */
  final NavigableSet<Long> hiding = new TreeSet<>();

  private final List<VersionSpan> spans = new ArrayList<>();

  /** The writes that an amended replay stands for. Its rows lack what they did not find. */
  private final List<VersionSpan> amended = new ArrayList<>();

  private final long bad;
  private final NavigableMap<Long, ChangeLine> repairs;
  private final VersionSpan all;

  /** By a replay's revert, the last write that the replay has. Any between them are lost. */
  private final Map<Long, Long> savedThrough = new HashMap<>();

  private @Nullable Revert overAll;
  private long lastAmended;

  /**
   * @param all begins after a write that is undone
   * @param repairs the store's, back to the bad write of each replay in the span
   * @param bad the write that is being undone now
   */
  StandingWrites(VersionSpan all, NavigableMap<Long, ChangeLine> repairs, long bad, Way way) {
    this.all = all;
    this.bad = bad;
    this.repairs = repairs;
    undone.put(bad, way);
    long last = all.through();
    while (last > all.after()) {
      long next = Math.max(latest(repairs, last), latest(undone, last));
      spans.add(new VersionSpan(next, last));
      last = next == all.after() ? next : pass(next);
    }
    spans.removeIf(VersionSpan::isEmpty);
  }

  private long latest(NavigableMap<Long, ?> versions, long limit) {
    Long found = versions.floorKey(limit);
    return found == null ? all.after() : Math.max(found, all.after());
  }

  /** Takes note of a bad write or a repair, and gives the last version that counts before it. */
  private long pass(long version) {
    ChangeLine header = repairs.get(version);
    if (header == null || undone.containsKey(version)) {
      hiding.add(version);
      Revert revert = reverts.get(version);
      return revert == null ? version - 1 : passOver(revert);
    } else if (header.kind() == ChangeLine.Kind.UNDELETED) {
      undone.putIfAbsent(VersionSpan.parse(header.value()).after(), Way.UNDELETE);
    } else if (header.kind() != ChangeLine.Kind.REVERTED) {
      passReplay(version, header);
    } else if (savedThrough.containsKey(version)
        || undone.get(header.version() + 1) == Way.REPLAY) {
      // An earlier try at a repair was not meant to end the later writes either.
      hiding.add(version);
      return savedThrough.getOrDefault(version, version - 1);
    } else {
      return passOver(new Revert(version, header.version()));
    }
    return version - 1;
  }

  private long passOver(Revert revert) {
    if (revert.to < all.after()) {
      overAll = revert;
    }
    return Math.min(revert.to, revert.version - 1);
  }

  private void passReplay(long version, ChangeLine header) {
    VersionSpan named = VersionSpan.parse(header.value());
    Revert revert = revertBefore(version, named);
    if (revert == null) {
      // It has undone nothing.
      spans.add(PastWrites.only(version));
      return;
    }
    VersionSpan replayed =
        new VersionSpan(named.after(), Math.min(named.through(), revert.version - 1));
    if (header.kind() == ChangeLine.Kind.AMENDED) {
      List<Long> outdated = undone.keySet().stream().filter(replayed::has).toList();
      if (outdated.isEmpty()) {
        spans.add(PastWrites.only(version));
        VersionSpan known =
            new VersionSpan(Math.max(replayed.after(), all.after()), replayed.through());
        amended.addAll(
            new StandingWrites(known, repairs, replayed.after(), Way.REPLAY).after(known.after()));
        return;
      }
      // Otherwise an earlier repair has told of it, and has dropped its rows.
      if (outdated.stream().noneMatch(write -> write != bad && undone.get(write) == Way.REPLAY)) {
        lastAmended = Math.max(lastAmended, version);
      }
    }
    undone.put(replayed.after(), Way.REPLAY);
    savedThrough.putIfAbsent(revert.version, replayed.through());
    reverts.putIfAbsent(replayed.after(), revert);
  }

  /** The last one before a replay, if it went back to before that replay's bad write. */
  private @Nullable Revert revertBefore(long version, VersionSpan replayed) {
    long first = replayed.after();
    return repairs
        .subMap(Math.min(first, version), false, version, false)
        .reversed()
        .entrySet()
        .stream()
        .filter(repair -> repair.getValue().kind() == ChangeLine.Kind.REVERTED)
        .map(repair -> new Revert(repair.getKey(), repair.getValue().version()))
        .filter(revert -> !undone.containsKey(revert.version))
        .findFirst()
        .filter(revert -> replayed.has(revert.version) ? revert.to == first - 1 : revert.to < first)
        .orElse(null);
  }

  /** The last amended replay whose rows do not stand for the first time, or 0. */
  long lastAmended() {
    return lastAmended;
  }

  /** The revert that has passed over the span's bad write, and over the writes that followed it. */
  @Nullable Revert overAll() {
    return overAll;
  }

  /** The writes whose removals count, after one that does not stand. */
  List<VersionSpan> after(long version) {
    return Stream.concat(spans.stream(), amended.stream())
        .filter(span -> span.after() >= version)
        .toList();
  }

  boolean stands(long version) {
    return VersionSpan.anyHas(spans, version);
  }

  /** Whether a line of a write counts. */
  boolean keeps(long version, ChangeLine line) {
    return switch (line.kind()) {
      case ADD ->
          VersionSpan.anyHas(spans, version)
              || (hiding.contains(version) && undone.get(version) == Way.UNDELETE);
      case DELETE -> VersionSpan.anyHas(spans, version);
      case KEY -> undone.get(version) != Way.REPLAY;
      default -> true;
    };
  }
}
