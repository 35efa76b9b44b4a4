package dev.hindsight.copy;

import dev.hindsight.compact.memory.Image;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Lends a gateway's copy, from memory, to one other gateway at a time, and from the moment that it
 * begins to arrive here. So holders form a chain, and all have the copy in little more than one
 * transfer's time. Methods block.
 */
final class CopyLender {
  static final int BORROW = 1;

  /** A borrower that has read nothing for this long no longer keeps others waiting. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A loan holds chunks that folds have replaced, so it ends soon after its borrower does. */
  private static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /**
   * What a gateway says to one that wants its copy. A position, a loan and an outline follow {@code
   * YES}.
   */
  enum Answer {
    NO,
    /** It is building the copy, or waits for it too. */
    LATER,
    /** It is lending the copy to another, which may lend it on. */
    BUSY,
    YES;

    Encoder encode() {
      return new Encoder().number(ordinal());
    }
  }

  /** It is one holder of its image. */
  private record Loan(IncomingImage source, long usedNanos) {}

  private final Map<Long, Loan> loans = new ConcurrentHashMap<>();
  private final AtomicLong readNanos = new AtomicLong(Time.nanos() - IDLE_NANOS);
  private final AtomicInteger reading = new AtomicInteger();
  private final AtomicReference<@Nullable IncomingImage> incoming = new AtomicReference<>();

  /** Passes on an image that the caller holds, until {@link #end}. */
  void begin(IncomingImage incomingImage) {
    incomingImage.image.tryRetain();
    incoming.set(incomingImage);
  }

  /** Those who are reading the image that came may finish. */
  void end() {
    IncomingImage incomingImage = incoming.getAndSet(null);
    if (incomingImage != null) {
      incomingImage.image.close();
    }
  }

  /** Offers the image that is arriving for a scope, or is null if none is. */
  byte @Nullable [] passOn(CopyScope scope) {
    IncomingImage incomingImage = incoming.get();
    if (incomingImage == null || !incomingImage.scope.equals(scope)) {
      return null;
    }
    return takeTurn() && incomingImage.image.tryRetain()
        ? offer(incomingImage)
        : Answer.BUSY.encode().toBytes();
  }

  /** Offers a copy's image, if no store lags in it. */
  byte[] lend(Copy copy, CopyScope scope) {
    if (copy.positionIfCurrent() == null) {
      return (copy.isStuck() ? Answer.NO : Answer.LATER).encode().toBytes();
    }
    if (copy.files.isChanging() || !takeTurn()) {
      return Answer.BUSY.encode().toBytes();
    }
    IncomingImage whole = copy.files.capture(scope);
    return whole == null ? Answer.LATER.encode().toBytes() : offer(whole);
  }

  private byte[] offer(IncomingImage source) {
    long id = ThreadLocalRandom.current().nextLong();
    loans.put(id, new Loan(source, Time.nanos()));
    return source.image.outline(source.position.encode(Answer.YES.encode()).fixed(id)).toBytes();
  }

  private boolean takeTurn() {
    long last = readNanos.get();
    return reading.get() == 0
        && Time.nanos() - last >= IDLE_NANOS
        && readNanos.compareAndSet(last, Time.nanos());
  }

  byte[] read(LentImage.Chunk chunk) {
    Loan loan =
        loans.computeIfPresent(chunk.loan(), (_, old) -> new Loan(old.source, Time.nanos()));
    if (loan == null || !loan.source.image.tryRetain()) {
      throw new HindsightException(ErrorCode.NOT_READY, "that copy is no longer lent");
    }
    reading.incrementAndGet();
    try (Image _ = loan.source.image) {
      return chunk.replyFrom(loan.source);
    } finally {
      readNanos.set(Time.nanos());
      reading.decrementAndGet();
    }
  }

  byte[] takeBack(long id) {
    Loan loan = loans.remove(id);
    if (loan != null) {
      loan.source.image.close();
    }
    readNanos.set(Time.nanos() - IDLE_NANOS);
    return new byte[0];
  }

  /** Ends the loans that nobody reads any more. */
  void expire() {
    loans.forEach(
        (id, loan) -> {
          if (Time.nanos() - loan.usedNanos > LEASE_NANOS && loans.remove(id, loan)) {
            loan.source.image.close();
          }
        });
  }

  /** Ends all loans. */
  void close() {
    loans.keySet().forEach(this::takeBack);
  }
}
