package dev.hindsight.gateway.http;

import dev.hindsight.core.MemoryAccount;
import java.util.HashMap;
import java.util.Map;

/**
 * Shares out room that clients hold for as long as they please, as by reading slowly. Each may have
 * twice what is left, so however many stall, the next finds room. For any thread.
 */
public final class ClientShares {
  /** Long answers that have begun. */
  static final ClientShares DOWNLOADS =
      new ClientShares(MemoryAccount.PROCESS.limitBytes() / 3 * 2);

  /** Answers that have ended, and wait in their connections outside the heap. */
  static final ClientShares UNREAD = new ClientShares(MemoryAccount.PROCESS.limitBytes() / 4);

  /** Answers that wait on disk. */
  static final ClientShares PARKED = new ClientShares(6L << 30);

  private static final int HELD_PER_FREE = 2;

  private final long poolBytes;
  private final Map<Object, Long> byClient = new HashMap<>();
  private volatile long totalBytes;

  public ClientShares(long poolBytes) {
    this.poolBytes = poolBytes;
  }

  public long poolBytes() {
    return poolBytes;
  }

  long totalBytes() {
    return totalBytes;
  }

  /** A client that holds nothing has room, until so many have come that the pool is held twice. */
  public boolean hasRoom(Object client) {
    long total = totalBytes;
    long allowed = Math.max(0, HELD_PER_FREE * (poolBytes - total));
    return total <= allowed || (total < 2 * poolBytes && heldBy(client) <= allowed);
  }

  synchronized long heldBy(Object client) {
    return byClient.getOrDefault(client, 0L);
  }

  /** Counts some bytes as a client's, and returns what ends that. */
  public Runnable hold(Object client, long bytes) {
    change(client, bytes);
    return () -> change(client, -bytes);
  }

  private synchronized void change(Object client, long bytes) {
    totalBytes += bytes;
    byClient.merge(client, bytes, Long::sum);
    byClient.remove(client, 0L);
  }
}
