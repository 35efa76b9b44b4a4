package dev.hindsight.replica;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Timeline;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.client.SimulatedClient;
import dev.hindsight.ledger.keeper.Delivery;
import dev.hindsight.ledger.keeper.Keeper;
import dev.hindsight.ledger.keeper.KeeperMetadata;
import dev.hindsight.ledger.keeper.KeptOutlines;
import dev.hindsight.ledger.keeper.Replicas;
import dev.hindsight.replica.SimulatedDisk.Platter;
import dev.hindsight.replica.folder.Commit;
import dev.hindsight.replica.folder.Provenance;
import dev.hindsight.simulation.MemoryDisk;
import dev.hindsight.simulation.Simulator;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A replica node's machine: the real {@link Keeper} and {@link Replica}s, placed as {@link Hosting}
 * places them.
 */
public final class SimulatedNode implements Replicas {
  private static final String KEEPER_FOLDER = "/keeper";
  private static final long LAYOUT_WAIT_MILLIS = 2_000;
  private static final long RETRY_MICROS = 250_000;

  /** Hears what a node's shards do. */
  public interface Observer {
    /** One of a store's own replicas is about to apply a commit. */
    void applies(String store, Link link);

    void copied();

    void failed(String why);
  }

  /** What all nodes share. */
  public record World(
      Simulator simulator,
      List<String> members,
      long logBytes,
      Map<String, SimulatedNode> nodes,
      Observer observer) {}

  /** All that outlives its process. */
  public static final class Disk {
    private final MemoryDisk files;
    private final Map<Integer, Platter> platters = new TreeMap<>();

    public Disk() {
      this(new MemoryDisk());
    }

    private Disk(MemoryDisk files) {
      this.files = files;
    }

    public Disk afterPowerCut(RandomGenerator random) {
      Disk copy = new Disk(files.afterPowerCut(random));
      platters.forEach((shard, platter) -> copy.platters.put(shard, platter.copy()));
      return copy;
    }

    /** Spoils some of the keeper's files, and the shards' data or parts of their logs. */
    public Disk damaged(RandomGenerator random) {
      Disk copy = afterPowerCut(random);
      copy.files.damage(random);
      for (Platter platter : copy.platters.values()) {
        if (random.nextBoolean()) {
          platter.flushed.clear();
        } else {
          platter.log.removeIf(_ -> random.nextInt(4) == 0);
        }
      }
      return copy;
    }

    public MemoryDisk files() {
      return files;
    }

    public Path keeperFolder() {
      return files.path(KEEPER_FOLDER);
    }

    /** The last commit of a shard that it has synced. */
    public long lastCommit(int shard) {
      return platters.getOrDefault(shard, new Platter()).lastCommit();
    }
  }

  /** Hears of each commit that is applied, with the microseconds that it waited for the disk. */
  public LongConsumer onApplied = _ -> {};

  /** How long its disk takes to prepare a load, and then to apply it. */
  public long preparingMillis;

  public long applyingMillis;

  private final World world;
  private final String name;
  private final Map<Integer, SimulatedShard> shards = new TreeMap<>();
  private Disk disk = new Disk();
  private Simulator.Host host;
  private Keeper keeper;
  private ReplicaContext context;
  private Layout followed;

  public SimulatedNode(World world, String name) {
    this.world = world;
    this.name = name;
  }

  /** Starts its process on what a power cut leaves of a disk. */
  public void start(Disk from) {
    disk = from.afterPowerCut(random());
    host = world.simulator.boot(name);
    shards.clear();
    followed = Layout.EMPTY;
    keeper =
        new Keeper(
            disk.keeperFolder(),
            host,
            world.members,
            this,
            host.newThread(),
            random(),
            world.logBytes);
    context =
        new ReplicaContext(
            host,
            new SimulatedClient(host, world.members, random()),
            host.timers(),
            keeper::metadata);
    host.serve(Service.KEEPER, keeper);
    host.serve(
        Service.REPLICA,
        message -> {
          Decoder in = new Decoder(message);
          return ReplicaServer.handle(open(in.natural()).replica, ReplicaRequest.decode(in));
        });
    host.soon(this::watch);
    host.every(Keeper.SCRUB_MILLIS, keeper::scrub);
  }

  public Simulator.Host host() {
    return host;
  }

  public Disk disk() {
    return disk;
  }

