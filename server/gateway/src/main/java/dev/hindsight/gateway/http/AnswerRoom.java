package dev.hindsight.gateway.http;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.RequestMemory;
import java.util.concurrent.TimeUnit;

/** Finds room for one request's answer, in memory or on disk. For the connection's loop. */
public final class AnswerRoom {
  private static final int BRISK_SECONDS = 2;

  private final Exchange exchange;
  final Recipient recipient;
  private Runnable release = () -> {};

  AnswerRoom(Exchange exchange) {
    this.exchange = exchange;
    recipient = new Recipient(exchange.connection(), this::parks);
  }

  private boolean parks(Object client) {
    if (exchange.memory().isAnswering() || !exchange.loop().inEventLoop()) {
      return exchange
          .connection()
          .parkIfStalled(client, exchange.scratch(), exchange.memory()::pass);
    }
    boolean parks = !exchange.mayRefuse();
    if (parks) {
      exchange.park(client);
    }
    return parks;
  }

  /** Names what frees the answer that begins now, and frees the one of an earlier attempt. */
  public void freeWith(Runnable next) {
    release.run();
    recipient.endDownload();
    release = next;
  }

  public void free() {
    freeWith(() -> {});
  }

  /**
   * Refuses a long answer, or begins it. Its client sets the pace from then on.
   *
   * @param bytes all that it is to be counted for
   * @param roomBytes how much more than now it may come to hold
   */
  public void begin(long bytes, long roomBytes) {
    RequestMemory memory = exchange.memory();
    if (recipient.isFirst()) {
      displaceStalled(2 * bytes);
    }
    findPlace(bytes);
    memory.beginAnswer(roomBytes);
    exchange.makeWayForTexts();
    if (exchange.connection().isParking()) {
      return;
    }
    if (memory.chargedBytes() > memory.limitBytes() / 8) {
      // One such answer is no crowd, and others may wait for it unless it is read slowly.
      exchange.loop().schedule(memory::linger, BRISK_SECONDS, TimeUnit.SECONDS);
    } else {
      memory.linger();
    }
  }

  /**
   * Moves about so much of stalled downloads to disk, unless they leave room for the largest
   * request. Their memory would otherwise come back only when their clients please.
   */
  private void displaceStalled(long bytes) {
    RequestMemory memory = exchange.memory();
    if (!memory.willHaveRoom(memory.limitBytes() / 9 * 5)) {
      Recipient.parkStalled(bytes);
    }
  }

  /** While others' answers hold most of the memory, a client's first goes by way of the disk. */
  private void findPlace(long bytes) {
    if (!exchange.mayRefuse() || !exchange.memory().isCrowdedOut()) {
      recipient.beginDownload(bytes);
    } else if (recipient.isFirst()
        && ParkedAnswer.hasRoom(recipient.client(), exchange.scratch())) {
      exchange.park(recipient.client());
    } else {
      throw MemoryAccount.spent();
    }
  }
}
