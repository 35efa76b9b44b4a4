package dev.hindsight.writer;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.Hold;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.Waivers;
import dev.hindsight.wire.Network;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.Timers;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Which commits this process knows to be synced by a majority of their shard, and so to outlive the
 * ledger. It learns that from its own writes, by asking the voters, and from the ledger, which
 * still knows it when they are down. Failing that, it has other stores note the commits. It must
 * hear every change. Thread-safe.
 */
public final class Confirmations implements CommitListener {
  private static final int PREDICATE_BUCKETS = 256;
  private static final long ASK_LEDGER_MILLIS = 50;
  private static final long ANSWER_MILLIS = 500;
  private static final long RETRY_MILLIS = 100;

  /** Versions this far apart have a skip between them. */
  private static final long SKIP = Eras.GAP / 4;

  private static final long PROVE_AGAIN_MILLIS = 1_000;

  /** It stops asking this long after a reader last wanted to know. */
  private static final long INTEREST_MILLIS = 10_000;

  private static final long REPORT_MILLIS = 200;
  private static final long RELAYED_REPORT_MILLIS = 700;

  private final Network network;
  private final LedgerClient ledger;
  private final Timers timers;
  private final Laggards laggards = new Laggards();
  private final Map<Integer, Long> unreported = new HashMap<>();
  private volatile OfShard[] shards = {};
  private final AtomicBoolean proving = new AtomicBoolean();
  private volatile long waived;
  private volatile List<Hold> holds = List.of();
  private volatile boolean closed;
  private volatile long heardVersion;

  /**
   * Where the ledger last skipped to. It may have dropped commits of earlier snapshots, so no later
   * commit confirms those.
   */
  private volatile long skippedTo;

  Confirmations(Network network, LedgerClient ledger, Timers timers) {
    this.network = network;
    this.ledger = ledger;
    this.timers = timers;
  }

  @Override
  public void changed(Change change, Catalog after) {
    heardVersion = after.version();
    if (change instanceof CommitRecord record) {
      for (int id : record.shards()) {
        int store = after.layout().shard(id).store();
        OfShard shard = shards[id];
        if ((record.wholeStores() >>> store & 1) != 0) {
          shard.ofAnyPredicate = after.version();
        }
        for (CommitRecord.Effect effect : record.effects()) {
          if (effect.store() == store) {
            shard.byPredicate.set(bucket(effect.predicate()), after.version());
          }
        }
      }
    } else if (change instanceof LayoutChange) {
      follow(after, shards.length);
    }
  }

  @Override
  public void jumped(Catalog to) {
    if (to.version() - heardVersion > SKIP) {
      skippedTo = to.version();
      Arrays.stream(shards).forEach(OfShard::abandon);
    }
    heardVersion = to.version();
    follow(to, 0);
  }

  /** Of the shards from one on, it is not known what the last commits changed. */
  private void follow(Catalog catalog, int firstUnknown) {
    OfShard[] all =
        Arrays.copyOf(shards, Math.max(shards.length, catalog.layout().shards().size()));
    for (Shard shard :
        catalog.layout().shards().subList(firstUnknown, catalog.layout().shards().size())) {
      if (shard.id() >= shards.length) {
        all[shard.id()] = new OfShard(shard.id());
        if (shard.parent() != Shard.NO_PARENT) {
          all[shard.id()].confirmed = Math.min(shard.bornVersion(), all[shard.parent()].confirmed);
        }
      }
      all[shard.id()].ofAnyPredicate = catalog.lastCommit(shard.id());
    }
    shards = all;
    waived = Waivers.in(catalog);
    holds = Hold.inForce(catalog);
  }

  /** Whether it is of a ledger that has skipped since. A rebuild skips the layout's epoch too. */
  private boolean isUnheard(ShardCommits state) {
    return Math.max(state.confirmed(), state.layoutEpoch()) - heardVersion > SKIP;
  }

  private static int bucket(Term predicate) {
    return (int) predicate.hash() & (PREDICATE_BUCKETS - 1);
  }

  /** The mask of the stores that the ledger knows too little of: see {@link Waivers}. */
  public long waived() {
    return waived;
  }

  /** The writes that await those stores. */
  public List<Hold> holds() {
    return holds;
  }

  /**
   * A commit that a read of a predicate, or of any, may see in a shard and that is not known to be
   * confirmed. 0 if there is none.
   */
  public long unconfirmed(Catalog catalog, int shard, @Nullable Term predicate) {
    if (catalog.version() < skippedTo) {
      throw new HindsightException(
          ErrorCode.LEDGER_UNREACHABLE,
          "the ledger started again and skipped versions during the request");
    }
    OfShard known = shards[shard];
    long commit = catalog.lastCommit(shard);
    if (predicate != null && commit > known.confirmed) {
      commit =
          Math.min(
              commit, Math.max(known.ofAnyPredicate, known.byPredicate.get(bucket(predicate))));
    }
    return commit > known.confirmed ? commit : 0;
  }

  /** Completes once a commit is confirmed. It may never, so wait with a limit. */
  public CompletableFuture<Boolean> await(int shard, long commit) {
    return shards[shard].await(commit);
  }

