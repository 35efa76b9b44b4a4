package dev.hindsight.replica;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Namespaces;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.Slice;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.Gaps;
import dev.hindsight.ledger.Hold;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.client.LedgerAdmin.ReplicaReport;
import dev.hindsight.storage.ShardChange;
import dev.hindsight.storage.ShardView;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.ReplicaRequest.Stray;
import dev.hindsight.writer.protocol.ShardBatch;
import dev.hindsight.writer.protocol.WritePart;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * What one shard's folder holds, for rebuilding a ledger that has lost commits.
 *
 * @param strays the siblings in its log that no replica of their own shards has applied, and its
 *     own batches that only a minority has
 * @param shared its staged writes that have several stores
 * @param graphs with what follows, empty unless the contents were asked for
 * @param stagedGraphs those of the staged writes that were asked about
 * @param stagedKeys their idempotency keys
 */
record Inventory(
    ReplicaReport report,
    List<Stray> strays,
    List<Hold> shared,
    FoundGraphs graphs,
    FoundGraphs stagedGraphs,
    Map<Term, Spread> predicates,
    Map<WriteId, String> stagedKeys) {
  private static final int ROWS = 4096;

  /** Of the keys that no dossier has yet. A node answers for all its shards in one message. */
  private static final int MOST_KEYS = 65_536;

  /** Of the batches that only a minority has applied, of all shards: they share one message. */
  private static final long MOST_OWN_STRAY_BYTES = 32 << 20;

  /** The namespaces of a predicate's subjects and objects, and how many quads have it. */
  record Spread(Namespaces subjects, Namespaces objects, long quads) {
    Spread plus(Spread other) {
      return new Spread(
          subjects.union(other.subjects), objects.union(other.objects), quads + other.quads);
    }
  }

  /** Opens a folder that nobody has open. With no layout at hand, it is read as a whole range. */
  static Inventory ofFolder(Path folder, int shard, Network network, ReplicaRequest.Survey survey)
      throws IOException {
    Shard unplaced =
        new Shard(shard, 0, 0, Shard.KEY_COUNT, List.of(), List.of(), 0, Shard.NO_PARENT, 0, false);
    try (LocalShard disk = new LocalShard(folder, unplaced, network)) {
      return take(shard, disk, survey);
    }
  }

  /** Reads the whole log and, if asked, all data. It blocks. */
  static Inventory take(int shard, SurveyedShard disk, ReplicaRequest.Survey survey)
      throws IOException {
    stageStrays(shard, disk, survey);
    List<Stray> strays = new ArrayList<>();
    Set<WriteId> sought = new HashSet<>(survey.writes());
    List<Link> recent = new ArrayList<>();
    Deque<Command.UsedKey> keys = new ArrayDeque<>();
    Map<WriteId, WritePart> staged = new HashMap<>();
    // With no commit since the last skip, its store may have been waived, and its keys be in no
    // dossier.
    long keysAfter =
        survey.contents() && survey.keysAfter() - disk.applied() > Eras.GAP / 2
            ? 0
            : survey.keysAfter();
    long applied = disk.applied();
    if (survey.common().containsKey(shard)) {
      strays.addAll(ownStrays(shard, disk, survey.common()));
    }
    disk.readLog(
        entry -> {
          entry.updateStaged(staged);
          if (entry instanceof LogEntry.Applied(Commit commit)) {
            strays.addAll(straysOf(commit, survey.reached()));
            // A rebuild's commits may have been applied only up to this one.
            boolean endsOnRenumbered =
                survey.contents()
                    && commit.link().version() == applied
                    && commit.link().isRenumbered();
            if (sought.contains(commit.link().id()) || endsOnRenumbered) {
              recent.add(commit.link());
            }
            if (commit.link().version() > keysAfter && !commit.batch().idempotencyKey().isEmpty()) {
              keys.add(
                  new Command.UsedKey(commit.batch().idempotencyKey(), commit.link().version()));
              if (keys.size() > MOST_KEYS) {
                keys.remove();
              }
            }
          }
        });
    Inventory inventory =
        new Inventory(
            new ReplicaReport(shard, applied, recent, staged.keySet(), List.copyOf(keys)),
            strays,
            staged.entrySet().stream()
                .filter(write -> write.getValue().stores() != 0)
                .map(write -> holdOf(shard, write.getKey(), write.getValue()))
                .toList(),
            new FoundGraphs(),
            new FoundGraphs(),
            new HashMap<>(),
            new HashMap<>());
    if (survey.contents()) {
      inventory.add(disk.view(applied), inventory.graphs);
      for (WriteId id : survey.writes()) {
        WritePart batch = staged.get(id);
        if (batch != null && !batch.idempotencyKey().isEmpty()) {
          inventory.stagedKeys.put(id, batch.idempotencyKey());
        }
        if (batch != null) {
          disk.preview(batch, view -> inventory.add(view, inventory.stagedGraphs));
        }
      }
    }
    return inventory;
  }

  /** Its report, with the keys of these commits if it has staged them. */
  ReplicaReport report(Collection<Link> committed) {
    return new ReplicaReport(
        report.shard(),
        report.applied(),
        report.recent(),
        report.staged(),
        Stream.concat(
                report.keys().stream(),
                committed.stream()
                    .filter(link -> stagedKeys.containsKey(link.id()))
                    .map(
                        link ->
                            new Command.UsedKey(
                                requireNonNull(stagedKeys.get(link.id())), link.version())))
            .toList());
  }

  /** Without the commits in its log that its shard has gone on without. */
  Inventory without(Gaps gaps) {
    LongPredicate stands = version -> !gaps.holds(report.shard(), version);
    return new Inventory(
        new ReplicaReport(
            report.shard(),
            report.applied(),
            report.recent().stream().filter(link -> stands.test(link.version())).toList(),
            report.staged(),
            report.keys().stream().filter(key -> stands.test(key.version())).toList()),
        strays.stream().filter(stray -> stands.test(stray.version())).toList(),
        shared,
        graphs,
        stagedGraphs,
        predicates,
        stagedKeys);
  }

  private static Hold holdOf(int shard, WriteId id, WritePart batch) {
    ShardChange change = ShardChange.decode(new Decoder(batch.change()));
    boolean listed = !batch.hasFiles() && change.clearedGraphs().isEmpty();
    return Hold.of(
        shard,
        id,
        batch.stores(),
        listed
            ? Stream.concat(change.deletes().stream(), change.inserts().stream()).toList()
            : List.of());
  }

  /** A majority that lacks more than fits has lost its folders, and needs a whole copy anyway. */
  private static List<Stray> ownStrays(int shard, SurveyedShard disk, Map<Integer, Long> common) {
    long after = requireNonNull(common.get(shard));
    AtomicLong room = new AtomicLong(MOST_OWN_STRAY_BYTES / common.size());
    List<Stray> own = new ArrayList<>();
    disk.readLog(
        entry -> {
          if (entry instanceof LogEntry.Applied(Commit(Link link, WritePart batch))
              && link.version() > after
              && !batch.hasFiles()
              && room.addAndGet(-batch.weight()) >= 0) {
            own.add(new Stray(shard, link.version(), link.id(), batch));
          }
        });
    return room.get() < 0 ? List.of() : own;
  }

  private static void stageStrays(int shard, SurveyedShard disk, ReplicaRequest.Survey survey) {
    List<CompletableFuture<Void>> held =
        survey.strays().stream()
            .filter(stray -> stray.shard() == shard && stray.version() > disk.applied())
            .map(stray -> disk.stage(stray.id(), stray.batch(), List.of()))
            .toList();
    if (!held.isEmpty()) {
      Fiber.await(disk.sync());
      held.forEach(Fiber::await);
    }
  }

  /** A commit's batches for the shards that have not reached it. */
  static List<Stray> straysOf(Commit commit, Map<Integer, Long> reached) {
    return straysOf(commit.link(), commit.batch().siblings(), reached);
  }

  static List<Stray> straysOf(Link link, byte[] batches, Map<Integer, Long> reached) {
    List<ShardBatch> siblings = ShardBatch.decode(batches);
    long version = link.version();
    return siblings.stream()
        .filter(sibling -> reached.getOrDefault(sibling.shard(), version) < version)
        .filter(sibling -> !sibling.batch().hasFiles())
        .map(sibling -> new Stray(sibling.shard(), version, link.id(), sibling.batch()))
        .toList();
  }

  /** Reads a view through, and closes it. */
  private void add(ShardView view, FoundGraphs found) {
    try (view) {
      int[][] rows = new int[4][ROWS];
      Slice term = new Slice();
      IntFunction<Slice> read =
          id -> {
            view.read(id, term);
            return term;
          };
      BitSet graphIds = new BitSet();
      Map<Integer, Spread> spreads = new HashMap<>();
      ShardView.Cursor cursor = view.cursor();
      cursor.seekQuads(ShardView.ANY, ShardView.ANY, ShardView.ANY, null);
      for (int count = ROWS; count == ROWS; ) {
        count = cursor.next(rows[0], rows[1], rows[2], rows[3], 0, ROWS);
        for (int row = 0; row < count; row++) {
          Namespaces subject = Namespaces.of(read.apply(rows[0][row]).namespace());
          Namespaces object = Namespaces.of(read.apply(rows[2][row]).namespace());
          spreads.merge(rows[1][row], new Spread(subject, object, 1), Spread::plus);
          graphIds.set(rows[3][row]);
        }
      }
      graphIds.stream().forEach(id -> found.add(read.apply(id).toTerm()));
      spreads.forEach(
          (id, spread) -> predicates.merge(read.apply(id).toTerm(), spread, Spread::plus));
    }
  }

  void encode(Encoder out) {
    out.number(report.shard())
        .number(report.applied())
        .list(report.recent(), ReplicaRequest::encodeLink);
    out.list(report.staged(), (_, id) -> id.encode(out))
        .list(report.keys(), (_, key) -> key.encode(out));
    graphs.encode(
        out.list(strays, (_, stray) -> stray.encode(out))
            .list(shared, (_, hold) -> hold.encode(out)));
    stagedGraphs.encode(out);
    out.list(stagedKeys.entrySet(), (_, key) -> key.getKey().encode(out.string(key.getValue())));
    out.number(predicates.size());
    predicates.forEach(
        (predicate, spread) -> {
          spread.subjects().encode(out.term(predicate));
          spread.objects().encode(out);
          out.number(spread.quads());
        });
  }

  static Inventory decode(Decoder in) {
    ReplicaReport report =
        new ReplicaReport(
            in.natural(),
            in.number(),
            in.list(ReplicaRequest::decodeLink),
            Set.copyOf(in.list(WriteId::decode)),
            in.list(Command.UsedKey::decode));
    Inventory inventory =
        new Inventory(
            report,
            in.list(Stray::decode),
            in.list(Hold::decode),
            FoundGraphs.decode(in),
            FoundGraphs.decode(in),
            new HashMap<>(),
            new HashMap<>());
    for (int left = in.count(); left > 0; left--) {
      String key = in.string();
      inventory.stagedKeys.put(WriteId.decode(in), key);
    }
    for (int left = in.count(); left > 0; left--) {
      inventory.predicates.put(
          in.term(), new Spread(Namespaces.decode(in), Namespaces.decode(in), in.number()));
    }
    return inventory;
  }
}
