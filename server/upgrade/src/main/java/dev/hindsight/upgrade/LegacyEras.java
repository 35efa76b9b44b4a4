package dev.hindsight.upgrade;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * The cold starts of a ledger of formats 4 to 6, which kept them in a setting. One that skipped
 * versions is listed twice.
 */
record LegacyEras(List<Era> eras) {
  static final String KEY = "eras/v1";
  static final LegacyEras NONE = new LegacyEras(List.of());
  private static final int REMEMBERED = 256;

  /** {@code after} is the last version of the era before. */
  record Era(long name, long after) {}

  static LegacyEras of(Catalog catalog) {
    List<Era> eras = new ArrayList<>();
    Decoder in = new Decoder(Base64.getDecoder().decode(catalog.settings().getOrDefault(KEY, "")));
    while (in.hasMore()) {
      eras.add(new Era(in.fixed(), in.number()));
    }
    return new LegacyEras(eras);
  }

  /** The setting with one more. */
  Change.Setting then(long name, long after) {
    Encoder out = new Encoder();
    eras.subList(Math.max(0, eras.size() + 1 - REMEMBERED), eras.size())
        .forEach(era -> out.fixed(era.name).number(era.after));
    return new Change.Setting(
        KEY, Base64.getEncoder().encodeToString(out.fixed(name).number(after).toBytes()));
  }

  boolean lists(long name) {
    return eras.isEmpty() ? name == 0 : eras.stream().anyMatch(era -> era.name == name);
  }

  /** Whether this era is the last, and has neither given out a version nor skipped any. */
  boolean hasJustBegun(long name, long version) {
    return !eras.isEmpty()
        && eras.getLast().name == name
        && (eras.size() == 1
            ? version == eras.getLast().after
            : version == eras.getLast().after + 1 && eras.get(eras.size() - 2).name != name);
  }

  /** The last version before all of them, which a rebuild has weighed; or -1. */
  long bygone() {
    return eras.isEmpty() ? -1 : eras.getFirst().after;
  }

  /** The last version of an era, in a ledger that has reached one. */
  long endOf(long name, long reached) {
    long end = reached;
    for (Era era : eras.reversed()) {
      if (era.name == name) {
        break;
      }
      end = era.after;
    }
    return end;
  }
}
