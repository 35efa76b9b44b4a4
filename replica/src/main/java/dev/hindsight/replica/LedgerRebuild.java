package dev.hindsight.replica;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.CommitRecordBuilder;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Degrees;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.client.LedgerAdmin;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.ReplicaRequest.Stray;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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

  /** The nodes, and the whole stores, that are lost for good and are not waited for. */
  public record Absent(Set<String> nodes, Set<String> stores) {
    public static final Absent NONE = new Absent(Set.of(), Set.of());

    private boolean covers(Layout layout, Shard shard) {
      return stores.contains(layout.store(shard.store()).name());
    }
  }

  private LedgerRebuild() {}

  /**
   * Blocks until the ledger works again, with every write that was acknowledged: a majority of each
   * of its shards has applied it.
   *
   * @param configured the layout that the cluster began with; a newer one that a replica knows wins
   * @param settings if there are any, they take the place of all that survive
   * @return how many writes are staged that no replica has applied. None was acknowledged, and they
   *     are dropped unless a surviving log has them
   */
  public static long run(
      Network network,
      List<String> members,
      Layout configured,
      Absent absent,
      List<Change.Setting> settings) {
    LedgerAdmin admin = new LedgerAdmin(network, members);

    ReplicaRequest.Survey brief = new ReplicaRequest.Survey(false, false, List.of());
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
    admin.requireStopped(reports(answers).toList());
    List<Stray> strays = strays(network, layout, absent);
    List<WriteId> staged =
        reports(
                survey(
                    network,
                    layout,
                    absent,
                    new ReplicaRequest.Survey(true, false, List.of(), Map.of(), strays)))
            .flatMap(report -> report.staged().stream())
            .distinct()
            .toList();
    List<WriteId> committed =
        reports(survey(network, layout, absent, new ReplicaRequest.Survey(true, false, staged)))
            .flatMap(report -> report.recent().stream())
            .map(ShardCommits.Link::id)
            .distinct()
            .toList();
    List<Inventory> shards =
        survey(network, layout, absent, new ReplicaRequest.Survey(true, true, committed)).stream()
            .flatMap(answer -> answer.shards().stream())
            .toList();
    admin.rebuild(
        layout,
        shards.stream().map(Inventory::report).toList(),
        contents(layout, shards),
        settings,
        absent.stores());
    return (long) staged.size() - committed.size();
  }

  /**
   * Finds what a write that was not staged lacks to be whole. Once its shards have staged that, it
   * is restored like any other.
   */
  private static List<Stray> strays(Network network, Layout layout, Absent absent) {
    Map<Integer, Long> reached =
        reports(survey(network, layout, absent, new ReplicaRequest.Survey(true, false, List.of())))
            .collect(
                Collectors.toMap(
                    LedgerAdmin.ReplicaReport::shard,
                    LedgerAdmin.ReplicaReport::applied,
                    Math::max));
    Set<Map.Entry<Integer, WriteId>> seen = new HashSet<>();
    return survey(
            network,
            layout,
            absent,
            new ReplicaRequest.Survey(true, false, List.of(), reached, List.of()))
        .stream()
        .flatMap(answer -> answer.shards().stream())
        .flatMap(shard -> shard.strays().stream())
        .filter(stray -> seen.add(Map.entry(stray.shard(), stray.id())))
        .toList();
  }

  private static List<Answer> survey(
      Network network, Layout layout, Absent absent, ReplicaRequest.Survey survey) {
    for (Shard shard : layout.shards()) {
      if (!shard.retired()
          && !absent.covers(layout, shard)
          && shard.voters().stream().filter(node -> !absent.nodes().contains(node)).count()
              < shard.majority()) {
        throw new HindsightException(
            ErrorCode.STORE_UNREACHABLE,
            "a rebuild needs a majority of shard %d of store %s"
                .formatted(shard.id(), layout.store(shard.store()).name()));
      }
    }
    byte[] request = survey.encode(0);
    return layout.shards().stream()
        .filter(shard -> !absent.covers(layout, shard))
        .flatMap(shard -> shard.nodes().stream())
        .distinct()
        .filter(node -> !absent.nodes().contains(node))
        .map(node -> network.call(node, Service.REPLICA, request, SURVEY_MILLIS))
        .toList()
        .stream()
        .map(reply -> Answer.decode(Fiber.await(reply)))
        .toList();
  }

  private static Stream<LedgerAdmin.ReplicaReport> reports(List<Answer> answers) {
    return answers.stream().flatMap(answer -> answer.shards().stream()).map(Inventory::report);
  }

  private static CommitRecordBuilder contents(Layout layout, List<Inventory> shards) {
    CommitRecordBuilder contents = CommitRecord.builder();
    Set<Integer> counted = new HashSet<>();
    Set<Integer> stores = new HashSet<>();
    FoundGraphs graphs = new FoundGraphs();
    for (Inventory shard :
        shards.stream()
            .sorted(Comparator.comparingLong(copy -> -copy.report().applied()))
            .toList()) {
      int id = shard.report().shard();
      if (id >= layout.shards().size()) {
        throw new HindsightException(
            ErrorCode.CONFLICT, "a replica holds shard " + id + ", which no known layout has");
      }
      int store = layout.shard(id).store();
      boolean counts = !layout.shard(id).retired() && counted.add(id);
      stores.add(store);
      // What only an older replica has was deleted, and its name may have gone to another store.
      if (counts || (layout.shard(id).retired() && !isSplitUp(layout, store, shards))) {
        graphs.addAll(shard.graphs(), store);
      }
      graphs.addAll(shard.stagedGraphs(), store);
      shard
          .predicates()
          .forEach(
              (predicate, spread) ->
                  contents.load(
                      store,
                      predicate,
                      spread.subjects(),
                      spread.objects(),
                      counts
                          ? new Counts(spread.quads(), Degrees.NONE, Degrees.NONE)
                          : Counts.NONE));
    }
    graphs.shorten();
    return contents.surveyed(stores, graphs.homes());
  }

  /** Whether each current shard of a store has taken over its part of the one that it came from. */
  private static boolean isSplitUp(Layout layout, int store, List<Inventory> found) {
    return layout.shardsOf(store).stream()
        .allMatch(
            shard ->
                found.stream()
                    .map(Inventory::report)
                    .anyMatch(
                        report ->
                            report.shard() == shard.id()
                                && report.applied() >= shard.bornVersion()));
  }
}
