package dev.hindsight.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Store;
import dev.hindsight.ledger.keeper.LogState;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.ledger.protocol.StartOrder;
import dev.hindsight.replica.SimulatedNode;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.junit.platform.commons.support.AnnotationSupport;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ReflectionSupport;
import org.opentest4j.TestAbortedException;

/**
 * The steps of which tests play one order of events. A string of letters names machines, or stores
 * if they are capitals. After each test all faults end, and every promise must have held.
 */
@ExtendWith(NoSurprises.InClass.class)
abstract class Scene {
  static final String GATEWAY = SimulatedCluster.GATEWAY;
  static final String STAGING = SimulatedCluster.STAGING_GATEWAY;
  static final String OPERATOR = SimulatedCluster.OPERATOR;
  private static final long LONG_MILLIS = 30_000;

  final Simulator simulator = new Simulator(0);

  @RegisterExtension
  final TestExecutionExceptionHandler storyTeller =
      (_, failure) -> {
        throw failure instanceof TestAbortedException
            ? failure
            : new AssertionError(story() + failure, failure);
      };

  /** A scene that puts the ledger back is played again, with gateways that are wiped instead. */
  @RegisterExtension
  final InvocationInterceptor encore =
      new InvocationInterceptor() {
        @Override
        public void interceptTestMethod(
            Invocation<@Nullable Void> test,
            ReflectiveInvocationContext<Method> call,
            ExtensionContext context)
            throws Throwable {
          test.proceed();
          if (wasPutBack) {
            playWithWipedGateways(call);
          }
        }

        @Override
        public void interceptTestTemplateMethod(
            Invocation<@Nullable Void> test,
            ReflectiveInvocationContext<Method> call,
            ExtensionContext context)
            throws Throwable {
          interceptTestMethod(test, call, context);
        }
      };

  SimulatedCluster cluster;
  private boolean wasPutBack;
  private boolean wipesGateways;
  private Map<String, MemoryDisk> firstGateways = Map.of();

  private void playWithWipedGateways(ReflectiveInvocationContext<Method> call) {
    Scene again = ReflectionSupport.newInstance(getClass());
    again.wipesGateways = true;
    try {
      AnnotationSupport.findAnnotatedMethods(
              getClass(), BeforeEach.class, HierarchyTraversalMode.TOP_DOWN)
          .forEach(setUp -> ReflectionSupport.invokeMethod(setUp, again));
      ReflectionSupport.invokeMethod(call.getExecutable(), again, call.getArguments().toArray());
    } catch (WaitsForASilentNode _) {
      again.simulator.note("the scene ends early");
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError(again.story() + "with wiped gateways: " + failure, failure);
    }
    again.everyPromiseHolds();
  }

  /** With no gateway to vouch for the other nodes' logs, a cold start must wait for it. */
  private static final class WaitsForASilentNode extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private boolean waitsForASilentNode() {
    return cluster.statuses().stream()
        .anyMatch(status -> status.state().contains("G, O, S, which can rule that out"));
  }

  private String story() {
    return String.join("\n", simulator.story()) + "\n";
  }

  @AfterEach
  void everyPromiseHolds() {
    assertEquals(List.of(), cluster.violations(), this::story);
  }

  /** See {@link Plan#of}. */
  void begin(String stores) {
    begin(Plan.of(stores));
  }

  /** Starts a cluster, and writes to all of it. */
  void begin(Plan plan) {
    cluster = new SimulatedCluster(simulator, plan);
    cluster.operator.restoreService();
    cluster.clients.snapshot(OPERATOR);
    simulator.run(3_000);
    firstGateways = cluster.copyOfGateways();
  }

  void await(BooleanSupplier condition) {
    boolean cameAbout = simulator.runUntil(condition, LONG_MILLIS);
    if (!cameAbout && wipesGateways && waitsForASilentNode()) {
      throw new WaitsForASilentNode();
    }
    assertTrue(cameAbout, () -> "it never came about: " + cluster.statuses());
  }

  boolean serves() {
    return cluster.leader().isPresent()
        && cluster.statuses().stream().allMatch(MemberStatus::serves);
  }

  void assertServes() {
    await(this::serves);
    simulator.run(3_000);
  }

  void assertWaitsFor(String what) {
    assertFalse(simulator.runUntil(this::serves, LONG_MILLIS));
    assertContains(what, cluster.statuses().getFirst().state());
  }

  static void assertContains(String part, String whole) {
    assertTrue(whole.contains(part), whole);
  }

  Catalog catalog() {
    return cluster.chronicle.newest().catalog();
  }

  Store store(String name) {
    return cluster.layout().store(name);
  }

  boolean isExecuted(Request request) {
    return cluster.chronicle.newest().writes.containsKey(request.name());
  }

  /** Sends a keyed write to every shard of some stores. */
  Request send(String gateway, String stores) {
    return cluster.clients.write(
        gateway,
        Plan.letters(stores).stream()
            .flatMap(name -> cluster.layout().shardsOf(store(name).id()).stream())
            .toList(),
        write -> write);
  }

  /** Gives it a moment, whatever comes of it. */
  Request attempt(String gateway, String stores) {
    Request request = send(gateway, stores);
    simulator.run(200);
    return request;
  }

  Request write(String stores) {
    return write(GATEWAY, stores);
  }

  /** Ends in the very moment in which it is acknowledged. */
  Request write(String gateway, String stores) {
    Request request = answered(send(gateway, stores));
    assertTrue(request.isAcknowledged(), request.tries()::toString);
    return request;
  }

