package dev.hindsight.ledger.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.hindsight.catalog.Ancestry;
import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Writes;
import dev.hindsight.ledger.protocol.CommitBatch;
import dev.hindsight.ledger.protocol.Feed;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LoopTimers;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.Offset;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.ledger.protocol.TimelineHeader;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Rounds against scripted members, each of which knows a prefix of one history. */
class ReadRoundTest {
  private static final List<String> NAMES = List.of("l0", "l1", "l2");
  private static final List<String> FIVE = List.of("l0", "l1", "l2", "l3", "l4");

  private final Map<String, Feed> feeds =
      FIVE.stream().collect(Collectors.toMap(name -> name, _ -> Feed.forReplay()));
  private final Set<String> paused = ConcurrentHashMap.newKeySet();

  private final Set<String> pausesAfterAnswering = ConcurrentHashMap.newKeySet();
  private final Network network =
      new Network() {
        @Override
        public String self() {
          return "reader";
        }

        @Override
        public CompletableFuture<byte[]> call(
            String node, Service service, byte[] request, long timeoutMillis) {
          if (paused.contains(node)) {
            return new CompletableFuture<>();
          }
          Decoder in = new Decoder(request);
          assertEquals(LedgerRequest.READ, LedgerRequest.of(in));
          Offset offset = Offset.decode(in);
          boolean wantsTail = in.bool();
          Feed feed = feeds.get(node);
          feed.learn(CommitBatch.decode(in));
          if (pausesAfterAnswering.remove(node)) {
            paused.add(node);
          }
          CommitBatch batch =
              wantsTail ? feed.after(offset.version()) : new CommitBatch(feed.known(), List.of());
          return CompletableFuture.completedFuture(
              batch.encode(new Encoder().number(0).bool(true).number(0)).toBytes());
        }
      };

  private void knows(String member, int version) {
    feeds.get(member).learn(Writes.settings(version));
  }

  private long readWithout(String... members) {
    paused.clear();
    paused.addAll(List.of(members));
    return read(inOrder(NAMES), false);
  }

  private MemberCalls inOrder(List<String> names) {
    MemberCalls calls = new MemberCalls(network, names);
    names.reversed().forEach(name -> calls.prefer(List.of(name)));
    return calls;
  }

  /** With room, it never comes to asking the others. */
  private long read(MemberCalls calls, boolean roomy) {
    FollowedCatalog followed = new FollowedCatalog();
    followed.jumpTo(Catalog.of(Writes.LAYOUT));
    ScheduledExecutorService home = LoopTimers.current();
    FeedFollower follower =
        new FeedFollower(
            network, new Scheduler.Loop(home), followed, 1, new FeedFollower.Observer() {});
    return Fiber.await(
            CompletableFuture.supplyAsync(
                    () ->
                        new ReadRound(calls, follower, -1, home)
                            .run(roomy ? TimeUnit.HOURS.toNanos(1) : 0, roomy),
                    home)
                .join())
        .catalog()
        .version();
  }

  @Test
  void aVersionThatAMajorityKnowsIsSeenWhoeverIsPaused() {
    knows("l0", 10);
    knows("l1", 10);

    assertEquals(10, readWithout("l0"));
    assertEquals(10, readWithout("l1"));
  }

  @Test
  void aVersionThatOneReaderSawIsWrittenBackForTheNext() {
    knows("l0", 10);
    knows("l1", 9);
    knows("l2", 9);

    assertEquals(9, readWithout("l0"));
    assertEquals(10, readWithout("l2"));
    assertEquals(10, readWithout("l0"));
  }

  @Test
  void changesThatTheParentLacksComeFromTheMemberThatHasThem() {
    knows("l0", 9);
    knows("l1", 10);

    assertEquals(10, readWithout("l2"));
    assertEquals(10, feeds.get("l0").known());
  }

  @Test
  void aVersionWhoseOnlyKnowerPausesHoldsUpNoRead() {
    knows("l0", 9);
    knows("l1", 10);
    knows("l2", 9);
    pausesAfterAnswering.add("l1");

    assertEquals(9, readWithout());
  }

  @Test
  void aLaterEraIsFollowedOnlyIfItLeadsThroughWhatTheReaderHasSeen() {
    Timeline first = Timeline.NONE.then(Ancestry.FIRST, new Timeline.Era(1, 0, 0, 1), 1);
    FollowedCatalog followed = new FollowedCatalog();
    followed.jumpTo(Catalog.of(Writes.LAYOUT).with(first).skippedTo(10, Map.of()));

    for (long after : List.of(9L, 10L)) {
      Timeline next = first.then(Ancestry.FIRST, new Timeline.Era(2, after, after + 1, 1), 1);
      Encoder reply = new Encoder();
      TimelineHeader.write(Catalog.of(Writes.LAYOUT).with(next).skippedTo(20, Map.of()), 1, reply);
      assertEquals(
          after == 10, followed.accepts(TimelineHeader.read(new Decoder(reply.toBytes()))));
    }
  }

  @Test
  void withRoomNoOneOfTheFourHoldsARoundUpAndTwoAreNotEnough() {
    for (String silent : FIVE.subList(0, 4)) {
      long version = feeds.get("l4").known() + 1;
      FIVE.subList(2, 5).forEach(member -> knows(member, (int) version));
      paused.clear();
      paused.add(silent);

      assertEquals(version, read(inOrder(FIVE), true));
    }
  }

  @Test
  void aMemberThatOwesSeveralAnswersIsLeftOut() {
    MemberCalls calls = inOrder(FIVE);
    paused.add("l1");
    for (int round = 0; round < 4; round++) {
      assertEquals(FIVE, calls.preferred());
      read(calls, true);
    }

    assertEquals("l1", calls.preferred().getLast());
  }

  @Test
  void theLeaderIsAskedLast() {
    for (String leader : NAMES) {
      MemberCalls members = new MemberCalls(network, NAMES);
      members.spare(leader);

      assertEquals(leader, members.preferred().getLast());
    }
  }

  @Test
  void oneMemberAloneIsNeverBelieved() {
    knows("l0", 10);

    assertEquals(
        ErrorCode.LEDGER_UNREACHABLE,
        assertThrows(HindsightException.class, () -> readWithout("l1", "l2")).code());
  }
}
