package dev.hindsight.learning;

import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.learning.history.ClassHistory;
import dev.hindsight.learning.history.Decision;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an operator can do to a shape's plans. Each is a decision, and travels like any other. */
final class Controls {
  private final Decisions decisions;
  private final RegressionGuard guard;
  private final PeerBroadcast peers;

  Controls(Decisions decisions, RegressionGuard guard, PeerBroadcast peers) {
    this.peers = peers;
    this.decisions = decisions;
    this.guard = guard;
  }

  /** A pin of the whole shape takes the place of its classes' pins. */
  void pin(KnownShape shape, String plan, @Nullable String only) {
    String reason = "pinned by an operator";
    decide(decisions.next(shape.id, pinOf(shape, only), plan, choicesOf(shape, plan), 0, reason));
    if (only == null) {
      unpinClasses(shape, "the whole shape was pinned");
    }
  }

  void unpin(KnownShape shape, @Nullable String only) {
    String reason = "unpinned by an operator";
    if (only == null) {
      unpinClasses(shape, reason);
    }
    decide(decisions.next(shape.id, pinOf(shape, only), null, 0, reason));
  }

  private void unpinClasses(KnownShape shape, String reason) {
    decisions
        .pinnedClasses(shape.id)
        .forEach(key -> decide(decisions.next(shape.id, Decisions.pinOf(key), null, 0, reason)));
  }

  private long pinOf(KnownShape shape, @Nullable String only) {
    if (only == null) {
      return Decisions.WHOLE_SHAPE;
    }
    return Stream.concat(
            shape.knownClasses.keySet().stream(), decisions.pinnedClasses(shape.id).stream())
        .filter(key -> KnownClass.describe(key).equals(only))
        .map(Decisions::pinOf)
        .findAny()
        .orElseThrow(
            () ->
                new HindsightException(
                    ErrorCode.NOT_FOUND,
                    "this gateway has not run class " + only + " of shape " + shape.id));
  }

  void forget(KnownShape shape) {
    String reason = "forgotten by an operator";
    Set<Long> classes = new TreeSet<>(shape.knownClasses.keySet());
    decisions.all(shape.id).forEach(decision -> classes.add(decision.shapeClass()));
    classes.removeIf(Decisions::isPin);
    classes.forEach(key -> decide(decisions.next(shape.id, key, null, 0, reason)));
    for (KnownClass knownClass : shape.knownClasses.values()) {
      knownClass.classState.history = new ClassHistory();
      knownClass.classState.restart();
      knownClass.classState.revoked = false;
      knownClass.classState.contested = false;
      knownClass.classState.panel.clear();
      knownClass.fanOuts = Map.of();
      knownClass.forgetHeavy();
    }
    unpinClasses(shape, reason);
    decide(decisions.next(shape.id, Decisions.WHOLE_SHAPE, null, 0, reason));
  }

  private void decide(Decision decision) {
    guard.decide(decision);
    peers.flush();
  }

  private byte[] choicesOf(KnownShape shape, String plan) {
    if (plan.equals(Decisions.BASELINE)) {
      return new byte[0];
    }
    Stream<byte[]> inUse =
        shape.knownClasses.values().stream()
            .flatMap(knownClass -> Stream.ofNullable(knownClass.selection.get()))
            .flatMap(selection -> Stream.of(selection.plan(), selection.baseline()))
            .filter(known -> known.id().equals(plan))
            .map(Decisions::encode);
    Stream<byte[]> earlier =
        decisions.all(shape.id).stream()
            .filter(decision -> !decision.isBaseline() && decision.plan().equals(plan))
            .map(Decision::choices);
    return Stream.concat(inUse, earlier)
        .findFirst()
        .orElseThrow(
            () ->
                new HindsightException(
                    ErrorCode.NOT_FOUND, "shape " + shape.id + " has never used plan " + plan));
  }
}
