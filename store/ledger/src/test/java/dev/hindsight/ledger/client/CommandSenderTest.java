package dev.hindsight.ledger.client;

import static dev.hindsight.ledger.client.CommandSimulation.MEMBERS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class CommandSenderTest {
  /** Gateways that send commands in turn. All times are virtual. */
  private static final class Traffic {
    final CommandSimulation world;
    final List<CommandSender> gateways;
    final List<CompletableFuture<Outcome>> sent = new ArrayList<>();
    long slowestMillis;

    Traffic(long seed, int gatewayCount, int relays) {
      world = new CommandSimulation(seed, relays);
      gateways = IntStream.range(0, gatewayCount).mapToObj(i -> world.gateway("g" + i)).toList();
      world.leaders.add("l0");
    }

    void run(int millis, int commandsPerMilli) {
      for (int step = 0; step < millis; step++) {
        for (int i = 0; i < commandsPerMilli; i++) {
          long beganMillis = world.nowMillis();
          CompletableFuture<Outcome> outcome =
              gateways
                  .get(sent.size() % gateways.size())
                  .send(CommandSimulation.command(sent.size()));
          outcome.thenRun(
              () -> slowestMillis = Math.max(slowestMillis, world.nowMillis() - beganMillis));
          sent.add(outcome);
        }
        world.run(1);
      }
    }

    void elect(String member) {
      world.leaders.clear();
      world.leaders.add(member);
    }

    void assertAllAnsweredWithin(long millis) {
      world.run(20_000);
      for (int number = 0; number < sent.size(); number++) {
        assertEquals(new Outcome.Duplicate(number), sent.get(number).resultNow());
      }
      assertTrue(slowestMillis <= millis, "the slowest took " + slowestMillis);
    }

    int messagesToMembers() {
      return MEMBERS.stream().mapToInt(member -> world.messagesTo.getOrDefault(member, 0)).sum();
    }

    List<String> gatewaysAtMembers() {
      return MEMBERS.stream()
          .flatMap(member -> world.callersOf.getOrDefault(member, Set.of()).stream())
          .filter(caller -> caller.startsWith("g"))
          .toList();
    }

    long repeats() {
      return world.executions.values().stream().mapToInt(times -> times - 1).sum();
    }
  }

  @Test
  void theLeaderGetsFewMessagesHoweverManyGatewaysAndWritesThereAre() {
    Traffic traffic = new Traffic(1, 300, 18);
    traffic.run(2_000, 10);

    traffic.assertAllAnsweredWithin(100);
    assertTrue(traffic.messagesToMembers() < 1_500, "" + traffic.messagesToMembers());
  }

  @Test
  void anElectionAddsNoMessagesAndRepeatsOnlyWhatThePausedLeaderHeld() {
    Traffic traffic = new Traffic(1, 101, 6);
    traffic.run(1_000, 3);
    int calm = traffic.messagesToMembers();
    traffic.world.pause("l0", 8_000);
    traffic.run(1_000, 3);
    int duringElection = traffic.messagesToMembers() - calm;
    traffic.elect("l1");
    traffic.run(8_000, 3);

    traffic.assertAllAnsweredWithin(1_300);
    assertTrue(duringElection <= calm, duringElection + " against " + calm);
    assertTrue(traffic.repeats() < 200, "" + traffic.repeats());
  }

  @Test
  void aCommandDoesNotWaitForAnEarlierCommit() {
    Traffic traffic = new Traffic(1, 1, 0);
    traffic.world.commitMicros = 60_000;
    traffic.run(1_000, 1);

    traffic.assertAllAnsweredWithin(80);
  }

  @Test
  void aSlowLeaderIsSentNothingTwice() {
    for (int relays : List.of(0, 6)) {
      Traffic traffic = new Traffic(1, 30, relays);
      traffic.world.commitMicros = 900_000;
      traffic.run(4_000, 1);

      traffic.assertAllAnsweredWithin(3_000);
      assertEquals(0, traffic.repeats());
    }
  }

  @Test
  void aPausedRelayIsPassedOverAndReturnedTo() {
    Traffic traffic = new Traffic(1, 20, 2);
    traffic.run(500, 1);
    traffic.world.pause("r0", 2_000);
    traffic.run(8_000, 1);
    traffic.world.messagesTo.clear();
    traffic.run(500, 1);

    traffic.assertAllAnsweredWithin(400);
    assertTrue(traffic.world.messagesTo.get("r0") > 100);
  }

  @Test
  void aNodeThatSeldomWritesReturnsToItsRelayToo() {
    Traffic traffic = new Traffic(1, 1, 1);
    traffic.world.pause("r0", 1_000);
    for (int second = 0; second < 10; second++) {
      traffic.world.messagesTo.clear();
      traffic.run(1, 1);
      traffic.world.run(1_000);
    }

    assertEquals(Map.of("r0", 1, "l0", 1), traffic.world.messagesTo);
  }

  @Test
  void relaysThatCannotReachTheLedgerAreBypassed() {
    Traffic traffic = new Traffic(1, 20, 1);
    traffic.run(500, 1);
    traffic.world.lose = (from, to) -> from.startsWith("r") && to.startsWith("l");
    traffic.run(12_000, 1);

    traffic.assertAllAnsweredWithin(1_700);
  }

  @Test
  void neitherSlowRelaysNorALongElectionSendALargeClusterToTheMembers() {
    Traffic traffic = new Traffic(1, 950, 27);
    traffic.run(1_000, 1);
    IntStream.range(0, 27).forEach(relay -> traffic.world.pause("r" + relay, 3_000));
    traffic.run(5_000, 1);
    traffic.world.leaders.clear();
    traffic.run(3_000, 1);
    traffic.elect("l1");
    traffic.run(1_000, 1);

    traffic.assertAllAnsweredWithin(4_000);
    assertEquals(List.of(), traffic.gatewaysAtMembers());
    for (int relay = 0; relay < 27; relay++) {
      assertTrue(traffic.world.callersOf.get("r" + relay).size() < 150);
    }
  }

  @Test
  void aClusterWhoseRelaysAreAllGoneUsesTheMembersUntilOneIsBack() {
    for (int relays : List.of(1, 2, 3, 7)) {
      Traffic traffic = new Traffic(1, 20, relays);
      traffic.run(500, 1);
      traffic.world.lose = (from, to) -> from.startsWith("r") || to.startsWith("r");
      traffic.run(10_000, 1);
      traffic.world.lose = (_, _) -> false;
      traffic.run(12_000, 1);
      traffic.world.callersOf.clear();
      traffic.run(500, 1);

      traffic.assertAllAnsweredWithin(3_000);
      assertEquals(List.of(), traffic.gatewaysAtMembers());
    }
  }

  @Test
  void withNoLeaderACommandFailsInAboutFourSecondsAndHasNoEffect() {
    for (int relays : List.of(0, 1, 6)) {
      Traffic traffic = new Traffic(1, 1, relays);
      traffic.world.leaders.clear();
      traffic.run(1, 1);
      traffic.world.run(relays == 0 ? 4_000 : 7_000);

      assertEquals(
          ErrorCode.LEDGER_UNREACHABLE,
          HindsightException.of(traffic.sent.getFirst().exceptionNow()).code());
    }
  }

  @Test
  void underRandomFaultsEveryAnswerIsTrueAndAllEnds() {
    for (long seed = 0; seed < Long.getLong("seeds", 40); seed++) {
      Traffic traffic = new Traffic(seed, 5, (int) (seed % 4));
      CommandSimulation world = traffic.world;
      for (int step = 0; step < 30; step++) {
        disturb(traffic);
        traffic.run(1 + world.random.nextInt(40), 1);
        world.run(world.random.nextInt(2_000));
      }
      world.lose = (_, _) -> false;
      traffic.elect("l2");
      world.run(30_000);
      int beforeCalm = traffic.sent.size();
      traffic.run(20, 1);
      world.run(30_000);

      assertTrue(world.isIdle(), "seed " + seed);
      for (int number = 0; number < traffic.sent.size(); number++) {
        CompletableFuture<Outcome> outcome = traffic.sent.get(number);
        boolean executed = world.executions.containsKey((long) number);
        if (number >= beforeCalm || !outcome.isCompletedExceptionally()) {
          assertEquals(new Outcome.Duplicate(number), outcome.resultNow(), "seed " + seed);
          assertTrue(executed, "seed " + seed);
        } else if (HindsightException.of(outcome.exceptionNow()).code()
            != ErrorCode.WRITE_OUTCOME_UNKNOWN) {
          assertFalse(executed, "seed " + seed);
        }
      }
    }
  }

  private static void disturb(Traffic traffic) {
    CommandSimulation world = traffic.world;
    Random random = world.random;
    String member = MEMBERS.get(random.nextInt(MEMBERS.size()));
    String node =
        List.of(member, "r" + random.nextInt(3), "g" + random.nextInt(5)).get(random.nextInt(3));
    switch (random.nextInt(8)) {
      case 0 -> world.leaders.clear();
      case 1 -> world.leaders.add(member);
      case 2 -> traffic.elect(member);
      case 3 -> world.pause(node, random.nextInt(9_000));
      case 4 -> world.lose = (from, _) -> from.equals(node);
      case 5 -> world.lose = (_, to) -> to.equals(node);
      case 6 -> world.lose = (_, _) -> random.nextInt(10) == 0;
      default -> world.lose = (_, _) -> false;
    }
  }
}
