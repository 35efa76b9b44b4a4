package dev.hindsight.replica.folder;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.storage.Checkpoint;
import dev.hindsight.storage.ShardStore;
import dev.hindsight.wire.LoopClock;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.SegmentFile;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** Checkpoints that are pinned while peers copy them. For any thread; methods may block. */
public final class Loans implements AutoCloseable {
  private static final int MAX_LOANS = 16;
  private static final long LEASE_MILLIS = 30_000;

  /** What a borrower is told. {@code inRange}: the files hold no subjects of other shards. */
  public record Offer(long loan, long version, boolean inRange, byte[] manifest, List<Item> files) {
    public byte[] encode() {
      return new Encoder()
          .fixed(loan)
          .number(version)
          .bool(inRange)
          .bytes(manifest)
          .list(files, (out, file) -> file.encode(out))
          .toBytes();
    }

    public static Offer decode(byte[] reply) {
      Decoder in = new Decoder(reply);
      return new Offer(in.fixed(), in.number(), in.bool(), in.bytes(), in.list(Item::decode));
    }
  }

  /** One file of a checkpoint. Its whole path is of use only on the lender's own node. */
  public record Item(String path, long length) {
    public static Item of(Path file) {
      return new Item(file.toAbsolutePath().toString(), file.toFile().length());
    }

    public void encode(Encoder out) {
      out.string(path).number(length);
    }

    public static Item decode(Decoder in) {
      return new Item(in.string(), in.number());
    }

    public String name() {
      String name = path.substring(path.lastIndexOf(File.separatorChar) + 1);
      if (!name.matches("\\w[\\w.-]*")) {
        throw Decoder.malformed("a checkpoint's file is called '" + name + "'");
      }
      return name;
    }
  }

  private record Loan(Checkpoint checkpoint, long expiryMillis) {
    static Loan fresh(Checkpoint checkpoint) {
      return new Loan(checkpoint, LoopClock.CALLERS.nowMillis() + LEASE_MILLIS);
    }
  }

  private final Map<Long, Loan> loans = new ConcurrentHashMap<>();

  /** A checkpoint to lend, if the store has reached a version and there is room for a loan. */
  public Checkpoint pin(ShardStore store, long leastVersion) {
    if (store.appliedVersion() < leastVersion || loans.size() >= MAX_LOANS) {
      throw new HindsightException(ErrorCode.NOT_READY, "that replica has no data to give yet");
    }
    return store.checkpoint();
  }

  /** Keeps a checkpoint open for as long as it is being read. */
  public Offer lend(Checkpoint checkpoint, boolean inRange) throws IOException {
    long id = ThreadLocalRandom.current().nextLong();
    loans.put(id, Loan.fresh(checkpoint));
    List<Item> files = checkpoint.files().stream().map(Item::of).toList();
    return new Offer(id, checkpoint.version(), inRange, checkpoint.manifest(), files);
  }

  public byte[] read(ReplicaRequest.ReadCheckpoint request) throws IOException {
    return read(request.loan(), request.file(), request.offset(), SegmentFile.CHUNK_BYTES);
  }

  public byte[] read(long id, int file, long offset, int mostBytes) throws IOException {
    return SegmentFile.readChunk(lent(id).files().get(file), offset, mostBytes);
  }

  /** Renews a loan, and gives what it is of. */
  public Checkpoint lent(long id) {
    Loan loan = loans.computeIfPresent(id, (_, old) -> Loan.fresh(old.checkpoint()));
    if (loan == null) {
      throw new HindsightException(ErrorCode.NOT_READY, "that checkpoint is no longer pinned");
    }
    return loan.checkpoint();
  }

  /** Ends a loan before its time. */
  public void end(long id) {
    Loan loan = loans.remove(id);
    if (loan != null) {
      loan.checkpoint().close();
    }
  }

  /** Ends the loans that have gone unused, and says whether any is left. */
  public boolean expire() {
    endBefore(LoopClock.CALLERS.nowMillis());
    return !loans.isEmpty();
  }

  @Override
  public void close() {
    endBefore(Long.MAX_VALUE);
  }

  private void endBefore(long millis) {
    loans.forEach(
        (id, loan) -> {
          if (loan.expiryMillis() <= millis && loans.remove(id, loan)) {
            loan.checkpoint().close();
          }
        });
  }
}
