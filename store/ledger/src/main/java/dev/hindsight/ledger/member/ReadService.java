package dev.hindsight.ledger.member;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.leader.Announcer;
import dev.hindsight.ledger.leader.LogStateMachine;
import dev.hindsight.ledger.protocol.CommitBatch;
import dev.hindsight.ledger.protocol.Feed;
import dev.hindsight.ledger.protocol.FeedService;
import dev.hindsight.ledger.protocol.HeldVersions;
import dev.hindsight.ledger.protocol.Limits;
import dev.hindsight.ledger.protocol.MemberContext;
import dev.hindsight.ledger.protocol.Offset;
import dev.hindsight.ledger.protocol.Pacer;
import dev.hindsight.ledger.protocol.RoundQuestion;
import dev.hindsight.ledger.protocol.RoundTerms;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.ledger.state.LedgerState;
import dev.hindsight.ledger.state.ShardHistory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A trusted member's answers to readers, from its own memory and on the loop that read the request.
 */
final class ReadService {

  private static final int MAX_WATCHES = 100_000;

  /** A member may hear of a version a moment before it has executed it. */
  private static final long EXECUTION_WAIT_MILLIS = 50;

  /** Compared by identity. */
  private static final class Watch extends CompletableFuture<Boolean> {
    final BooleanSupplier awaited;

    Watch(BooleanSupplier awaited) {
      this.awaited = awaited;
    }
  }

  private record Ahead(long version, CommitBatch batch, List<Change> changes) {}

  private final MemberContext context;
  private final LogStateMachine machine;
  private final Feed feed;
  private final FeedService parent;
  private final Set<Watch> watches = ConcurrentHashMap.newKeySet();
  private final Pacer directPacer;

  /** Counted apart, or gateways that had given up on relays would keep those slow. */
  private final Pacer relayPacer;

  private final RoomForRounds room;

  private volatile Ahead ahead = new Ahead(0, CommitBatch.NONE, List.of());
  private volatile boolean closed;

  ReadService(MemberContext context, LogStateMachine machine) {
    this.context = context;
    this.machine = machine;
    directPacer = new Pacer(context.home()::nanos, context.cores());
    relayPacer = new Pacer(context.home()::nanos, context.cores());
    room = new RoomForRounds(context.home(), context.cores());
    feed = machine.feed();
    parent =
        new FeedService(
            feed,
            new FeedService.Source() {
              @Override
              public Catalog catalog() {
                return machine.catalog();
              }

              @Override
              public long through(Catalog catalog) {
                return Long.MAX_VALUE;
              }
            },
            context.home(),
            context.aside());
    machine.onAdvance(
        () -> {
          if (machine.view().hasBegun()) {
            context.network().learnLevel(machine.catalog().level());
          }
          parent.advance();
          watches.forEach(this::check);
        });
  }

  CompletableFuture<byte[]> read(Decoder in) {
    RoundQuestion question = RoundQuestion.decode(in);
    Offset offset = question.offset();
    if (offset.sharesEra(machine.catalog())) {
      feed.learn(question.writeBack());
    }
    Encoder reply = termsFor(offset.reader()).encode(new Encoder(), question.wantsRoom());
    parent.version(offset, question.wantsTail(), reply);
    machine.guard().own().encode(reply);
    return CompletableFuture.completedFuture(reply.toBytes());
  }

  private RoundTerms termsFor(long reader) {
    boolean isRelay = Pacer.isRelay(reader);
    long paceNanos = (isRelay ? relayPacer : directPacer).paceNanos(reader);
    return new RoundTerms(paceNanos, room.count(isRelay ? 0 : paceNanos));
  }

  CompletableFuture<byte[]> blocks(Decoder in) {
    room.count(0);
    return parent.blocks(in);
  }

  void learn(Decoder in) {
    Announcer.hear(machine, in);
    parent.advance();
    watches.forEach(this::check);
  }

  CompletableFuture<byte[]> commits(Decoder in) {
    int shard = in.natural();
    long after = in.signed();
    long knownEpoch = in.signed();
    long waitMillis = in.number();
    if (shard >= machine.catalog().layout().shards().size()) {
      throw new HindsightException(ErrorCode.NOT_READY, "the ledger knows no shard id " + shard);
    }
    // A voter can do nothing with a commit until its store holds it, which takes a moment longer.
    Predicate<LedgerState> isUseful =
        state -> {
          ShardCommits known = commits(state, shard, after);
          return Math.min(known.lastCommit(), known.held()) > after;
        };
    return watch(() -> machine.isNow(isUseful) || isNewerThan(knownEpoch), waitMillis)
        .thenCompose(_ -> machine.read(state -> commits(state, shard, after)))
        .thenApply(known -> Codec.commits(new Encoder(), known).toBytes());
  }

