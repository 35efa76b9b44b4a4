package dev.hindsight.gateway.routes;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.catalog.Standby;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Time;
import dev.hindsight.gateway.access.Rights;
import dev.hindsight.gateway.call.Backend;
import dev.hindsight.gateway.call.Call;
import dev.hindsight.gateway.http.Exchange;
import dev.hindsight.gateway.http.Json;
import dev.hindsight.wire.Fiber;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Tells balancers and operators whether this gateway is worth asking, and which nodes are down. */
public final class Probes {
  /** A balancer that has asked within this time is taken to ask again. */
  private static final Duration WATCHED = Duration.ofSeconds(15);

  /** HAProxy's usual three checks, two seconds apart, fit. */
  private static final Duration MOST_NOTICE = Duration.ofSeconds(10);

  private static final Duration QUIET = Duration.ofMillis(1500);

  private final Backend backend;
  private final Readiness readiness;
  private final NodeDirectory nodeDirectory;
  private final String self;
  private CompletableFuture<List<NodeDirectory.Member>> round =
      CompletableFuture.completedFuture(List.of());
  private volatile long askedNanos = Time.nanos() - WATCHED.toNanos();
  private CompletableFuture<Boolean> spareRound = CompletableFuture.completedFuture(false);
  private volatile boolean leaving;
  private final List<BooleanSupplier> warming = new CopyOnWriteArrayList<>();

  public Probes(Backend backend, Readiness readiness, NodeDirectory nodeDirectory, String self) {
    this.backend = backend;
    this.readiness = readiness;
    this.nodeDirectory = nodeDirectory;
    this.self = self;
  }

  /**
   * Fails readiness from now on. If anyone watches that, it waits until requests stop coming.
   *
   * @param requests counts those that are not probes
   */
  public void giveNotice(LongSupplier requests) {
    leaving = true;
    long start = Time.nanos();
    if (start - askedNanos < WATCHED.toNanos()) {
      long before;
      do {
        before = requests.getAsLong();
        Fiber.sleepNanos(QUIET.toNanos());
      } while (requests.getAsLong() != before && Time.nanos() - start < MOST_NOTICE.toNanos());
    }
  }

  public void unreadyWhile(BooleanSupplier isWarming) {
    warming.add(isWarming);
  }

  /** Callers share a round that is under way. */
  synchronized CompletableFuture<List<NodeDirectory.Member>> members() {
    if (round.isDone()) {
      round = nodeDirectory.ask();
    }
    return round;
  }

  private synchronized CompletableFuture<Boolean> canBeSpared() {
    if (spareRound.isDone()) {
      spareRound = nodeDirectory.canSpareThisGateway();
    }
    return spareRound;
  }

  /** Anyone may ask, but only a caller who may read every store is told what is wrong. */
  void ready(Exchange exchange) {
    askedNanos = Time.nanos();
    if (leaving) {
      throw new HindsightException(ErrorCode.NOT_READY, "the gateway is stopping");
    }
    if (backend.ledger().isBehind()) {
      throw new HindsightException(ErrorCode.NOT_READY, "the gateway is catching up with writes");
    }
    checkWarm();
    boolean any = exchange.parameters().chooses("stores", "all", "any");
    boolean ifSpare = "spare".equals(exchange.parameters().one("roles"));
    boolean allRoles = !ifSpare && exchange.parameters().chooses("roles", "gateway", "all");
    CompletableFuture<List<NodeDirectory.Member>> members =
        any && !allRoles && !ifSpare ? CompletableFuture.completedFuture(List.of()) : members();
    Readiness.Survey survey = Fiber.await(readiness.survey());
    List<String> down =
        Fiber.await(members).stream()
            .filter(node -> !node.ready())
            .map(NodeDirectory.Member::name)
            .toList();
    Catalog catalog = survey.catalog();
    if (catalog != null && new ShardingSettings(catalog).isRemoved(self)) {
      throw new HindsightException(
          ErrorCode.NOT_READY, "this node has been removed from the cluster");
    }
    if (catalog != null && Standby.hasHandedOver(catalog)) {
      throw new HindsightException(ErrorCode.NOT_READY, Standby.RETIREMENT);
    }
    if (down.contains(self)
        && (allRoles || (ifSpare && survey.servesAny() && Fiber.await(canBeSpared())))) {
      throw new HindsightException(ErrorCode.NOT_READY, "another role of this node is not ready");
    }
    // Until it has a catalog, it cannot tell whether it needs to warm up.
    checkWarm();
    String problem = any && survey.servesAny() ? null : readiness.problem(survey);
    if (problem != null) {
      String detail = problem + (down.isEmpty() ? "" : "; not ready: " + String.join(", ", down));
      throw new HindsightException(
          ErrorCode.NOT_READY, readsEverything(exchange, survey) ? detail : "not ready");
    }
    Map<String, Object> answer = Json.object("status", "ready");
    if (!down.isEmpty()) {
      answer.put("degraded", true);
      if (readsEverything(exchange, survey)) {
        answer.put("down", down);
      }
    }
    exchange.response().json(200, answer);
  }

  private void checkWarm() {
    if (warming.stream().anyMatch(BooleanSupplier::getAsBoolean)) {
      throw new HindsightException(ErrorCode.NOT_READY, "the gateway is warming up");
    }
  }

  private boolean readsEverything(Exchange exchange, Readiness.Survey survey) {
    try (Call call = new Call(backend, exchange)) {
      return rightsDuring(survey, call).read() == Rights.ALL;
    } catch (HindsightException _) {
      return false;
    }
  }

  /** Monitoring must go on while the ledger is down or takes no writes, by what was last known. */
  static Rights rightsDuring(Readiness.Survey survey, Call call) {
    if (survey.catalog() != null) {
      var _ = call.catalog(); // The survey may have begun before a revocation.
    }
    return call.backend().callers().lastKnownRights(call.caller());
  }

  /** Nodes are often named after their stores, so not everyone may see them. */
  void nodes(Call call) {

    CompletableFuture<List<NodeDirectory.Member>> members = members();
    CompletableFuture<List<String>> answering = nodeDirectory.answeringGateways();
    boolean all = rightsDuring(Fiber.await(readiness.survey()), call).read() == Rights.ALL;
    List<NodeDirectory.Member> nodes = all ? Fiber.await(members) : List.of();
    call.exchange()
        .response()
        .json(
            200,
            Json.object(
                "gateways",
                nodeDirectory.gateways(),
                "answering",
                Fiber.await(answering),
                "nodes",
                nodes));
  }
}