  /** The metadata of a node that has never run, until its keeper has read its own. */
  public KeeperMetadata metadata() {
    return requireNonNullElse(keeper.metadata(), KeeperMetadata.NONE);
  }

  RandomGenerator random() {
    return world.simulator.random;
  }

  Observer observer() {
    return world.observer;
  }

  Map<Integer, Platter> platters() {
    return disk.platters;
  }

  private void watch() {
    LedgerClient ledger = context.ledger();
    if (keeper.metadata() == null) {
      keeper.open();
    }
    ledger
        .layout(followed.epoch(), LAYOUT_WAIT_MILLIS)
        .thenCompose(
            layout ->
                layout.epoch() < followed.epoch()
                    ? ledger.snapshot().thenApply(Catalog::layout)
                    : CompletableFuture.completedFuture(layout))
        .thenAccept(this::follow)
        .thenCompose(
            _ ->
                unwanted().isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : ledger.snapshot().thenCompose(this::evict))
        .whenComplete((_, _) -> host.afterMicros(RETRY_MICROS, this::watch));
  }

  private void follow(Layout layout) {
    if (layout.epoch() == followed.epoch()) {
      return;
    }
    List.copyOf(shards.keySet()).stream()
        .filter(id -> !Provenance.Identity.of(followed, id).isIn(layout))
        .forEach(this::stop);
    followed = layout;
    for (Shard shard : layout.shardsOn(name)) {
      if (shards.containsKey(shard.id())) {
        shards.get(shard.id()).place(layout);
      } else if (!shard.retired() || platters().containsKey(shard.id()) || !hasHeirHere(shard)) {
        shards.put(shard.id(), new SimulatedShard(this, context, layout, shard.id()));
      }
    }
  }

  private Stream<Shard> childrenOf(Shard shard) {
    return followed.shards().stream().filter(child -> child.parent() == shard.id());
  }

  private boolean hasHeirHere(Shard shard) {
    return childrenOf(shard)
        .anyMatch(child -> platters().containsKey(child.id()) || hasHeirHere(child));
  }

  private boolean isHere(Shard shard) {
    return shard.nodes().contains(name);
  }

  private boolean isSuperseded(Shard shard) {
    return shard.retired()
        && childrenOf(shard)
            .filter(this::isHere)
            .allMatch(child -> serves(child.id()) || isSuperseded(child));
  }

  private List<Shard> unwanted() {
    return followed.shards().stream()
        .filter(shard -> shards.containsKey(shard.id()) || platters().containsKey(shard.id()))
        .filter(shard -> !isHere(shard) || isSuperseded(shard))
        .toList();
  }

  private CompletableFuture<Void> evict(Catalog catalog) {
    follow(catalog.layout());
    List<CompletableFuture<?>> deletions = new ArrayList<>();
    for (Shard shard : unwanted()) {
      boolean succeeded =
          followed.heirsOf(shard).stream()
              .allMatch(
                  heir ->
                      Roster.isMajority(
                          heir.voters(),
                          voter ->
                              world.nodes.get(voter).serves(heir.id(), catalog.timeline().name())));
      if (succeeded || !isHere(shard)) {
        stop(shard.id());
      }
      Platter platter = platters().getOrDefault(shard.id(), new Platter());
      Disposal disposal = new Disposal(context, catalog, shard, platter.provenance);
      if (succeeded && disposal.mayTouch()) {
        deletions.add(
            disposal.mayDelete().thenApply(may -> may ? platters().remove(shard.id()) : null));
      }
    }
    return CompletableFuture.allOf(deletions.toArray(CompletableFuture<?>[]::new));
  }

  boolean isLeftBehind(int shard, Layout layout, Timeline timeline) {
    Platter platter = platters().get(shard);
    return platter != null
        && timeline.eras().stream().anyMatch(Timeline.Era::isForced)
        && Provenance.isLeftBehind(
            platter.provenance, shard, platter.lastCommit(), layout, timeline);
  }

  /** Whether it could give up what a history lacks, and would then have a shard as of a commit. */
  public boolean canRewind(int shard, long commit, Catalog catalog) {
    Platter platter = platters().getOrDefault(shard, new Platter());
    long flushed = SimulatedDisk.versionOf(platter.flushed);
    return !Provenance.isOfAnotherShard(
            platter.provenance, shard, platter.lastCommit(), catalog.layout(), catalog.timeline())
        && (flushed == commit
            || (flushed < commit
                && platter.links().stream().anyMatch(link -> link.version() == commit)));
  }

