package dev.hindsight.ledger.protocol;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * How an answer to a reader names the history that its versions belong to.
 *
 * @param timeline null if the sender is in the reader's own era
 * @param version the last that the sender has executed
 */
public record TimelineHeader(@Nullable Timeline timeline, long version) {
  /** Returns whether the reader is in the same era. If not, it needs a whole catalog. */
  public static boolean write(Catalog catalog, long readerEra, Encoder out) {
    boolean same = catalog.timeline().era() == readerEra;
    out.bool(same);
    (same ? out : catalog.timeline().encode(out)).number(catalog.version());
    return same;
  }

  public static TimelineHeader read(Decoder in) {
    return new TimelineHeader(in.bool() ? null : Timeline.decode(in), in.number());
  }

  /**
   * Whether one of the two leads to the other. After a forced start that has skipped past the
   * reader, no version of the reader's means anything else, and all who listen to it start over.
   */
  public boolean agreesWith(Catalog reader) {
    Timeline own = reader.timeline();
    return timeline == null
        || timeline.includes(own.era(), reader.version())
        || (timeline.name() == own.name()
            ? own.includes(timeline.era(), version)
            : timeline.ancestry().firstVersion() > reader.version());
  }
}
