package dev.hindsight.replica.salvage;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.client.LedgerAdmin;
import dev.hindsight.ledger.keeper.AsideLogs;
import dev.hindsight.ledger.keeper.Fence;
import dev.hindsight.ledger.keeper.StatusReport;
import dev.hindsight.ledger.keeper.StatusRequest;
import dev.hindsight.ledger.log.Lineage;
import dev.hindsight.ledger.protocol.LogOwner;
import dev.hindsight.ledger.protocol.LogPage;
import dev.hindsight.ledger.protocol.MemberStatus;
import dev.hindsight.ledger.state.KeeperMembership;
import dev.hindsight.replica.Branch;
import dev.hindsight.replica.RecoverableFiles;
import dev.hindsight.replica.RecoverableFiles.FoundReplica;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.Network;
import dev.hindsight.wire.Service;
import dev.hindsight.writer.protocol.ReplicaRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger and the nodes say of a store that may be fenced.
 *
 * @param present the ledger's own log
 * @param remains by node, of those that answered
 */
record FencedStore(String name, Branch present, Map<String, RecoverableFiles> remains) {
  private static final long LISTING_MILLIS = 20_000;

  /** A member makes only a few images a second, and keepers may want those. */
  static final long REST_NANOS = 600_000_000;

  private static final int TRIES = 20;

  /** Asks the ledger's members, and then these nodes and all in the layout. It blocks. */
  static FencedStore survey(
      Network network, LedgerClient ledger, List<String> members, List<String> nodes, String name) {
    Branch present = readPresent(network, members, name, Fiber.await(ledger.snapshot()));
    byte[] request = new ReplicaRequest.ListRemains(name).encode(0);
    Stream<LogOwner> all =
        Stream.concat(
                nodes.stream(),
                present.layout().shards().stream().flatMap(shard -> shard.nodes().stream()))
            .distinct()
            .map(node -> new LogOwner(node, Service.REPLICA));
    return new FencedStore(
        name,
        present,
        Fiber.await(
            LogOwner.askAll(
                network,
                all,
                new Encoder().raw(request, 0, request.length),
                LISTING_MILLIS,
                RecoverableFiles::decode)));
  }

  private static Branch readPresent(
      Network network, List<String> members, String name, Catalog seen) {
    for (int tries = 0; tries < TRIES; tries++) {
      for (MemberStatus member : new LedgerAdmin(network, members).statuses()) {
        Branch log = read(network, LogOwner.member(member.name()), member.index(), name);
        if (log != null && log.includes(seen.version())) {
          return log;
        }
      }
      Fiber.sleepNanos(REST_NANOS);
    }
    throw new HindsightException(
        ErrorCode.LEDGER_UNREACHABLE, "no member of the ledger gives its log");
  }

  private static @Nullable Branch read(
      Network network, LogOwner owner, long leastIndex, String name) {
    Branch log = new Branch(name);
    boolean fetched =
        LogPage.fetch(
                network,
                owner,
                new LogPage.Request(LogPage.COMMITTED, 0, leastIndex),
                records -> CompletableFuture.runAsync(() -> records.forEach(log::add)))
            .handle((_, failure) -> failure == null)
            .join();
    return fetched && log.finish() ? log : null;
  }

  /**
   * Describes its writes in the present history after a version. A member gives only an image, so
   * keepers are asked for the entries. It blocks.
   */
  List<String> writesAfter(long version, Network network) {
    List<String> summary = present.writesAfter(version, false);
    for (String keeper : summary.isEmpty() ? List.<String>of() : keepersIn(present)) {
      Branch log = read(network, LogOwner.keeper(keeper), 0, name);
      if (log != null
          && log.hasEachWriteAfter(version)
          && present.shards().stream()
              .allMatch(shard -> present.lastCommit(shard.id()) <= log.partsFrom(present))) {
        List<String> each = log.writesAfter(version, false);
        return each.isEmpty() ? summary : each;
      }
    }
    return summary;
  }

  @Nullable Store store() {
    return present.layout().store(name);
  }

  boolean isWaived() {
    Store store = store();
    return store != null && present.state().membership().waived().containsKey(store.id());
  }

  /** Null unless the ledger has fenced it. */
  KeeperMembership.@Nullable Fencing fencing() {
    Store store = store();
    return store == null ? null : present.state().membership().fenced().get(store.id());
  }

  private List<Lineage> salvagedLogs() {
    Store store = store();
    return store == null
        ? List.of()
        : present.state().membership().salvaged().getOrDefault(store.id(), List.of());
  }

