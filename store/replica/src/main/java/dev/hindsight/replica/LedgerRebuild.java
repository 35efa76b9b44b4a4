package dev.hindsight.replica;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.PartedLayouts;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.Gaps;
import dev.hindsight.ledger.Hold;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.Remains;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.Weighed;
import dev.hindsight.ledger.client.LedgerAdmin;
import dev.hindsight.ledger.client.LedgerAdmin.ReplicaReport;
import dev.hindsight.ledger.client.Restoration;
import dev.hindsight.ledger.client.StoppedLedger;
import dev.hindsight.ledger.member.Witnesses;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.ReplicaRequest.Stray;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Rebuilds a ledger whose majority has lost its data, from the survivors and the replicas. */
public final class LedgerRebuild {
  private static final long SURVEY_MILLIS = TimeUnit.MINUTES.toMillis(30);

  /** A node's answer. It need not know a layout, since the ledger is down. */
  record Answer(Layout layout, DossierSummary dossier, List<Inventory> shards) {
    byte[] encode() {
      Encoder out = new Encoder();
      layout.encode(out);
      return dossier.encode(out).list(shards, (_, shard) -> shard.encode(out)).toBytes();
    }

    Witnesses.Logs logs() {
      return new Witnesses.Logs(
          shards.stream().map(shard -> shard.report().shard()).collect(Collectors.toSet()),
          shards.stream().flatMap(shard -> shard.shared().stream()).toList(),
          shards.stream().flatMap(shard -> shard.report().recent().stream()).toList());
    }

    /** A folder that ends on a dropped commit says nothing: it will be filled anew. */
    Answer without(Gaps gaps) {
      return new Answer(
          layout,
          dossier,
          shards.stream()
              .filter(shard -> !gaps.holds(shard.report().shard(), shard.report().applied()))
              .map(shard -> shard.without(gaps))
              .toList());
    }

    static Answer decode(byte[] reply) {
      Decoder in = new Decoder(reply);
      return new Answer(Layout.decode(in), DossierSummary.decode(in), in.list(Inventory::decode));
    }
  }

  /** The nodes, and the whole stores, that are lost for good and are not waited for. */
  public record Absent(Set<String> nodes, Set<String> stores) {
    public static final Absent NONE = new Absent(Set.of(), Set.of());

    private boolean covers(Layout layout, Shard shard) {
      return stores.contains(layout.store(shard.store()).name());
    }
  }

  private final Network network;
  private final Absent absent;
  private Layout layout;
  private Gaps gaps = Gaps.NONE;

  private LedgerRebuild(Network network, Absent absent, Layout layout) {
    this.network = network;
    this.absent = absent;
    this.layout = layout;
  }

  /**
   * Blocks until the ledger works again, with every write that was acknowledged: a majority of each
   * of its shards has applied it.
   *
   * @param configured the layout that the cluster began with; a newer one that a replica knows wins
   * @param settings if there are any, they take the place of all that survive
   * @return how many writes are staged of whose commit no replica knows. None was acknowledged, and
   *     they are dropped unless a surviving log has them
   */
  public static long run(
      Network network,
      List<String> members,
      Layout configured,
      Absent absent,
      List<Change.Setting> settings) {
    return run(network, new LedgerAdmin(network, members), configured, absent, settings);
  }

  static long run(
      Network network,
      StoppedLedger ledger,
      Layout configured,
      Absent absent,
      List<Change.Setting> settings) {
    return new LedgerRebuild(network, absent, configured).run(ledger, settings);
  }

