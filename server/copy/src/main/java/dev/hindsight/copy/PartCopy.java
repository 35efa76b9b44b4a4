package dev.hindsight.copy;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.StorePart;
import dev.hindsight.core.Time;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.quads.ShardView;
import dev.hindsight.wire.Network;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.stream.Stream;

/** The tables of one part of a store on one node: a serving copy whose scope never changes. */
public final class PartCopy implements AutoCloseable {
  /** For so long after a request it is kept current, and rebuilt if need be. */
  private static final long WANTED_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final StorePart part;
  private final CopyScope scope;
  private final ExecutorService threads = BlockingWork.threads("tables");
  private final HeldCopies held;
  private final CopyMaintenance maintenance;
  private final CopyRequests requests;
  private final PartViews views;
  private volatile List<String> holders = List.of();
  private volatile long limitBytes;
  private volatile long askedNanos = Time.nanos();

  /**
   * Prepares a part, whose {@link #feed} must then hear of every change after a catalog.
   *
   * @param peers brings its requests about copies to the same part on other nodes
   * @param merging shared by all parts on the node
   * @param folder for it alone
   */
  public PartCopy(
      StorePart part,
      Catalog heard,
      Network peers,
      LedgerClient ledger,
      Lock merging,
      Path folder) {
    this.part = part;
    scope = CopyScope.whole(1L << part.store());
    held = new HeldCopies(() -> limitBytes);
    views = new PartViews(part, held, ledger);
    held.jumped(heard);
    long expectedBytes = (long) (held.sizes().bytes(heard, scope) * part.keys().share());
    held.sizes().measured(heard, scope, expectedBytes, Map.of());
    maintenance =
        new CopyMaintenance(
            peers,
            ledger,
            CopySettings.NONE,
            new CopyProfile(part.keys(), true, merging, views::published, List.of()),
            (_, _) -> new ScopeAssigner.Assignment(scope, holders, "it holds " + nameIn(heard)),
            folder,
            held,
            threads);
    requests = new CopyRequests(ledger, held, maintenance, threads);
    maintenance.start();
  }

  private String nameIn(Catalog catalog) {
    return "shards " + part.nameIn(catalog.layout());
  }

  public CommitListener feed() {
    return held;
  }

  /** Answers other holders, which borrow the tables, and gateways, which tell of loads. */
  public Network.Handler requests() {
    return requests;
  }

  /** Call it about ten times a second. It is neither built nor kept current otherwise. */
  public void assign(List<String> allHolders, long mostBytes) {
    holders = allHolders;
    limitBytes = mostBytes;
    if (views.takeWhetherAsked()) {
      askedNanos = Time.nanos();
    }
    if (held.current() == null || Time.nanos() - askedNanos < WANTED_NANOS) {
      maintenance.asked();
    }
  }

  /** See {@link ShardViews#open}. It is called on an event loop. */
  public CompletableFuture<ShardView> open(
      int number, long history, long version, long lastCommit) {
    return views.open(number, history, version, lastCommit);
  }

  /** Whether it has the part's rows, and at worst is catching up with them. */
  public boolean isServing() {
    HeldCopies.Kept serving = held.current();
    return serving != null && serving.copy().isFollowing();
  }

  /** What it takes now, with its text indexes, or else what the build that is under way will. */
  public long usedBytes() {
    HeldCopies.Kept serving = held.current();
    HeldCopies.Kept building = held.next();
    if (serving != null) {
      return held.usedBytes() + CopyIndexes.of(serving.copy()).totals().bytes();
    }
    return Math.max(held.usedBytes(), building == null ? 0 : held.sizes().measuredBytes());
  }

  /**
   * What its tables were measured to need. It is a guess until they are built, or if they did not
   * fit.
   */
  public long neededBytes(Catalog catalog) {
    return held.sizes().bytes(catalog, scope);
  }

  /** Queries that are reading it may finish. It blocks. */
  @Override
  public void close() {
    maintenance.close();
    held.all().forEach(kept -> kept.copy().end("the node no longer holds the part"));
    held.all().stream()
        .flatMap(kept -> Stream.ofNullable(kept.copy().tables()))
        .forEach(tables -> tables.text().indexes().stop());
    threads.close();
    maintenance.copyLender.close();
    held.all().forEach(held::retire);
  }
}
