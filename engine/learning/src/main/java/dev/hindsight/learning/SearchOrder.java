package dev.hindsight.learning;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;

/**
 * Makes the gateways search as one. For each shape they stand in a line. The first searches at
 * once, and each other one only after a silence that grows with its place. Whoever searches tells
 * the rest, who count that search as their own.
 *
 * <p>The silence grows by the logarithm of the place. So where the first hundred are dead, or see
 * none of the shape's queries, the next is kept waiting for seconds and has few rivals.
 */
final class SearchOrder {
  /** Longer than news takes to reach everyone. */
  private static final long NANOS_PER_DOUBLING = 1_000_000_000;

  private static final long USUAL_TRIAL_NANOS = 2_000_000_000;
  private static final int MAX_CLASSES = 20_000;

  private record Key(String shape, long key) {}

  private record Heard(SearchProgress search, long nanos) {}

  private final PeerBroadcast peers;

  /** The latest news of each class, which this gateway may not have met yet. */
  private final Cache<Key, Heard> untaken =
      Caffeine.newBuilder().maximumSize(MAX_CLASSES).executor(Runnable::run).build();

  SearchOrder(PeerBroadcast peers) {
    this.peers = peers;
  }

  void hear(SearchProgress search, long nowNanos) {
    untaken.put(new Key(search.shape(), search.key()), new Heard(search, nowNanos));
  }

  /** Tells the others that a trial has begun, or how a search has ended. */
  void tell(KnownClass knownClass) {
    peers.announce(SearchProgress.of(knownClass));
  }

  /** Takes what other gateways have tried into a class's study. */
  void catchUp(KnownClass knownClass) {
    Heard heard = untaken.asMap().remove(new Key(knownClass.shape.id, knownClass.key));
    if (heard != null) {
      knownClass.classState.follow(heard.search);
      knownClass.classState.silentSinceNanos =
          heard.nanos + (heard.search.onTrial() ? USUAL_TRIAL_NANOS : 0);
    }
  }

  /** Whether this gateway may search now, for a class that is due. */
  boolean isMine(KnownClass knownClass, long nowNanos) {
    int place = peers.place(knownClass.shape.id.hashCode());
    double doublings = Math.log1p(place) / Math.log(2);
    return nowNanos - knownClass.classState.silentSinceNanos
        >= (long) (doublings * NANOS_PER_DOUBLING);
  }
}
