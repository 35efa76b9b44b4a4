package dev.hindsight.copy;

import dev.hindsight.core.Encoder;
import dev.hindsight.replica.Loans;
import dev.hindsight.storage.Checkpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Lends a gateway's copy to one other gateway at a time, from the moment that its own files begin
 * to arrive. So holders form a chain, and all have the copy in little more than one transfer's
 * time. Methods block.
 */
final class Lending {
  static final int BORROW = 1;

  /** A borrower that has read nothing for this long no longer keeps others waiting. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** What a gateway says to one that wants its copy. A position and an offer follow {@code YES}. */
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

  /**
   * Another holder's files on their way here, and a position that they have reached. Its folder
   * goes when the last who holds it lets go.
   */
  static final class Incoming implements Checkpoint {
    final Arrival arrival;
    private final CopyScope scope;
    private final Position position;
    private final Path folder;
    private final AtomicInteger holders = new AtomicInteger(1);

    Incoming(CopyScope scope, Position position, Arrival arrival, Path folder) {
      this.scope = scope;
      this.position = position;
      this.arrival = arrival;
      this.folder = folder;
    }

    @Override
    public long version() {
      return arrival.offer.version();
    }

    @Override
    public List<Path> files() {
      return arrival.files;
    }

    @Override
    public byte[] manifest() {
      return arrival.offer.manifest();
    }

    private boolean tryRetain() {
      return holders.getAndUpdate(count -> count == 0 ? 0 : count + 1) != 0;
    }

    @Override
    public void close() {
      if (holders.decrementAndGet() == 0) {
        BlockingWork.delete(folder);
      }
    }
  }

  private final Loans loans = new Loans();
  private final AtomicLong readNanos = new AtomicLong(System.nanoTime() - IDLE_NANOS);
  private final AtomicInteger reading = new AtomicInteger();
  private final AtomicReference<@Nullable Incoming> incoming = new AtomicReference<>();

  /** Takes over files, to pass them on until {@link #end}. */
  void begin(Incoming files) {
    incoming.set(files);
  }

  /** Those who are reading the files that came may finish. */
  void end() {
    Incoming files = incoming.getAndSet(null);
    if (files != null) {
      files.close();
    }
  }

  /** Offers the files that are arriving for a scope, or is null if none are. */
  byte @Nullable [] passOn(CopyScope scope) throws IOException {
    Incoming files = incoming.get();
    if (files == null || !files.scope.equals(scope)) {
      return null;
    }
    return takeTurn() && files.tryRetain()
        ? yes(files.position, loans.lend(files, true))
        : Answer.BUSY.encode().toBytes();
  }

  /** Offers a copy's files, if no store lags in it. */
  byte[] lend(Copy copy) throws IOException {
    if (copy.positionIfCurrent() == null) {
      return (copy.isStuck() ? Answer.NO : Answer.LATER).encode().toBytes();
    }
    if (copy.files.isBusy() || !takeTurn()) {
      return Answer.BUSY.encode().toBytes();
    }
    CopyFiles.Pinned files = copy.files.pin();
    return files == null
        ? Answer.LATER.encode().toBytes()
        : yes(files.position(), loans.lend(files, true));
  }

  private static byte[] yes(Position position, Loans.Offer offer) {
    return position.encode(Answer.YES.encode()).bytes(offer.encode()).toBytes();
  }

  private boolean takeTurn() {
    long last = readNanos.get();
    return reading.get() == 0
        && System.nanoTime() - last >= IDLE_NANOS
        && readNanos.compareAndSet(last, System.nanoTime());
  }

  byte[] read(LentFiles.Chunk chunk) throws IOException {
    reading.incrementAndGet();
    try {
      if (loans.lent(chunk.loan()) instanceof Incoming files) {
        files.arrival.await(chunk.file(), chunk.offset() + LentFiles.CHUNK_BYTES);
      }
      return chunk.readFrom(loans);
    } finally {
      readNanos.set(System.nanoTime());
      reading.decrementAndGet();
    }
  }

  byte[] takeBack(long loan) {
    loans.end(loan);
    readNanos.set(System.nanoTime() - IDLE_NANOS);
    return new byte[0];
  }

  /** Unpins the files that nobody reads any more. */
  void expire() {
    loans.expire();
  }
}
