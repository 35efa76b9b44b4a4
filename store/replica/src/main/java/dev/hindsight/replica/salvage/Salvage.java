package dev.hindsight.replica.salvage;

import static java.util.Objects.requireNonNull;

import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.Folders;
import dev.hindsight.core.HindsightException;
import dev.hindsight.core.Term;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Coverage;
import dev.hindsight.ledger.LedgerClient;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.RestoredKeys;
import dev.hindsight.ledger.Roster;
import dev.hindsight.ledger.SharedKeys;
import dev.hindsight.ledger.log.Position;
import dev.hindsight.ledger.state.KeeperMembership;
import dev.hindsight.replica.Branch;
import dev.hindsight.replica.RecoverableFiles;
import dev.hindsight.replica.RecoverableFiles.FoundReplica;
import dev.hindsight.replica.salvage.LateFolders.Standing;
import dev.hindsight.wire.Fiber;
import dev.hindsight.wire.LoopClock;
import dev.hindsight.wire.Network;
import dev.hindsight.writer.Writer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings back a store that a forced start has fenced: {@link #export}, and then {@link #load} or
 * {@link #discard}. It runs in the operator's process, and can be run again after any step. Methods
 * block; one runs on a folder at a time.
 */
public final class Salvage {
  /** For the ledger to hear a store that has just come back. */
  private static final long SETTLING_MILLIS = 20_000;

  /**
   * What an operator must know to choose. Each list has lines for people.
   *
   * @param losses why the export may lack writes of its own branch
   * @param torn lost writes to several stores, of which a load brings back this store's part alone
   * @param undone writes to the store that the export lacks
   * @param renamed graphs whose names are now another store's
   * @param againstDiscard why the store cannot do without the export, or nothing if it can
   */
  public record Findings(
      long quads,
      List<String> losses,
      List<String> torn,
      List<String> undone,
      List<String> renamed,
      String againstDiscard) {
    public boolean mayDiscard() {
      return againstDiscard.isEmpty();
    }

    public boolean needsChoice() {
      return !torn.isEmpty() || !undone.isEmpty() || !renamed.isEmpty();
    }
  }

  private interface Step<T> {
    T on(FencedStore found) throws IOException;
  }

  private final Network network;
  private final LedgerClient ledger;
  private final Supplier<FencedStore> survey;
  private final String name;
  private final Path folder;
  private FencedStore fenced;
  private List<Shard> exportedShards = List.of();

  /** The branches that were left behind. The export is of the last. */
  private List<Branch> lost = List.of();

  /** As the export or the latest patches found them. Null if an earlier run's export is used. */
  private @Nullable LateFolders late;

  /** Whether the export may lack writes of its own branch. */
  private boolean lossy;

  /** By whether the export is loaded. */
  private final Map<Boolean, SavedWrites> saved = new HashMap<>();

  /** In the versions of the export's branch. */
  private Coverage coverage = Coverage.ALL;

  /** The last version that this shares with the running history. */
  private long lastShared = Long.MAX_VALUE;

  /**
   * Looks at the store, and fails if it is still waived.
   *
   * @param nodes the replica nodes of the cluster's configuration
   * @param folder for this store's salvage alone. It needs room for about five times the store
   */
  public Salvage(
      Network network,
      LedgerClient ledger,
      List<String> members,
      List<String> nodes,
      String name,
      Path folder) {
    this.network = network;
    this.ledger = ledger;
    this.name = name;
    this.folder = folder;
    survey = () -> FencedStore.survey(network, ledger, members, nodes, name);
    fenced = settled();
  }

  private FencedStore settled() {
    long endMillis = LoopClock.CALLERS.nowMillis() + SETTLING_MILLIS;
    FencedStore found = survey.get();
    while (LoopClock.CALLERS.nowMillis() < endMillis
        && (found.isUnsettled() || found.missesALostLog(network))) {
      Fiber.sleepNanos(FencedStore.REST_NANOS);
      found = survey.get();
    }
    if (found.isUnsettled()) {
      throw new HindsightException(
          ErrorCode.STORE_UNREACHABLE,
          found.isWaived()
              ? found.present().catalog().outages().explain(requireNonNull(found.store()))
              : "the replicas of store "
                  + found.name()
                  + " have yet to get the ledger's log; try again");
    }
    if (found.store() == null && !found.hasOpenFence()) {
      throw new HindsightException(
          ErrorCode.UNKNOWN_STORE,
          "there is no store "
              + found.name()
              + ", and no node that answers has one that was left behind");
    }
    return found;
  }

  public boolean isNeeded() {
    return fenced.fencing() != null
        || fenced.store() == null
        || fenced.present().shards().stream().anyMatch(fenced::isStuck);
  }

  /** Writes the store to the folder as its own branch had it. It changes nothing in the cluster. */
  public Findings export() throws IOException {
    return reading(
        found -> {
          fenced = found;
          return exportAsSurveyed();
        },
        _ -> settled());
  }

  /**
   * Reads the nodes' files, and lists them anew if one has gone. A replica changes its files until
   * it hears of the fence, and one that has just come back may set its folder aside.
   */
  private <T> T reading(Step<T> reader, Step<FencedStore> relist) throws IOException {
    long endMillis = Long.MAX_VALUE;
    for (FencedStore found = fenced; ; found = relist.on(found)) {
      try {
        return reader.on(found);
      } catch (HindsightException failure) {
        if (failure.code() != ErrorCode.NOT_READY || LoopClock.CALLERS.nowMillis() > endMillis) {
          throw failure;
        }
      }
      endMillis = Math.min(endMillis, LoopClock.CALLERS.nowMillis() + SETTLING_MILLIS);
      Fiber.sleepNanos(FencedStore.REST_NANOS);
    }
  }

  /** With no lost log, an export follows the folders, so it must pass over those that diverged. */
  private FencedStore withLateFolders(FencedStore found) throws IOException {
    saved.clear();
    late = new LateFolders(found, lost, network, folder.resolve("scratch"));
    return lost.isEmpty() ? found.settingAside(late.that(Standing.DIVERGED)) : found;
  }

  private Discard discarding() {
    return new Discard(requireNonNull(late), lost, lastShared);
  }

  private Findings exportAsSurveyed() throws IOException {
    StoreExport earlier = StoreExport.in(folder);
    if (earlier != null
        && earlier.logs().getLast().equals(fenced.unfinished())
        && !fenced.hasOpenFence()) {
      for (Path left : Folders.list(folder).stream().filter(Files::isDirectory).toList()) {
        Folders.delete(left);
      }
      // The operator has chosen it already.
      return new Findings(
          earlier.count(_ -> {}), List.of(), List.of(), List.of(), List.of(), "its load has begun");
    }
    tidy();
    Path scratch = Folders.create(folder).resolve("scratch");
    Branch present = fenced.present();
    lost = fenced.lostBranches(network, scratch);
    fenced = withLateFolders(fenced);
    List<Branch> branches = lost.isEmpty() ? List.of(present) : lost;
    Branch own = branches.getLast();
    List<String> losses = new ArrayList<>(doubtsAbout(own));
    List<String> segments = exportShards(own, scratch, losses);
    lastShared = own.partsFrom(present);
    StoreExport export =
        new StoreExport(
            folder,
            branches.stream().map(Branch::lineage).toList(),
            segments,
            keysIn(own),
            homesIn(own));
    export.seal();
    if (!fenced.withAllFences(export.logs()).equals(export.logs())) {
      losses.add(
          "a log that was left behind is damaged, and went further than those that were read");
    }
    Set<String> renamed = new TreeSet<>();
    long quads =
        export.count(
            graph -> {
              Term given = StoreExport.nameFor(graph, name, present.catalog());
              if (!given.equals(graph)) {
                renamed.add(graph + " becomes " + given);
              }
            });
    List<String> undone = new ArrayList<>(fenced.writesAfter(lastShared, network));
    lost.forEach(other -> undone.addAll(other.writesAfter(own.partsFrom(other), false)));
    lossy = !losses.isEmpty();
    return new Findings(
        quads,
        losses,
        own.writesAfter(lastShared, true),
        undone,
        List.copyOf(renamed),
        discarding().objection());
  }

  private List<String> doubtsAbout(Branch own) {
    List<String> keepers = FencedStore.keepersIn(own);
    List<String> silent = silentAmong(keepers);
    if (keepers.isEmpty()) {
      return List.of(
          "the store was dropped in the branch that was left behind, or its log is damaged");
    }
    if (own == fenced.present()) {
      return List.of(
          "no node has a log of what was left behind, so writes that only the store held may be gone"
              + adviceFor(silent));
    }
    return silent.isEmpty()
            || Roster.isMajority(
                keepers,
                node ->
                    !silent.contains(node)
                        && !requireNonNull(fenced.remains().get(node)).logs().isEmpty())
        ? List.of()
        : List.of(
            "too few of the logs that were left behind were read, and another may go further"
                + adviceFor(silent));
  }

  private List<String> silentAmong(List<String> nodes) {
    return nodes.stream().filter(node -> !fenced.remains().containsKey(node)).toList();
  }

  private static String adviceFor(List<String> silent) {
    return silent.isEmpty() ? "" : "; start " + String.join(", ", silent) + " if you can";
  }

  private List<String> exportShards(Branch own, Path scratch, List<String> losses)
      throws IOException {
    List<String> segments = new ArrayList<>();
    exportedShards = own.shards();
    long wholeThrough = Long.MAX_VALUE;
    boolean anyCommit = false;
    for (Shard shard : exportedShards) {
      ShardReplay replay = new ShardReplay(network, own, shard, fenced, scratch);
      ShardReplay.Result result = replay.exportTo(folder, Long.MAX_VALUE);
      result.segment().ifPresent(file -> segments.add(String.valueOf(file.getFileName())));
      String which = name + "/" + exportedShards.indexOf(shard);
      long last = own.lastCommit(shard.id());
      anyCommit |= result.reached() > 0;
      wholeThrough =
          result.reached() < last ? Math.min(wholeThrough, result.reached()) : wholeThrough;
      if (replay.isDisputed()) {
        losses.add(
            "the replicas of %s have different writes, and no log tells which belong to this branch"
                .formatted(which));
      }
      if (!own.includes(result.reached())) {
        losses.add(
            "%s has writes up to version %d that no log describes, and they may be parts of larger ones"
                .formatted(which, result.reached()));
      } else if (result.reached() != last) {
        losses.add(
            (result.reached() == 0
                    ? "no node has the data of %s, so it comes back empty".formatted(which)
                    : "%s reaches only version %d of %d".formatted(which, result.reached(), last))
                + adviceFor(silentAmong(shard.nodes())));
      }
    }
    coverage = new Coverage(wholeThrough, anyCommit ? Long.MAX_VALUE : 0);
    return segments;
  }

  private byte[] keysIn(Branch own) {
    Store store = own.layout().store(name);
    return RestoredKeys.salvaged(
        SharedKeys.counted(
            own.state().keysToSave(Long.MAX_VALUE),
            own.layout().liveStores().stream().mapToLong(Store::mask).sum()),
        store == null ? 0 : store.mask(),
        coverage,
        lastShared);
  }

  /** With the prefixes that the store has claimed since, which the load would otherwise release. */
  private GraphHomes homesIn(Branch own) {
    GraphHomes homes = own.catalog().homes().only(id -> own.layout().store(id).name().equals(name));
    Store then = own.layout().store(name);
    Store now = fenced.store();
    if (then == null || now == null) {
      return homes;
    }
    List<GraphHomes.Claim> released = own.catalog().releasedAfter(then.id(), lastShared);
    return homes.claiming(
        fenced.present().catalog().homes().claims().stream()
            .filter(claim -> claim.store() == now.id())
            .map(claim -> new GraphHomes.Claim(claim.prefix(), then.id()))
            .filter(claim -> !released.contains(claim))
            .toList());
  }

  /**
   * Saves the writes that a load, or else a discard, would take out of service. Both do so first.
   * It changes nothing in the cluster.
   */
  public SavedWrites save(boolean forLoad) throws IOException {
    SavedWrites writes = saved.get(forLoad);
    if (writes == null) {
      writes = reading(found -> saveFrom(found, forLoad), this::listedAnew);
      saved.put(forLoad, writes);
    }
    return writes;
  }

  /** A node that is silent now stays listed, so that its writes are not passed over. */
  private FencedStore listedAnew(FencedStore before) throws IOException {
    Map<String, RecoverableFiles> remains = new TreeMap<>(before.remains());
    remains.putAll(survey.get().remains());
    return withLateFolders(new FencedStore(name, before.present(), remains));
  }

  private SavedWrites saveFrom(FencedStore listed, boolean forLoad) throws IOException {
    SavedWrites writes = new SavedWrites(network, listed, folder.resolve("patches"), patchFolder());
    Branch staying = forLoad && !lost.isEmpty() ? lost.getLast() : fenced.present();
    for (Branch branch : Stream.concat(lost.stream(), Stream.of(fenced.present())).toList()) {
      if (branch != staying) {
        writes.save(branch, staying);
      }
    }
    if (late != null && listed.store() != null) {
      saveLateFolders(late, writes, forLoad);
    }
    return writes;
  }

  /** Saves each folder whose writes neither the export nor a lost log's patch is sure to have. */
  private void saveLateFolders(LateFolders folders, SavedWrites writes, boolean forLoad)
      throws IOException {
    List<FoundReplica> leaving = new ArrayList<>(folders.outsideThePresent());
    if (forLoad && lost.isEmpty()) {
      // The export has their writes.
      leaving.removeAll(folders.that(Standing.AHEAD));
    }
    FencedStore listed = folders.listed();
    List<FoundReplica> forked =
        listed.replicas().stream()
            .filter(each -> !lost.isEmpty())
            .filter(each -> !each.agreesWith(listed.present(), each.lastCommit(), lastShared))
            .toList();
    FencedStore without = listed.settingAside(forked).settingAside(leaving);
    boolean logsSuffice = !lossy && writes.gaps().isEmpty();
    for (FoundReplica each : leaving) {
      if (!logsSuffice || !folders.isDescribed(each)) {
        writes.save(each, without);
      }
    }
  }

  /** Where all salvages of the store keep their patches. No store's name begins like it. */
  public Path patchFolder() {
    return folder.resolveSibling("_saved").resolve(name);
  }

  /** Replaces the store with the export, which ends the fence. Gives the version. */
  public long load() throws IOException {
    save(true);
    StoreExport export = requireNonNull(StoreExport.in(folder));
    if (fenced.store() == null) {
      Fiber.await(
          ledger.amend(
              new LayoutChange.AddStore(
                  name, exportedShards.stream().map(Shard::voters).toList())));
      fenced = settled();
    }
    if (fenced.fencing() != KeeperMembership.Fencing.SALVAGING || fenced.hasOpenFence()) {
      decide(export, true);
    }
    // The store takes no write until it is loaded, so no repeat can come between.
    submit(
        new Command.Remember(
            RestoredKeys.ofBare(export.keys(), requireNonNull(fenced.store()).mask())));
    long version;
    try (Writer writer = new Writer(network, ledger, folder.resolveSibling("." + name + ".load"))) {
      version = export.load(writer, requireNonNull(fenced.store()), Fiber.await(ledger.snapshot()));
    }
    tidy();
    return version;
  }

  /** Ends the fence without the export. Only if its findings allow that. */
  public void discard() throws IOException {
    save(false);
    // The folders may have been listed anew since the export.
    String objection = discarding().objection();
    if (!objection.isEmpty()) {
      throw new HindsightException(
          ErrorCode.CONFLICT, "the export of store " + name + " cannot be discarded: " + objection);
    }
    if (fenced.store() != null) {
      decide(requireNonNull(StoreExport.in(folder)), false);
    }
    tidy();
  }

  private void decide(StoreExport export, boolean replace) {
    WriteId id =
        new WriteId(Fiber.await(ledger.snapshot()).version(), new SecureRandom().nextLong(), 0);
    FencedStore now = survey.get();
    if (now.present().catalog().timeline().name() != fenced.present().catalog().timeline().name()
        || !now.present().writesAfter(fenced.present().catalog().version(), false).isEmpty()) {
      throw new HindsightException(
          ErrorCode.CONFLICT,
          "store " + name + " has changed during the export; run the command again");
    }
    // A load would retire the folders of a node that has just come back, with no patch.
    if (now.replicas().stream()
        .anyMatch(each -> !fenced.remains().containsKey(each.files().node()))) {
      throw new HindsightException(
          ErrorCode.CONFLICT,
          "a replica of store " + name + " has come back during the export; run the command again");
    }
    if (now.fencing() == null && now.present().shards().stream().anyMatch(now::isStuck)) {
      submit(new Command.Fence(requireNonNull(now.store()).id(), Position.NONE, false));
    }
    if (!replace) {
      discarding().setAsideLateFolders(network);
    } else if (late != null) {
      discarding().setAsideLostShards(network);
    }
    submit(
        new Command.Salvage(
            id,
            requireNonNull(fenced.store()).id(),
            fenced.withAllFences(export.logs()),
            replace,
            fenced.present().layout().epoch(),
            coverage.upTo(lastShared)));
  }

  private void submit(Command command) {
    if (Fiber.await(ledger.submit(command)) instanceof Outcome.Refused refused) {
      throw new HindsightException(ErrorCode.NOT_READY, refused.message());
    }
  }

  /** Deletes the export. */
  public void tidy() throws IOException {
    StoreExport.delete(folder);
  }
}
