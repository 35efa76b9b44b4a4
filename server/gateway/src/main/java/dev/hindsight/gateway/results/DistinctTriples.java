package dev.hindsight.gateway.results;

import dev.hindsight.core.MemoryAccount;
import dev.hindsight.core.Slice;
import dev.hindsight.core.TermTable;
import dev.hindsight.operators.spill.ExternalSort;
import dev.hindsight.wire.Fiber;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets each triple of an answer through once, however many there are.
 *
 * <p>A table holds them while memory allows. From then on it holds only the latest, and a digest of
 * each goes to disk. A triple that a filter of the digests has never met still passes at once. The
 * others wait on disk for the end, where sorting puts them beside any that has passed.
 */
final class DistinctTriples implements AutoCloseable {
  private static final int TABLE_BYTES = 16 << 20;
  private static final int CHUNK_BYTES = 4 << 20;
  private static final int FILTER_WORDS = 1 << 20;

  /** While memory is short, each of those is this many times smaller. */
  private static final int SHORT_FACTOR = 16;

  private static final int DIGEST_BYTES = 20;
  private static final int TRIPLES_PER_BREATH = 1024;
  private static final byte[] PASSED = {};

  private final Path scratch;
  private final Runnable check;
  private final MemoryAccount.Holding memory;
  private TermTable latest = new TermTable();
  private @Nullable Spilled spilled;

  /** The check may throw to stop {@link #finish}. */
  DistinctTriples(Path scratch, MemoryAccount account, Runnable check) {
    this.check = check;
    this.scratch = scratch;
    memory = account.open();
  }

  /** Whether to write a triple now. If not, it is a repeat, or {@link #finish} will give it. */
  boolean admit(Slice triple) {
    if (!latest.hasRoom(1, triple.length()) && latest.size() > 0) {
      makeRoom(triple.length());
    }
    int known = latest.size();
    return latest.intern(triple.array(), triple.offset(), triple.length()) > known
        && (spilled == null || spilled.admit(triple));
  }

  private void makeRoom(int length) {
    long grown = latest.bytesHeld() + latest.bytesToGrow(1, length);
    int factor = memory.account().isShort() ? SHORT_FACTOR : 1;
    if (latest.bytesUsed() < TABLE_BYTES / factor && memory.tryResize(grown + filterBytes())) {
      return;
    }
    if (spilled == null) {
      Spilled first = new Spilled(factor);
      spilled = first;
      Slice triple = new Slice();
      for (int id = 1; id <= latest.size(); id++) {
        latest.read(id, triple);
        first.pass(triple);
        breathe(id);
      }
    }
    latest = new TermTable();
    memory.insist(filterBytes());
  }

  private long filterBytes() {
    return spilled == null ? 0 : (long) Long.BYTES * spilled.filter.length;
  }

  /** Gives the triples that had to wait and are no repeats. */
  void finish(Consumer<byte[]> writer) {
    Spilled all = spilled;
    if (all == null || !all.hasWaiting) {
      return;
    }
    byte[] previous = null;
    long count = 0;
    // Equal keys keep their order, so one that has passed comes before its repeats.
    for (byte[][] record = all.sort.next(); record != null; record = all.sort.next()) {
      if (record[1].length > 0 && !Arrays.equals(record[0], previous)) {
        writer.accept(record[1]);
      }
      previous = record[0];
      check.run();
      breathe(++count);
    }
  }

  private static void breathe(long count) {
    if (count % TRIPLES_PER_BREATH == 0) {
      Fiber.maybeYield();
    }
  }

  /** Forgets every triple. */
  @Override
  public void close() {
    if (spilled != null) {
      spilled.sort.close();
      spilled = null;
    }
    latest = new TermTable();
    memory.close();
  }

  private final class Spilled {
    final long[] filter;
    final ExternalSort sort;
    private final MessageDigest sha;
    boolean hasWaiting;

    Spilled(int factor) {
      try {
        sha = MessageDigest.getInstance("SHA-256");
      } catch (NoSuchAlgorithmException impossible) {
        throw new IllegalStateException(impossible);
      }
      filter = new long[FILTER_WORDS / factor];
      sort = new ExternalSort(scratch, CHUNK_BYTES / factor, memory.account(), check);
    }

    void pass(Slice triple) {
      byte[] digest = digest(triple);
      mark(digest);
      sort.add(digest, PASSED);
    }

    boolean admit(Slice triple) {
      byte[] digest = digest(triple);
      boolean isNew = mark(digest);
      hasWaiting |= !isNew;
      sort.add(
          digest,
          isNew ? PASSED : Arrays.copyOfRange(triple.array(), triple.offset(), triple.end()));
      return isNew;
    }

    private byte[] digest(Slice triple) {
      sha.update(triple.array(), triple.offset(), triple.length());
      return Arrays.copyOf(sha.digest(), DIGEST_BYTES);
    }

    /** Sets a digest's bits in the filter, and says whether any was clear. */
    private boolean mark(byte[] digest) {
      int word = ByteBuffer.wrap(digest).getInt() & (filter.length - 1);
      long bits = 1L << digest[4] | 1L << digest[5] | 1L << digest[6];
      boolean isNew = (filter[word] & bits) != bits;
      filter[word] |= bits;
      return isNew;
    }
  }
}
