package dev.hindsight.copy.parts;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Confinement;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.PartPlacement;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.StorePart;
import dev.hindsight.copy.PartCopy;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.quads.ShardView;
import dev.hindsight.quads.ShardViews;
import dev.hindsight.wire.ForwardingNetwork;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica node's tables of the parts that the planners have given it, as fragments read them
 * beside its shards. The node follows the ledger's feed only once it has been given a part.
 */
public final class StoreTables implements ShardViews, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StoreTables.class);
  private static final long TICK_MILLIS = 100;

  /**
   * With so many requests a second, a push of each commit costs the ledger and its relays less than
   * the snapshots that requests would take for it.
   */
  private static final int EAGER_REQUESTS = 20;

  /** A node's memory for tables. */
  public interface Memory {
    /**
     * What they may take in all, given what they take now. The catalog is null until one is heard.
     */
    long limitBytes(@Nullable Catalog catalog, long usedBytes);
  }

  private final Network network;
  private final LedgerClient ledger;
  private final ShardViews shards;
  private final Confinement confinement;
  private final Memory memory;
  private final Path folder;
  private final FragmentCounts counts = new FragmentCounts();
  private final Lock merging = new ReentrantLock(true);
  private final Map<StorePart, PartCopy> parts = new ConcurrentHashMap<>();
  private final Feed feed = new Feed();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("tables").factory());

  /** Closing a part waits for its build to give up. */
  private final ExecutorService closing =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("tables-closing").factory());

  private final AtomicBoolean following = new AtomicBoolean();
  private final LongAdder requests = new LongAdder();
  private volatile @Nullable Catalog heard;
  private volatile boolean isOftenAsked;

  // The timer's own.
  private Map<StorePart, List<String>> assigned = Map.of();
  private @Nullable Catalog assignedBy;

  private StoreTables(
      Network network,
      LedgerClient ledger,
      ShardViews shards,
      Confinement confinement,
      Memory memory,
      Path folder) {
    this.network = network;
    this.ledger = ledger;
    this.shards = shards;
    this.confinement = confinement;
    this.memory = memory;
    this.folder = folder;
  }

  /**
   * Starts with no tables.
   *
   * @param confinement as the node was configured
   * @param folder is for it alone, and is emptied
   */
  public static StoreTables start(
      Network network,
      LedgerClient ledger,
      ShardViews shards,
      Confinement confinement,
      Memory memory,
      Path folder) {
    Folders.deleteOrWarn(folder);
    StoreTables tables = new StoreTables(network, ledger, shards, confinement, memory, folder);
    network.serve(Service.TABLES, tables::handle);
    return tables;
  }

  @Override
  public CompletableFuture<? extends ShardView> open(
      int number, long history, long version, long lastCommit) {
    if (!StorePart.isNumber(number)) {
      return shards.open(number, history, version, lastCommit);
    }
    Catalog known = heard;
    StorePart part = known == null ? null : StorePart.of(number, known.layout());
    PartCopy copy = part == null ? null : parts.get(part);
    if (copy != null) {
      requests.increment();
      return copy.open(number, history, version, lastCommit);
    }
    var _ = catchUp();
    return CompletableFuture.failedFuture(lacksPart());
  }

  @Override
  public void served(int number, long nanos) {
    counts.add(number, nanos);
    shards.served(number, nanos);
  }

  private HindsightException lacksPart() {
    return new HindsightException(
        ErrorCode.NOT_READY, network.self() + " has no tables of that part");
  }

  private CompletableFuture<Catalog> catchUp() {
    if (following.compareAndSet(false, true)) {
      ledger.listen(feed);
      timer.scheduleWithFixedDelay(this::tick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
      timer.scheduleWithFixedDelay(
          () -> isOftenAsked = requests.sumThenReset() >= EAGER_REQUESTS, 1, 1, TimeUnit.SECONDS);
    }
    return ledger.snapshot();
  }

  private CompletableFuture<byte[]> handle(byte[] request) {
    Decoder in = new Decoder(request);
    return switch (in.oneOf(TableRequest.values())) {
      case REPORT -> CompletableFuture.supplyAsync(() -> report().encode(), timer);
      case WAKE -> catchUp().thenApply(_ -> new byte[0]);
      case TO_PART -> toPart(TableReport.readPart(in), in.bytes());
    };
  }

  /** A holder that borrows may have heard of the placement before this one. */
  private CompletableFuture<byte[]> toPart(StorePart part, byte[] request) {
    CompletableFuture<?> known =
        parts.containsKey(part)
            ? CompletableFuture.completedFuture(null)
            : catchUp().thenRunAsync(this::tick, timer);
    return known.thenCompose(
        _ -> {
          PartCopy copy = parts.get(part);
          return copy == null
              ? CompletableFuture.failedFuture(lacksPart())
              : copy.requests().handle(request);
        });
  }

  private TableReport report() {
    Catalog known = heard;
    List<TableReport.Held> held = new ArrayList<>();
    parts.forEach(
        (part, copy) ->
            held.add(
                new TableReport.Held(
                    part, copy.isServing(), copy.neededBytes(requireNonNull(known)))));
    return new TableReport(
        memory.limitBytes(known == null ? ledger.latest() : known, usedBytes()),
        Runtime.getRuntime().availableProcessors(),
        held,
        counts.drain());
  }

  private long usedBytes() {
    return parts.values().stream().mapToLong(PartCopy::usedBytes).sum();
  }

  /** Begins and ends parts as the catalog says. Each may use the memory that the others leave. */
  private void tick() {
    try {
      Catalog known = heard;
      if (known == null) {
        var _ = ledger.snapshot();
        return;
      }
      review(known);
      if (parts.isEmpty()) {
        return;
      }
      long usedBytes = usedBytes();
      long spareBytes = memory.limitBytes(known, usedBytes) - usedBytes;
      parts.forEach(
          (part, copy) ->
              copy.assign(
                  requireNonNull(assigned.get(part)), Math.max(0, copy.usedBytes() + spareBytes)));
    } catch (RuntimeException failure) {
      LOG.warn("The stores' tables were not looked after", failure);
    }
  }

  @SuppressWarnings("ReferenceEquality") // They are the same objects until they change.
  private void review(Catalog known) {
    if (assignedBy == null
        || assignedBy.settings() != known.settings()
        || assignedBy.layout() != known.layout()) {
      PartNodes nodes = new PartNodes(known, confinement);
      assigned =
          PartPlacement.allIn(known).stream()
              .filter(placed -> nodes.holders(placed).contains(network.self()))
              .collect(Collectors.toMap(PartPlacement::part, nodes::holders, (first, _) -> first));
    }
    assignedBy = known;
    for (StorePart part : List.copyOf(parts.keySet())) {
      if (!assigned.containsKey(part)) {
        closing.execute(requireNonNull(parts.remove(part))::close);
      }
    }
    assigned.keySet().stream().filter(part -> !parts.containsKey(part)).forEach(feed::begin);
  }

  /** A network on which a part's requests about copies reach that part on other nodes. */
  private Network peersOf(StorePart part) {
    return new ForwardingNetwork(network) {
      @Override
      public boolean isSilent(String node) {
        return network.isSilent(node);
      }

      @Override
      public CompletableFuture<byte[]> call(
          String node, Service service, byte[] request, long timeoutMillis) {
        return service == Service.COPY
            ? super.call(node, Service.TABLES, TableRequest.toPart(part, request), timeoutMillis)
            : super.call(node, service, request, timeoutMillis);
      }

      // Only the tasks of a shared build come this way.
      @Override
      public CompletableFuture<byte[]> callApart(
          String node, Service service, byte[] request, long timeoutMillis) {
        return network.callApart(
            node, Service.TABLES, TableRequest.toPart(part, request), timeoutMillis);
      }
    };
  }

  /** Passes every change on to the parts. */
  private final class Feed implements CommitListener {
    synchronized void begin(StorePart part) {
      Catalog now = requireNonNull(heard);
      if (!part.shards(now.layout()).isEmpty()) {
        Path own = folder.resolve(UUID.randomUUID().toString());
        parts.put(part, new PartCopy(part, now, peersOf(part), ledger, merging, own));
      }
    }

    @Override
    public List<Integer> awaitedShards() {
      Catalog known = heard;
      return known == null || !isOftenAsked
          ? List.of()
          : parts.keySet().stream()
              .flatMap(part -> part.shards(known.layout()).stream())
              .map(Shard::id)
              .toList();
    }

    @Override
    public synchronized void changed(Change change, Catalog after) {
      heard = after;
      parts.values().forEach(copy -> copy.feed().changed(change, after));
    }

    @Override
    public void changedVaguely(CommitRecord record, Catalog after) {
      changed(record, after);
    }

    /** A part has no terms of another store to shed. */
    @Override
    public synchronized void dropped(LayoutChange.DropStore change, Catalog after) {
      heard = after;
      parts.forEach(
          (part, copy) -> {
            if (part.shards(after.layout()).isEmpty()) {
              copy.feed().jumped(after);
            } else {
              copy.feed().changed(change, after);
            }
          });
    }

    @Override
    public synchronized void jumped(Catalog to) {
      heard = to;
      parts.values().forEach(copy -> copy.feed().jumped(to));
    }
  }

  @Override
  public void close() {
    following.set(true);
    timer.close();
    parts.values().forEach(copy -> closing.execute(copy::close));
    parts.clear();
    closing.close();
  }
}
