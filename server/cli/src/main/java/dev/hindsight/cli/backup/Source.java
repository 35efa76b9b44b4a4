package dev.hindsight.cli.backup;

import dev.hindsight.cli.client.ChangeLine;
import java.io.IOException;
import java.time.Instant;

/** Where a standby's writes come from: a backup, or at last the primary itself. */
interface Source {
  /** Takes writes in order. After a failure, whatever it got must be thrown away. */
  interface Visitor {
    /** Whether to go on with a write that was committed at this time. */
    default boolean takes(long version, Instant time) {
      return true;
    }

    /** Takes any other line of a write. */
    void line(ChangeLine line) throws IOException;
  }

  /**
   * Reads the writes after one version, up to another.
   *
   * @return a version whose data the visitor has then, which is lower if it has declined a write
   */
  long read(long after, long through, Visitor visitor) throws IOException;

  /** All of one version. The caller closes it. */
  SavedVersion whole(long version) throws IOException;

  /** Passes the lines of the wanted writes to a visitor. */
  final class Selection {
    private final long after;
    private final Visitor visitor;
    private long wanted;
    private long version = -1;

    Selection(long after, long through, Visitor visitor) {
      this.after = after;
      this.visitor = visitor;
      wanted = through;
    }

    void take(ChangeLine line) throws IOException {
      if (line.kind() == ChangeLine.Kind.VERSION) {
        version = line.version();
      } else if (version > after && version <= wanted) {
        if (line.kind() != ChangeLine.Kind.TIME) {
          visitor.line(line);
        } else if (!visitor.takes(version, line.time())) {
          wanted = version - 1;
        }
      }
    }

    /** The last version that the visitor has not declined. */
    long wanted() {
      return wanted;
    }
  }
}
