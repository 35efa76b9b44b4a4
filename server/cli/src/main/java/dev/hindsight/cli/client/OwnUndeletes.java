package dev.hindsight.cli.client;

import static dev.hindsight.cli.client.PastWrites.only;

import dev.hindsight.cli.client.ChangeLine.Kind;
import dev.hindsight.cli.client.StandingWrites.Way;
import dev.hindsight.ledger.VersionSpan;
import dev.hindsight.node.config.Usage;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * An undelete that was edited, or loaded late, stands as it is, since nobody can tell which of its
 * rows the operator chose. That is exact only if its rows owe nothing to the write that is now
 * being undone. This finds the newest one whose rows do.
 */
final class OwnUndeletes {
  private final PastWrites past;
  private final long bad;
  private final Way way;

  /** The version of that undelete, or 0, and that of its delete. */
  private long dependent;

  private long itsDelete;

  OwnUndeletes(PastWrites past, long bad, Way way) {
    this.past = past;
    this.bad = bad;
    this.way = way;
  }

  /** Looks at those that stand in a store after the bad write. */
  void check(String store, StandingWrites standing) throws IOException {
    for (var undelete : past.repairsOf(store, bad).ownUndeletes.reversed().entrySet()) {
      long version = undelete.getKey();
      long delete = undelete.getValue().after();
      if (version > dependent
          && VersionSpan.anyHas(standing.after(bad), version)
          && bad != delete
          && bad <= undelete.getValue().through()
          && (bringsBackBadQuads(store, version, delete) || lacksQuads(store, delete))) {
        dependent = version;
        itsDelete = delete;
      }
    }
  }

  private boolean bringsBackBadQuads(String store, long undelete, long delete) throws IOException {
    return way == Way.REPLAY && bad < delete && share(store, Kind.ADD, bad, undelete);
  }

  /** Whether the bad write and the delete were both meant to remove some quad. */
  private boolean lacksQuads(String store, long delete) throws IOException {
    long first = Math.min(bad, delete);
    long second = Math.max(bad, delete);
    AtomicBoolean found = new AtomicBoolean();
    MissedDeletes missed = new MissedDeletes(past);
    missed.give(
        store,
        first,
        past.after(first),
        List.of(only(second)),
        line -> found.compareAndSet(false, line.isQuad()));
    return found.get() || missed.lastUnrecorded() != 0 || share(store, Kind.DELETE, first, second);
  }

  /** Whether two writes both have a row of this kind about some quad. */
  private boolean share(String store, Kind kind, long one, long other) throws IOException {
    return distinct(store, kind, one, other)
        < distinct(store, kind, one) + distinct(store, kind, other);
  }

  private long distinct(String store, Kind kind, long... versions) throws IOException {
    long[] count = {0};
    try (NetRows rows = new NetRows()) {
      for (long version : versions) {
        past.read(
            store,
            only(version),
            List.of(),
            (line, _) -> {
              if (line.kind() == kind) {
                rows.add(line);
              }
            });
      }
      rows.drain(_ -> count[0]++);
    }
    return count[0];
  }

  void requireIndependent() {
    Usage.require(
        dependent == 0,
        "do not load this patch: version %1$d is an undelete that was edited or loaded late, and its rows depend on version %2$d. First undo version %1$d, with --replay-after. Then undo version %2$d, run --undelete %3$d again, and repeat your edits"
            .formatted(dependent, bad, itsDelete));
  }
}
