package dev.hindsight.ledger.member;

import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.NewStores;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.ledger.state.Standing;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Asks the voters of every shard whether they know of more than the ledger does. After a cold start
 * nothing else can tell a ledger that was rolled back or wiped from a sound one. A write is
 * acknowledged only once a majority of its shards has synced its commit, so any majority would
 * know, unless one of it has lost its disk. So a folder that is still being filled counts only if
 * every voter has answered, as in a new cluster.
 *
 * <p>For one thread.
 */
final class RollCall {
  private final Witnesses witnesses;

  /** Nodes that may be in no shard of the ledger's layout, and are asked all the same. */
  private final List<String> others;

  private boolean countsFilling;
  private final Map<String, CompletableFuture<Testimony>> asked = new HashMap<>();
  private final Map<String, Testimony> heard = new HashMap<>();

  /** The nodes that have had one chance to answer. */
  private final Set<String> tried = new HashSet<>();

  RollCall(Witnesses witnesses, List<String> others) {
    this.witnesses = witnesses;
    this.others = others;
  }

  /**
   * Weighs the answers so far, and asks again where they are not enough. Old answers are weighed
   * before they are replaced, so a member that merely lags behind new commits comes to pass.
   *
   * @param stores the mask of those that must confirm it
   * @return what the ledger is waiting for, or null once it is borne out. {@code STORE_UNREACHABLE}
   *     if that is only answers
   */
  @Nullable HindsightException objection(Standing ledger, long stores) {
    Set<String> wanted = new TreeSet<>();
    HindsightException objection = weigh(ledger, stores, wanted);
    if (objection != null && collect()) {
      wanted.clear();
      objection = weigh(ledger, stores, wanted);
    }
    if (objection != null) {
      wanted.forEach(this::ask);
    }
    return objection;
  }

  /**
   * Whether {@link #objection} has weighed the word of every copy, followers too, of the shards
   * that take writes. The others are asked again.
   */
  boolean hasHeardAll(Standing ledger) {
    List<String> absent =
        ledger.catalog().layout().shards().stream()
            .filter(shard -> !shard.retired() && !ledger.isWaived(shard))
            .flatMap(shard -> shard.nodes().stream().filter(node -> wordOn(shard, node) == null))
            .toList();
    if (!absent.isEmpty()) {
      collect();
      absent.forEach(this::ask);
    }
    return absent.isEmpty();
  }

  /** Completes once each node that has answered has noted a mark, or failed to. */
  CompletableFuture<?> spread(Mark mark) {
    return CompletableFuture.allOf(
        heard.keySet().stream()
            .map(node -> witnesses.note(node, mark))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void ask(String node) {
    asked.computeIfAbsent(node, witnesses::call);
  }

  private @Nullable Testimony wordOn(Shard shard, String node) {
    Testimony testimony = heard.get(node);
    return testimony != null && testimony.applied().containsKey(shard.id()) ? testimony : null;
  }

  /**
   * A rebuild has heard every node that the operator has not given up, so no other is waited for.
   */
  void followRebuild() {
    countsFilling = true;
  }

  /** The nodes that seem to know more than the ledger. */
  List<Command.Objection> objections(Standing ledger) {
    return heard.entrySet().stream()
        .filter(answer -> ledger.lacks(answer.getKey(), answer.getValue()))
        .map(answer -> new Command.Objection(answer.getKey(), answer.getValue()))
        .toList();
  }

  private boolean collect() {
    return asked
        .entrySet()
        .removeIf(
            question -> {
              CompletableFuture<Testimony> answer = question.getValue();
              if (!answer.isDone()) {
                return false;
              }
              tried.add(question.getKey());
              if (!answer.isCompletedExceptionally()) {
                heard.put(question.getKey(), answer.join());
              }
              return true;
            });
  }

  private @Nullable HindsightException weigh(Standing ledger, long stores, Set<String> wanted) {
    Layout layout = ledger.catalog().layout();
    Set<String> silent = new TreeSet<>();
    for (Shard shard : layout.shards()) {
      if (!shard.retired() && (stores >>> shard.store() & 1) != 0 && !isBorneOut(shard, wanted)) {
        silent.add("store " + layout.store(shard.store()).name());
      }
    }
    // A ledger that has lost everything looks like a new one, and so may its first replicas.
    Set<String> enough = ledger.catalog().version() == 0 ? heard.keySet() : tried;
    List<String> unheard =
        others.stream()
            .filter(node -> layout.shardsOn(node).isEmpty() && !enough.contains(node))
            .toList();
    wanted.addAll(unheard);
    List<LayoutChange.AddStore> added = NewStores.underWay(ledger.catalog());
    List<String> possibleHosts =
        added.stream()
            .flatMap(store -> store.votersByShard().stream())
            .flatMap(voters -> neededOf(voters).stream())
            .distinct()
            .toList();
    wanted.addAll(possibleHosts);
    List<String> ahead = objections(ledger).stream().map(Command.Objection::node).sorted().toList();
    wanted.addAll(ahead);
    if (!ahead.isEmpty()) {
      return new HindsightException(ErrorCode.NOT_READY, lostTo(ahead));
    }
    if (!silent.isEmpty()) {
      return new HindsightException(
          ErrorCode.STORE_UNREACHABLE,
          "%s to confirm that the ledger has lost nothing: start a majority of its replicas, or all if some are empty, or run 'cluster ledger-waive' if it is gone"
              .formatted(String.join(" and ", silent)));
    }
    if (!possibleHosts.isEmpty()) {
      return new HindsightException(
          ErrorCode.STORE_UNREACHABLE,
          "%s to confirm that store %s was never added: start them, or run 'cluster ledger-override'"
              .formatted(
                  String.join(", ", possibleHosts),
                  added.stream()
                      .map(LayoutChange.AddStore::name)
                      .collect(Collectors.joining(" or "))));
    }
    return unheard.isEmpty()
        ? null
        : new HindsightException(
            ErrorCode.STORE_UNREACHABLE,
            "%s to confirm that the cluster is new, since %s may have moved there: start them, or run 'cluster ledger-override'"
                .formatted(
                    String.join(", ", unheard),
                    layout.liveStores().stream()
                        .map(store -> "store " + store.name())
                        .collect(Collectors.joining(" or "))));
  }

  /** The silent voters of a shard that may have been added, unless a majority has answered. */
  private List<String> neededOf(List<String> voters) {
    List<String> silent =
        voters.stream().filter(node -> others.contains(node) && !heard.containsKey(node)).toList();
    return 2 * silent.size() < voters.size() ? List.of() : silent;
  }

  static String lostTo(List<String> nodes) {
    return "a rebuild: the ledger has lost commits that are known to "
        + String.join(", ", nodes.stream().limit(3).toList());
  }

  private boolean isBorneOut(Shard shard, Set<String> wanted) {
    int answered = 0;
    int vouching = 0;
    for (String voter : shard.voters()) {
      Testimony testimony = wordOn(shard, voter);
      if (testimony == null) {
        wanted.add(voter);
      } else {
        answered++;
        vouching += countsFilling || !testimony.filling().contains(shard.id()) ? 1 : 0;
      }
    }
    return answered == shard.voters().size()
        || (vouching >= shard.majority() && tried.containsAll(shard.voters()));
  }
}
