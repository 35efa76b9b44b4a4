package dev.hindsight.node.sharding;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Moves;
import dev.hindsight.catalog.Moves.Move;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.ShardingSettings;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the cluster's own splits and moves one step further in each round. For one thread. It
 * blocks.
 */
final class Sharder {
  private static final Logger LOG = LoggerFactory.getLogger(Sharder.class);

  /** An operator's change is often one of several. */
  static final Duration STANDING_BACK = Duration.ofMinutes(1);

  /** For a target that is silent, which may only be restarting. */
  static final Duration PATIENCE = Duration.ofMinutes(2);

  /** Without a step in this time no room seems to be coming, and loads may take what there is. */
  static final Duration LONGEST_HOLD = Duration.ofMinutes(5);

  /** The same where nothing is moved or rewritten. Files that pass are gone after a minute. */
  private static final Duration LONGEST_IDLE_HOLD = Duration.ofSeconds(80);

  static final Duration IDLE_PAUSE = Duration.ofSeconds(5);
  private static final Duration BUSY_PAUSE = Duration.ofMillis(500);
  private static final Duration BETWEEN_WARNINGS = Duration.ofMinutes(10);

  /** A disk whose fill grows by this much in an idle pause is watched closely. */
  private static final double FAST_GROWTH = 0.005;

  /** All that it needs of the ledger and the gateways. Each blocks. */
  interface Ledger {
    Catalog snapshot();

    void amend(Change change);

    /** Has a change of the layout noted in the audit logs. */
    void audit(String words);
  }

  private final Ledger ledger;
  private final Function<Layout, Map<String, DiskReport>> survey;
  private final PlacementRules rules;
  private final long firstEpoch;
  private final LongSupplier nanos;
  private final Map<Move, Long> begunNanos = new HashMap<>();
  private final Map<Move, Long> answeredNanos = new HashMap<>();

  /** Of the last round, if that found nothing to do. */
  private @Nullable Catalog idleAt;

  private long seenEpoch = -1;
  private long changedNanos;
  private long uncrowdedNanos;
  private long heldNanos;
  private long warnedNanos;
  private long grewNanos;
  private double topFill;
  private volatile List<String> status = List.of();

  Sharder(
      Ledger ledger,
      Function<Layout, Map<String, DiskReport>> survey,
      PlacementRules rules,
      long firstEpoch,
      LongSupplier nanos) {
    this.ledger = ledger;
    this.survey = survey;
    this.rules = rules;
    this.firstEpoch = firstEpoch;
    this.nanos = nanos;
    uncrowdedNanos = nanos.getAsLong();
    heldNanos = uncrowdedNanos;
    warnedNanos = uncrowdedNanos - BETWEEN_WARNINGS.toNanos();
    grewNanos = warnedNanos;
  }

  /** What it does and why, or what it waits for. For any thread. */
  List<String> status() {
    return status;
  }

  /**
   * Gives the pause before the next. It asks nothing of the ledger while the layout, which is at
   * this epoch, stays fine as it is.
   */
  Duration round(long epoch) {
    Catalog known = idleAt;
    idleAt = null;
    boolean stale = known != null && known.layout().epoch() == epoch;
    Catalog catalog = stale ? requireNonNull(known) : ledger.snapshot();
    if (catalog.layout().epoch() != seenEpoch) {
      seenEpoch = catalog.layout().epoch();
      changedNanos = nanos.getAsLong();
    }
    ShardingSettings settings = new ShardingSettings(catalog);
    if (!settings.isOn()
        && Moves.of(catalog).all().isEmpty()
        && !isOwn(catalog)
        && settings.hold().isEmpty()) {
      status = List.of("off");
      idleAt = catalog;
      return IDLE_PAUSE;
    }
    Round round = new Round(catalog);
    if (round.isIdle()) {
      uncrowdedNanos = nanos.getAsLong();
      status = round.describe("");
      idleAt = catalog;
      return hasPassed(IDLE_PAUSE, grewNanos) ? IDLE_PAUSE : BUSY_PAUSE;
    }
    return stale ? round(epoch) : round.run();
  }

  private static boolean isOwn(Catalog catalog) {
    return Moves.of(catalog).epoch() == catalog.layout().epoch();
  }

  private boolean hasPassed(Duration time, long sinceNanos) {
    return nanos.getAsLong() - sinceNanos >= time.toNanos();
  }

