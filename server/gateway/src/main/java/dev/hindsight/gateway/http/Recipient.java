package dev.hindsight.gateway.http;

import dev.hindsight.core.Refusal;
import dev.hindsight.core.Shortage;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Whoever reads one request's answer. Its other answers decide whether there is room for this. */
public final class Recipient {
  /** A download also keeps a cursor on replicas, which have only so many. */
  private static final int MOST_DOWNLOADS = 1024;

  /** A client may need several at once, as to merge them. Large ones move to disk of themselves. */
  private static final int LEAST_DOWNLOADS = 12;

  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A client that reads nothing for this long is better told late than not at all. */
  private static final long MOST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The clients with a download beyond their share. Each may have one, which has waited for it. */
  private static final Set<Object> OVERDRAWN = ConcurrentHashMap.newKeySet();

  /** The client has yet to read what it asked for before. */
  public final class Behind extends Shortage {
    private final long sinceNanos = System.nanoTime();

    private Behind() {
      super("this client has too many answers that it has not finished reading");
    }

    /** The client may be waiting for this answer before it reads the others. */
    @Override
    public boolean isOver() {
      if (!hasRoom() && System.nanoTime() - sinceNanos > PATIENCE_NANOS && !overdraws) {
        overdraws = OVERDRAWN.add(client);
      }
      if (!hasRoom() && System.nanoTime() - sinceNanos > MOST_WAIT_NANOS) {
        throw new Refusal(getMessage());
      }
      return hasRoom();
    }
  }

  private Object client;
  private boolean overdraws;
  private Runnable endDownload = () -> {};

  Recipient(Object connection) {
    client = connection;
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
    return ClientShares.UNREAD.hasRoom(client)
        && (overdraws || ClientShares.DOWNLOADS.hasRoom(client));
  }

  /** Refuses a client that leaves too much unread. */
  public void checkRoom() {
    if (!ClientShares.UNREAD.hasRoom(client)) {
      throw new Behind();
    }
  }

  /** Refuses a long answer, or counts what it holds until the request ends. */
  public void beginDownload(long bytes) {
    if (!hasRoom()) {
      throw new Behind();
    }
    endDownload();
    long pool = ClientShares.DOWNLOADS.poolBytes();
    endDownload =
        ClientShares.DOWNLOADS.hold(
            client, Math.clamp(bytes, pool / MOST_DOWNLOADS, pool / LEAST_DOWNLOADS));
  }

  void endDownload() {
    endDownload.run();
    endDownload = () -> {};
  }

  /** Hears that the request has ended. */
  void release() {
    if (overdraws) {
      overdraws = false;
      OVERDRAWN.remove(client);
    }
  }

  /** Counts the rest of an answer that has ended, and returns what to run once that has left. */
  Runnable leavesUnread(long bytes) {
    return ClientShares.UNREAD.hold(client, bytes);
  }
}
