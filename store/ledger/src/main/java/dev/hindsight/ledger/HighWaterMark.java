package dev.hindsight.ledger;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.FirstEra;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;

/**
 * How far a gateway has seen the ledger get. All of that had settled, so a log that ends earlier is
 * outdated.
 *
 * @param firstEra see {@link FirstEra}
 * @param history its name
 */
public record HighWaterMark(long firstEra, long history, long era, long version) {
  public static final HighWaterMark NONE = new HighWaterMark(FirstEra.UNKNOWN, 0, 0, 0);

  public static HighWaterMark of(Catalog seen) {
    return new HighWaterMark(
        seen.timeline().firstEra(), seen.timeline().name(), seen.timeline().era(), seen.version());
  }

  public HighWaterMark at(long other) {
    return new HighWaterMark(firstEra, history, era, other);
  }

  /** A mark of an earlier era is not, since a cold start has dealt with it. */
  public boolean isPast(HighWaterMark other) {
    return !FirstEra.differ(firstEra, other.firstEra)
        && (era > other.era || (era == other.era && version > other.version));
  }

  public HighWaterMark max(HighWaterMark other) {
    return other.isPast(this) ? other : this;
  }

  public Encoder encode(Encoder out) {
    return out.fixed(firstEra).fixed(history).fixed(era).fixed(version);
  }

  public static HighWaterMark decode(Decoder in) {
    return new HighWaterMark(in.fixed(), in.fixed(), in.fixed(), in.fixed());
  }
}
