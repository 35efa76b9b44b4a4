package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.replica.HeldSegments;
import dev.hindsight.storage.LentSegments;
import dev.hindsight.storage.StoredView;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.SegmentFile;
import dev.hindsight.writer.protocol.ShardBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Lends a replica's segments to gateways, which read the parts that they want. */
public final class SegmentService implements AutoCloseable {
  private static final int READ = 0;
  private static final int LEND_SHARD = 1;
  private static final int RETURN = 3;
  private static final int LEND_LOAD = 4;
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

  private final HeldSegments held;
  private final Path folder;
  private final Map<Long, Loan> loans = new ConcurrentHashMap<>();
  private final ExecutorService threads = BlockingWork.threads("lend");
  private final AtomicBoolean sweeping = new AtomicBoolean();

  private SegmentService(HeldSegments held, Path folder) {
    this.held = held;
    this.folder = folder;
  }

  /** Starts serving. The folder is for it alone, and is emptied. */
  public static SegmentService start(Network network, HeldSegments held, Path folder) {
    Folders.deleteOrWarn(folder);
    SegmentService service = new SegmentService(held, folder);
    network.serve(
        Service.SEGMENTS,
        request -> BlockingWork.call(service.threads, () -> service.answer(new Decoder(request))));
    return service;
  }

  /** Asks for a shard as of a catalog's version. */
  static byte[] request(Catalog catalog, Shard shard) {
    Encoder out = new Encoder().number(LEND_SHARD).number(shard.id());
    out.number(catalog.timeline().name()).number(catalog.version());
    return out.number(catalog.lastCommit(shard.id())).toBytes();
  }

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

  /** Asks for a shard's files of a load. */
  static byte[] request(ShardBatch part) {
    return new Encoder()
        .number(LEND_LOAD)
        .number(part.shard())
        .list(part.batch().subtracted(), (out, file) -> file.encode(out))
        .list(part.batch().added(), (out, file) -> file.encode(out))
        .toBytes();
  }

  private byte[] answer(Decoder in) throws IOException {
    switch (in.natural()) {
      case READ -> {
        return renew(in.fixed()).read(in.natural(), in.bool(), in.number(), in.natural());
      }
      case USED_TERMS -> {
        return renew(in.fixed()).readUsedTerms(in.natural(), in.ints(), in.natural());
      }
      case LEND_SHARD -> {
        requireRoom();
        try (StoredView view =
            Fiber.await(held.open(in.natural(), in.number(), in.number(), in.number()))) {
          return lend(view.lend(Files.createDirectories(folder)));
        }
      }
      case LEND_LOAD -> {
        requireRoom();
        int shard = in.natural();
        return lend(LentSegments.of(filesOf(shard, in), filesOf(shard, in)));
      }
      case TermSizes.REQUEST -> {
        return TermSizes.answer(held, in);
      }
      case RENEW -> renew(in.fixed());
      case RETURN -> end(in.fixed());
      default -> throw Decoder.malformed("unknown request about segments");
    }
    return new byte[0];
  }

  private List<Path> filesOf(int shard, Decoder in) {
    return in.list(
        _ -> {
          SegmentFile file = SegmentFile.decode(in);
          Path path = held.loadFile(shard, file);
          if (path.toFile().length() != file.length()) {
            throw new HindsightException(ErrorCode.NOT_FOUND, "that replica lacks a load's file");
          }
          return path;
        });
  }

  private void requireRoom() {
    if (loans.size() >= MOST_LOANS) {
      throw new HindsightException(ErrorCode.OVERLOADED, "that replica has lent many segments");
    }
  }

  private byte[] lend(LentSegments segments) {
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
    threads.close();
    loans.keySet().forEach(this::end);
  }
}
