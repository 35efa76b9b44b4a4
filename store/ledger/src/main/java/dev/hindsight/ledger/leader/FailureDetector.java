package dev.hindsight.ledger.leader;

import dev.hindsight.core.Decoder;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.protocol.LedgerRequest;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.MemberContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Which replica nodes answer. A write that is proposed while its store is down would apply when
 * that is back, so its client could not be told that it has failed. No write's safety rests on
 * this.
 */
final class FailureDetector {
  private static final long FRESH_MICROS = 50_000;

  /** So that a large cluster's nodes are not all pinged all the time. */
  private static final long FRESH_MICROS_PER_NODE = 1_000;

  private static final long PATIENCE_MICROS = 250_000;

  /** For so long, writes go on to a node that has only just fallen silent. */
  private static final long DOUBT_MICROS = 500_000;

  private static final int ROUND_TRIPS = 4;
  private static final long PING_MILLIS = 5_000;
  private static final long NEVER = Long.MIN_VALUE / 2;

  /** In ascending order. */
  enum Verdict {
    NO,
    /**
     * Its answer is overdue, but the call has not failed yet. Or it answers, and has yet to open
     * the shard or to catch up.
     */
    LATE,
    UNKNOWN,
    YES
  }

  private static final class Node {
    final BitSet serving = new BitSet();
    long heardMicros = NEVER;
    long failedMicros = NEVER;
    long pingedMicros = NEVER;
    long doubtedMicros = NEVER;
    long lastPingMicros;

    /** The lesser of the last two, so that a pause does not count. */
    long roundTripMicros;
  }

  private final Map<String, Node> nodes = new HashMap<>();
  private final MemberContext context;
  private final GroupCommitWindow window;
  private final Runnable onNews;

  FailureDetector(MemberContext context, GroupCommitWindow window, Runnable onNews) {
    this.window = window;
    this.context = context;
    this.onNews = onNews;
  }

  private Node node(String name) {
    return nodes.computeIfAbsent(name, _ -> new Node());
  }

  void heard(String name, int[] serving) {
    Node node = node(name);
    node.heardMicros = context.home().nowMicros();
    node.serving.clear();
    Arrays.stream(serving).forEach(node.serving::set);
  }

  void synced(String name, int shard) {
    Node node = node(name);
    node.heardMicros = context.home().nowMicros();
    node.serving.set(shard);
  }

  void failed(String name) {
    node(name).failedMicros = context.home().nowMicros();
  }

  boolean serves(String name, int shard) {
    return node(name).serving.get(shard);
  }

  /** Whether it is not worth a message. One that has been quiet is pinged, to find that out. */
  boolean isSilent(String name) {
    Node node = node(name);
    if (!isFresh(node, context.home().nowMicros() - PATIENCE_MICROS)
        && node.failedMicros <= node.heardMicros) {
      ping(name, node);
    }
    return node.failedMicros > node.heardMicros || isOverdue(node);
  }

  /** Of some nodes, the one that was heard last. */
  Optional<String> liveliest(Stream<String> names) {
    return names
        .filter(name -> !isSilent(name))
        .max(Comparator.comparingLong(name -> node(name).heardMicros));
  }

  /**
   * Whether a majority of some nodes was up at about a time. If that is unknown it asks them.
   *
   * @param shard one that they must serve, or -1
   */
  Verdict ofMajority(List<String> names, int shard, long sinceMicros) {
    Verdict verdict =
        Verdict.values()[
            (int)
                Roster.reachedByMajority(
                    names, name -> of(node(name), shard, sinceMicros).ordinal())];
    if (verdict == Verdict.UNKNOWN) {
      names.stream()
          .filter(name -> of(node(name), shard, sinceMicros) == Verdict.UNKNOWN)
          .forEach(name -> ping(name, node(name)));
    }
    return verdict;
  }

  /**
   * Whether a majority is up for a write to these nodes. Silence with no error is mostly a short
   * pause, or a fault of one link, and a write that is proposed meanwhile is acknowledged as soon
   * as that ends.
   */
  Verdict forWrite(List<String> names, int shard, long sinceMicros) {
    Verdict verdict = ofMajority(names, shard, sinceMicros);
    return verdict.compareTo(Verdict.UNKNOWN) < 0
            && Roster.isMajority(
                names,
                name ->
                    of(node(name), shard, sinceMicros) == Verdict.YES || mayBePausing(node(name)))
        ? Verdict.YES
        : verdict;
  }

  private boolean mayBePausing(Node node) {
    long nowMicros = context.home().nowMicros();
    if (node.pingedMicros == NEVER
        || node.failedMicros > node.heardMicros
        || nowMicros - node.heardMicros > 1_000 * PING_MILLIS) {
      return false;
    }
    node.doubtedMicros = node.doubtedMicros < node.heardMicros ? nowMicros : node.doubtedMicros;
    return nowMicros - node.doubtedMicros < DOUBT_MICROS;
  }

  private Verdict of(Node node, int shard, long sinceMicros) {
    if (isFresh(node, sinceMicros)
        && node.heardMicros > node.failedMicros
        && (shard < 0 || node.serving.get(shard))) {
      return Verdict.YES;
    }
    if (Math.max(node.heardMicros, node.failedMicros) >= sinceMicros) {
      return node.heardMicros > node.failedMicros ? Verdict.LATE : Verdict.NO;
    }
    if (!isOverdue(node)) {
      return Verdict.UNKNOWN;
    }
    return node.failedMicros > node.heardMicros ? Verdict.NO : Verdict.LATE;
  }

  private boolean isFresh(Node node, long sinceMicros) {
    return sinceMicros - node.heardMicros
        <= Math.max(FRESH_MICROS, FRESH_MICROS_PER_NODE * nodes.size())
            + (window.isLoaded(sinceMicros) ? GroupCommitWindow.SLACK_MICROS : 0)
            + ROUND_TRIPS * node.roundTripMicros;
  }

  private boolean isOverdue(Node node) {
    return node.pingedMicros != NEVER
        && context.home().nowMicros() - node.pingedMicros
            > PATIENCE_MICROS + ROUND_TRIPS * node.roundTripMicros;
  }

  private void ping(String name, Node node) {
    if (node.pingedMicros != NEVER) {
      return;
    }
    node.pingedMicros = context.home().nowMicros();
    context
        .atHome(
            LogOwner.keeper(name)
                .call(context.network(), LedgerRequest.PING.begin(), PING_MILLIS, Decoder::ints))
        .whenComplete(
            (serving, failure) -> {
              if (failure == null) {
                heard(name, serving);
                long micros = node.heardMicros - node.pingedMicros;
                node.roundTripMicros = Math.min(micros, node.lastPingMicros);
                node.lastPingMicros = micros;
              } else {
                failed(name);
              }
              node.pingedMicros = NEVER;
              onNews.run();
            });
  }
}
