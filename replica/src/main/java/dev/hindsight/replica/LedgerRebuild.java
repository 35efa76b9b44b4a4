package dev.hindsight.replica;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.commit.protocol.ReplicaRequest;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerAdmin;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Rebuilds a ledger whose majority has lost its data, from the survivors and the replicas. */
public final class LedgerRebuild {
  private static final long SURVEY_MILLIS = TimeUnit.MINUTES.toMillis(30);

  /** A node's answer. It need not know a layout, since the ledger is down. */
  record Answer(Layout layout, List<Inventory> shards) {
    byte[] encode() {
      Encoder out = new Encoder();
      layout.encode(out);
      return out.list(shards, (_, shard) -> shard.encode(out)).toBytes();
    }

    static Answer decode(byte[] reply) {
      Decoder in = new Decoder(reply);
      return new Answer(Layout.decode(in), in.list(Inventory::decode));
    }
  }

  private LedgerRebuild() {}

  /**
   * Blocks until the ledger works again. It needs every replica, because any one may be alone in
   * having applied an acknowledged write.
   *
   * @param configured the layout that the cluster began with; a newer one that a replica knows wins
   * @param absent nodes that are lost for good, and are not waited for
   * @param settings if there are any, they take the place of all that survive
   * @return how many writes are staged that no replica has applied. Only the ledger knew if they
   *     had been acknowledged, so they are dropped unless a surviving log has them
   */
  public static long run(
      Network network,
      List<String> members,
      Layout configured,
      Set<String> absent,
      List<Change.Setting> settings) {
    ReplicaRequest.Survey brief = new ReplicaRequest.Survey(false, List.of());
    Layout layout = configured;
    List<Answer> answers;
    Layout asked;
    do {
      asked = layout;
      answers = survey(network, asked, absent, brief);
      for (Answer answer : answers) {
        layout = answer.layout().epoch() > layout.epoch() ? answer.layout() : layout;
      }
    } while (layout != asked);
    List<WriteId> committed = stagedAndCommitted(answers);
    List<Inventory> shards =
        survey(network, layout, absent, new ReplicaRequest.Survey(true, committed)).stream()
            .flatMap(answer -> answer.shards().stream())
            .toList();
    new LedgerAdmin(network, members)
        .rebuild(
            layout,
            shards.stream().map(Inventory::report).toList(),
            contents(layout, shards),
            settings);
    return shards.stream()
        .flatMap(shard -> shard.report().staged().stream())
        .distinct()
        .filter(id -> !committed.contains(id))
        .count();
  }

  private static List<Answer> survey(
      Network network, Layout layout, Set<String> absent, ReplicaRequest.Survey survey) {
    for (Shard shard : layout.shards()) {
      if (!shard.retired()
          && shard.voters().stream().filter(node -> !absent.contains(node)).count()
              < shard.majority()) {
        throw new HindsightException(
            ErrorCode.STORE_UNREACHABLE,
            "a rebuild needs a majority of shard %d of store %s"
                .formatted(shard.id(), layout.store(shard.store()).name()));
      }
    }
    byte[] request = survey.encode(0);
    return layout.shards().stream()
        .flatMap(shard -> shard.nodes().stream())
        .distinct()
        .filter(node -> !absent.contains(node))
        .map(node -> network.call(node, Service.REPLICA, request, SURVEY_MILLIS))
        .toList()
        .stream()
        .map(reply -> Answer.decode(Fiber.await(reply)))
        .toList();
  }

  /** The writes that one replica has applied and another still has staged. */
  private static List<WriteId> stagedAndCommitted(List<Answer> answers) {
    List<LedgerAdmin.ReplicaReport> reports =
        answers.stream()
            .flatMap(answer -> answer.shards().stream())
            .map(Inventory::report)
            .toList();
    Set<WriteId> staged = new HashSet<>();
    reports.forEach(report -> staged.addAll(report.staged()));
    return reports.stream()
        .flatMap(report -> report.recent().stream())
        .map(ShardCommits.Link::id)
        .filter(staged::contains)
        .distinct()
        .toList();
  }

  private static CommitRecordBuilder contents(Layout layout, List<Inventory> shards) {
    CommitRecordBuilder contents = CommitRecord.builder();
    for (Inventory shard : shards) {
      int id = shard.report().shard();
      if (id >= layout.shards().size()) {
        throw new HindsightException(
            ErrorCode.CONFLICT, "a replica holds shard " + id + ", which no known layout has");
      }
      int store = layout.shard(id).store();
      shard.graphs().forEach(graph -> contents.graph(graph, store));
      shard
          .predicates()
          .forEach(
              (predicate, spread) ->
                  contents.load(
                      store, predicate, spread.subjects(), spread.objects(), Counts.NONE));
    }
    return contents;
  }
}
