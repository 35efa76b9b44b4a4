package dev.hindsight.ledger.client;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.protocol.CommitBatch;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.MemberIdentity;
import dev.hindsight.ledger.protocol.Offset;
import dev.hindsight.ledger.protocol.RoundQuestion;
import dev.hindsight.ledger.protocol.RoundTerms;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.ledger.protocol.TimelineHeader;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link FollowedCatalog} fed by one parent at a time: the member or relay that its rounds
 * last used. A catalog that replays changes always has a request open there, and any other asks
 * only when a round has found it behind. Every request names the offset to go on from, so nothing
 * is hedged, and another parent can take over at any point. Thread-safe; its state is on one
 * thread.
 */
final class FeedFollower {
  private static final long TICK_MICROS = 10_000;

  /** So long a push that is on its way is waited for, before its blocks are asked for again. */
  private static final int PUSH_TICKS = 2;

  /** A parent that brings nothing for so long is given up. */
  private static final int PATIENCE_TICKS = 30;

  private static final long ORPHAN_MICROS = 1_000_000;

  /** After so many searches for a parent in vain, that is left to the next snapshot. */
  private static final int SEARCHES = 10;

  private static final long CALL_TIMEOUT_MILLIS = 10_000;

  record Parent(String node, boolean isRelay) {}

  /**
   * A member's or a relay's answer to a round.
   *
   * @param era the one that the sender is in
   */
  record Answer(
      RoundTerms terms, TimelineHeader sender, long known, long era, MemberIdentity identity) {}

  /** Hears on the follower's thread. */
  interface Observer {
    /** Every few milliseconds, while some round waits for the feed. */
    default void awaited() {}

    /** Blocks have been pushed. */
    default void fed() {}

    /** It has had no parent for a while. A round would find one. */
    default void orphaned() {}
  }

  private static final class Want extends CompletableFuture<Boolean> {
    final Parent parent;
    final long version;
    int idleTicks;

    Want(Parent parent, long version) {
      this.parent = parent;
      this.version = version;
    }
  }

  /** Compared by identity. */
  private static final class Request {
    final Parent parent;
    final Offset offset;
    final long sentTick;

    Request(Parent parent, Offset offset, long sentTick) {
      this.parent = parent;
      this.offset = offset;
      this.sentTick = sentTick;
    }
  }

  final FollowedCatalog followed;
  private final Network network;
  private final Scheduler home;
  private final long readerId;
  private final Observer observer;

  /** The highest version that a majority of members is known to know. */
  private final AtomicLong confirmed = new AtomicLong(-1);

  private final List<Want> wants = new ArrayList<>();

  /** The requests that are answered at once. Only those that are overdue have company. */
  private final Map<Parent, Request> fetches = new HashMap<>();

  /** The request that waits at the parent for a push. */
  private @Nullable Request held;

  private volatile @Nullable Parent parent;
  private boolean parentHasMore;
  private long ticks;
  private long versionAtTick;
  private boolean ticking;
  private boolean seeking;
  private volatile boolean closed;

  FeedFollower(
      Network network, Scheduler home, FollowedCatalog followed, long readerId, Observer observer) {
    this.network = network;
    this.home = home;
    this.followed = followed;
    this.readerId = readerId;
    this.observer = observer;
  }

  Offset offset() {
    return Offset.of(readerId, followed.catalog());
  }

  long confirmed() {
    return confirmed.get();
  }

  void confirm(long version) {
    confirmed.accumulateAndGet(version, Math::max);
  }

  @Nullable Parent parent() {
    return parent;
  }

  /** A round's question. */
  RoundQuestion question(boolean wantsTail, CommitBatch writeBack) {
    return new RoundQuestion(
        offset(), wantsTail, writeBack, network.level() >= Release.THIRD_LEVEL);
  }

  /** Reads the answer to it, and applies its tail. */
  Answer answer(Parent from, RoundQuestion asked, byte[] reply) {
    Decoder in = new Decoder(reply);
    return take(from, asked.offset(), RoundTerms.decode(in, asked.wantsRoom()), in, true);
  }

  /** Applies the answer to a request for blocks. */
  Answer blocks(Parent from, Offset asked, byte[] reply) {
    return take(from, asked, RoundTerms.NO_ROOM, new Decoder(reply), false);
  }

  private Answer take(Parent from, Offset asked, RoundTerms terms, Decoder in, boolean isRound) {
    TimelineHeader sender = TimelineHeader.read(in);
    if (!followed.accepts(sender)) {
      throw new HindsightException(
          ErrorCode.NOT_READY, from.node + " lacks commits that this node has seen");
    }
    CommitBatch batch = CommitBatch.decode(in);
    MemberIdentity identity =
        isRound && in.hasMore() ? MemberIdentity.decode(in) : MemberIdentity.first(from.node);
    if (from.isRelay) {
      confirm(batch.known());
    }
    // A whole catalog follows the version that the sender could not go on from. A catalog that has
    // since got further may need no jump, which would cost its listeners all that they keep.
    if (in.hasMore()
        && in.signed() >= followed.version()
        && sender.version() > followed.version()) {
      followed.jumpTo(Catalog.decode(in));
    }
    followed.follow(asked, batch);
    Timeline timeline = sender.timeline();
    return new Answer(
        terms, sender, batch.known(), timeline == null ? asked.era() : timeline.era(), identity);
  }

