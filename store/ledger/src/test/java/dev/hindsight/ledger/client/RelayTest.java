package dev.hindsight.ledger.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.core.Decoder;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Writes;
import dev.hindsight.ledger.protocol.CommitBatch;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LoopTimers;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.Offset;
import dev.hindsight.ledger.protocol.RoundQuestion;
import dev.hindsight.ledger.protocol.RoundTerms;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.ledger.protocol.TimelineHeader;
import dev.hindsight.ledger.raft.TestLedger;
import dev.hindsight.ledger.relay.Relay;
import dev.hindsight.ledger.relay.RelayedCommands;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.ForwardingNetwork;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RelayTest {
  private static final List<String> RELAYS = List.of("r0", "r1");

  private static void assertFresh(TestLedger ledger, LedgerClient reader) {
    for (int writes = 0; writes < 4; writes++) {
      ledger.write(writes);
      long acknowledged = Fiber.await(ledger.client.snapshot()).version();
      assertEquals(acknowledged, Fiber.await(reader.snapshot()).version());
    }
  }

  @Test
  void snapshotsStayFreshAsRelaysStopAndStartAgain(@TempDir Path folder) {
    try (TestLedger ledger = new TestLedger(folder, 3)) {
      RELAYS.forEach(name -> Relay.start(ledger.networks.start(name), ledger.names, RELAYS.size()));
      LedgerClient reader = RemoteLedger.connect(ledger.networks.start("g"), ledger.names, RELAYS);
      assertFresh(ledger, reader);
      for (String name : RELAYS) {
        ledger.networks.stop(name);
        assertFresh(ledger, reader);
      }
    }
  }

  @Test
  void aRelayThatLacksTheReadersHistorySendsAWholeCatalog(@TempDir Path folder) {
    try (TestLedger ledger = new TestLedger(folder, 3)) {
      Relay.start(ledger.networks.start("r0"), ledger.names, RELAYS.size());
      LedgerClient reader =
          RemoteLedger.connect(ledger.networks.start("g"), List.of("gone"), RELAYS);
      Fiber.await(reader.snapshot());
      ledger.write(5);
      Relay.start(ledger.networks.start("r0"), ledger.names, RELAYS.size());
      assertFresh(ledger, reader);
    }
  }

  private static Command setting(TestLedger ledger) {
    return new Command.Amend(Writes.id(ledger.read().version()), new Change.Setting("key", "set"));
  }

  @Test
  void aRelayPassesCommandsOn(@TempDir Path folder) {
    try (TestLedger ledger = new TestLedger(folder, 3)) {
      Relay.start(ledger.networks.start("r0"), ledger.names, RELAYS.size());
      LedgerClient writer =
          RemoteLedger.connect(ledger.networks.start("g"), List.of("gone"), RELAYS);

      Outcome outcome = Fiber.await(writer.submit(setting(ledger)));

      assertEquals(ledger.read().version(), ((Outcome.Committed) outcome).version());
    }
  }

  @Test
  void aCommandWhoseAnswerARelayLosesRunsOnce(@TempDir Path folder) {
    try (TestLedger ledger = new TestLedger(folder, 3)) {
      Network network = ledger.networks.start("r0");
      RelayedCommands relay =
          new RelayedCommands(network, new MemberCalls(network, ledger.names), 2);
      CompletableFuture<byte[]> passedOn = new CompletableFuture<>();
      network.serve(
          Service.RELAYED_COMMAND,
          request -> {
            CompletableFuture<byte[]> reply =
                passedOn.isDone() ? new CompletableFuture<>() : relay.handle(request);
            return reply.thenCompose(
                receipts ->
                    receipts.length > 0 && passedOn.complete(receipts)
                        ? new CompletableFuture<>()
                        : reply);
          });
      LedgerClient writer = RemoteLedger.connect(ledger.networks.start("g"), ledger.names, RELAYS);
      long before = ledger.read().version();

      Outcome outcome = Fiber.await(writer.submit(setting(ledger)));
      passedOn.join();

      assertEquals(before + 1, ((Outcome.Committed) outcome).version());
      assertEquals(before + 1, ledger.read().version());
    }
  }

  @Test
  void silentRelaysHoldUpNoRead(@TempDir Path folder) {
    try (TestLedger ledger = new TestLedger(folder, 3)) {
      RELAYS.forEach(
          name -> ledger.networks.start(name).serve(Service.RELAY, _ -> new CompletableFuture<>()));
      assertFresh(ledger, RemoteLedger.connect(ledger.networks.start("g"), ledger.names, RELAYS));
    }
  }

  @Test
  void aReadOutlastsTheWaitForThreeDeadRelaysOfMany(@TempDir Path folder) {
    try (TestLedger ledger = new TestLedger(folder, 1)) {
      List<String> many = IntStream.range(0, 12).mapToObj(relay -> "r" + relay).toList();
      Relay.start(ledger.networks.start("r0"), ledger.names, many.size());
      LedgerClient reader = RemoteLedger.connect(ledger.networks.start("g"), ledger.names, many);
      assertFresh(ledger, reader);
      ledger.networks.stop("r0");
      assertFresh(ledger, reader);
    }
  }

  /** A slower machine only makes the wait longer. */
  @Test
  void theMembersAreNotAskedAsSoonAsTwoRelaysAreSlow() {
    try (LocalNetworks networks = new LocalNetworks()) {
      RELAYS.forEach(
          name -> networks.start(name).serve(Service.RELAY, _ -> new CompletableFuture<>()));
      Catalog catalog = Catalog.of(Writes.LAYOUT);
      FollowedCatalog followed = new FollowedCatalog();
      followed.jumpTo(catalog);
      RelayedRounds rounds = rounds(networks.start("g"), followed);
      long beganNanos = System.nanoTime();
      Fiber.await(
          rounds.run(
              LoopTimers.current(),
              0,
              () ->
                  CompletableFuture.completedFuture(
                      new ReadRound.Result(catalog, RoundTerms.NO_ROOM, false))));

      assertTrue(System.nanoTime() - beganNanos >= RelayedRequest.HEDGE_NANOS);
    }
  }

  @Test
  void aRelayGivesExactlyTheChangesUpToItsSnapshot(@TempDir Path folder) {
    try (TestLedger ledger = new TestLedger(folder, 3)) {
      Relay.start(ledger.networks.start("r0"), ledger.names, RELAYS.size());
      Relays relays = relays(ledger.networks.start("g"));
      Catalog first = ledger.read();
      Offset offset = Offset.of(1, first);
      byte[] question = new RoundQuestion(offset, true, CommitBatch.NONE, false).toBytes();
      news(relays, question, true);
      ledger.write(3);

      CommitBatch batch = news(relays, question, true);
      assertEquals(first.version() + 3, batch.known());
      assertEquals(3, batch.after(first.version()).size());

      ledger.write(2);
      CommitBatch further = news(relays, question, true);
      assertEquals(first.version() + 3, further.blocks().getFirst().base());
      assertEquals(first.version() + 5, further.blocks().getLast().end());
      assertEquals(
          5,
          news(
                  relays,
                  offset.encode(LedgerRequest.FEED.begin()).bool(true).bool(true).toBytes(),
                  false)
              .after(first.version())
              .size(),
          "a reader that lost a reply gets it again");
    }
  }

  @Test
  void aVersionThatOnlyOneMemberToldOfIsNotReturned(@TempDir Path folder) {
    try (TestLedger ledger = new TestLedger(folder, 3)) {
      Relay.start(ledger.networks.start("r0"), ledger.names, RELAYS.size());
      Catalog known = ledger.read();
      FollowedCatalog followed = new FollowedCatalog();
      followed.jumpTo(known.apply(new Change.Setting("key", "set")));
      ReadRound.Result fromMembers = new ReadRound.Result(known, RoundTerms.NO_ROOM, false);

      assertEquals(
          fromMembers,
          Fiber.await(
              rounds(ledger.networks.start("g"), followed)
                  .run(
                      LoopTimers.current(),
                      TimeUnit.MINUTES.toNanos(1),
                      () -> CompletableFuture.completedFuture(fromMembers))));
    }
  }

  /** The one member that it reaches sends it a commit while the relay's answer is on its way. */
  @Test
  void aNodeThatReachesNoMajorityAsksItsRelayAgain(@TempDir Path folder) {
    try (TestLedger ledger = new TestLedger(folder, 3)) {
      Relay.start(ledger.networks.start("r0"), ledger.names, RELAYS.size());
      FollowedCatalog followed = new FollowedCatalog();
      followed.jumpTo(ledger.read());
      AtomicBoolean isFirst = new AtomicBoolean(true);
      Network overtaken =
          new ForwardingNetwork(ledger.networks.start("g")) {
            @Override
            public CompletableFuture<byte[]> call(
                String node, Service service, byte[] request, long timeoutMillis) {
              return super.call(node, service, request, timeoutMillis)
                  .thenApplyAsync(
                      reply -> {
                        if (isFirst.getAndSet(false)) {
                          ledger.write(1);
                          followed.jumpTo(ledger.read());
                        }
                        return reply;
                      });
            }
          };

      ReadRound.Result result =
          Fiber.await(
              rounds(overtaken, followed)
                  .run(
                      LoopTimers.current(),
                      TimeUnit.MINUTES.toNanos(1),
                      () -> CompletableFuture.failedFuture(new IllegalStateException())));

      assertEquals(ledger.read().version(), result.catalog().version());
    }
  }

  private static Relays relays(Network network) {
    return new Relays(network, new Scheduler.Loop(LoopTimers.current()), RELAYS);
  }

  private static RelayedRounds rounds(Network network, FollowedCatalog followed) {
    Scheduler home = new Scheduler.Loop(LoopTimers.current());
    return new RelayedRounds(
        relays(network),
        new FeedFollower(network, home, followed, 1, new FeedFollower.Observer() {}));
  }

  private static CommitBatch news(Relays relays, byte[] request, boolean paced) {
    Decoder reply = new Decoder(Fiber.await(relays.call("r0", request, 60_000)));
    if (paced) {
      reply.number();
    }
    TimelineHeader.read(reply);
    return CommitBatch.decode(reply);
  }
}
