package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.Safeguards;
import dev.hindsight.wire.Service;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Members are started anew on other machines, while their old processes are only cut off. */
class ReplacedMemberScenesTest extends Scene {
  @BeforeEach
  void runOnSeveralMachines() {
    simulator.leaseMillis = Safeguards.USUAL_LEASE_MILLIS;
  }

  /** The gateway is never told of the new machine. */
  private void replace(String member) {
    cluster.replaceMember(member, List.of(GATEWAY));
    assertServes();
  }

  private boolean takesASnapshot() {
    return cluster.await(cluster.clients.snapshot(GATEWAY)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(ints = {Release.FIRST_LEVEL, Release.SECOND_LEVEL})
  void theOldProcessMakesNoMajorityForAReader(int replacedAtLevel) {
    simulator.level = replacedAtLevel;
    begin("a b c");
    cutOff("1G");
    replace("1");
    simulator.level = Release.SECOND_LEVEL;
    simulator.run(1_000);
    cutOff("13G");
    simulator.lose = simulator.lose.or(message -> message.crosses(List.of("1")));
    simulator.run(8_000);
    write(OPERATOR, "A");
    simulator.lose =
        message ->
            message.crosses(Plan.letters("13G"))
                || (message.crosses(List.of("1")) && !message.touches(List.of(GATEWAY)));

    assertFalse(takesASnapshot());
  }

  @Test
  void norForALeader() {
    begin("a b c");
    simulator.run(100_000);
    cutOff("1G");
    replace("1");
    cutOff("13G");
    cluster.host("3").addresses = name -> name;
    simulator.run(8_000);
    write(OPERATOR, "A");
    simulator.lose =
        message -> message.crosses(Plan.letters("13G")) && !message.touches(cluster.plan.nodes());
    simulator.run(8_000);

    assertFalse(cluster.raft("3").group.leads());
    assertFalse(answered(send(GATEWAY, "B")).isAcknowledged());
  }

  @Test
  void twoThatWereReplacedInTurnMakeNoMajorityWithEachOther() {
    begin("a b c");
    Clients.Token token = issueToken(false);
    simulator.run(1_000);
    cutOff("1G");
    replace("1");
    cutOff("12G");
    replace("2");
    write(OPERATOR, "A");
    revoke(token);

    assertFalse(takesASnapshot());
  }

  private void writeThroughASecondLedger() {
    begin("a b c");
    cutOff("123G");
    cluster.replaceMembers(cluster.emptyLedger(), List.of(GATEWAY));
    assertServes();
    write(OPERATOR, "A");
  }

  @Test
  void norDoesAWholeLedgerThatWasStartedAnewElsewhere() {
    writeThroughASecondLedger();

    assertFalse(takesASnapshot());
  }

  /** To the old members, the stores seem to have stopped. */
  @Test
  void norIfItsConnectionsToTheStoresAreRefused() {
    begin("a b c");
    simulator.boot("closed").kill();
    for (String member : cluster.members) {
      cluster.host(member).addresses = name -> "abcSO".contains(name) ? "closed" : name;
    }
    cluster.replaceMembers(cluster.emptyLedger(), List.of(GATEWAY));
    assertServes();
    write(OPERATOR, "A");

    assertFalse(takesASnapshot());
  }

  @Test
  void norWhenItLaterFindsTheStoresStopped() {
    writeThroughASecondLedger();
    kill("abc");
    simulator.mendNetwork();
    simulator.run(5_000);

    assertFalse(takesASnapshot());
  }

  @Test
  @ExpectedToFail("The old members reach most stores, as if only the others were down")
  void norOneThatWasForcedToStartOnTheOtherStores() {
    begin("a b c");
    cutOff("123Gbc");
    cluster.replaceMembers(cluster.emptyLedger(), List.of(GATEWAY, "b", "c"));
    assertEquals("", force("BC", ""));
    assertServes();
    write(OPERATOR, "A");

    assertFalse(takesASnapshot());
  }

  /** The old members reach most stores, as if only the others were down, and so they serve on. */
  @Test
  void theWritesOfTwoLedgersSurviveAForcedStartBesideTheFirst() {
    begin("a b c");
    cutOff("123Gbc");
    cluster.replaceMembers(cluster.emptyLedger(), List.of(GATEWAY, "b", "c"));
    assertEquals("", force("BC", ""));
    assertServes();
    Request later = write(OPERATOR, "A");
    Position written = placeOf(write(GATEWAY, "B"));
    cluster.mend();
    assertServes();

    assertSalvageFinds(written, "B");
    assertTrue(isExecuted(later));
  }

  @Test
  void queriesGoOnWithHalfOfTheStoresOrMostGateways() {
    begin("a b c");
    kill("abc");
    simulator.run(60_000);
    assertTrue(takesASnapshot());

    start("abc");
    cutOff("ab");
    simulator.run(60_000);
    assertTrue(takesASnapshot());
    cutOff("abSO");
    simulator.run(60_000);
    assertFalse(takesASnapshot());

    cutOff("aSO");
    simulator.run(1_000);
    assertTrue(takesASnapshot());
  }

  @Test
  void soDoTheyOnceSilentOnesTurnOutToBeStopped() {
    begin("a b c");
    kill("ab");
    cutOff("ab");
    simulator.run(20_000);
    simulator.mendNetwork();
    simulator.run(5_000);

    assertTrue(takesASnapshot());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondLedgerWaitsWhileTheFirstMayHaveMostGateways(boolean cloned) {
    begin("a b c");
    cutOff("123GS");
    cluster.replaceMembers(
        cloned ? cluster.copyOfLedger() : cluster.emptyLedger(), List.of(GATEWAY, STAGING));

    assertWaitsFor("G, S, which may still be answering");
    assertTrue(takesASnapshot());
    cutOff("123G");
    assertServes();
    write(OPERATOR, "A");
    cutOff("123GS");
    start("S");
    simulator.run(5_000);
    assertFalse(takesASnapshot());
  }

  @Test
  void gatewaysThatWereStartedAnewAlongWithItDoNotCount() {
    begin("a b c");
    cluster.putBack(cluster.emptyLedger());
    cluster.putBackGateways(Map.of());

    assertWaitsFor("--without G,O,S");
    assertEquals("", force("", "GOS"));
    assertServes();
  }

  @Test
  void gatewaysThatFellSilentDuringTheWaitCanBeExcused() {
    begin("abc");
    kill("c");
    cutPower();
    assertWaitsFor("start c");
    kill("GS");

    assertEquals("", force("", "cGS"));
    assertServes();
  }

  @Test
  void aRestartNeedsOnlyHalfOfTheGatewaysAndNotTheirDisks() {
    begin("a b c");
    cluster.putBackGateways(Map.of());
    kill("S");
    cutPower();

    assertServes();
  }

  /** As a node does that has started on another cluster's disk, until it has set that aside. */
  @Test
  void oneKeeperThatNamesALaterEraForAMomentEndsNoLease() {
    begin("abc");
    cluster
        .host("a")
        .serve(
            Service.KEEPER,
            request ->
                LedgerRequest.of(new Decoder(request)) == LedgerRequest.PROMISE
                    ? CompletableFuture.completedFuture(
                        new Encoder().number(Long.MAX_VALUE).toBytes())
                    : new CompletableFuture<>());
    simulator.run(2_000);
    wipe("a");
    simulator.run(20_000);

    assertTrue(takesASnapshot());
  }

  @Test
  void theOldProcessDoesNotDisturbItsSuccessorOnceItIsReachable() {
    begin("a b c");
    cutOff("1");
    replace("1");
    long life = cluster.statuses().getFirst().life();
    simulator.mendNetwork();
    simulator.run(20_000);

    assertTrue(life == cluster.statuses().getFirst().life() && serves());
    write("A");
  }
}
