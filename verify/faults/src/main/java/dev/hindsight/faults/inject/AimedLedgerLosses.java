package dev.hindsight.faults.inject;

import static dev.hindsight.faults.inject.LedgerLosses.without;

import dev.hindsight.faults.cluster.Cluster;
import dev.hindsight.faults.cluster.Links.Rule;
import dev.hindsight.faults.cluster.Status;
import dev.hindsight.faults.load.Memos;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Losses of the ledger in states that chance would hardly ever meet. */
final class AimedLedgerLosses {
  /** Long enough for a write to be staged, and too short for its gateway to give up. */
  private static final Duration STAGED = Duration.ofMillis(700);

  private static final Duration SEEN = Duration.ofSeconds(5);
  private static final int MOST_MEMOS = 32;

  /**
   * @param deaf a majority of some of the store's shards
   * @param hearing the other voters of those shards
   */
  private record Aim(String store, List<String> deaf, List<String> hearing) {}

  private final LedgerLosses ledger;
  private final Status status;
  private final Cluster cluster;

  AimedLedgerLosses(LedgerLosses ledger) {
    this.ledger = ledger;
    status = ledger.status();
    cluster = ledger.operator().cluster();
  }

  /**
   * Most of a shard's voters die between a write's staging and its commit. As soon as a query has
   * seen the write, all else dies too, and the ledger is rebuilt without the voters that heard of
   * the commit. Where the layout does not allow that, it is lost in a plain crash.
   */
  void loseASeenCommit() throws IOException, InterruptedException {
    Optional<Aim> aim =
        Choices.shuffled(status.shards(), ledger.random()).stream()
            .map(this::aimAt)
            .filter(each -> ledger.goesOnWithout(each.deaf) && status.canSpare(each.hearing))
            // No voter shows a write that its store's keepers lack.
            .min(
                Comparator.comparing(
                    each -> status.storesSilencedBy(each.deaf).contains(each.store)));
    if (aim.isEmpty()) {
      ledger.loseInACrash();
      return;
    }
    List<String> late = aim.get().hearing;
    // Overlapping writes would not be staged.
    ledger.workload().withoutWrites(() -> crashOnSight(aim.get()));
    ledger.wipe(status.withRole("ledger"));
    ledger.start(without(status.names(), late), late);
    ledger.rebuildWithout(late);
    ledger.workload().memos().readEverywhere();
    cluster.start(late);
  }

  private Aim aimAt(Status.Shard target) {
    List<String> deaf = ledger.mostVoters(target);
    List<String> voters =
        status.shards().stream()
            .filter(shard -> shard.store().equals(target.store()))
            .map(status::voters)
            .filter(all -> 2 * without(all, deaf).size() <= all.size())
            .flatMap(List::stream)
            .distinct()
            .toList();
    return new Aim(target.store(), deaf, without(voters, deaf));
  }

  private void crashOnSight(Aim aim) throws IOException, InterruptedException {
    List<String> gateways = status.withRole("gateway");
    String writer = without(gateways, aim.deaf).getFirst();
    int gateway = gateways.indexOf(writer);
    Memos memos = ledger.workload().memos();
    Thread.sleep(STAGED);
    Rule held = Rule.block((from, to) -> aim.deaf.contains(from) && to.equals(writer));
    cluster.links().add(held);
    try {
      // Those that fall to other shards are acknowledged.
      boolean answered = true;
      for (int left = MOST_MEMOS; answered && left > 0; left--) {
        answered = memos.send(gateway, aim.store, STAGED);
      }
      // They never run again. Were they killed now, the leader would know, and refuse the write.
      ledger.operator().log().accept(Fault.PAUSE.label() + " " + String.join(",", aim.deaf));
      for (String node : aim.deaf) {
        cluster.pause(node, true);
      }
    } finally {
      cluster.links().remove(held);
    }
    boolean seen = memos.awaitSight(gateway, SEEN);
    ledger.kill(Fault.UNSYNCED_AND_LOST_LEDGER, status.names());
    ledger.operator().log().accept(seen ? "a query saw the write" : "no query saw the write");
  }

  /**
   * All replicas move to new nodes. Then the first nodes lose their disks and start before those,
   * so that all who answer look like a new cluster.
   */
  void loseTheFirstNodes() throws IOException, InterruptedException {
    NodeChanges nodes =
        new NodeChanges(ledger.operator(), ledger.workload(), status, ledger.random());
    Map<String, String> heirs = new LinkedHashMap<>();
    for (String node :
        status.names(each -> !each.shards().isEmpty() || !each.follows().isEmpty())) {
      heirs.put(node, nodes.moveOff(node));
    }
    List<String> added = List.copyOf(heirs.values());
    ledger.kill(Fault.MOVED_AND_LOST_LEDGER, cluster.status().names());
    for (String node : status.names()) {
      cluster.files(node).empty();
    }
    ledger.start(status.names(), added);
    ledger.askOfNoStore();
    ledger.rebuild(added);
    Nemesis.awaitReady(cluster);
    for (Map.Entry<String, String> heir : heirs.entrySet()) {
      nodes.moveBack(heir.getKey(), heir.getValue());
    }
  }
}