  /** One catalog, and what the nodes said after it was read. */
  private final class Round {
    private final Catalog catalog;
    private final Layout layout;
    private final ShardingSettings settings;
    private final MoveSteps steps;
    private final MirrorReplicas mirrors;
    private final Disks disks;
    private final ShardPlan plan;

    Round(Catalog catalog) {
      this.catalog = catalog;
      layout = catalog.layout();
      settings = new ShardingSettings(catalog);
      steps = new MoveSteps(catalog, true);
      mirrors = new MirrorReplicas(catalog);
      disks = new Disks(layout, survey.apply(layout));
      plan = new ShardPlan(catalog, disks, rules);
      if (!plan.obstacle().isEmpty() && hasPassed(BETWEEN_WARNINGS, warnedNanos)) {
        warnedNanos = nanos.getAsLong();
        LOG.warn("The cluster needs another node if this lasts: {}", plan.obstacle());
      }
      double fill = disks.nodes().stream().mapToDouble(disks::fill).max().orElse(0);
      if (Math.abs(fill - topFill) > FAST_GROWTH) {
        topFill = fill;
        grewNanos = nanos.getAsLong();
      }
    }

    boolean isIdle() {
      return steps.moves().isEmpty()
          && settings.hold().isEmpty()
          && !mirrorsLag()
          && (!settings.isOn()
              || (plan.action() == null && plan.halves().isEmpty() && plan.crowded().isEmpty()));
    }

    Duration run() {
      holdLoads();
      String pause = operatorsTurn();
      boolean stepped = pause.isEmpty() && (advanceMoves() || followWithMirrors());
      if (!stepped && pause.isEmpty() && settings.isOn()) {
        pause = missingVoter();
        stepped = pause.isEmpty() && begin();
      }
      status = describe(pause);
      if (stepped) {
        return Duration.ZERO;
      }
      return hasPassed(LONGEST_HOLD, changedNanos) && hasPassed(IDLE_PAUSE, grewNanos)
          ? IDLE_PAUSE
          : BUSY_PAUSE;
    }

    private Stream<Shard> live() {
      return layout.shards().stream().filter(shard -> !shard.retired());
    }

    private String operatorsTurn() {
      if (catalog.outages().stores() != 0) {
        return "a store is waived or fenced";
      }
      boolean recent =
          !isOwn(catalog)
              && layout.epoch() != firstEpoch
              && !hasPassed(STANDING_BACK, changedNanos);
      return recent ? "an operator has just changed the layout" : "";
    }

    private String missingVoter() {
      return live()
          .flatMap(
              shard ->
                  shard.voters().stream()
                      .filter(voter -> !disks.serves(shard, voter))
                      .map(voter -> "%s does not serve %s".formatted(voter, layout.nameOf(shard))))
          .findFirst()
          .orElse("");
    }

    private boolean advanceMoves() {
      begunNanos.keySet().retainAll(steps.moves());
      answeredNanos.keySet().retainAll(steps.moves());
      for (Move move : steps.moves()) {
        Shard shard = steps.shardOf(move);
        boolean othersServe =
            shard.voters().stream()
                .allMatch(
                    voter ->
                        voter.equals(move.from())
                            || voter.equals(move.to())
                            || disks.serves(shard, voter));
        boolean sourceServes = disks.serves(shard, move.from());
        boolean inVain = hasLostTarget(move) || settings.isDrained(move.to());
        if (!steps.hasSource(move)
            || (inVain && (!move.promoted() || (othersServe && sourceServes)))) {
          return take(steps.callOff(move), "Gave up moving " + nameOf(move));
        }
        boolean promotes = steps.needsPromotion(move);
        if (othersServe
            && disks.serves(shard, move.to())
            && (sourceServes || !promotes)
            && take(
                steps.advance(move),
                promotes
                    ? "%s votes for %s".formatted(move.to(), layout.nameOf(shard))
                    : "Moved " + nameOf(move))) {
          return true;
        }
      }
      return false;
    }

    private boolean hasLostTarget(Move move) {
      long now = nanos.getAsLong();
      long begun = begunNanos.computeIfAbsent(move, _ -> now);
      long answered =
          answeredNanos.merge(move, now, (before, _) -> disks.answers(move.to()) ? now : before);
      return !disks.serves(steps.shardOf(move), move.to())
          && (hasPassed(PATIENCE, answered) || hasPassed(MoveSteps.LONGEST_CATCH_UP, begun));
    }

