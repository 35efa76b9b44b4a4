package dev.hindsight.ledger.protocol;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.History;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * How an answer to a reader names the history that its versions belong to.
 *
 * @param history null if the sender is in the reader's own era
 * @param version the last that the sender has executed
 */
public record Introduction(@Nullable History history, long version) {
  /** Returns whether the reader is in the same era. If not, it needs a whole catalog. */
  public static boolean write(Catalog catalog, long readerEra, Encoder out) {
    boolean same = catalog.history().era() == readerEra;
    out.bool(same);
    (same ? out : catalog.history().encode(out)).number(catalog.version());
    return same;
  }

  public static Introduction read(Decoder in) {
    return new Introduction(in.bool() ? null : History.decode(in), in.number());
  }

  /**
   * Whether one of the two leads to the other. After a forced start that has skipped past the
   * reader, no version of the reader's means anything else, and all who listen to it start over.
   */
  public boolean agreesWith(Catalog reader) {
    History own = reader.history();
    return history == null
        || history.includes(own.era(), reader.version())
        || (history.name() == own.name()
            ? own.includes(history.era(), version)
            : history.ancestry().firstVersion() > reader.version());
  }
}
