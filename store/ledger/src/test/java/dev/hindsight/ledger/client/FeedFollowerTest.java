package dev.hindsight.ledger.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.CommitListener;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Writes;
import dev.hindsight.ledger.protocol.Feed;
import dev.hindsight.ledger.protocol.FeedService;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LoopTimers;
import dev.hindsight.ledger.protocol.Offset;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.ledger.raft.TestLedger;
import dev.hindsight.ledger.relay.Relay;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.Service;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real readers of real feeds, on sockets. The test itself executes the changes. */
class FeedFollowerTest {
  private static final List<String> MEMBERS = List.of("l0", "l1", "l2");
  private static final List<String> RELAYS = List.of("r0", "r1", "r2");

  /** It cannot be compressed, and a few are more than rides with a version. */
  private static final int CHANGE_BYTES = 8 << 10;

  private final LocalNetworks networks = new LocalNetworks();
  private final Map<String, FeedService> parents = new HashMap<>();
  private final Feed feed = Feed.forReplay();
  private final Random random = new Random(1);
  private final LongAdder bytesSent = new LongAdder();
  private final Set<String> withholding = ConcurrentHashMap.newKeySet();
  private final List<Long> heard = new CopyOnWriteArrayList<>();
  private final AtomicInteger jumps = new AtomicInteger();
  private final AtomicLong blockEnd = new AtomicLong();
  private volatile Catalog catalog =
      Catalog.of(Writes.LAYOUT)
          .with(Timeline.NONE.then(Ancestry.FIRST, new Timeline.Era(1, 0, 0, 2), 1));
  private LedgerClient reader;

  @BeforeEach
  void start() {
    MEMBERS.forEach(this::startMember);
  }

  @AfterEach
  void stop() {
    reader.close();
    networks.close();
  }

  private void startMember(String name) {
    FeedService parent =
        new FeedService(
            feed,
            new FeedService.Source() {
              @Override
              public Catalog catalog() {
                return catalog;
              }

              @Override
              public long through(Catalog newest) {
                return newest.version();
              }
            },
            new Scheduler.Loop(LoopTimers.current()),
            Runnable::run);
    parents.put(name, parent);
    networks
        .start(name)
        .serve(
            Service.LEDGER,
            request -> {
              Decoder in = new Decoder(request);
              boolean isRound = LedgerRequest.of(in) == LedgerRequest.READ;
              CompletableFuture<byte[]> reply =
                  isRound
                      ? CompletableFuture.completedFuture(
                          parent
                              .version(Offset.decode(in), in.bool(), new Encoder().number(0))
                              .toBytes())
                      : parent.blocks(in);
              return reply.thenCompose(
                  bytes -> {
                    if (!isRound && withholding.contains(name)) {
                      return new CompletableFuture<>();
                    }
                    assertTrue(
                        !isRound || bytes.length < 65 << 10, "a version is behind a backlog");
                    bytesSent.add(bytes.length);
                    return reply;
                  });
            });
  }

  private void connect(boolean relayed) {
    List<String> relays = relayed ? RELAYS : List.of();
    relays.forEach(name -> Relay.start(networks.start(name), MEMBERS, relays.size()));
    reader = RemoteLedger.connect(networks.start("g"), MEMBERS, relays);
    reader.listen(
        new CommitListener() {
          @Override
          public void changed(Change change, Catalog after) {
            heard.add(after.version());
          }

          @Override
          public void jumped(Catalog to) {
            jumps.incrementAndGet();
          }

          @Override
          public void blockEnded(Catalog after) {
            blockEnd.set(after.version());
          }
        });
    Fiber.await(reader.snapshot());
  }

  private void commit(int count) {
    for (int left = count; left > 0; left--) {
      byte[] data = new byte[CHANGE_BYTES];
      random.nextBytes(data);
      Change change = Writes.insert(0, "s", "p", "o").carrying(data);
      Catalog next = catalog.apply(change);
      feed.executed(next.version(), change);
      feed.seal();
      catalog = next;
    }
    parents.values().forEach(FeedService::advance);
  }

