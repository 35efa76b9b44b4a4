package dev.hindsight.ledger.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.Writes;
import dev.hindsight.ledger.client.RemoteLedger;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.Limits;
import dev.hindsight.ledger.raft.TestLedger;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LocalNetworks;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What reaches real members from a cluster that is too large to go round its relays. */
final class ManyRelaysTest {
  private static final List<String> RELAYS = IntStream.range(0, 64).mapToObj(i -> "r" + i).toList();

  /** Notes what a node asks of members. */
  private static Network watched(Network network, Queue<LedgerRequest> toMembers) {
    return LocalNetworks.filtered(
        network,
        (_, service, request) ->
            service != Service.LEDGER || toMembers.add(LedgerRequest.of(new Decoder(request))));
  }

  private final Queue<LedgerRequest> fromNode = new ConcurrentLinkedQueue<>();
  private final Queue<LedgerRequest> fromRelays = new ConcurrentLinkedQueue<>();
  private final List<LedgerClient> clients = new ArrayList<>();
  private TestLedger ledger;

  @BeforeEach
  void start(@TempDir Path folder) {
    ledger = new TestLedger(folder, 3);
  }

  @AfterEach
  void stop() {
    clients.forEach(LedgerClient::close);
    ledger.close();
  }

  private void startRelay(String name) {
    Network network = ledger.networks.start(name);
    Relay.start(watched(network, fromRelays), ledger.names, 1);
  }

  private LedgerClient node(List<String> relays) {
    clients.add(
        RemoteLedger.connect(
            watched(ledger.networks.start("node"), fromNode), ledger.names, relays));
    return clients.getLast();
  }

  private static long commit(LedgerClient client, List<Command.Holder> holders) {
    long begin = Fiber.await(client.snapshot()).version();
    Command command = Writes.commit(Writes.insert(begin, "s", "p", "o"), holders);
    return ((Outcome.Committed) Fiber.await(client.submit(command))).version();
  }

  private static List<Command.Holder> incarnate(LedgerClient client) {
    return Writes.incarnateAll(command -> Fiber.await(client.submit(command)), 0);
  }

  private static ShardCommits commitsAfter(LedgerClient client, long version, long waitMillis) {
    return Fiber.await(client.commits(0, version, Long.MAX_VALUE, waitMillis));
  }

  @Test
  void aNodeSendsTheMembersNothingWhileOneOfItsRelaysWorks() {
    ledger.networks.start("r0").serve(Service.RELAY, _ -> new CompletableFuture<>());
    startRelay("r2");
    LedgerClient node = node(RELAYS);

    assertEquals(Writes.LAYOUT.epoch(), Fiber.await(node.layout(-1, 10_000)).epoch());
    long version = commit(node, incarnate(node));
    assertEquals(version, commitsAfter(node, 0, 100).lastCommit());
    TestLedger.await(() -> commitsAfter(node, 0, 0).lastCommit() == version);
    assertEquals(version, Fiber.await(node.snapshot()).version());
    assertEquals(List.of(), List.copyOf(fromNode));
  }

  @Test
  void aLedgerThatIsDownIsNotAskedByEveryNode() {
    startRelay("r0");
    LedgerClient node = node(RELAYS);
    Fiber.await(node.snapshot());
    ledger.names.forEach(ledger::stop);

    for (CompletableFuture<?> request :
        List.of(node.snapshot(), node.layout(-1, 0), node.commits(0, 0, 0, 100))) {
      assertEquals(
          ErrorCode.LEDGER_UNREACHABLE,
          assertThrows(HindsightException.class, () -> Fiber.await(request)).code());
    }
    assertEquals(List.of(), List.copyOf(fromNode));
  }

  @Test
  void aNodeWhoseRelaysAreAllGoneUsesTheMembersUntilOneIsBack() {
    startRelay("r0");
    LedgerClient node = node(RELAYS.subList(0, 3));
    List<Command.Holder> holders = incarnate(node);
    Fiber.await(node.snapshot());
    ledger.networks.stop("r0");

    long version = commit(node, holders);
    assertEquals(version, commitsAfter(node, 0, 10_000).lastCommit());
    startRelay("r2");
    TestLedger.await(
        () -> {
          fromNode.clear();
          assertEquals(version, Fiber.await(node.snapshot()).version());
          return fromNode.isEmpty();
        });
  }

