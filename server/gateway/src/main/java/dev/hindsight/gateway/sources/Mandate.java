package dev.hindsight.gateway.sources;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.List;

/**
 * On whose authority a refresh is asked for. A refresh commits only while one of its mandates
 * holds.
 *
 * @param grounds the settings that must change before the caller loses a right
 */
record Mandate(List<ReadSet.Setting> grounds) {
  /** The source's own schedule. */
  static final Mandate SCHEDULE = new Mandate(List.of());

  boolean holdsIn(Catalog catalog) {
    return grounds.stream().allMatch(each -> each.equals(ReadSet.Setting.in(catalog, each.key())));
  }

  /** It ends a message. Release 0.6.0 does not read so far, and sends none. */
  Encoder encode(Encoder out) {
    return out.list(grounds, (_, each) -> out.string(each.key()).fixed(each.value()));
  }

  static Mandate decode(Decoder in) {
    return in.hasMore()
        ? new Mandate(in.list(_ -> new ReadSet.Setting(in.string(), in.fixed())))
        : SCHEDULE;
  }
}
