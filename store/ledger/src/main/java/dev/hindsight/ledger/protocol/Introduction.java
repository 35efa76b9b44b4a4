package dev.hindsight.ledger.protocol;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.Mark;
import org.jspecify.annotations.Nullable;

/**
 * How an answer to a reader names the history that its versions belong to.
 *
 * @param eras null if the sender is in the reader's own era
 * @param version the last that the sender has applied
 */
public record Introduction(@Nullable Eras eras, long version) {
  /** Returns whether the reader's era is known here. If not, it needs a whole catalog. */
  public static boolean write(Catalog catalog, long readerEra, Encoder out) {
    Eras eras = Eras.of(catalog);
    out.string(eras.current() == readerEra ? "" : eras.toString()).number(catalog.version());
    return eras.lists(readerEra);
  }

  public static Introduction read(Decoder in) {
    String eras = in.string();
    return new Introduction(eras.isEmpty() ? null : Eras.parse(eras), in.number());
  }

  /**
   * Whether one of the two histories leads to the other. After an operator's skip, no version of
   * the reader's means anything else, and all who listen to it start over. A cold start's skip
   * excuses nothing, since nobody has decided to give up what the reader knows.
   */
  public boolean agreesWith(Catalog reader) {
    if (eras == null) {
      return true;
    }
    Eras own = Eras.of(reader);
    return eras.includes(new Mark(own.current(), reader.version()), Long.MAX_VALUE)
        || own.includes(new Mark(eras.current(), version), reader.version())
        || version - reader.version() - eras.skippedAfter(reader.version()) > Eras.GAP / 2;
  }
}
