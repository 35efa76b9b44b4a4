package dev.hindsight.ledger.protocol;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * How far a reader has got in the feed.
 *
 * @param reader random, and new at each start
 * @param version that of its catalog, or -1 before the first
 * @param era that of its catalog, or 0
 */
public record Offset(long reader, long version, long era) {
  public static Offset of(long reader, @Nullable Catalog catalog) {
    return catalog == null
        ? new Offset(reader, -1, 0)
        : new Offset(reader, catalog.version(), catalog.timeline().era());
  }

  /** Whether a catalog's versions mean the same as this one. */
  public boolean sharesEra(Catalog catalog) {
    return era == catalog.timeline().era();
  }

  public Encoder encode(Encoder out) {
    return out.fixed(reader).signed(version).fixed(era);
  }

  public static Offset decode(Decoder in) {
    return new Offset(in.fixed(), in.signed(), in.fixed());
  }
}
