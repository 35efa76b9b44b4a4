package dev.hindsight.copy;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.compact.Part;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.core.Term;
import dev.hindsight.storage.LentSegments;
import dev.hindsight.storage.RemoteSegments;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.SegmentFile;
import dev.hindsight.writer.protocol.ShardBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The segments that are lent for one build or load. For any thread; methods block. */
final class BorrowedSegments implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BorrowedSegments.class);

  private static final long CACHE_BYTES_PER_THREAD = 4 << 20;
  private static final long LEAST_CACHE_BYTES = 32 << 20;

  /** A large copy comes from many shards, and each thread reads ahead in all of them at once. */
  private static final int BYTES_PER_CACHED = 32;

  /** A relay answers sooner, even while it has no files yet. */
  private static final long RELAY_ANSWER_MILLIS = 3_000;

  private record Loan(RetryingCalls lender, SegmentLoans.Offer offer) {
    void tell(byte[] request) {
      lender.network().tell(lender.node(), lender.service(), request);
    }
  }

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

  private final boolean leavesSilentLenders;

  /** For a reader that a client may wait for, and that begins again after a failure. */
  static BorrowedSegments leavingSilentLenders(
      Network network, long cacheBytes, Runnable checkCancelled) {
    return new BorrowedSegments(network, cacheBytes, true, checkCancelled);
  }

  private BorrowedSegments(
      Network network, long cacheBytes, boolean leavesSilentLenders, Runnable checkCancelled) {
    this.network = network;
    this.leavesSilentLenders = leavesSilentLenders;
    this.checkCancelled = checkCancelled;
    remote = new RemoteSegments(cacheBytes);
  }

  /** With a cache for so many threads, which build a copy of about so many bytes. */
  BorrowedSegments(Network network, int threads, long copyBytes, Runnable checkCancelled) {
    this(
        network,
        Math.max(
            LEAST_CACHE_BYTES + threads * CACHE_BYTES_PER_THREAD, copyBytes / BYTES_PER_CACHED),
        /* leavesSilentLenders= */ false,
        checkCancelled);
  }

  /** Some predicates of a shard, as of a catalog's version. */
  List<Part> shard(Catalog catalog, Shard shard, Predicate<Term> wanted) {
    return fromReplicas(
        shard, SegmentService.request(catalog, shard), loan -> partsOf(loan, shard, wanted));
  }

  /**
   * Some predicates of a shard's part of a load.
   *
   * @param relays the gateways to ask before the replicas
   */
  List<Part> load(List<String> relays, Layout layout, ShardBatch part, Predicate<Term> wanted) {
    Shard shard = layout.shard(part.shard());
    return fromAny(relays, shard, LoadFiles.of(part), loan -> partsOf(loan, shard, wanted));
  }

  /** Fetches the same files whole. */
  void download(
      List<String> relays, Layout layout, LoadFiles files, Function<SegmentFile, Path> targets) {
    List<Path> paths = files.all().stream().map(targets).toList();
    var _ = fromAny(relays, layout.shard(files.shard()), files, loan -> save(loan, paths));
  }

  private List<Path> save(Loan loan, List<Path> paths) {
    try {
      for (int number = 0; number < paths.size(); number++) {
        RemoteSegments.save(
            loan.offer.segments().get(number),
            fetcher(loan.lender, loan.offer.loan(), number),
            paths.get(number));
      }
      return paths;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private <T> T fromAny(List<String> relays, Shard shard, LoadFiles files, Function<Loan, T> use) {
    byte[] request = files.request();
    for (String relay : network.level() >= Release.THIRD_LEVEL ? relays : List.<String>of()) {
      try {
        byte[] offer;
        do {
          checkCancelled.run();
          offer =
              Fiber.await(network.call(relay, Service.LOAD_RELAY, request, RELAY_ANSWER_MILLIS));
        } while (offer.length == 0);
        return use.apply(
            begin(new RetryingCalls(network, relay, Service.LOAD_RELAY, checkCancelled), offer));
      } catch (HindsightException failure) {
        checkCancelled.run();
        LOG.debug("{} lent no files of a load: {}", relay, failure.getMessage());
      }
    }
    return fromReplicas(shard, request, use);
  }

  private <T> T fromReplicas(Shard shard, byte[] request, Function<Loan, T> use) {
    return ReplicaClient.onSome(
        network,
        shard,
        turn -> {
          LenderWatch watch =
              leavesSilentLenders ? new LenderWatch(network, turn.node(), shard.nodes()) : null;
          RetryingCalls lender = callsTo(turn.node(), watch);
          return use.apply(begin(lender, turn.await(lender.call(request))));
        });
  }

  private Loan begin(RetryingCalls lender, byte[] offer) {
    Loan loan = new Loan(lender, SegmentLoans.Offer.decode(new Decoder(offer)));
    loans.add(loan);
    renewLater(loan);
    return loan;
  }

  private List<Part> partsOf(Loan loan, Shard shard, Predicate<Term> wanted) {
    List<Part> parts = new ArrayList<>();
    for (LentSegments.Outline outline : loan.offer.segments()) {
      Origin origin =
          new Origin(shard.store(), loan.lender.node(), loan.offer.loan(), parts.size(), outline);
      parts.add(open(origin, loan.lender, wanted));
    }
    return parts;
  }

  private RetryingCalls callsTo(String node, @Nullable LenderWatch watch) {
    return new RetryingCalls(network, node, Service.SEGMENTS, checkCancelled, watch);
  }

  /** Some predicates of a segment that a replica has lent, perhaps to another node. */
  Part open(Origin origin, Predicate<Term> wanted) {
    return open(origin, callsTo(origin.node, null), wanted);
  }

  private Part open(Origin origin, RetryingCalls calls, Predicate<Term> wanted) {
    RemoteSegments.UsageFetcher usage =
        network.level() < Release.THIRD_LEVEL
            ? null
            : (predicates, offset) ->
                calls.begin(
                    SegmentLoans.usageRequest(origin.loan, origin.segment, predicates, offset));
    Part part =
        new Part(
            origin.store,
            remote.open(origin.outline, wanted, fetcher(calls, origin.loan, origin.segment), usage),
            origin.outline.subtracted());
    origins.put(part, origin);
    return part;
  }

  private RemoteSegments.Fetcher fetcher(RetryingCalls lender, long loan, int segment) {
    return (deletedRows, offset, length) -> {
      fetchedBytes.add(length);
      return lender.begin(SegmentLoans.readRequest(loan, segment, deletedRows, offset, length));
    };
  }

  Origin originOf(Part part) {
    return requireNonNull(origins.get(part));
  }

  /** A build may not come back to a segment for minutes. */
  private void renewLater(Loan loan) {
    CompletableFuture.delayedExecutor(SegmentLoans.LEASE_NANOS / 5, TimeUnit.NANOSECONDS)
        .execute(
            () -> {
              if (loans.contains(loan)) {
                loan.tell(loan.offer.renewRequest());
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
      loan.tell(loan.offer.returnRequest());
    }
    remote.close();
  }
}
