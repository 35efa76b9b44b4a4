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
import dev.hindsight.ledger.protocol.Introduction;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LoopTimers;
import dev.hindsight.ledger.protocol.MemberCalls;
import dev.hindsight.ledger.protocol.News;
import dev.hindsight.ledger.protocol.Scheduler;
import dev.hindsight.ledger.raft.TestLedger;
import dev.hindsight.ledger.relay.Relay;
import dev.hindsight.ledger.relay.RelayTree;
import dev.hindsight.ledger.relay.RelayedCommands;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
      RELAYS.forEach(
          name -> Relay.start(ledger.networks.start(name), ledger.names, new RelayTree(RELAYS)));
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
      Relay.start(ledger.networks.start("r0"), ledger.names, new RelayTree(RELAYS));
      LedgerClient reader =
          RemoteLedger.connect(ledger.networks.start("g"), List.of("gone"), RELAYS);
      Fiber.await(reader.snapshot());
      ledger.write(5);
      Relay.start(ledger.networks.start("r0"), ledger.names, new RelayTree(RELAYS));
      assertFresh(ledger, reader);
    }
  }

  private static Command setting(TestLedger ledger) {
    return new Command.Amend(Writes.id(ledger.read().version()), new Change.Setting("key", "set"));
  }

  @Test
  void aRelayPassesCommandsOn(@TempDir Path folder) {
    try (TestLedger ledger = new TestLedger(folder, 3)) {
      Relay.start(ledger.networks.start("r0"), ledger.names, new RelayTree(RELAYS));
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
          new RelayedCommands(
              network,
              new MemberCalls(network, ledger.names),
              new Relays(network, new Scheduler.Loop(LoopTimers.current()), List.of()),
              2);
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

  /** A slower machine only makes the wait longer. */
  @Test
  void theMembersAreNotAskedAsSoonAsTwoRelaysAreSlow() {
    try (LocalNetworks networks = new LocalNetworks()) {
      RELAYS.forEach(
          name -> networks.start(name).serve(Service.RELAY, _ -> new CompletableFuture<>()));
      Catalog catalog = Catalog.of(Writes.LAYOUT);
      CatalogCopy copy = new CatalogCopy();
      copy.jumpTo(catalog);
      RelayedRounds rounds = new RelayedRounds(relays(networks.start("g")), copy, 1);
      long beganNanos = System.nanoTime();
      Fiber.await(
          rounds.run(
              LoopTimers.current(),
              0,
              () -> CompletableFuture.completedFuture(new ReadRound.Result(catalog, 0))));

      assertTrue(System.nanoTime() - beganNanos >= RelayedRequest.HEDGE_NANOS);
    }
  }

  @Test
  void aRelayGivesExactlyTheChangesUpToItsSnapshot(@TempDir Path folder) {
    try (TestLedger ledger = new TestLedger(folder, 3)) {
      Relay.start(ledger.networks.start("r0"), ledger.names, new RelayTree(RELAYS));
      Relays relays = relays(ledger.networks.start("g"));
      long first = news(relays, 0).known();
      ledger.write(3);
      News news = news(relays, first);
      assertEquals(
          List.of(first, first + 3, first + 3), List.of(news.base(), news.end(), news.known()));
      assertEquals(first + 1, news.through(first + 1).end());

      ledger.write(2);
      News further = news(relays, first, true);
      assertEquals(List.of(first + 3, first + 5), List.of(further.base(), further.end()));
      assertEquals(first, news(relays, first).base(), "a reader that lost a reply gets it again");
    }
  }

  @Test
  void aVersionThatOnlyOneMemberToldOfIsNotReturned(@TempDir Path folder) {
    try (TestLedger ledger = new TestLedger(folder, 3)) {
      Relay.start(ledger.networks.start("r0"), ledger.names, new RelayTree(RELAYS));
      Catalog known = ledger.read();
      CatalogCopy copy = new CatalogCopy();
      copy.jumpTo(known.apply(new Change.Setting("key", "set")));
      ReadRound.Result fromMembers = new ReadRound.Result(known, 0);

      assertEquals(
          fromMembers,
          Fiber.await(
              new RelayedRounds(relays(ledger.networks.start("g")), copy, 1)
                  .run(
                      LoopTimers.current(),
                      TimeUnit.MINUTES.toNanos(1),
                      () -> CompletableFuture.completedFuture(fromMembers))));
    }
  }

  private static Relays relays(Network network) {
    return new Relays(network, new Scheduler.Loop(LoopTimers.current()), RELAYS);
  }

  private static News news(Relays relays, long readerVersion) {
    return news(relays, readerVersion, false);
  }

  private static News news(Relays relays, long readerVersion, boolean overlaps) {
    byte[] request =
        LedgerRequest.READ
            .begin()
            .fixed(1)
            .signed(readerVersion)
            .bool(overlaps)
            .fixed(era(relays))
            .toBytes();
    Decoder reply = new Decoder(Fiber.await(relays.call("r0", request, 60_000)));
    reply.number();
    Introduction.read(reply);
    return News.decode(reply);
  }

  private static long era(Relays relays) {
    byte[] request = LedgerRequest.READ.begin().fixed(2).signed(-1).bool(false).fixed(0).toBytes();
    Decoder reply = new Decoder(Fiber.await(relays.call("r0", request, 60_000)));
    reply.number();
    return Introduction.read(reply).history().era();
  }
}