    /** What an operator's change has left of the mirrors is meant to be so. */
    private boolean mirrorsLag() {
      return isOwn(catalog) && (mirrors.missing().isPresent() || mirrors.unwanted().isPresent());
    }

    /** A mirror leaves its host's former voter only once it serves from all the present ones. */
    private boolean followWithMirrors() {
      if (!mirrorsLag()) {
        return false;
      }
      LayoutChange.AddMirrorReplica missing = mirrors.missing().orElse(null);
      if (missing != null) {
        return take(
            steps.beside(missing),
            "%s mirrors %s"
                .formatted(missing.node(), layout.nameOf(layout.shard(missing.shard()))));
      }
      LayoutChange.AddMirrorReplica left = mirrors.unwanted().orElseThrow();
      Shard shard = layout.shard(left.shard());
      return layout.mirroringNodes(shard, left.hostStore()).stream()
              .allMatch(node -> disks.serves(shard, node))
          && take(
              steps.beside(new LayoutChange.DropNode(shard.id(), left.node())),
              "%s no longer mirrors %s".formatted(left.node(), layout.nameOf(shard)));
    }

    /** Not while mirrors lag, since the disks' fill is then about to change. */
    private boolean begin() {
      return !mirrorsLag()
          && switch (plan.action()) {
            case null -> false;
            case ShardPlan.Split(Shard shard, String reason) ->
                take(
                    steps.beside(new LayoutChange.SplitShard(shard.id())),
                    "Split %s: %s".formatted(layout.nameOf(shard), reason));
            case ShardPlan.Begin(Move move) ->
                take(steps.begin(move), "Moving %s: %s".formatted(nameOf(move), move.reason()));
          };
    }

    /** False if the ledger puts it off, until enough replicas hold all writes. */
    private boolean take(LayoutChange step, String words) {
      mirrors.missingNotes().forEach(ledger::amend);
      try {
        ledger.amend(step);
      } catch (HindsightException refusal) {
        if (refusal.code() != ErrorCode.NOT_READY) {
          throw refusal;
        }
        return false;
      }
      LOG.info("{}", words);
      ledger.audit(words);
      return true;
    }

    private void holdLoads() {
      List<String> crowded = settings.isOn() ? plan.crowded() : List.of();
      if (crowded.isEmpty()) {
        uncrowdedNanos = nanos.getAsLong();
      }
      crowded = crowded.stream().filter(this::mayGetRoom).toList();
      boolean same = crowded.equals(settings.heldNodes());
      if (!same
          || (!crowded.isEmpty()
              && hasPassed(ShardingSettings.HOLD_TERM.dividedBy(3), heldNanos))) {
        ledger.amend(settings.holding(crowded));
        heldNanos = nanos.getAsLong();
      }
      if (!same) {
        LOG.info(
            "{}",
            crowded.isEmpty()
                ? "Loads go on"
                : "Loads wait for room on " + String.join(", ", crowded));
      }
    }

    private boolean mayGetRoom(String node) {
      Duration longest = plan.isBeingRelieved(node) ? LONGEST_HOLD : LONGEST_IDLE_HOLD;
      return !hasPassed(longest, uncrowdedNanos) || !hasPassed(longest, changedNanos);
    }

    private String nameOf(Move move) {
      return "%s from %s to %s"
          .formatted(layout.nameOf(steps.shardOf(move)), move.from(), move.to());
    }

    List<String> describe(String pause) {
      List<String> lines = new ArrayList<>(settings.isOn() ? List.of() : List.of("off"));
      plan.halves()
          .forEach(half -> lines.add("rewriting " + layout.nameOf(half) + " after a split"));
      steps.moves().forEach(move -> lines.add("moving " + nameOf(move) + ": " + move.reason()));
      if (!settings.heldNodes().isEmpty()) {
        lines.add("loads wait for room on " + String.join(", ", settings.heldNodes()));
      }
      live()
          .flatMap(shard -> shard.nodes().stream())
          .distinct()
          .filter(settings::isDrained)
          .forEach(node -> lines.add("the shards of " + node + " are left to its drain"));
      if (!pause.isEmpty()) {
        lines.add("waiting, since " + pause);
      }
      if (!plan.obstacle().isEmpty()) {
        lines.add(plan.obstacle());
      }
      return List.copyOf(lines);
    }
  }
}