  /** Takes a node that has just served a round as the parent. */
  void adopt(Parent next) {
    if (!next.equals(parent)) {
      home.execute(
          () -> {
            parent = wants.isEmpty() ? next : parent;
            step();
          });
    }
  }

  /**
   * Brings the catalog to a version that a node has named. It takes as long as that needs, but
   * gives false once the node fails, or stops bringing anything.
   */
  CompletableFuture<Boolean> reach(Parent source, long version) {
    Want want = new Want(source, version);
    home.execute(
        () -> {
          wants.add(want);
          step();
        });
    return want;
  }

  /** A round waits for a relay that is itself behind, which is as bad as waiting for the feed. */
  void parentIsBehind() {
    home.execute(observer::awaited);
  }

  void close() {
    closed = true;
  }

  private void step() {
    end(want -> closed || want.version <= followed.version());
    if (closed) {
      return;
    }
    if (!wants.isEmpty() && !ticking) {
      ticking = true;
      home.afterMicros(TICK_MICROS, this::tick);
    }
    if (fetches.values().stream().anyMatch(fetch -> ticks - fetch.sentTick < PATIENCE_TICKS)) {
      return;
    }
    Parent current = parent;
    if (!wants.isEmpty()) {
      wants.stream()
          .filter(want -> !fetches.containsKey(want.parent))
          .findFirst()
          .filter(want -> !isHeldAt(want.parent) || want.idleTicks >= PUSH_TICKS)
          .ifPresent(want -> ask(want.parent, true));
    } else if (current != null
        && followed.replays()
        && !isHeldAt(current)
        && !fetches.containsKey(current)) {
      ask(current, parentHasMore);
    }
  }

  private boolean isHeldAt(Parent node) {
    return held != null && held.parent.equals(node);
  }

  private void end(Predicate<Want> over) {
    List<Want> ended = wants.stream().filter(over).toList();
    wants.removeAll(ended);
    // Later, since a round that goes on may come straight back here.
    ended.forEach(
        want -> home.afterMicros(0, () -> want.complete(want.version <= followed.version())));
  }

  private void ask(Parent node, boolean urgent) {
    Request request = new Request(node, offset(), ticks);
    parent = node;
    held = urgent ? null : request;
    if (urgent) {
      fetches.put(node, request);
    }
    Encoder question =
        request.offset.encode(LedgerRequest.FEED.begin()).bool(followed.replays()).bool(urgent);
    if (network.level() >= Release.THIRD_LEVEL) {
      question.list(followed.awaitedShards(), (out, shard) -> out.number(shard));
    }
    network
        .callApart(
            node.node,
            node.isRelay ? Service.RELAY : Service.LEDGER,
            question.toBytes(),
            CALL_TIMEOUT_MILLIS)
        .thenApply(reply -> blocks(node, request.offset, reply))
        .whenComplete((answer, _) -> home.afterMicros(0, () -> returned(request, answer)));
  }

  private void returned(Request request, @Nullable Answer answer) {
    boolean urgent = fetches.remove(request.parent, request);
    boolean moved = followed.version() > request.offset.version();
    if (urgent || held == request) {
      held = held == request ? null : held;
      boolean fruitless = answer == null || (urgent && !moved);
      parentHasMore = answer != null && !fruitless && answer.known > followed.version();
      if (fruitless) {
        end(want -> want.parent.equals(request.parent));
      }
      if (answer == null && request.parent.equals(parent)) {
        parent = null;
        seekParent(SEARCHES);
      }
    }
    step();
    if (moved) {
      observer.fed();
    }
  }

  private void seekParent(int left) {
    if (left > 0 && !seeking && parent == null && followed.replays() && !closed) {
      seeking = true;
      home.afterMicros(
          ORPHAN_MICROS,
          () -> {
            seeking = false;
            if (parent == null && !closed) {
              observer.orphaned();
              seekParent(left - 1);
            }
          });
    }
  }

  /** Patience is counted in ticks, so a pause of this process uses none. */
  private void tick() {
    ticks++;
    boolean moved = followed.version() > versionAtTick;
    versionAtTick = followed.version();
    wants.forEach(want -> want.idleTicks = moved ? 0 : want.idleTicks + 1);
    end(want -> want.idleTicks >= PATIENCE_TICKS);
    ticking = false;
    step();
    if (!wants.isEmpty()) {
      observer.awaited();
    }
  }
}
