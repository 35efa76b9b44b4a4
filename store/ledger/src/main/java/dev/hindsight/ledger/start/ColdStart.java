package dev.hindsight.ledger.start;

import static java.util.Objects.requireNonNull;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Release;
import dev.hindsight.ledger.HighWaterMark;
import dev.hindsight.ledger.keeper.StatusReport;
import dev.hindsight.ledger.keeper.StatusRequest;
import dev.hindsight.ledger.log.LogOutline;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.protocol.GatewayReport;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.LogPage;
import dev.hindsight.ledger.protocol.MemberContext;
import dev.hindsight.ledger.protocol.StartOrder;
import dev.hindsight.ledger.state.KeptLog;
import dev.hindsight.ledger.state.LedgerState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One try at beginning an era, on the member's thread.
 *
 * <ol>
 *   <li>Look: ask all members and replica nodes about their logs. Stop if that is not enough.
 *   <li>Seal: have them promise an era above all that they know, members first and gateways last.
 *       From then on no earlier ledger can answer a query or settle an entry.
 *   <li>Hear them again, take the best log, and add the era's first entry.
 * </ol>
 */
public final class ColdStart {
  /** A member may first have to replay its log. */
  private static final long MEMBER_MILLIS = 30_000;

  private static final long LOOK_MILLIS = 1_500;
  private static final long SEAL_MILLIS = 10_000;
  private static final long RETRY_MICROS = 200_000;

  /** An era is a count and then random bits, so that two members never choose the same. */
  private static final int RANDOM_BITS = 32;

  /** A forced start must pass the eras of stores that it cannot hear. */
  private static final int FORCED_STEP = 4_096;

  /** An era, and the log with which it begins. */
  public record Seed(
      long era, long index, boolean forced, List<String> members, List<byte[]> image) {}

  private record Fetched(LogOutline outline, List<byte[]> image, List<Stage> stages) {}

  private final MemberContext context;
  private final Set<String> asked;
  private final GatewayMarks gateways;
  private @Nullable Fetched fetched;

  /** It remembers the best log from one try to the next. */
  public ColdStart(MemberContext context) {
    this.context = context;
    asked = new TreeSet<>(context.replicaNodes());
    gateways = new GatewayMarks(context);
  }

  /** Fails with what must be waited for: as {@code STORE_UNREACHABLE} if that is replica nodes. */
  public CompletableFuture<Seed> run(List<String> members, int leastMembers, StartOrder order) {
    return look(members, leastMembers, order)
        .thenCompose(
            looked -> {
              long era =
                  eraAbove(
                      looked.highestEra(), looked.isForced() ? FORCED_STEP : 1, context.random());
              Candidates answering = looked.heard();
              return survey(
                      new StatusRequest(era, null),
                      answering.members().keySet(),
                      leastMembers,
                      answering.nodes().keySet())
                  .thenCompose(promised -> hearAgain(looked, promised, era, order))
                  .thenCompose(quorum -> sealGateways(quorum, era))
                  .thenApply(quorum -> seed(quorum, era));
            });
  }

  public static long eraAbove(long era, int step, RandomGenerator random) {
    return ((era >>> RANDOM_BITS) + step) << RANDOM_BITS | random.nextLong(1L << RANDOM_BITS);
  }

  /**
   * A keeper whose disk does not take its promise fails the seal, but keeps it in memory, and says
   * so when it is asked once more.
   */
  private CompletableFuture<RecoveryQuorum> hearAgain(
      RecoveryQuorum looked, Candidates promised, long era, StartOrder order) {
    Stream<LogOwner> failed =
        looked.heard().nodes().keySet().stream()
            .filter(node -> !promised.nodes().containsKey(node))
            .map(LogOwner::keeper);
    return ask(StatusRequest.LOOK, failed, LOOK_MILLIS)
        .thenCompose(
            unwritable -> {
              unwritable.values().removeIf(report -> report.era() != era);
              Map<String, StatusReport> nodes = new TreeMap<>(promised.nodes());
              nodes.putAll(unwritable);
              return hear(
                  new Candidates(promised.members(), nodes),
                  unwritable.keySet(),
                  looked.gateways().reports(),
                  order);
            });
  }

  private CompletableFuture<RecoveryQuorum> sealGateways(RecoveryQuorum quorum, long era) {
    return gateways
        .seal(era)
        .thenApply(
            reports -> {
              quorum.gateways().with(reports).requireEnoughToSeal();
              return quorum;
            });
  }

  private CompletableFuture<RecoveryQuorum> look(
      List<String> members, int leastMembers, StartOrder order) {
    return gateways
        .look()
        .thenCompose(
            marks ->
                survey(StatusRequest.LOOK, members, leastMembers, asked)
                    .thenCompose(heard -> hear(heard, Set.of(), marks, order)))
        .thenCompose(
            quorum -> {
              if (asked.addAll(quorum.nodes()) || gateways.learn(quorum.gateways().registered())) {
                return look(members, leastMembers, order);
              }
              quorum.requireEnough();
              if (quorum.mayMissALaterLog() && gateways.areAwaited()) {
                return context
                    .home()
                    .delay(RETRY_MICROS)
                    .thenCompose(_ -> look(members, leastMembers, order));
              }
              return CompletableFuture.completedFuture(quorum);
            });
  }