  /** What a salvage finds in the logs that it has set aside for a store. */
  public boolean lostVersionsThatAreReused(String store, Catalog present) {
    // A generator of its own leaves the simulation's draws alone.
    Path copy = disk.afterPowerCut(new Random(0)).keeperFolder();
    return metadata().fences().stream()
        .filter(fence -> fence.store().equals(store))
        .anyMatch(
            fence -> {
              Branch lost = new Branch(store);
              KeptOutlines.readBehind(fence, copy, lost::add);
              return lost.finish() && lost.reusesVersionsOf(present);
            });
  }

  private void stop(int shard) {
    Optional.ofNullable(shards.remove(shard)).ifPresent(SimulatedShard::stop);
  }

  /** A shard finds its files damaged, and goes on without them. */
  public void repair(int shard) {
    open(shard).replica.stop(new HindsightException(ErrorCode.NOT_READY, "its files are damaged"));
    platters().remove(shard);
  }

  /** Has every shard flush its data, and forget its log. */
  public void compact() {
    shards.values().stream()
        .filter(shard -> host.isUp() && shard.replica != null)
        .forEach(shard -> shard.disk.compact());
  }

  public int stagedBatches(int shard) {
    compact();
    return platters().get(shard).staged().size();
  }

  private Replica replicaOf(int shard) {
    return shards.containsKey(shard) && host.isUp() ? shards.get(shard).replica : null;
  }

  private SimulatedShard open(int shard) {
    if (replicaOf(shard) == null) {
      throw new HindsightException(
          ErrorCode.NOT_READY, "shard " + shard + " is not open on " + name);
    }
    return shards.get(shard);
  }

  public boolean serves(int shard) {
    return replicaOf(shard) != null && replicaOf(shard).state() == Replica.State.SERVING;
  }

  public boolean serves(int shard, long history) {
    return serves(shard) && replicaOf(shard).history() == history;
  }

  /** What a query finds in a shard as of a catalog. */
  public CompletableFuture<List<Link>> read(int shard, Catalog catalog) {
    Replica replica = open(shard).replica;
    List<Commit> data = open(shard).disk.data;
    replica.require(catalog.timeline().name());
    replica.noteRead();
    return replica
        .awaitApplied(catalog.lastCommit(shard))
        .thenApply(
            _ ->
                data.stream()
                    .map(Commit::link)
                    .filter(link -> link.version() <= catalog.version())
                    .toList());
  }

  CompletableFuture<List<Commit>> borrow(String peer, int shard, ReplicaRequest.Borrow request) {
    return host.call(peer, request, 1_000, _ -> world.nodes.get(peer).lend(shard, request));
  }

  private CompletableFuture<List<Commit>> lend(int shard, ReplicaRequest.Borrow request) {
    Replica replica = open(shard).replica;
    SimulatedDisk lent = open(shard).disk;
    replica.requireLendable(request);
    return replica
        .awaitApplied(request.leastVersion())
        .handle(
            (_, _) -> {
              replica.requireLendable(request);
              if (lent.applied() < request.leastVersion()) {
                throw new HindsightException(ErrorCode.NOT_READY, "it is behind");
              }
              world.observer.copied();
              return List.copyOf(lent.data);
            });
  }

  @Override
  public CompletableFuture<int[]> deliver(Delivery delivery) {
    return Recipients.deliver(delivery, this::replicaOf, host.timers());
  }

  @Override
  public boolean areRead() {
    return shards.keySet().stream()
        .anyMatch(shard -> replicaOf(shard) != null && replicaOf(shard).isOftenRead());
  }

  @Override
  public int[] serving() {
    return shards.keySet().stream()
        .filter(shard -> replicaOf(shard) != null && replicaOf(shard).takesWrites())
        .mapToInt(shard -> shard)
        .toArray();
  }

  @Override
  public CompletableFuture<Map<Integer, String>> stores() {
    Map<Integer, String> stores = new TreeMap<>();
    platters().values().forEach(platter -> Provenance.addStore(platter.provenance, stores));
    return CompletableFuture.completedFuture(stores);
  }

  @Override
  public boolean diskTakesWrites() {
    return true;
  }

  @Override
  public CompletableFuture<Map<Integer, Long>> applied() {
    return CompletableFuture.completedFuture(
        platters().keySet().stream().collect(Collectors.toMap(shard -> shard, disk::lastCommit)));
  }
}
