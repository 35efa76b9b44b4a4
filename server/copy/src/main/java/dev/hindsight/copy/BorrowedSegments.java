package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.compact.Part;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Term;
import dev.hindsight.storage.LentSegments;
import dev.hindsight.storage.RemoteSegments;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ShardBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;

/** The segments that replicas lend for one build or load. For any thread; methods block. */
final class BorrowedSegments implements AutoCloseable {
  private record Loan(String node, SegmentService.Offer offer) {}

  private final Network network;
  private final Runnable checkCancelled;
  private final RemoteSegments remote;
  private final Queue<Loan> loans = new ConcurrentLinkedQueue<>();
  private final LongAdder fetchedBytes = new LongAdder();

  BorrowedSegments(Network network, long cacheBytes, Runnable checkCancelled) {
    this.network = network;
    this.checkCancelled = checkCancelled;
    remote = new RemoteSegments(cacheBytes);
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
        shard,
        node -> {
          RetryingCalls calls = new RetryingCalls(network, node, Service.SEGMENTS, checkCancelled);
          SegmentService.Offer offer =
              SegmentService.Offer.decode(new Decoder(calls.once(request)));
          Loan loan = new Loan(node, offer);
          loans.add(loan);
          renewLater(loan);
          List<Part> parts = new ArrayList<>();
          for (LentSegments.Outline outline : offer.segments()) {
            int number = parts.size();
            RemoteSegments.Fetcher fetcher =
                (deletedRows, offset, length) -> {
                  fetchedBytes.add(length);
                  return calls.begin(offer.readRequest(number, deletedRows, offset, length));
                };
            parts.add(
                new Part(
                    shard.store(), remote.open(outline, wanted, fetcher), outline.subtracted()));
          }
          return parts;
        });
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
