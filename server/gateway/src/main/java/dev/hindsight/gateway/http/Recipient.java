package dev.hindsight.gateway.http;

import dev.hindsight.core.Refusal;
import java.util.function.Predicate;

/** Whoever reads one request's answer. Its other answers decide whether there is room for this. */
public final class Recipient {
  /** A download also keeps a cursor on replicas, which have only so many. */
  private static final int MOST_DOWNLOADS = 1024;

  /** A client may need several at once, as to merge them. Large ones move to disk of themselves. */
  private static final int LEAST_DOWNLOADS = 12;

  private final Predicate<Object> parks;
  private Object client;
  private Runnable endDownload = () -> {};

  /** {@code parks} has the answer wait for a client on disk, unless it may still be refused. */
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
    if (!hasRoom()) {
      refuseOrPark();
      return;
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

  /** Counts the rest of an answer that has ended, and returns what to run once that has left. */
  Runnable leavesUnread(long bytes) {
    return ClientShares.UNREAD.hold(client, bytes);
  }
}
