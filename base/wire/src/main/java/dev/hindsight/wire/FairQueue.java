package dev.hindsight.wire;

import java.util.PriorityQueue;

/**
 * The shares that have work in one line of a {@link RunQueue}. The one that has had the least time
 * goes next: start-time fair queueing. Equal numbers of steps would not be fair, since one fiber's
 * step can be fifty times as long as another's. For the loop's thread.
 */
final class FairQueue {
  /** A newcomer starts so far behind, so that a stream of them cannot stop the line's clock. */
  private static final long ENTRY_NANOS = 100_000;

  /** One share's standing in one line. */
  static final class Place implements Comparable<Place> {
    final ClientShare share;
    private long virtualNanos;
    private long number;

    /** Whether it is in the queue, has its turn, or has been set aside to rejoin later. */
    private boolean isActive;

    Place(ClientShare share) {
      this.share = share;
    }

    @Override
    public int compareTo(Place other) {
      int byTime = Long.compare(virtualNanos, other.virtualNanos);
      return byTime != 0 ? byTime : Long.compare(number, other.number);
    }
  }

  private final PriorityQueue<Place> waiting = new PriorityQueue<>();

  /**
   * The virtual time of the share that went last. One that was idle starts from here, with nothing
   * saved.
   */
  private long virtualNow;

  private long added;

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Adds a share that has work, unless it is active already. */
  void activate(Place place) {
    if (!place.isActive) {
      rejoin(place);
    }
  }

  /** Adds a share that was idle, or was set aside after {@link #next}. */
  void rejoin(Place place) {
    place.isActive = true;
    place.virtualNanos = Math.max(place.virtualNanos, virtualNow + ENTRY_NANOS);
    add(place);
  }

  /** Takes out the share whose turn it is. It stays active until {@link #endTurn}. */
  Place next() {
    Place place = waiting.remove();
    virtualNow = Math.max(virtualNow, place.virtualNanos);
    return place;
  }

  /** Charges a share for its turn, and puts it back if it has more work. */
  void endTurn(Place place, long nanos, boolean hasMore) {
    place.virtualNanos += nanos;
    place.isActive = hasMore;
    if (hasMore) {
      add(place);
    }
  }

  private void add(Place place) {
    place.number = added++;
    waiting.add(place);
  }
}
