package dev.hindsight.cli.client;

import java.util.ArrayList;
import java.util.List;

/**
 * Tells which writes after a bad one have been undone by a rollback or a restore. It follows the
 * stream twice: first to learn of those, and then to judge each line.
 */
final class UndoneWrites {
  /** A store's writes after one version cancel out, up to the one that took it back there. */
  private record Span(String store, long after, long through) {
    boolean has(String written, long version) {
      return store.equals(written) && after < version && version <= through;
    }
  }

  private final long bad;
  private final List<Span> reverts = new ArrayList<>();
  private final List<Span> undone = new ArrayList<>();

  // Those of the present write.
  private final List<String> stores = new ArrayList<>();
  private long version;

  UndoneWrites(long bad) {
    this.bad = bad;
  }

  void learn(ChangeLine line) {
    follow(line);
    // One that goes back further has replaced the bad write's result too.
    if (line.kind() == ChangeLine.Kind.REVERTED && line.version() >= bad) {
      reverts.addFirst(new Span(store(), line.version(), version));
      undone.clear();
      for (Span revert : reverts) {
        if (!isUndone(revert.store, revert.through)) {
          undone.add(revert);
        }
      }
    }
  }

  /** Whether a line still has its effect. Rows name no store, so one that stands speaks for all. */
  boolean stands(ChangeLine line) {
    follow(line);
    return line.kind() == ChangeLine.Kind.EMPTIED
        ? !isUndone(line.value(), version)
        : !stores.stream().allMatch(store -> isUndone(store, version));
  }

  /** The one that the last header is about. */
  String store() {
    return stores.getLast();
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
