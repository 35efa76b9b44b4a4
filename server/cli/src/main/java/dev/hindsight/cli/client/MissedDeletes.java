package dev.hindsight.cli.client;

import static dev.hindsight.cli.client.PastWrites.only;

import dev.hindsight.catalog.Store;
import dev.hindsight.cli.client.ChangeLine.Kind;
import dev.hindsight.ledger.VersionSpan;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The stream spells a removal as the quads that were then present. This finds the ones that it
 * would have removed too, had an earlier write not deleted them.
 */
final class MissedDeletes {
  private final PastWrites past;
  private long lastUnrecorded;

  MissedDeletes(PastWrites past) {
    this.past = past;
  }

  /** The last write so far whose removals are not all known, or 0. */
  long lastUnrecorded() {
    return lastUnrecorded;
  }

  /**
   * Gives those of a write's deletions that some later ones would have made, had they found them.
   */
  void give(
      String from,
      long version,
      LaterWrites later,
      List<VersionSpan> writes,
      Consumer<ChangeLine> lines)
      throws IOException {
    if (writes.isEmpty()) {
      return;
    }
    lines.accept(ChangeLine.BEGIN);
    boolean emptied =
        later.emptyings(writes).values().stream().anyMatch(stores -> stores.contains(from));
    Set<String> cleared = later.cleared(writes);
    if (emptied || !cleared.isEmpty()) {
      past.read(
          from,
          only(version),
          List.of(),
          (line, _) -> {
            if (line.kind() == Kind.DELETE
                && (cleared.contains(line.graph())
                    || (emptied && !line.graph().equals(Store.GRAPH_PREFIX + from)))) {
              lines.accept(line);
            }
          });
    }
    // These also tell whether an emptying was meant for the store's own graph.
    past.read(
        from,
        only(version),
        writes.stream().flatMap(span -> Stream.of("missed-by", span.toString())).toList(),
        (line, _) -> {
          switch (line.kind()) {
            case DELETE -> lines.accept(line);
            case UNRECORDED -> lastUnrecorded = Math.max(lastUnrecorded, line.version());
            default -> {}
          }
        });
    lines.accept(ChangeLine.COMMIT);
  }
}