  private long run(StoppedLedger admin, List<Change.Setting> settings) {
    Map<String, Answer> answers;
    Dossier dossier;
    Dossier ofHomes;
    Layout present;
    Set<List<Shard>> asked = new HashSet<>();
    do {
      asked.add(layout.shards());
      answers = survey(new ReplicaRequest.Survey(false, false, List.of()));
      dossier = newest(answers, DossierSummary::notedAt);
      // A store that is back from a waiver may know more of the time before than the newest
      // dossier.
      ofHomes = dossier.hasWaivers() ? newest(answers, DossierSummary::homesAt) : dossier;
      present = presentLayout(answers, dossier);
      long waived = dossier.waived();
      layout =
          waived == 0
              ? present
              : Stream.of(layout, ofHomes.layout())
                  .reduce(present, (own, other) -> PartedLayouts.join(own, waived, other));
    } while (!asked.contains(layout.shards()));
    if (dossier.hasWaivers()) {
      layout = PartedLayouts.withDropsOf(ofHomes.layout(), unwritten(answers, dossier), layout);
    }
    long survived = admin.stoppedAt(reports(answers).toList());
    if (layout != present) {
      // It must take the place of the surviving log's.
      layout = layout.inEpoch(layout.epoch() + survived + 1);
    }
    KeyTable keys =
        requireNonNullElse(newest(answers, DossierSummary::keyedAt).keys(), KeyTable.NONE);
    Remains remains = admin.remains();
    if (Eras.skips(dossier.layout().epoch(), remains.epoch())) {
      remains = Remains.NONE;
    }
    Dossier.Proofs noted = proofs(answers, dossier, ofHomes.homesAt());
    Dossier.Proofs proofs = noted.and(remains.proofs(), Long.MAX_VALUE);
    Mark mark =
        admin.markAfter(
            LongStream.concat(
                    answers.values().stream()
                        .flatMapToLong(
                            answer ->
                                LongStream.of(
                                    answer.dossier().furthest(),
                                    answer.dossier().provenAt(),
                                    answer.layout().epoch())),
                    reports(answers).mapToLong(ReplicaReport::applied))
                .max()
                .orElse(0));
    gaps = gaps(answers, remains.gaps());
    ReplicaRequest note =
        new ReplicaRequest.Note(mark, absent.stores().isEmpty() ? Dossier.Proofs.NONE : proofs);
    // A full disk must not stop a rebuild, and the new ledger has its mark noted again.
    answers.keySet().stream()
        .map(node -> call(node, note))
        .toList()
        .forEach(reply -> Fiber.await(reply.handle((_, _) -> true)));

    List<Hold> holds =
        Stream.concat(remains.holds().stream(), Hold.among(dossier.lasting()).stream())
            .distinct()
            .toList();
    Set<WriteId> staged =
        reports(survey(ReplicaRequest.Survey.staging(strays(proofs))))
            .flatMap(report -> report.staged().stream())
            .collect(Collectors.toSet());
    Evidence evidence =
        new Evidence(
            reports(survey(new ReplicaRequest.Survey(true, false, List.copyOf(staged)))).toList(),
            proofs,
            gaps,
            holds);
    List<Link> links = evidence.commits();
    List<WriteId> committed = links.stream().map(Link::id).distinct().toList();
    List<Inventory> shards =
        inventories(survey(ReplicaRequest.Survey.ofContents(committed, keys.through().version())))
            .toList();
    // A node of another store may have a copy of a waived shard, which says nothing of where it
    // ends.
    List<ReplicaReport> reports =
        shards.stream()
            .filter(shard -> !isWaived(shard.report().shard()))
            .map(shard -> shard.report(evidence.dueAt(shard.report())))
            .toList();
    Set<Integer> found =
        reports.stream()
            .filter(report -> report.applied() > 0)
            .map(ReplicaReport::shard)
            .collect(Collectors.toSet());
    layout = layout.withoutHistoryOf(shard -> !isWaived(shard.id()) && !found.contains(shard.id()));
    Weighed weighed =
        new Weighed(
            ofHomes.homesAt(),
            mark.version(),
            !absent.stores().isEmpty() && !noted.links().isEmpty());
    Command.Renewal renewal =
        new Command.Renewal(
            mark,
            dossier.drops(),
            List.copyOf(absent.stores()),
            evidence
                .undropped(gaps.undropped(keys, layout))
                .withUndroppedOf(
                    evidence.undropped(
                        gaps.undropped(requireNonNullElse(ofHomes.keys(), KeyTable.NONE), layout)),
                    dossier.waived()),
            dossier.layout().epoch());
    admin.rebuild(
        new Restoration(
                layout,
                reports,
                links,
                holds,
                Eras.skips(renewal.epoch(), survived) ? 0 : survived,
                remains.lastCommits(),
                absent.equals(Absent.NONE))
            .command(
                SurveyedContents.of(layout, shards, ofHomes.homesIn(layout)),
                settings(
                    settings,
                    Stream.concat(dossier.carriedOn(), ofHomes.released()),
                    answers,
                    weighed),
                renewal),
        reports);
    return (long) staged.size() - committed.size();
  }