  private CompletableFuture<Candidates> survey(
      StatusRequest statusRequest,
      Collection<String> members,
      int leastMembers,
      Collection<String> nodes) {
    return ask(statusRequest, members.stream().map(LogOwner::member), MEMBER_MILLIS)
        .thenCompose(
            ofMembers -> {
              if (ofMembers.size() < leastMembers) {
                throw new HindsightException(
                    ErrorCode.NOT_READY,
                    "%d ledger members to read their logs; %d have"
                        .formatted(leastMembers, ofMembers.size()));
              }
              return ask(
                      statusRequest,
                      nodes.stream().map(LogOwner::keeper),
                      statusRequest.era() == 0 ? LOOK_MILLIS : SEAL_MILLIS)
                  .thenApply(ofNodes -> new Candidates(ofMembers, ofNodes));
            });
  }

  private CompletableFuture<Map<String, StatusReport>> ask(
      StatusRequest statusRequest, Stream<LogOwner> owners, long millis) {
    return context
        .atHome(
            LogOwner.askAll(
                context.network(), owners, statusRequest.encode(), millis, StatusReport::decode))
        .thenApply(
            reports -> {
              if (statusRequest.era() != 0
                  && reports.values().stream()
                      .anyMatch(report -> report.era() != statusRequest.era())) {
                throw new HindsightException(ErrorCode.NOT_READY, "another member's cold start");
              }
              return reports;
            });
  }

  private CompletableFuture<RecoveryQuorum> hear(
      Candidates all, Set<String> unwritable, Map<String, GatewayReport> marks, StartOrder order) {
    Candidates heard = RivalClusters.keepOne(all);
    int level = context.network().level();
    Candidates eligible = level < RivalBranches.LEVEL ? heard : heard.eligible();
    return fetch(eligible.best(order))
        .thenApply(
            best -> {
              fetched = best;
              context
                  .locator()
                  .accept(best.stages.stream().map(stage -> stage.catalog().layout()).toList());
              Stage last = best.stages.getLast();
              List<String> registered = last.membership().liveGateways(last.catalog());
              GatewayQuorum ofGateways =
                  new GatewayQuorum(
                      marks,
                      HighWaterMark.of(last.catalog()),
                      registered,
                      context.lessorsAmong(registered),
                      eligible.ledgerLooksIntact(context.members().size()),
                      order.nodesGivenUp(last.catalog().layout()));
              return new RecoveryQuorum(
                  heard,
                  unwritable,
                  unusedNodes(last),
                  best.outline,
                  best.stages,
                  ofGateways,
                  order.excusingOnly(node -> !isOnlyAGateway(node) || ofGateways.mayHoldUp(node)),
                  level);
            });
  }

  private boolean isOnlyAGateway(String node) {
    return gateways.names().contains(node) && !asked.contains(node);
  }

  /** The replica nodes of this member's configuration that a log has neither used nor removed. */
  private List<String> unusedNodes(Stage last) {
    // A log of an earlier release does not list the nodes that have left its first layout.
    return context.replicaNodes().stream()
        .filter(node -> !last.membership().known().contains(node) && !last.hasRemoved(node))
        .filter(node -> context.firstLayout().shardsOn(node).isEmpty())
        .toList();
  }

  private CompletableFuture<Fetched> fetch(Optional<Candidates.Log> best) {
    Position last = best.map(Candidates.Log::last).orElse(Position.NONE);
    if (fetched != null && fetched.outline.last().equals(last)) {
      return CompletableFuture.completedFuture(fetched);
    }
    fetched = null;
    KeptLog.Reader reader = new KeptLog.Reader(KeptLog.Observer.NONE);
    CompletableFuture<KeptLog> whole =
        best.isEmpty()
            ? CompletableFuture.completedFuture(
                new KeptLog(LogOutline.EMPTY, new LedgerState(context.firstLayout())))
            : LogPage.fetch(
                    context.network(),
                    best.get().owner(),
                    new LogPage.Request(LogPage.ANY, 0, last.index()),
                    records ->
                        CompletableFuture.runAsync(
                            () -> records.forEach(reader::add), context.aside()))
                .thenApply(_ -> reader.log());
    return context.atHome(
        whole.thenApplyAsync(
            log -> {
              if (!log.outline().lineage().contains(last)) {
                throw LogPage.gone();
              }
              List<byte[]> image = log.image();
              return new Fetched(log.outline(), image, Stage.allOf(log));
            },
            context.aside()));
  }

  private Seed seed(RecoveryQuorum quorum, long era) {
    quorum.requireEnough();
    Fetched best = requireNonNull(fetched);
    fetched = null;
    // Each report came after its sender's level. A new cluster has no earlier release to go back
    // to.
    int known = context.network().level();
    boolean isNew = known == 0 && best.outline.last().equals(Position.NONE);
    int level = isNew ? Release.OWN.highestLevel() : known;
    return new Seed(
        era,
        best.outline.last().index() + 1,
        quorum.isForced(),
        List.copyOf(quorum.heard().members().keySet()),
        KeptLog.beginning(
            best.image,
            quorum.begin(era, level, context.random()),
            context.timeOfDay().getAsLong()));
  }
}
