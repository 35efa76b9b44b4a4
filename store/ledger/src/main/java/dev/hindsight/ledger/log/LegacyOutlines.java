package dev.hindsight.ledger.log;

import dev.hindsight.catalog.Ancestry;
import java.util.List;
import java.util.stream.Stream;

/**
 * The outlines of logs from before stores kept them, which are of era 0. Their Raft terms can be
 * compared only if they share a past, so each lineage begins with positions of index 0 that name
 * the log, and its last cold starts.
 */
public final class LegacyOutlines {
  private static final int NAMED_ERAS = 16;

  private LegacyOutlines() {}

  /** Of a log that is executed to its end. */
  public static LogOutline of(long logName, List<Long> eraNames, long raftIndex, long raftTerm) {
    Stream<Position> names =
        Stream.concat(
                Stream.of(0L), eraNames.stream().skip(Math.max(0, eraNames.size() - NAMED_ERAS)))
            .map(era -> new Position(0, 0, ~(logName ^ era)));
    Lineage lineage =
        new Lineage(
            Stream.concat(Stream.of(Position.NONE), names).toList(),
            new Position(0, raftIndex + 1, raftTerm));
    return new LogOutline(Ancestry.FIRST, lineage, raftIndex + 1, LogOutline.EMPTY.namings());
  }

  /** Whether one of two has been through the other's last cold start, under the same name. */
  public static boolean shareAPast(LogOutline one, LogOutline other) {
    return leadsTo(one, other) || leadsTo(other, one);
  }

  private static boolean leadsTo(LogOutline earlier, LogOutline later) {
    return earlier.lineage().earlier().reversed().stream()
        .limit(1)
        .anyMatch(later.lineage().earlier()::contains);
  }
}
