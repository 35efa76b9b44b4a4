package dev.hindsight.replica;

import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.ledger.member.Witnesses;
import dev.hindsight.storage.ShardView;
import dev.hindsight.storage.ShardViews;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import dev.hindsight.writer.protocol.Timers;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Hosts whichever shards the ledger's layout gives this node, as a voter or a follower. */
public final class ReplicaServer implements ShardViews, AutoCloseable {

  private static final long TESTIMONY_MILLIS = 1_500;
  private static final long NOTING_MILLIS = 2_500;
  private static final long SEARCH_MILLIS = 60_000;
  private static final byte[] NOTHING = {};
  private static final CompletableFuture<byte[]> NO_REPLY =
      CompletableFuture.completedFuture(NOTHING);

  private final String self;
  private final Hosting hosting;
  private final DiskWatch watch;

  private ReplicaServer(Path folder, Network network, LedgerClient ledger) {
    self = network.self();
    hosting = new Hosting(new Surroundings(network, ledger, Timers.SYSTEM), folder);
    watch = new DiskWatch(folder);
  }

  /**
   * Returns at once, and starts serving in the background.
   *
   * @param folder gets a folder {@code shard-N} for each shard
   */
  public static ReplicaServer start(Path folder, Network network, LedgerClient ledger) {
    ReplicaServer server = new ReplicaServer(folder, network, ledger);
    network.serve(Service.REPLICA, server::handle);
    server.hosting.start();
    return server;
  }

  /** How a ledger member reaches the replica nodes. */
  public static Witnesses witnesses(Network network) {
    return witnesses(network, List.of());
  }

  /** The same in a cluster whose configuration names these replica nodes. */
  public static Witnesses witnesses(Network network, List<String> configured) {
    return new Witnesses() {
      @Override
      public CompletableFuture<Testimony> ask(String node, long leastFact) {
        return hear(
            node,
            new ReplicaRequest.Testify(leastFact),
            leastFact == 0 ? TESTIMONY_MILLIS : NOTING_MILLIS);
      }

      @Override
      public CompletableFuture<Testimony> call(String node) {
        return hear(node, new ReplicaRequest.AnswerRoll(), TESTIMONY_MILLIS);
      }

      @Override
      public CompletableFuture<?> note(String node, Mark mark) {
        return network.call(
            node,
            Service.REPLICA,
            new ReplicaRequest.Note(mark, Dossier.Proofs.NONE).encode(0),
            NOTING_MILLIS);
      }

      private CompletableFuture<Testimony> hear(String node, ReplicaRequest request, long millis) {
        return network
            .call(node, Service.REPLICA, request.encode(0), millis)
            .thenApply(reply -> Testimony.decode(new Decoder(reply)));
      }

      @Override
      public CompletableFuture<Logs> search(String node, List<WriteId> writes) {
        return network
            .call(
                node,
                Service.REPLICA,
                new ReplicaRequest.Survey(false, false, writes).encode(0),
                SEARCH_MILLIS)
            .thenApply(reply -> LedgerRebuild.Answer.decode(reply).logs());
      }

      @Override
      public List<String> configured() {
        return configured;
      }
    };
  }

  /** Whether the node knows its shards, and all of them acknowledge writes and answer queries. */
  public boolean ready() {
    return hosting.knowsLayout()
        && diskTakesWrites()
        && status().stream().allMatch(ShardStatus::isServing);
  }

  /** False while the disk is full, failing or frozen. */
  public boolean diskTakesWrites() {
    return watch.takesWrites();
  }

  public List<ShardStatus> status() {
    return hosting.all().filter(shard -> !shard.isRetired()).map(HostedShard::status).toList();
  }