  private void assertReplayed() {
    assertEquals(catalog.version(), Fiber.await(reader.snapshot()).version());
    assertEquals(LongStream.rangeClosed(1, catalog.version()).boxed().toList(), heard);
    assertEquals(catalog.version(), blockEnd.get());
    assertEquals(1, jumps.get());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReaderThatTakesNoSnapshotsIsPushedEveryChange(boolean relayed) {
    connect(relayed);
    for (int count : List.of(1, 100, 1)) {
      commit(count);
      TestLedger.await(() -> reader.latest().version() == catalog.version());
    }

    assertReplayed();
  }

  @Test
  void aBacklogComesFromOneParent() {
    connect(false);
    commit(2_000);

    assertReplayed();
    assertTrue(bytesSent.sum() < 1.5 * 2_000 * CHANGE_BYTES, bytesSent + " bytes");
  }

  @Test
  void anotherParentGoesOnFromTheOffset() {
    connect(false);
    for (String only : MEMBERS) {
      withholding.addAll(MEMBERS);
      withholding.remove(only);
      commit(100);
      assertReplayed();
      withholding.clear();
      // Replies that were withheld are never sent, so their connections are ended.
      MEMBERS.forEach(this::startMember);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReaderThatIsBehindRefusesOnlyThoseWhoWouldRatherNotWait(boolean relayed) {
    connect(relayed);
    withholding.addAll(MEMBERS);
    commit(100);
    CompletableFuture<Catalog> patient = reader.snapshot();

    assertEquals(
        ErrorCode.OVERLOADED,
        assertThrows(HindsightException.class, () -> Fiber.await(reader.snapshotUnlessBehind()))
            .code());
    assertTrue(reader.isBehind());
    assertTrue(reader.snapshotUnlessBehind().isCompletedExceptionally());
    assertFalse(patient.isDone());

    withholding.clear();
    MEMBERS.forEach(this::startMember);
    assertEquals(100, Fiber.await(patient).version());
    assertEquals(100, Fiber.await(reader.snapshotUnlessBehind()).version());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGapInTheFeedIsAJump(boolean relayed) {
    connect(relayed);
    feed.skipTo(5);
    catalog = catalog.skippedTo(5, Map.of());

    assertEquals(5, Fiber.await(reader.snapshot()).version());
    // Any relay may get the next round, and one that came to version 6 by a jump would pass that
    // on.
    for (String relay : relayed ? RELAYS : List.<String>of()) {
      try (LedgerClient other =
          RemoteLedger.connect(networks.start("g" + relay), List.of("gone"), List.of(relay))) {
        assertEquals(5, Fiber.await(other.snapshot()).version());
      }
    }
    commit(1);
    assertEquals(6, Fiber.await(reader.snapshot()).version());
    assertEquals(2, jumps.get());
    assertEquals(List.of(6L), heard);
  }

  @Test
  void aLateAnswerAboutAGapThatWasCrossedIsNoSecondJump() {
    connect(false);
    FollowedCatalog followed = new FollowedCatalog();
    followed.jumpTo(catalog);
    FeedFollower follower =
        new FeedFollower(
            networks.start("late"),
            new Scheduler.Loop(LoopTimers.current()),
            followed,
            1,
            new FeedFollower.Observer() {});
    Offset asked = follower.offset();
    feed.skipTo(5);
    catalog = catalog.skippedTo(5, Map.of());
    followed.jumpTo(catalog);
    commit(1);

    Decoder request = new Decoder(asked.encode(new Encoder()).bool(true).bool(true).toBytes());
    byte[] whole = parents.get("l0").blocks(request).join();
    follower.blocks(new FeedFollower.Parent("l0", false), asked, whole);

    assertEquals(5, followed.version());
  }
}