  Request answered(Request request) {
    cluster.await(request.tries().getLast());
    return request;
  }

  /** Sends a write again under its key, until it is acknowledged, and gives its version. */
  long repeat(Request request) {
    return cluster.await(cluster.clients.send(OPERATOR, request)).orElseThrow(request::failure);
  }

  /** Whether a node answers a query, which is checked if it does. */
  boolean answers(String gateway, int shard, String node) {
    return cluster
        .await(
            cluster
                .clients
                .snapshot(gateway)
                .thenCompose(seen -> cluster.clients.read(gateway, seen, shard, node))
                .thenApply(_ -> true))
        .isPresent();
  }

  /** Asks for a change again and again, and lets no time pass. */
  CompletableFuture<Catalog> ask(Change change) {
    Simulator.Host host = cluster.host(OPERATOR);
    return cluster
        .clients
        .amend(OPERATOR, change)
        .exceptionallyComposeAsync(_ -> ask(change), task -> host.afterMicros(100_000, task));
  }

  void amend(Change... changes) {
    for (Change change : changes) {
      await(ask(change)::isDone);
    }
  }

  Clients.Token issueToken(boolean root) {
    cluster.clients.issue(OPERATOR, root);
    await(() -> !cluster.clients.issued.isEmpty());
    return cluster.clients.issued.removeLast();
  }

  void revoke(Clients.Token token) {
    cluster.clients.revoke(OPERATOR, token);
    await(() -> cluster.clients.revoked.contains(token));
  }

  void kill(String machines) {
    simulator.note("kill " + machines);
    Plan.letters(machines).forEach(name -> cluster.host(name).kill());
  }

  void start(String machines) {
    simulator.note("start " + machines);
    Plan.letters(machines).forEach(cluster::start);
  }

  void cutPower() {
    cluster.machines().stream().filter(name -> cluster.host(name).isUp()).forEach(cluster::start);
  }

  void wipe(String nodes) {
    Plan.letters(nodes).forEach(node -> cluster.putBack(node, new SimulatedNode.Disk()));
  }

  /**
   * The gateways are put back too, so that they vouch for it, and nobody remembers what came later.
   */
  void putBack(Map<String, SimulatedRaft.Disk> ledger) {
    simulator.note("put back the ledger");
    cluster.putBack(ledger);
    cluster.putBackGateways(wipesGateways ? Map.of() : firstGateways);
    wasPutBack = true;
  }

  void loseLedger() {
    putBack(cluster.emptyLedger());
  }

  void cutOff(String machines) {
    simulator.lose = message -> message.crosses(Plan.letters(machines));
  }

  static boolean isTo(String machines, Message message) {
    return machines.contains(message.to());
  }

  static boolean shipsTo(String nodes, Message message) {
    return message.body() == LedgerRequest.KEEP && isTo(nodes, message);
  }

  /** These nodes, and no others, are sent no entries. They answer all else. */
  void starve(String nodes) {
    simulator.lose = message -> shipsTo(nodes, message);
  }

  static boolean tellsOfACommit(Message message) {
    return message.body() == LedgerRequest.DELIVER
        || message.body() == LedgerRequest.COMMITS
        || message.body() instanceof ReplicaRequest.Pull
        || message.body() instanceof ReplicaRequest.Borrow;
  }

  /** The shards of these nodes learn of no commit, though their keepers get the entries. */
  void deafen(String nodes) {
    simulator.lose = message -> tellsOfACommit(message) && isTo(nodes, message);
  }

  /** Gives the refusal, or the empty string. */
  String force(String waived, String without) {
    String refusal = order(waived, without);
    return wipesGateways && refusal.contains("--without G,O,S")
        ? order(waived, without + "GOS")
        : refusal;
  }

  private String order(String waived, String without) {
    return cluster
        .await(
            cluster.operator.force(
                Plan.letters(waived), Plan.letters(without), StartOrder.ANY_HISTORY))
        .orElseThrow();
  }

  void waive(String stores) {
    simulator.mendNetwork();
    assertEquals("", force(stores, ""));
    assertServes();
  }

  void assertFenced(String stores) {
    await(() -> catalog().outages().waived() == 0);
    simulator.run(3_000);
    assertEquals(
        Plan.letters(stores), cluster.operator.fenced().stream().map(Store::name).toList());
  }

  /** Where the newest branch has a write. */
  Position placeOf(Request write) {
    return cluster.chronicle.newest().writes.get(write.name()).position();
  }

  /**
   * Checks that a store is fenced for a write that the running history lacks, and that a salvage
   * finds the log with that write and ends the fence.
   */
  void assertSalvageFinds(Position write, String store) {
    assertFenced(store);
    assertFalse(answered(send(OPERATOR, store)).isAcknowledged());
    assertEquals(Optional.of(true), cluster.await(cluster.operator.salvage(store(store), true)));
    assertTrue(cluster.clients.salvaged.get(store).stream().anyMatch(log -> log.contains(write)));
    assertFenced("");
    write(OPERATOR, store);
  }

  void awaitStanding(String node, LogState logState) {
    await(() -> cluster.node(node).metadata().logState() == logState);
  }

  void awaitFounding() {
    int eras = cluster.chronicle.branches.size();
    await(() -> cluster.chronicle.branches.size() > eras);
    simulator.run(1_000);
  }
}