  /** The newest. In a waiver, epochs compare only among the nodes that have followed it. */
  private Layout presentLayout(Map<String, Answer> answers, Dossier newest) {
    boolean parted = newest.hasWaivers();
    return Stream.concat(
            parted ? Stream.empty() : Stream.of(layout),
            answers.values().stream()
                .filter(answer -> !parted || answer.dossier().isInWaiver())
                .map(Answer::layout))
        .reduce(newest.layout(), PartedLayouts::later);
  }

  /** The mask of the stores that have answered, and have taken no write since a waiver began. */
  private long unwritten(Map<String, Answer> answers, Dossier inWaiver) {
    Map<Integer, Long> reached = Evidence.reached(reports(answers));
    return ~layout.shards().stream()
        .filter(
            shard ->
                isWaived(shard.id())
                    || Eras.skips(reached.getOrDefault(shard.id(), 0L), inWaiver.homesAt()))
        .mapToLong(shard -> 1L << shard.store())
        .reduce(0, (a, b) -> a | b);
  }

  /** The newest, unless a shard's majority is in one: a later rebuild has then not heard of it. */
  private Gaps gaps(Map<String, Answer> answers, Gaps logged) {
    Gaps noted =
        answers.values().stream()
            .map(answer -> answer.dossier().gaps())
            .reduce(Gaps.NONE, Gaps::and)
            .and(logged);
    return noted.of(
        id ->
            id < layout.shards().size()
                && applied(layout.shard(id), answers)
                        .filter(version -> noted.holds(id, version))
                        .count()
                    < layout.shard(id).majority());
  }

  private boolean isWaived(int shard) {
    return shard < layout.shards().size() && absent.covers(layout, layout.shard(shard));
  }

  /**
   * The newest. Through a waiver each node also keeps those that it had before, so any may have the
   * only proof of a commit of that store.
   */
  private Dossier.Proofs proofs(Map<String, Answer> answers, Dossier newest, long waivedAt) {
    Dossier.Proofs proofs =
        requireNonNullElse(newest(answers, DossierSummary::provenAt).proofs(), Dossier.Proofs.NONE);
    for (String node : newest.hasWaivers() ? answers.keySet() : Set.<String>of()) {
      proofs =
          proofs.and(
              requireNonNullElse(read(node).proofs(), Dossier.Proofs.NONE),
              // The last rebuild's new versions lie half a gap before it.
              waivedAt - Eras.GAP * 3 / 4,
              newest.layout().epoch());
    }
    return proofs;
  }

  private Dossier read(String node) {
    return Dossier.decode(new Decoder(Fiber.await(call(node, new ReplicaRequest.ReadDossier()))));
  }

  /** The given ones, and those that outlive a rebuild. */
  private List<Change.Setting> settings(
      List<Change.Setting> given,
      Stream<Change.Setting> carried,
      Map<String, Answer> answers,
      Weighed weighed) {
    return given.isEmpty()
        ? given
        : Stream.of(
                carried,
                answers.values().stream().flatMap(answer -> answer.dossier().permanent().stream()),
                Stream.of(weighed.asSetting()),
                given.stream())
            .flatMap(Function.identity())
            .distinct()
            .toList();
  }

  private Dossier newest(Map<String, Answer> answers, ToLongFunction<DossierSummary> version) {
    return answers.entrySet().stream()
        .max(
            Comparator.comparing(
                answer -> answer.getValue().dossier(),
                Comparator.comparingLong(version).thenComparingLong(DossierSummary::notedAt)))
        .map(best -> read(best.getKey()))
        .orElse(Dossier.EMPTY);
  }