  /**
   * Includes commits that this member has heard of and not yet applied: queries may have seen them.
   */
  private ShardCommits commits(LedgerState state, int shard, long after) {
    ShardCommits applied = state.commits(shard, after);
    List<ShardCommits.Link> links = new ArrayList<>(applied.links());
    boolean whole =
        after >= applied.truncatedThrough() && links.size() < ShardHistory.LINKS_PER_REPLY;
    Map<WriteId, byte[]> carried = new HashMap<>(applied.carried());
    int carriedBytes = 0;
    long last = applied.lastCommit();
    long version = state.catalog().version();
    for (Change change : changesAfter(version)) {
      version++;
      if (change instanceof CommitRecord record
          && Arrays.binarySearch(record.shards(), shard) >= 0) {
        if (whole && version > after) {
          links.add(new ShardCommits.Link(version, last, record.id()));
          carriedBytes += record.carried().length;
          if (carriedBytes <= Limits.BATCH_BYTES) {
            carried.put(record.id(), record.carried());
          }
        }
        last = version;
      }
    }
    return new ShardCommits(
        links,
        last,
        applied.truncatedThrough(),
        applied.layoutEpoch(),
        applied.floor(),
        held(state, state.catalog().layout().shard(shard)),
        applied.history(),
        carried);
  }

  CompletableFuture<byte[]> held() {
    return machine
        .read(
            state ->
                new HeldVersions(
                    state.catalog().timeline().era(),
                    state.catalog().layout().shards().stream()
                        .map(shard -> held(state, shard))
                        .toList()))
        .thenApply(HeldVersions::toBytes);
  }

  private long held(LedgerState state, Shard shard) {
    return Math.max(state.confirmed(shard.id()), machine.held(shard.store()));
  }

  /** Every watch asks this at every advance, so the blocks are inflated only for the first. */
  private List<Change> changesAfter(long version) {
    CommitBatch batch = feed.after(version);
    Ahead known = ahead;
    if (known.version != version || !known.batch.equals(batch)) {
      known = new Ahead(version, batch, batch.after(version));
      ahead = known;
    }
    return known.changes;
  }

  CompletableFuture<byte[]> notes(long history, long after, long through) {
    return onceReached(through, state -> state.notes(history, after, through)::toBytes);
  }

  CompletableFuture<byte[]> unplacedDeletes(long history, int store, long after, long through) {
    return onceReached(
        through, state -> state.unplacedDeletes(history, store, after, through)::toBytes);
  }

  /** The reader gives an encoder of its answer, which runs while the state goes on. */
  private CompletableFuture<byte[]> onceReached(
      long through, Function<LedgerState, Supplier<byte[]>> reader) {
    return watch(() -> machine.catalog().version() >= through, EXECUTION_WAIT_MILLIS)
        .thenComposeAsync(
            _ -> {
              requireReached(through);
              return machine.read(reader);
            },
            context.aside())
        .thenApplyAsync(Supplier::get, context.aside());
  }

  private void requireReached(long version) {
    if (machine.catalog().version() < version) {
      throw new HindsightException(
          ErrorCode.NOT_READY, "the member has yet to reach version " + version);
    }
  }

  CompletableFuture<byte[]> keys(long version, BiFunction<LedgerState, Long, byte[]> which) {
    requireReached(version);
    return CompletableFuture.completedFuture(version)
        .thenComposeAsync(_ -> machine.read(state -> which.apply(state, version)), context.aside())
        .thenApply(keys -> new Encoder().bytes(keys).toBytes());
  }

  CompletableFuture<byte[]> layout(Decoder in) {
    long knownEpoch = in.signed();
    return watch(() -> isNewerThan(knownEpoch), in.number())
        .thenApply(
            _ -> {
              Encoder out = new Encoder();
              machine.catalog().layout().encode(out);
              return out.toBytes();
            });
  }

  private boolean isNewerThan(long epoch) {
    return machine.catalog().layout().epoch() > epoch;
  }

  private CompletableFuture<Boolean> watch(BooleanSupplier awaited, long waitMillis) {
    if (waitMillis <= 0 || awaited.getAsBoolean()) {
      return CompletableFuture.completedFuture(true);
    }
    if (watches.size() >= MAX_WATCHES) {
      throw new HindsightException(
          ErrorCode.OVERLOADED, "too many nodes are waiting at the ledger");
    }
    Watch watch = new Watch(awaited);
    watches.add(watch);
    context
        .home()
        .afterMicros(
            1_000 * Math.min(waitMillis, Limits.MAX_WAIT_MILLIS), () -> watch.complete(false));
    check(watch);
    return watch.whenComplete((_, _) -> watches.remove(watch));
  }

  /** Sends those who wait elsewhere: this era's state will never change again. */
  void close() {
    closed = true;
    parent.close(context.notReady("has left that era"));
    watches.forEach(this::check);
  }

  private void check(Watch watch) {
    if (closed) {
      watch.completeExceptionally(context.notReady("has left that era"));
    } else if (watch.awaited.getAsBoolean()) {
      watch.complete(true);
    }
  }
}