  /** Whether a keeper has fenced it for an entry that no salvage has dealt with. */
  boolean hasOpenFence() {
    return remains.values().stream().flatMap(this::openFences).findAny().isPresent();
  }

  /** Whether a node's keeper is one that has. */
  boolean keptALostLog(String node) {
    return openFences(requireNonNull(remains.get(node))).findAny().isPresent();
  }

  private Stream<Fence> openFences(RecoverableFiles node) {
    return node.fencesOf(name)
        .filter(
            fence ->
                !present.lineage().contains(fence.lost())
                    && salvagedLogs().stream().noneMatch(log -> log.contains(fence.lost())));
  }

  /** Whether the ledger and the store's keepers have yet to find out what the others know. */
  boolean isUnsettled() {
    return isWaived()
        || (store() != null && fencing() == null && hasOpenFence())
        || keepersIn(present).stream()
            .flatMap(node -> Stream.ofNullable(remains.get(node)))
            .anyMatch(
                node -> node.metadata().ancestry().name() != present.catalog().timeline().name());
  }

  /**
   * Whether a node has a lost log that it had not set aside when it was listed. Its replica may
   * have fenced the store first. It may be a keeper only in the lost branch. It blocks.
   */
  boolean missesALostLog(Network network) {
    return Fiber.await(
            LogOwner.askAll(
                network,
                remains.keySet().stream().map(LogOwner::keeper),
                StatusRequest.LOOK.encode(),
                LISTING_MILLIS,
                StatusReport::decode))
        .entrySet()
        .stream()
        .anyMatch(
            each -> missesALostLog(requireNonNull(remains.get(each.getKey())), each.getValue()));
  }

  private boolean missesALostLog(RecoverableFiles listed, StatusReport keeper) {
    return !listed.metadata().fences().containsAll(keeper.metadata().fences())
        || keeper.hasLog(
            log ->
                log.last().era() != present.lineage().last().era()
                    && !present.lineage().contains(log.lastSettled()));
  }

  static List<String> keepersIn(Branch branch) {
    return branch.shards().isEmpty() ? List.of() : branch.shards().getFirst().voters();
  }

  /** The log of a salvage that has given the store new shards and not filled them, or null. */
  @Nullable Lineage unfinished() {
    List<Shard> shards = present.shards();
    boolean renewed =
        present.layout().shards().reversed().stream()
            .filter(
                shard ->
                    shard.retired()
                        && !shards.isEmpty()
                        && shard.store() == shards.getFirst().store())
            .limit(1)
            .anyMatch(Shard::isSalvaged);
    return renewed
            && !salvagedLogs().isEmpty()
            && shards.stream().allMatch(shard -> present.lastCommit(shard.id()) == 0)
        ? salvagedLogs().getLast()
        : null;
  }

  /**
   * Whether every voter of a shard has set its data aside, for writes that the present history
   * lacks, so that none can refill another. Only a keeper with their log would have fenced the
   * store.
   */
  boolean isStranded(Shard shard) {
    List<FoundReplica> own =
        replicas().stream().filter(replica -> replica.isOf(present.layout(), shard.id())).toList();
    long last = present.lastCommit(shard.id());
    return remains.keySet().containsAll(shard.voters())
        && last > 0
        && last < present.catalog().timeline().ancestry().firstVersion()
        && own.stream().allMatch(replica -> replica.setAside() || replica.lastCommit() < last)
        && own.stream()
            .anyMatch(replica -> replica.setAside() && !present.includes(replica.flushedVersion()));
  }

  /** Whether a shard will never catch up without a salvage. */
  boolean isStuck(Shard shard) {
    return isStranded(shard) || isEmptied(shard);
  }

  /**
   * Whether all its nodes answer, and none has any of the commits that the ledger has forgotten.
   */
  private boolean isEmptied(Shard shard) {
    Layout layout = present.layout();
    return remains.keySet().containsAll(shard.nodes())
        && present.commits(shard.id(), 0).truncatedThrough() > 0
        && IntStream.iterate(
                shard.id(), id -> id != Shard.NO_PARENT, id -> layout.shard(id).parent())
            .noneMatch(
                id ->
                    replicas().stream()
                        .anyMatch(
                            replica ->
                                replica.isOf(layout, id)
                                    && !replica.setAside()
                                    && replica.lastCommit() > 0));
  }

