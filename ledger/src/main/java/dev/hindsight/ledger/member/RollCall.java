package dev.hindsight.ledger.member;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.member.Witnesses.Testimony;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks the voters of every shard whether they know of more than the ledger does. After a cold start
 * nothing else can tell a ledger that was rolled back or wiped from a sound one. A write is
 * acknowledged only once a majority of its shards has synced its commit, so any majority would
 * know.
 *
 * <p>For one thread.
 */
final class RollCall {
  private final Witnesses witnesses;
  private final Set<String> waivedStores;
  private final Map<String, CompletableFuture<Testimony>> asked = new HashMap<>();
  private final Map<String, Testimony> heard = new HashMap<>();

  /** The nodes that have had one chance to answer. */
  private final Set<String> tried = new HashSet<>();

  RollCall(Witnesses witnesses, Set<String> waivedStores) {
    this.witnesses = witnesses;
    this.waivedStores = waivedStores;
  }

  /**
   * Weighs the answers so far, and asks again where they are not enough. Old answers are weighed
   * before they are replaced, so a member that merely lags behind new commits comes to pass.
   *
   * @return what the ledger is waiting for, or null once it is borne out. {@code STORE_UNREACHABLE}
   *     if that is only answers
   */
  @Nullable HindsightException objection(Catalog catalog) {
    Set<String> wanted = new TreeSet<>();
    HindsightException objection = weigh(catalog, wanted);
    if (objection != null && collect()) {
      wanted.clear();
      objection = weigh(catalog, wanted);
    }
    if (objection != null) {
      wanted.forEach(node -> asked.computeIfAbsent(node, witnesses::ask));
    }
    return objection;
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

  private @Nullable HindsightException weigh(Catalog catalog, Set<String> wanted) {
    Layout layout = catalog.layout();
    Set<String> ahead = new TreeSet<>();
    Set<String> silent = new TreeSet<>();
    for (Shard shard : layout.shards()) {
      String store = layout.store(shard.store()).name();
      if (shard.retired() || waivedStores.contains(store)) {
        continue;
      }
      int confirming = 0;
      for (String voter : shard.voters()) {
        Testimony testimony = heard.get(voter);
        Long applied = testimony == null ? null : testimony.applied().get(shard.id());
        if ((testimony != null && testimony.layoutEpoch() > layout.epoch())
            || (applied != null && applied > catalog.lastCommit(shard.id()))) {
          ahead.add("store " + store + " on " + voter);
          wanted.add(voter);
        } else if (applied == null) {
          wanted.add(voter);
        } else {
          confirming++;
        }
      }
      if (confirming < shard.majority() || !tried.containsAll(shard.voters())) {
        silent.add(store);
      }
    }
    if (!ahead.isEmpty()) {
      return new HindsightException(
          ErrorCode.NOT_READY,
          "a rebuild: the ledger has lost commits that are known to "
              + String.join(", ", ahead.stream().limit(3).toList()));
    }
    return silent.isEmpty()
        ? null
        : new HindsightException(
            ErrorCode.STORE_UNREACHABLE,
            "store %s to confirm that the ledger has lost nothing: start a majority of its replicas, or run 'cluster ledger-waive' if it is gone"
                .formatted(String.join(" and store ", silent)));
  }
}
