package dev.hindsight.gateway.http;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.RequestMemory;
import dev.hindsight.core.Time;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Says which of a process's long texts are at work. A text takes the room that it is likely to need
 * only once it is whole, and all at once, so it holds none while it waits for its client or for
 * others. For any thread.
 */
final class TextQueue {
  static final TextQueue PROCESS = new TextQueue(MemoryAccount.PROCESS.limitBytes());

  /** About what a text takes in all once it is parsed and at work, for each of its bytes. */
  private static final int EXPECTED_PER_BYTE = 16;

  /** Once a text has waited for this long, no more come to wait behind it. */
  private static final long STUCK_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final long accountBytes;

  /** The texts that are about to be whole, or wait. */
  private final ClientShares backlog;

  private final LinkedHashSet<Place> waiting = new LinkedHashSet<>();
  private final Map<Object, Long> atWorkByClient = new HashMap<>();
  private long atWorkBytes;

  TextQueue(long accountBytes) {
    this.accountBytes = accountBytes;
    backlog = new ClientShares(accountBytes / 6);
  }

  /**
   * Texts leave a part of the account to answers, and only small ones pass the eldest waiter. A
   * client that has little at work has some more room, so that it need not wait for another's.
   */
  private boolean isTurnOf(Place place) {
    if (atWorkByClient.getOrDefault(place.client, 0L) + place.wantedBytes <= accountBytes / 16
        && atWorkBytes + place.wantedBytes <= accountBytes / 4 * 3) {
      return true;
    }
    boolean behind =
        !waiting.isEmpty() && waiting.getFirst() != place && place.wantedBytes > accountBytes / 256;
    long aheadBytes = atWorkBytes + (behind ? waiting.getFirst().wantedBytes : 0);
    return aheadBytes + place.wantedBytes <= accountBytes / 5 * 3;
  }

  private synchronized boolean isStuckFor(Place place) {
    return !waiting.isEmpty()
        && Time.nanos() - waiting.getFirst().sinceNanos > STUCK_NANOS
        && !isTurnOf(place);
  }

  /** A lone text makes do with what room there is. */
  private synchronized boolean tryStart(Place place) {
    if (isTurnOf(place) && (place.memory.tryExpect(place.wantedBytes) || atWorkBytes == 0)) {
      waiting.remove(place);
      count(place, place.wantedBytes);
      return true;
    }
    if (waiting.add(place)) {
      place.sinceNanos = Time.nanos();
    }
    return false;
  }

  private synchronized void remove(Place place) {
    waiting.remove(place);
    count(place, 0);
  }

  private synchronized void count(Place place, long bytes) {
    long more = bytes - place.workBytes;
    place.workBytes = bytes;
    atWorkBytes += more;
    atWorkByClient.put(place.client, atWorkByClient.getOrDefault(place.client, 0L) + more);
    atWorkByClient.remove(place.client, 0L);
  }

  /** Where one request's text stands. For its event loop. */
  final class Place implements AutoCloseable {
    private final Object client;
    private final RequestMemory memory;
    private Runnable leaveBacklog = () -> {};
    private long wantedBytes;
    private long workBytes;
    private long sinceNanos;

    Place(Object client, RequestMemory memory) {
      this.client = client;
      this.memory = memory;
    }

    /** Says whether a new text of this length would have its turn soon. */
    boolean announce(long length) {
      want(length);
      return backlog.hasRoom(client) && memory.willHaveRoom(wantedBytes) && !isStuckFor(this);
    }

    private void want(long length) {
      wantedBytes = Math.min(EXPECTED_PER_BYTE * length, accountBytes / 2);
    }

    /** Counts it as about to need its turn. */
    void approach(long length) {
      want(length);
      weigh(Math.clamp(length, backlog.poolBytes() / 1024, backlog.poolBytes() / 4));
    }

    /** Counts only the disk that it takes, since it is coming slowly. */
    void dawdle(long arrivedBytes) {
      weigh(arrivedBytes / 32);
    }

    private void weigh(long bytes) {
      leaveBacklog.run();
      leaveBacklog = bytes == 0 ? () -> {} : backlog.hold(client, bytes);
    }

    /** Sets its room aside, or lists it as waiting. */
    boolean tryBegin() {
      return tryStart(this);
    }

    /** Takes it out of the backlog. */
    void begun() {
      weigh(0);
    }

    /** Counts what it holds in place of the guess, for as long as it has stopped growing. */
    void settle(boolean settled) {
      if (settled) {
        memory.expectNothing();
      }
      count(this, settled ? Math.min(wantedBytes, memory.heldBytes()) : wantedBytes);
    }

    @Override
    public void close() {
      weigh(0);
      remove(this);
    }
  }
}