  /**
   * Whether a folder has followed another branch than this one. It is for the versions that two
   * branches of one history have both given out, of which a folder's note tells nothing.
   */
  boolean isOfAnotherBranch(FoundReplica folder, Branch branch) {
    long last = branch.lastCommit(folder.shard());
    return keptAnotherBranch(folder, branch)
        || (folder.lastCommit() != last && endsWithThePresent(folder))
        || (folder.lastCommit() != last
            && replicas().stream()
                .anyMatch(
                    other ->
                        other.isOf(branch.layout(), folder.shard())
                            && other.lastCommit() == last
                            && !keptAnotherBranch(other, branch)));
  }

  private boolean endsWithThePresent(FoundReplica folder) {
    return !folder.setAside()
        && folder.isOf(present.layout(), folder.shard())
        && folder.shard() < present.layout().shards().size()
        && folder.lastCommit() == present.lastCommit(folder.shard());
  }

  /**
   * Whether a folder has followed another branch, by the word of its node's keeper, if that keeps
   * the store.
   */
  private boolean keptAnotherBranch(FoundReplica folder, Branch branch) {
    String node = folder.files().node();
    List<Fence> fences = openFences(requireNonNull(remains.get(node))).toList();
    return fences.isEmpty()
        ? branch != present && !folder.setAside() && keepersIn(present).contains(node)
        : fences.stream().noneMatch(fence -> branch.lineage().contains(fence.lost()));
  }

  List<FoundReplica> replicas() {
    return remains.values().stream().flatMap(node -> node.shards().stream()).toList();
  }

  /**
   * The folders that were set aside although no forced start has left them behind. They are of its
   * live shards, of those that they were split from, or of shards that the ledger has lost.
   */
  List<FoundReplica> setAsideInThisHistory() {
    return foldersOfThisHistory().filter(FoundReplica::setAside).toList();
  }

  /** The folders with commits of the present history, whether set aside or not. */
  Stream<FoundReplica> foldersOfThisHistory() {
    return replicas().stream()
        .filter(replica -> replica.lastCommit() > 0)
        .filter(
            replica ->
                replica.provenance() != null
                    && replica.provenance().history() == present.catalog().timeline().name())
        .filter(replica -> replica.isOfNoShardIn(present.layout()) || hasHeirs(replica));
  }

  private boolean hasHeirs(FoundReplica replica) {
    Layout layout = present.layout();
    return layout.heirsOf(layout.shard(replica.shard())).stream()
        .anyMatch(present.shards()::contains);
  }

  /** Replays the logs that have fenced it, and gives them with the furthest last. It blocks. */
  List<Branch> lostBranches(Network network, Path scratch) throws IOException {
    List<Branch> branches = new ArrayList<>();
    Lineage begun = unfinished();
    for (RecoverableFiles node : remains.values()) {
      for (RecoverableFiles.Listing log : node.logs()) {
        if (begun != null || node.hasFenced(log, name)) {
          Branch branch = new Branch(name);
          log.fetch(network, "", scratch);
          AsideLogs.read(scratch, branch::add);
          Folders.delete(scratch);
          if (branch.finish()
              && (node.hasFenced(log, name) || branch.lineage().equals(begun))
              && branches.stream()
                  .noneMatch(other -> other.lineage().contains(branch.lineage().last()))) {
            branches.removeIf(other -> branch.lineage().contains(other.lineage().last()));
            branches.add(branch);
          }
        }
      }
    }
    branches.sort(Comparator.comparingLong(branch -> branch.lineage().last().era()));
    return branches;
  }

  /**
   * Puts the fenced entries that some logs lack before them. A log may be damaged where it is set
   * aside.
   */
  List<Lineage> withAllFences(List<Lineage> logs) {
    return Stream.concat(
            remains.values().stream()
                .flatMap(node -> node.fencesOf(name))
                .map(Fence::lost)
                .filter(lost -> logs.stream().noneMatch(log -> log.contains(lost)))
                .map(Lineage::only),
            logs.stream())
        .toList();
  }

  /** As it would be if some folders were set aside. */
  FencedStore settingAside(List<FoundReplica> folders) {
    Map<String, RecoverableFiles> next = new TreeMap<>(remains);
    next.replaceAll(
        (_, node) ->
            new RecoverableFiles(
                node.metadata(),
                node.logs(),
                node.shards().stream()
                    .map(folder -> folders.contains(folder) ? folder.asSetAside() : folder)
                    .toList()));
    return new FencedStore(name, present, next);
  }
}