  /**
   * Finds what a write that was not staged lacks to be whole, and to outlive the replicas that have
   * applied it. Once its shards have staged that, it is restored like any other.
   */
  private List<Stray> strays(Dossier.Proofs proofs) {
    Map<String, Answer> answers = survey(new ReplicaRequest.Survey(true, false, List.of()));
    Map<Integer, Long> reached = Evidence.reached(reports(answers));
    Map<Integer, Long> byMajority = new HashMap<>(reached);
    Map<Integer, Long> common = new HashMap<>();
    for (Shard shard : layout.shards()) {
      if (!shard.retired() && !isWaived(shard.id())) {
        long version = appliedByMajority(shard, answers);
        if (version < reached.getOrDefault(shard.id(), 0L)) {
          common.put(shard.id(), version);
        }
      }
    }
    byMajority.putAll(common);
    Set<Map.Entry<Integer, WriteId>> seen = new HashSet<>();
    return Stream.concat(
            inventories(survey(ReplicaRequest.Survey.finding(reached, common)))
                .flatMap(shard -> shard.strays().stream()),
            proofs.links().stream()
                .flatMap(
                    link ->
                        Inventory.straysOf(
                            link, proofs.carried().getOrDefault(link.id(), new byte[0]), byMajority)
                            .stream()))
        .filter(stray -> seen.add(Map.entry(stray.shard(), stray.id())))
        .toList();
  }

  private static long appliedByMajority(Shard shard, Map<String, Answer> answers) {
    return applied(shard, answers)
        .sorted(Comparator.reverseOrder())
        .skip(shard.majority() - 1)
        .findFirst()
        .orElse(0L);
  }

  /** The last commit of each voter that has answered. */
  private static Stream<Long> applied(Shard shard, Map<String, Answer> answers) {
    return shard.voters().stream()
        .flatMap(voter -> Stream.ofNullable(answers.get(voter)))
        .flatMap(answer -> answer.shards().stream())
        .map(Inventory::report)
        .filter(report -> report.shard() == shard.id())
        .map(ReplicaReport::applied);
  }

  /** By node. One that holds only shards which have been split may have left the cluster. */
  private Map<String, Answer> survey(ReplicaRequest.Survey survey) {
    Set<String> needed = new HashSet<>();
    Map<String, CompletableFuture<byte[]>> replies = new TreeMap<>();
    List<Shard> shards =
        layout.shards().stream().filter(shard -> !absent.covers(layout, shard)).toList();
    for (Shard shard : shards) {
      if (!shard.retired()) {
        requireMajority(shard);
        needed.addAll(shard.nodes());
      }
    }
    shards.stream()
        .flatMap(shard -> shard.nodes().stream())
        .filter(node -> !absent.nodes().contains(node))
        .forEach(node -> replies.computeIfAbsent(node, _ -> call(node, survey)));
    Map<String, Answer> answers = new TreeMap<>();
    replies.forEach(
        (node, reply) -> {
          try {
            answers.put(node, Answer.decode(Fiber.await(reply)).without(gaps));
          } catch (HindsightException failure) {
            if (needed.contains(node) || failure.code() != ErrorCode.NODE_UNREACHABLE) {
              throw failure;
            }
          }
        });
    return answers;
  }

  private void requireMajority(Shard shard) {
    if (shard.voters().stream().filter(node -> !absent.nodes().contains(node)).count()
        < shard.majority()) {
      throw new HindsightException(
          ErrorCode.STORE_UNREACHABLE,
          "a rebuild needs a majority of shard %d of store %s"
              .formatted(shard.id(), layout.store(shard.store()).name()));
    }
  }

  private CompletableFuture<byte[]> call(String node, ReplicaRequest request) {
    return network.call(node, Service.REPLICA, request.encode(0), SURVEY_MILLIS);
  }

  private static Stream<Inventory> inventories(Map<String, Answer> answers) {
    return answers.values().stream().flatMap(answer -> answer.shards().stream());
  }

  private static Stream<ReplicaReport> reports(Map<String, Answer> answers) {
    return inventories(answers).map(Inventory::report);
  }
}
