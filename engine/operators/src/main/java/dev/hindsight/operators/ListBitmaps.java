package dev.hindsight.operators;

import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The lists that a run has put into bitmaps. They hold only the view's own ids, so they stay right
 * whatever the run forgets.
 */
final class ListBitmaps {
  private static final long MOST_BYTES = 32 << 20;
  private static final int MOST_IDS = 1 << 19;
  private static final int RECURRING_KEYS = 1 << 12;
  private static final int PLACE_BYTES = 100;

  /** A pattern looks out for keys that recur once so many of its rows have needed probes. */
  private static final int LEAST_PROBING_ROWS = 512;

  /** A place for one list. */
  static final class Place {
    final IdBitmap bitmap;

    /** Names the list that was last asked about. */
    long list;

    boolean isFilled;

    /** What probes of that list have cost so far, while it is not in the bitmap. */
    long spent;

    private Place(IdBitmap bitmap) {
      this.bitmap = bitmap;
    }

    boolean holds(long name) {
      return list == name && isFilled;
    }

    void turnTo(long name) {
      if (list != name) {
        list = name;
        isFilled = false;
        spent = 0;
      }
    }
  }

  /** One pattern's places. */
  final class Places {
    /** For a list that neighbouring rows share. The next such list replaces it. */
    final Place shared = new Place(IdBitmap.roomy());

    /** For lists whose keys recur anywhere, by the keys' low bits. Once filled, they stay. */
    private @Nullable Place[] recurring = {};

    private int probingRows;

    /** The place that holds a key's list, or else the shared one. */
    Place find(int key, long name) {
      Place own = recurring.length == 0 ? null : recurring[key & (RECURRING_KEYS - 1)];
      return own != null && own.holds(name) ? own : shared;
    }

    /** The empty place in which a key's probes add up, if there is one. */
    @Nullable Place forRecurring(int key) {
      if (recurring.length == 0) {
        if (++probingRows < LEAST_PROBING_ROWS
            || bytes + RECURRING_KEYS * PLACE_BYTES > mostBytes) {
          return null;
        }
        recurring = new Place[RECURRING_KEYS];
        bytes += RECURRING_KEYS * PLACE_BYTES;
      }
      Place own = recurring[key & (RECURRING_KEYS - 1)];
      if (own == null) {
        own = new Place(IdBitmap.tight());
        recurring[key & (RECURRING_KEYS - 1)] = own;
      }
      return own.isFilled ? null : own;
    }
  }

  private final IdentityHashMap<MatchOperator, Places> byPattern = new IdentityHashMap<>(4);
  private final long mostBytes;
  private long bytes;

  ListBitmaps(long mostBytes) {
    this.mostBytes = Math.min(MOST_BYTES, mostBytes);
  }

  Places of(MatchOperator pattern) {
    return byPattern.computeIfAbsent(pattern, _ -> new Places());
  }

  /** Whether a list of so many ids may go into a place. */
  boolean hasRoom(Place place, long ids) {
    return ids <= MOST_IDS
        && bytes - place.bitmap.bytes() + ids * IdBitmap.BYTES_PER_ID <= mostBytes;
  }

  void grew(long by) {
    bytes += by;
  }

  long bytes() {
    return bytes;
  }
}
