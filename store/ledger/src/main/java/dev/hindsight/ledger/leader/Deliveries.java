package dev.hindsight.ledger.leader;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.keeper.Delivery;
import dev.hindsight.ledger.keeper.Fanout;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.MemberContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Streams executed commits to their replicas, in order, with one message for each node. A store's
 * own replicas get a commit once the store holds it, and its mirrors at once. Nothing is sent
 * twice: a replica that misses a commit finds that out from the next, and fetches it.
 */
final class Deliveries {
  /** For one store that does not hold them yet. */
  private static final int MOST_WAITING = 4_096;

  private record Due(long index, Delivery.Item item, boolean staged) {}

  /** What one turn has for nodes that do not keep the log. */
  private final class Mail {

    final Map<Integer, Fanout> byStore = new TreeMap<>();

    void add(Shard shard, Due due, boolean toMirrors, long history) {
      Delivery.Item item = due.item;
      List<String> passedOn = new ArrayList<>(0);
      for (String node : shard.followers().isEmpty() ? shard.voters() : shard.nodes()) {
        if (shard.isMirror(node) != toMirrors || failureDetector.isSilent(node)) {
          continue;
        }
        if (replicator.keeps(node)) {
          mailboxes.add(node, history, item, due.staged);
        } else {
          passedOn.add(node);
        }
      }
      if (!passedOn.isEmpty()) {
        Fanout fanout =
            byStore.computeIfAbsent(
                shard.store(),
                _ ->
                    new Fanout(
                        new Delivery(history, Delivery.Way.PASSED_ON, new ArrayList<>()),
                        new TreeMap<>()));
        fanout.commits().items().add(item);
        fanout.routes().computeIfAbsent(shard.id(), _ -> route(shard, passedOn));
      }
    }
  }

  private final Map<Integer, Deque<Due>> unheld = new TreeMap<>();
  private final Mailboxes mailboxes;
  private final MemberContext context;
  private final FailureDetector failureDetector;
  private final LogReplicator replicator;
  private final Acknowledgements acknowledgements;
  private final Runnable onNews;

  Deliveries(
      MemberContext context,
      GroupCommitWindow window,
      FailureDetector failureDetector,
      LogReplicator replicator,
      Acknowledgements acknowledgements,
      Runnable onNews) {
    mailboxes = new Mailboxes(context, replicator, window);
    this.context = context;
    this.failureDetector = failureDetector;
    this.replicator = replicator;
    this.acknowledgements = acknowledgements;
    this.onNews = onNews;
  }

  void add(LogStateMachine.Execution execution, LogView view) {
    Mail toMirrors = new Mail();
    for (int i = 0; i < execution.commands().size(); i++) {
      if (execution.commands().get(i) instanceof Command.Commit write
          && execution.outcomes().get(i)
              instanceof Outcome.Committed(long version, List<Long> previous)) {
        CommitRecord record = write.record();
        for (int part = 0; part < previous.size(); part++) {
          Shard shard = view.layout().shard(record.shards()[part]);
          Delivery.Item item =
              new Delivery.Item(
                  shard.id(),
                  new ShardCommits.Link(version, previous.get(part), record.id()),
                  record.carried());
          Due due = new Due(execution.entry().index(), item, !write.isUnstaged());
          Deque<Due> waiting = unheld.computeIfAbsent(shard.store(), _ -> new ArrayDeque<>());
          if (waiting.size() < MOST_WAITING) {
            waiting.add(due);
          }
          if (!shard.followers().isEmpty()) {
            toMirrors.add(shard, due, true, view.catalog().timeline().name());
          }
        }
      }
    }
    send(toMirrors, view.layout());
  }

  void advance(LogView view, long nowMicros) {
    if (!unheld.isEmpty()) {
      release(view);
    }
    mailboxes.advance(nowMicros);
  }

  void close() {
    mailboxes.close();
  }

  private void release(LogView view) {
    Mail mail = new Mail();
    unheld.forEach(
        (store, waiting) -> {
          while (!waiting.isEmpty() && waiting.element().index <= replicator.held(store)) {
            Due due = waiting.remove();
            mail.add(
                view.layout().shard(due.item.shard()),
                due,
                false,
                view.catalog().timeline().name());
          }
        });
    unheld.values().removeIf(Deque::isEmpty);
    send(mail, view.layout());
  }

  private Fanout.Route route(Shard shard, List<String> nodes) {
    long journalled =
        shard.voters().stream()
            .filter(
                voter ->
                    replicator.reached(voter) >= replicator.held(shard.store())
                        && failureDetector.serves(voter, shard.id()))
            .count();
    List<String> voters = nodes.stream().filter(shard.voters()::contains).toList();
    return new Fanout.Route(
        nodes, voters, Math.clamp(shard.majority() - journalled, 0, voters.size()));
  }

  private void send(Mail mail, Layout layout) {

    mail.byStore.forEach(
        (store, fanout) ->
            failureDetector
                .liveliest(Roster.keepersOf(layout, store).stream())
                .or(() -> failureDetector.liveliest(replicator.keepers()))
                .ifPresent(carrier -> passOn(carrier, fanout)));
  }

  private void passOn(String carrier, Fanout fanout) {
    Map<Integer, Long> last = new HashMap<>();
    fanout.commits().items().forEach(item -> last.put(item.shard(), item.link().version()));
    context
        .atHome(
            LogOwner.keeper(carrier)
                .call(
                    context.network(),
                    fanout.encode(),
                    2 * Fanout.PATIENCE_MILLIS,
                    Fanout::decodeAnswer))
        .thenAccept(
            synced -> {
              synced.forEach(
                  (shard, nodes) ->
                      nodes.forEach(
                          node -> {
                            failureDetector.synced(node, shard);
                            acknowledgements.synced(node, shard, requireNonNull(last.get(shard)));
                          }));
              onNews.run();
            });
  }
}