  @Override
  public CompletableFuture<ShardView> open(int shard, long version, long lastCommit) {
    try {
      HostedShard.Life life = lifeOf(shard);
      long applied = life.disk().applied();
      if (applied > lastCommit && applied <= version) {
        throw new HindsightException(
            ErrorCode.NOT_READY,
            "shard %d on %s has commit %d, which is not in the ledger's history"
                .formatted(shard, self, applied));
      }
      if (life.replica().hasApplied(lastCommit)) {
        return view(life, version);
      }
      if (life.disk().awaitsLoad()) {
        // A majority prepared it before it committed, so another copy can answer now.
        throw new HindsightException(
            ErrorCode.NOT_READY, "shard " + shard + " on " + self + " is still taking in a load");
      }
      return life.replica().awaitApplied(lastCommit).thenCompose(_ -> view(life, version));
    } catch (HindsightException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }

  private static CompletableFuture<ShardView> view(HostedShard.Life life, long version) {
    try {
      return life.disk().open(version);
    } catch (HindsightException failure) {
      throw failure.code() == ErrorCode.VERSION_GONE
          ? failure
          : new HindsightException(ErrorCode.NOT_READY, failure.getMessage(), failure);
    }
  }

  private HostedShard.Life lifeOf(int shard) {
    HostedShard hosted = hosting.get(shard);
    HostedShard.Life life = hosted == null ? null : hosted.life();
    if (life == null) {
      throw new HindsightException(
          ErrorCode.NOT_READY, "shard " + shard + " is not open on " + self);
    }
    return life;
  }

  private CompletableFuture<byte[]> handle(byte[] message) {
    Decoder in = new Decoder(message);
    int shard = in.natural();
    ReplicaRequest request = ReplicaRequest.decode(in);
    Executor aside = task -> Thread.ofPlatform().daemon().name("survey").start(task);
    return switch (request) {
      case ReplicaRequest.Survey survey ->
          Blocking.call(aside, () -> hosting.survey(survey).encode());
      case ReplicaRequest.Testify(long leastFact) ->
          hosting.testify(leastFact).thenApply(said -> said.encode(new Encoder()).toBytes());
      case ReplicaRequest.AnswerRoll _ ->
          hosting.answerRoll().thenApply(said -> said.encode(new Encoder()).toBytes());
      case ReplicaRequest.Note(Mark mark, Dossier.Proofs proofs) ->
          Blocking.run(aside, () -> hosting.dossier().note(mark, proofs)).thenApply(_ -> NOTHING);
      case ReplicaRequest.ReadDossier _ ->
          Blocking.call(aside, () -> hosting.dossier().whole().encode(new Encoder()).toBytes());
      case ReplicaRequest.KeepVersions(List<Long> versions) -> {
        hosting.keep(versions);
        yield NO_REPLY;
      }
      case ReplicaRequest.Count count ->
          open(shard, count.version(), count.lastCommit())
              .thenCompose(view -> Blocking.call(aside, () -> count(view, count.predicates())));
      case ReplicaRequest.Probe _ ->
          lifeOf(shard)
              .replica()
              .probe()
              .thenApply(
                  applied -> new Encoder(16).number(applied).bool(diskTakesWrites()).toBytes());
      default -> handle(lifeOf(shard), request);
    };
  }

  private static byte[] count(ShardView view, List<Term> predicates) {
    try (view) {
      Encoder counts = new Encoder();
      ShardView.Cursor cursor = view.cursor();
      for (Term predicate : predicates) {
        int id = view.find(predicate.bytes(), 0, predicate.bytes().length);
        if (id != ShardView.ANY) {
          cursor.seekQuads(ShardView.ANY, id, ShardView.ANY, null);
        }
        counts.number(id == ShardView.ANY ? 0 : cursor.skipAll());
      }
      return counts.toBytes();
    }
  }

  private static CompletableFuture<byte[]> handle(HostedShard.Life life, ReplicaRequest request) {
    LocalShard disk = life.disk();
    return switch (request) {
      case ReplicaRequest.Upload upload -> disk.receive(upload).thenApply(_ -> NOTHING);
      case ReplicaRequest.LoadState load -> {
        disk.keep(load);
        yield NO_REPLY;
      }
      case ReplicaRequest.ListUploads _ -> disk.uploads();
      case ReplicaRequest.ReadSegment read -> disk.read(read);
      case ReplicaRequest.Borrow borrow ->
          life.replica()
              .awaitApplied(borrow.leastVersion())
              .handle((_, _) -> borrow)
              .thenCompose(disk::lend);
      case ReplicaRequest.ReadCheckpoint read -> disk.read(read);
      case ReplicaRequest.ReadKept read ->
          life.replica().awaitApplied(read.lastCommit()).thenCompose(_ -> disk.read(read));
      default -> handle(life.replica(), request);
    };
  }

  /** The requests that move no files. */
  static CompletableFuture<byte[]> handle(Replica replica, ReplicaRequest request) {
    switch (request) {
      case ReplicaRequest.Stage stage -> {
        return replica.stage(stage).thenApply(ReplicaServer::encode);
      }
      case ReplicaRequest.Confirm confirm -> {
        return replica.confirm(confirm).thenApply(ReplicaServer::encode);
      }
      case ReplicaRequest.Probe _ -> {
        return replica.probe().thenApply(ReplicaServer::encode);
      }
      case ReplicaRequest.Pull pull -> {
        return replica.pull(pull).thenApply(Pulled::encode);
      }
      case ReplicaRequest.Notice notice -> replica.notice(notice);
      case ReplicaRequest.Discard(WriteId id) -> replica.discard(id);
      default -> throw new IllegalArgumentException("a request for files: " + request);
    }
    return NO_REPLY;
  }

  private static byte[] encode(long number) {
    return new Encoder(16).number(number).toBytes();
  }

  /** Stops every shard, and waits until its folder is closed. */
  @Override
  public void close() {
    watch.close();
    hosting.close();
  }
}