  @Test
  void aRelayGivesTheMembersLinksWithoutAskingForThem() {
    startRelay("r0");
    LedgerClient node = node(RELAYS);
    List<Command.Holder> holders = incarnate(node);
    long first = commit(node, holders);
    ledger.write(2);
    commit(ledger.client, holders);
    long last = commit(ledger.client, holders);
    TestLedger.await(() -> commitsAfter(ledger.client, 0, 0).lastCommit() == last);

    for (long after : List.of(0L, first, last)) {
      ShardCommits given = commitsAfter(node, after, 100);
      assertEquals(last, given.lastCommit());
      TestLedger.await(() -> commitsAfter(ledger.client, after, 0).links().equals(given.links()));
    }
    TestLedger.await(() -> commitsAfter(node, first, 100).held() >= last);
    assertFalse(fromRelays.contains(LedgerRequest.COMMITS));
    assertEquals(List.of(), List.copyOf(fromNode));
  }

  @Test
  void equalRequestsForLinksCostTheMembersNoMoreThanOne() {
    AtomicInteger passedOn = new AtomicInteger();
    Network unanswered =
        LocalNetworks.filtered(
            ledger.networks.start("r0"),
            (_, _, request) ->
                LedgerRequest.of(new Decoder(request)) != LedgerRequest.COMMITS
                    || passedOn.incrementAndGet() < 0);
    Relay.start(unanswered, ledger.names, 1);
    Network node = ledger.networks.start("node");
    byte[] request =
        LedgerRequest.COMMITS.begin().number(0).signed(0).signed(0).number(0).toBytes();
    for (int left = 50; left > 0; left--) {
      node.call("r0", Service.RELAY, request, 60_000);
    }
    // It is answered after those have been handled.
    Fiber.await(
        node.call(
            "r0",
            Service.RELAY,
            LedgerRequest.LAYOUT.begin().signed(-1).number(0).toBytes(),
            60_000));
    TestLedger.await(() -> passedOn.get() > 0);

    assertTrue(passedOn.get() <= ledger.names.size(), passedOn::toString);
  }

  @Test
  void linksFromBeforeARelaysStartComeFromAMember() {
    List<Command.Holder> holders = incarnate(ledger.client);
    long first = commit(ledger.client, holders);
    TestLedger.await(
        () -> ledger.admin.statuses().stream().filter(it -> it.version() >= first).count() == 3);
    startRelay("r0");
    LedgerClient node = node(RELAYS);
    commit(node, holders);

    TestLedger.await(() -> commitsAfter(node, 0, 100).links().size() == 2);
    assertTrue(fromRelays.contains(LedgerRequest.COMMITS));
  }

  @Test
  void allWhoWaitForALayoutShareOneRequest() {
    startRelay("r0");
    LedgerClient node = node(RELAYS);
    long epoch = Writes.LAYOUT.epoch();
    List<CompletableFuture<Layout>> waiting =
        Stream.generate(() -> node.layout(epoch, Limits.MAX_WAIT_MILLIS)).limit(100).toList();
    Fiber.await(node.snapshot());
    Fiber.await(ledger.client.amend(new LayoutChange.AddStore("more", List.of(Writes.REPLICAS))));

    waiting.forEach(layout -> assertEquals(epoch + 1, Fiber.await(layout).epoch()));
    assertTrue(Collections.frequency(fromRelays, LedgerRequest.LAYOUT) <= ledger.names.size());
  }

  @Test
  void oneOfManyRelaysTalksToTheMembersItself() {
    // The node's first choice is down, and no other relay runs.
    Relay.start(ledger.networks.start("r1"), ledger.names, RELAYS.size());
    LedgerClient node = node(RELAYS);

    long version = commit(node, incarnate(node));
    ledger.write(1);

    assertEquals(version + 1, Fiber.await(node.snapshot()).version());
    assertEquals(Writes.LAYOUT.epoch(), Fiber.await(node.layout(-1, 0)).epoch());
    TestLedger.await(() -> commitsAfter(node, 0, 0).lastCommit() == version);
    assertEquals(List.of(), List.copyOf(fromNode));
  }
}
