package dev.hindsight.ledger.protocol;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.List;

/**
 * Committed changes on their way between members and readers.
 *
 * @param known the highest version that the sender knows to be committed, with or without its
 *     change
 * @param base the version just before the first change
 * @param changes each encoded by itself
 */
public record News(long known, long base, List<byte[]> changes) {
  public static final News NONE = new News(0, 0, List.of());

  public long end() {
    return base + changes.size();
  }

  /** The changes that follow a version, or none if there is a gap before them. */
  public List<byte[]> after(long version) {
    return version < base || version >= end()
        ? List.of()
        : changes.subList((int) (version - base), changes.size());
  }

  /** Only the changes up to a version, which is then the one that is known. */
  public News through(long version) {
    return new News(
        version, base, changes.subList(0, Math.clamp(version - base, 0, changes.size())));
  }

  public Encoder encode(Encoder out) {
    return out.number(known).number(base).list(changes, Encoder::bytes);
  }

  public static News decode(Decoder in) {
    return new News(in.number(), in.number(), in.list(Decoder::bytes));
  }
}