  /** For how long readers have been waiting for a shard in vain. */
  public long silentMillis(int shard) {
    return shards[shard].silentMillis();
  }

  /**
   * Notes a write of this process, and soon tells the ledger, for the readers of other processes.
   */
  void confirmed(int[] written, long version) {
    OfShard[] known = shards;
    boolean first;
    synchronized (unreported) {
      first = unreported.isEmpty() && written.length > 0;
      Arrays.stream(written).forEach(shard -> unreported.merge(shard, version, Math::max));
    }
    Arrays.stream(written)
        .filter(shard -> shard < known.length)
        .forEach(shard -> known[shard].reach(version));
    if (first) {
      timers.after(ledger.isRelayed() ? RELAYED_REPORT_MILLIS : REPORT_MILLIS, this::report);
    }
  }

  private void report() {
    Map<Integer, Long> commits;
    synchronized (unreported) {
      commits = Map.copyOf(unreported);
      unreported.clear();
    }
    ledger.submitPatiently(new Command.Confirmed(commits));
  }

  /** For when voters are silent: has the nodes of another store note all commits so far. */
  private void prove() {
    Catalog catalog = ledger.latest();
    if (catalog == null || !proving.compareAndSet(false, true)) {
      return;
    }
    ledger
        .amend(Dossier.PROVE)
        .whenComplete(
            (_, failure) -> {
              timers.after(PROVE_AGAIN_MILLIS, () -> proving.set(false));
              if (failure == null) {
                long unknown = Waivers.in(catalog);
                catalog.layout().shards().stream()
                    .filter(shard -> (unknown >>> shard.store() & 1) == 0)
                    .forEach(shard -> shards[shard.id()].reach(catalog.lastCommit(shard.id())));
              }
            });
  }

  void close() {
    closed = true;
  }

  /** One question to a shard's voters is out at a time, and it serves all who wait. */
  private final class OfShard {
    final int id;

    /** The last commit that changed a predicate. */
    final AtomicLongArray byPredicate = new AtomicLongArray(PREDICATE_BUCKETS);

    volatile long ofAnyPredicate;
    volatile long confirmed;
    private final TreeMap<Long, CompletableFuture<Boolean>> waiting = new TreeMap<>();
    private boolean asking;
    private long waitingSinceMillis;
    private long wantedAtMillis;

    OfShard(int id) {
      this.id = id;
    }

    synchronized long silentMillis() {
      return waiting.isEmpty() ? 0 : timers.nowMillis() - waitingSinceMillis;
    }

    CompletableFuture<Boolean> await(long commit) {
      CompletableFuture<Boolean> reached;
      synchronized (this) {
        if (commit <= confirmed) {
          return CompletableFuture.completedFuture(true);
        }
        wantedAtMillis = timers.nowMillis();
        waitingSinceMillis = waiting.isEmpty() ? wantedAtMillis : waitingSinceMillis;
        reached = waiting.computeIfAbsent(commit, _ -> new CompletableFuture<>());
        if (asking) {
          return reached;
        }
        asking = true;
      }
      ask();
      return reached;
    }

    synchronized void abandon() {
      waiting.clear();
    }

    void reach(long commit) {
      List<CompletableFuture<Boolean>> reached;
      synchronized (this) {
        if (commit <= confirmed) {
          return;
        }
        confirmed = commit;
        waitingSinceMillis = timers.nowMillis();
        Map<Long, CompletableFuture<Boolean>> passed = waiting.headMap(commit, true);
        reached = List.copyOf(passed.values());
        passed.clear();
      }
      reached.forEach(each -> each.complete(true));
    }

    private void ask() {
      long commit;
      Catalog catalog = ledger.latest();
      synchronized (this) {
        asking =
            !waiting.isEmpty() && !closed && timers.nowMillis() - wantedAtMillis < INTEREST_MILLIS;
        if (!asking) {
          return;
        }
        commit = waiting.lastKey();
      }
      Layout layout = requireNonNull(catalog).layout();
      if (layout.shard(id).isDropped()) {
        reach(commit);
        ask();
        return;
      }
      Runnable askLedger =
          () ->
              ledger
                  .commits(id, commit, Long.MAX_VALUE, 0)
                  .thenAccept(state -> reach(isUnheard(state) ? 0 : state.confirmed()));
      Runnable cancel = timers.after(ASK_LEDGER_MILLIS, askLedger);
      Majorities voters =
          new Majorities(
              network,
              timers,
              layout,
              List.of(
                  Majorities.Vote.toConfirm(
                      layout.shard(id), laggards, new ReplicaRequest.Confirm(commit, false))),
              new Majorities.Limits(timers.nowMillis(), ANSWER_MILLIS, false));
      voters
          .start(laggards.patienceMillis())
          .whenComplete(
              (_, failure) -> {
                if (failure == null) {
                  cancel.run();
                  voters.overtaken().forEach(laggards::note);
                  reach(commit);
                  ask();
                } else {
                  timers.after(
                      RETRY_MILLIS,
                      () -> {
                        if (confirmed < commit) {
                          prove();
                        }
                        ask();
                      });
                }
              });
    }
  }
}
