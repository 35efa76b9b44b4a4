package dev.hindsight.ledger.state;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.state.PackedMap.Packing;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which write ids have been used, in bounded memory, and ages the {@link UsedKeys}.
 *
 * <p>An id is forgotten only once it is below the floor, so it never commits twice or after an
 * abort. Ages are counted in the leader's ticks, ten seconds or more apart, so no wrong clock
 * shortens one.
 */
public final class SettledWrites {
  /** The floor is at least the version of this many ticks ago. */
  static final int FLOOR_TICKS = 7;

  /** The floor is at most this many versions back. That bounds the ids at about 80 MB. */
  static final int FLOOR_VERSIONS = 2_000_000;

  /** The one limit of releases before 0.4.0, for ids and for keys. */
  private static final int LEGACY_COUNT = 250_000;

  private static final Packing<WriteId> IDS =
      new Packing<>(
          3,
          (id, to, at) -> {
            to[at] = id.begin();
            to[at + 1] = id.origin();
            to[at + 2] = id.sequence();
          },
          (from, at) -> new WriteId(from[at], from[at + 1], from[at + 2]));

  /** Oldest first: the version of a commit, or the complement of the version at an abort. */
  private final PackedMap<WriteId, Long> ids = new PackedMap<>(IDS, Packing.NUMBER);

  private final List<Long> versionsAtTicks = new ArrayList<>();
  private long floor;
  private boolean legacy;

  public final UsedKeys keys = new UsedKeys(this::lastAgedKeyVersion, this::forgotKeyOf);

  /** While an earlier release's log is replayed, each command must have the outcome that it had. */
  public void useLegacyLimits(boolean used) {
    legacy = used;
  }

  long floor() {
    return floor;
  }

  /** What to answer for an id that can no longer commit, or null if it still can. */
  @Nullable Outcome outcome(WriteId id) {
    Long version = ids.get(id);
    if (version != null) {
      return version >= 0
          ? new Outcome.Committed(version, List.of())
          : new Outcome.Refused(Outcome.Reason.ABORTED, "the write was given up");
    }
    return id.begin() < floor
        ? new Outcome.Refused(Outcome.Reason.EXPIRED, "the write began too long ago")
        : null;
  }

  void committed(WriteId id, String key, long version, long stores) {
    ids.put(id, version);
    if (!key.isEmpty()) {
      keys.used(key, version, stores);
    }
    raiseFloor(version - (legacy ? LEGACY_COUNT : FLOOR_VERSIONS));
  }

  private long lastAgedKeyVersion() {
    return legacy ? Long.MAX_VALUE : versionAgo(UsedKeys.KEY_TICKS);
  }

  /** Raises the floor, so that a late copy of a duplicate finds its key, or has expired. */
  private void forgotKeyOf(long version) {
    if (!legacy) {
      raiseFloor(version);
    }
  }

  /** The version so many ticks before the last, or -1 if there have not been as many. */
  private long versionAgo(int ticks) {
    int at = versionsAtTicks.size() - 1 - ticks;
    return at < 0 ? -1 : versionsAtTicks.get(at);
  }

  void aborted(WriteId id, long version) {
    ids.put(id, ~version);
  }

  void tick(long version) {
    versionsAtTicks.add(version);
    if (versionsAtTicks.size() > UsedKeys.KEY_TICKS + 1) {
      versionsAtTicks.removeFirst();
    }
    raiseFloor(versionAgo(FLOOR_TICKS));
    keys.tick();
  }

  public void raiseFloor(long version) {
    if (version <= floor) {
      return;
    }
    floor = version;
    while (!ids.isEmpty() && Math.max(ids.oldest(), ~ids.oldest()) < floor) {
      ids.removeOldest();
    }
  }

  void encode(Encoder out) {
    out.number(floor).list(versionsAtTicks, Encoder::number).number(ids.size());
    ids.forEach((id, version) -> id.encode(out.signed(version)));
    keys.encode(out);
  }

  public static SettledWrites decode(Decoder in) {
    SettledWrites settled = new SettledWrites();
    settled.floor = in.number();
    settled.versionsAtTicks.addAll(in.list(Decoder::number));
    for (int left = in.count(); left > 0; left--) {
      long version = in.signed();
      settled.ids.put(WriteId.decode(in), version);
    }
    settled.keys.decode(in);
    return settled;
  }
}
