package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.compact.Part;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.storage.LentSegments;
import dev.hindsight.storage.RemoteSegments;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ShardBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/** The segments that replicas lend for one build or load. For any thread; methods block. */
final class BorrowedSegments implements AutoCloseable {
  private static final long CACHE_BYTES_PER_THREAD = 4 << 20;
  private static final long LEAST_CACHE_BYTES = 32 << 20;

  /** A large copy comes from many shards, and each thread reads ahead in all of them at once. */
  private static final int BYTES_PER_CACHED = 32;

  private record Loan(String node, SegmentService.Offer offer) {}

  /** Where a part is read from. Any node may, for as long as its loan lasts. */
  record Origin(int store, String node, long loan, int segment, LentSegments.Outline outline) {
    void encode(Encoder out) {
      outline.encode(out.number(store).string(node).fixed(loan).number(segment));
    }

    static Origin decode(Decoder in) {
      return new Origin(
          in.natural(), in.string(), in.fixed(), in.natural(), LentSegments.Outline.decode(in));
    }
  }

  private final Network network;
  private final Runnable checkCancelled;
  private final RemoteSegments remote;
  private final Queue<Loan> loans = new ConcurrentLinkedQueue<>();
  private final LongAdder fetchedBytes = new LongAdder();

  private final Map<Part, Origin> origins = new ConcurrentHashMap<>();

  BorrowedSegments(Network network, long cacheBytes, Runnable checkCancelled) {
    this.network = network;
    this.checkCancelled = checkCancelled;
    remote = new RemoteSegments(cacheBytes);
  }

  /** With a cache for so many threads, which build a copy of about so many bytes. */
  BorrowedSegments(Network network, int threads, long copyBytes, Runnable checkCancelled) {
    this(
        network,
        Math.max(
            LEAST_CACHE_BYTES + threads * CACHE_BYTES_PER_THREAD, copyBytes / BYTES_PER_CACHED),
        checkCancelled);
  }

  /** Some predicates of a shard, as of a catalog's version. */
  List<Part> shard(Catalog catalog, Shard shard, Predicate<Term> wanted) {
    return borrow(shard, SegmentService.request(catalog, shard), wanted);
  }

  /** Some predicates of a shard's part of a load. */
  List<Part> load(Layout layout, ShardBatch part, Predicate<Term> wanted) {
    return borrow(layout.shard(part.shard()), SegmentService.request(part), wanted);
  }

  private List<Part> borrow(Shard shard, byte[] request, Predicate<Term> wanted) {
    return ReplicaClient.onSome(
        network,
        shard,
        turn -> {
          String node = turn.node();
          SegmentService.Offer offer =
              SegmentService.Offer.decode(new Decoder(turn.await(callsTo(node).call(request))));
          Loan loan = new Loan(node, offer);
          loans.add(loan);
          renewLater(loan);
          List<Part> parts = new ArrayList<>();
          for (LentSegments.Outline outline : offer.segments()) {
            parts.add(
                open(new Origin(shard.store(), node, offer.loan(), parts.size(), outline), wanted));
          }
          return parts;
        });
  }

  private RetryingCalls callsTo(String node) {
    return new RetryingCalls(network, node, Service.SEGMENTS, checkCancelled);
  }

  /** Some predicates of a segment that has been lent, perhaps to another node. */
  Part open(Origin origin, Predicate<Term> wanted) {
    RetryingCalls calls = callsTo(origin.node);
    RemoteSegments.Fetcher fetcher =
        (deletedRows, offset, length) -> {
          fetchedBytes.add(length);
          return calls.begin(
              SegmentService.readRequest(origin.loan, origin.segment, deletedRows, offset, length));
        };
    RemoteSegments.UsageFetcher usage =
        network.level() < Release.THIRD_LEVEL
            ? null
            : (predicates, offset) ->
                calls.begin(
                    SegmentService.usageRequest(origin.loan, origin.segment, predicates, offset));
    Part part =
        new Part(
            origin.store,
            remote.open(origin.outline, wanted, fetcher, usage),
            origin.outline.subtracted());
    origins.put(part, origin);
    return part;
  }

  Origin originOf(Part part) {
    return requireNonNull(origins.get(part));
  }

  /** A build may not come back to a segment for minutes. */
  private void renewLater(Loan loan) {
    CompletableFuture.delayedExecutor(SegmentService.LEASE_NANOS / 5, TimeUnit.NANOSECONDS)
        .execute(
            () -> {
              if (loans.contains(loan)) {
                network.tell(loan.node, Service.SEGMENTS, loan.offer.renewRequest());
                renewLater(loan);
              }
            });
  }

  /** What is known of the segments, which grows with their size and lies outside the heap. */
  long workingBytes() {
    return remote.sourceBytes();
  }

  long fetchedBytes() {
    return fetchedBytes.sum();
  }

  /** Only once nothing reads its parts any more. */
  @Override
  public void close() {
    for (Loan loan; (loan = loans.poll()) != null; ) {
      network.tell(loan.node, Service.SEGMENTS, loan.offer.returnRequest());
    }
    remote.close();
  }
}
