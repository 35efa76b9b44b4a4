package dev.hindsight.copy;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.storage.LentSegments;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** The segments that a node has lent, and the requests about them. For any thread; it blocks. */
final class SegmentLoans implements AutoCloseable {
  private static final int READ = 0;
  private static final int RETURN = 3;
  private static final int RENEW = 5;

  /** From level 3. */
  private static final int USED_TERMS = 7;

  /** A loan pins segments that merges have replaced, so it ends soon after its gateway does. */
  static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(45);

  private static final int MOST_LOANS = 1024;

  /** The reply to a request for a loan. */
  record Offer(long loan, List<LentSegments.Outline> segments) {
    static Offer decode(Decoder in) {
      return new Offer(in.fixed(), in.list(LentSegments.Outline::decode));
    }

    byte[] encode() {
      return new Encoder().fixed(loan).list(segments, (out, each) -> each.encode(out)).toBytes();
    }

    byte[] renewRequest() {
      return new Encoder().number(RENEW).fixed(loan).toBytes();
    }

    byte[] returnRequest() {
      return new Encoder().number(RETURN).fixed(loan).toBytes();
    }
  }

  private record Loan(LentSegments segments, long usedNanos) {}

  private final Map<Long, Loan> loans = new ConcurrentHashMap<>();
  private final AtomicBoolean sweeping = new AtomicBoolean();

  /** Asks for some bytes of a lent segment. */
  static byte[] readRequest(long loan, int segment, boolean deletedRows, long offset, int length) {
    return new Encoder()
        .number(READ)
        .fixed(loan)
        .number(segment)
        .bool(deletedRows)
        .number(offset)
        .number(length)
        .toBytes();
  }

  /** Asks which terms of a lent segment some of its predicates use. */
  static byte[] usageRequest(long loan, int segment, int[] predicates, int offset) {
    Encoder out = new Encoder().number(USED_TERMS).fixed(loan).number(segment);
    return out.ints(predicates).number(offset).toBytes();
  }

  /** Answers a request about a loan, whose tag has been read. */
  byte[] answer(int tag, Decoder in) {
    switch (tag) {
      case READ -> {
        return renew(in.fixed()).read(in.natural(), in.bool(), in.number(), in.natural());
      }
      case USED_TERMS -> {
        return renew(in.fixed()).readUsedTerms(in.natural(), in.ints(), in.natural());
      }
      case RENEW -> renew(in.fixed());
      case RETURN -> end(in.fixed());
      default -> throw Decoder.malformed("unknown request about segments");
    }
    return new byte[0];
  }

  void requireRoom() {
    if (loans.size() >= MOST_LOANS) {
      throw new HindsightException(ErrorCode.OVERLOADED, "that node has lent many segments");
    }
  }

  /** Gives the encoded {@link Offer}. */
  byte[] lend(LentSegments segments) {
    long id = ThreadLocalRandom.current().nextLong();
    loans.put(id, new Loan(segments, Time.nanos()));
    sweepLater();
    return new Offer(id, segments.outlines()).encode();
  }

  private LentSegments renew(long id) {
    Loan loan = loans.computeIfPresent(id, (_, old) -> new Loan(old.segments, Time.nanos()));
    if (loan == null) {
      throw new HindsightException(ErrorCode.NOT_READY, "those segments are no longer lent");
    }
    return loan.segments;
  }

  private void end(long id) {
    Loan loan = loans.remove(id);
    if (loan != null) {
      loan.segments.close();
    }
  }

  private void sweepLater() {
    if (sweeping.compareAndSet(false, true)) {
      CompletableFuture.delayedExecutor(LEASE_NANOS / 4, TimeUnit.NANOSECONDS).execute(this::sweep);
    }
  }

  private void sweep() {
    loans.forEach(
        (id, loan) -> {
          if (Time.nanos() - loan.usedNanos > LEASE_NANOS) {
            end(id);
          }
        });
    sweeping.set(false);
    if (!loans.isEmpty()) {
      sweepLater();
    }
  }

  @Override
  public void close() {
    loans.keySet().forEach(this::end);
  }
}
