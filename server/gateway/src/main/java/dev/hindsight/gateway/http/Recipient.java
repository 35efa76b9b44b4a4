package dev.hindsight.gateway.http;

import dev.hindsight.core.Refusal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Whoever reads one request's answer. Its other answers decide whether there is room for this. */
public final class Recipient {
  /** A download also keeps a cursor on replicas, which have only so many. */
  private static final int MOST_DOWNLOADS = 1024;

  /** A client may need several at once, as to merge them. Large ones move to disk of themselves. */
  private static final int LEAST_DOWNLOADS = 12;

  /** The downloads that hold memory at their clients' pace, oldest first. Guarded by itself. */
  private static final Map<Recipient, Download> DOWNLOADS = new LinkedHashMap<>();

  private record Download(long bytes, Runnable giveBack) {}

  private final Predicate<Object> parks;
  private Object client;

  /** Whether it has ever begun one. Most requests never take the lock. */
  private volatile boolean downloads;

  /**
   * {@code parks} has the answer wait for a client on disk, unless it may still be refused, or has
   * begun and is being read briskly. Any thread may ask it of one that has begun.
   */
  Recipient(Object connection, Predicate<Object> parks) {
    client = connection;
    this.parks = parks;
  }

  /** Names the client. Until then it is known only by its connection. */
  public void is(Object known) {
    client = known;
  }

  Object client() {
    return client;
  }

  /** Whether the client may have another answer, however long. */
  public boolean hasRoom() {
    return ClientShares.UNREAD.hasRoom(client) && ClientShares.DOWNLOADS.hasRoom(client);
  }

  /** Refuses a client that leaves too much unread. */
  public void checkRoom() {
    if (!ClientShares.UNREAD.hasRoom(client)) {
      refuseOrPark();
    }
  }

  /** Whether an answer is long may show only when it is too late for a refusal. */
  private void refuseOrPark() {
    if (!parks.test(client)) {
      throw new Refusal("this client has too many answers that it has not finished reading");
    }
  }

  /** Refuses a long answer, or counts what it holds until the request ends. */
  public void beginDownload(long bytes) {
    long pool = ClientShares.DOWNLOADS.poolBytes();
    long counted = Math.clamp(bytes, pool / MOST_DOWNLOADS, pool / LEAST_DOWNLOADS);
    if (!hasRoom() && !(isFirst() && parkStalled(counted))) {
      refuseOrPark();
      return;
    }
    endDownload();
    Download download = new Download(counted, ClientShares.DOWNLOADS.hold(client, counted));
    synchronized (DOWNLOADS) {
      DOWNLOADS.put(this, download);
    }
    downloads = true;
  }

  /** Whether the client has no other answer under way, or unread. */
  boolean isFirst() {
    return Stream.of(ClientShares.DOWNLOADS, ClientShares.UNREAD, ClientShares.PARKED)
        .allMatch(shares -> shares.heldBy(client) == 0);
  }

  /**
   * Has the oldest downloads that wait for their clients go on by way of the disk, so that they end
   * and free their memory. Says whether they held so much.
   */
  public static boolean parkStalled(long bytes) {
    List<Recipient> begun;
    synchronized (DOWNLOADS) {
      begun = List.copyOf(DOWNLOADS.keySet());
    }
    long freed = 0;
    for (Recipient other : begun) {
      if (freed < bytes && other.parks.test(other.client)) {
        freed += other.endDownload();
      }
    }
    return freed >= bytes;
  }

  /** Gives what was counted for it. For any thread. */
  long endDownload() {
    if (!downloads) {
      return 0;
    }
    Download ended;
    synchronized (DOWNLOADS) {
      ended = DOWNLOADS.remove(this);
    }
    if (ended == null) {
      return 0;
    }
    ended.giveBack.run();
    return ended.bytes;
  }

  /** Counts the rest of an answer that has ended, and returns what to run once that has left. */
  Runnable leavesUnread(long bytes) {
    return ClientShares.UNREAD.hold(client, bytes);
  }
}
