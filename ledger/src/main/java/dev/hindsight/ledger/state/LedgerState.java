package dev.hindsight.ledger.state;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LayoutChange;
import dev.hindsight.catalog.ReadSet;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.ErrorCode;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Dossier;
import dev.hindsight.ledger.Eras;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Outcome.Reason;
import dev.hindsight.ledger.Outcome.Refused;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.ledger.Waivers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's state machine. It has no clock, randomness or I/O: the same commands in the same
 * order give the same outcomes and the same bytes. For one thread at a time.
 */
public final class LedgerState {

  /** Of the log and the snapshots. It rises with any change to what a command does. */
  public static final int FORMAT = 4;

  /** The whole catalog must fit in one message to a starting gateway. */
  public static final long MAX_CONTENT_BYTES = 40 << 20;

  static final int MAX_SETTINGS = 32_768;
  static final int MAX_SETTING_CHARACTERS = 16_384;
  private static final int MAX_UNAPPLIED_COMMITS = 200_000;
  private static final Outcome DONE = new Outcome.Done();

  private final List<ShardHistory> histories = new ArrayList<>();
  private Catalog catalog;
  private SettledWrites settled = new SettledWrites();
  private RecentWrites recent = new RecentWrites();
  private UnstagedWrites unstaged = new UnstagedWrites();
  private RestoreParts restoreParts = new RestoreParts();
  private Facts facts = new Facts(0);

  /** The mask of {@link Waivers#in}. */
  private long waived;

  /** The node that has shown that commits were lost, or the empty string. */
  private String objector = "";

  private long objectedThrough;

  /** Whose rules the present command is judged by. */
  private int format = FORMAT;

  private long lastIncarnation;
  private long lastRestoreNonce;

  public LedgerState(Layout layout) {
    catalog = Catalog.of(layout);
    followLayout();
  }

  public Catalog catalog() {
    return catalog;
  }

  /** Write ids that began below this version are refused. */
  public long floor() {
    return settled.floor();
  }

  /** Whether replicas have shown that it has lost commits, as when all its members were wiped. */
  public boolean hasLostCommits() {
    return catalog.layout().shards().stream()
        .anyMatch(shard -> histories.get(shard.id()).isBehind(shard));
  }

  /** The node that has shown that this ledger must be rebuilt, or the empty string. */
  public String objector() {
    return objector;
  }

  public Standing standing() {
    return new Standing(
        catalog, histories.stream().mapToLong(ShardHistory::lastCommit).toArray(), waived);
  }

  /** The version of the last change that replica nodes must note: see {@link Dossier}. */
  public long lastFact() {
    return facts.last();
  }

  public boolean mayBeFact(long version) {
    return facts.mayInclude(version);
  }

  /** What it gives does the slow part, on any thread. */
  public Supplier<Dossier> dossier(Dossier.Request request) {
    Eras eras = Eras.of(catalog);
    Mark had = request.homesThrough();
    Mark mark = new Mark(eras.current(), facts.last());
    List<byte[]> more =
        eras.lists(had.era()) && eras.includes(had, catalog.version())
            ? facts.homesAfter(had.version())
            : null;
    // An emptying frees names for other stores, so a rebuild that knows of those must finish it.
    Mark keysHad = request.keysThrough();
    Dossier.Proofs proofs =
        request.proofs()
                || catalog.wasEmptiedAfter(had.version())
                || facts.lastProving() > had.version()
                || (keysHad != null && facts.lastKeyed() > keysHad.version())
            ? proofs()
            : null;
    KeyTable keys =
        keysHad != null && proofs != null && provesAll(proofs) ? keysAfter(keysHad) : null;
    Catalog now = catalog;
    return () -> Dossier.of(now, mark, more, proofs).with(keys);
  }

  /** All of them after a mark of another era, in which some may have been lost. */
  public KeyTable keysAfter(Mark had) {
    Mark now = new Mark(Eras.of(catalog).current(), catalog.version());
    boolean all = had.era() != now.era();
    return new KeyTable(now, all, settled.keysAfter(all ? -1 : had.version()));
  }

  private boolean provesAll(Dossier.Proofs proofs) {

    return catalog.layout().shards().stream()
        .filter(shard -> !shard.isDropped())
        .allMatch(
            shard -> {
              ShardHistory history = histories.get(shard.id());
              long confirmed = Math.max(history.confirmed(), history.truncatedThrough());
              return history.lastCommit() <= confirmed
                  || (history.after(confirmed).getLast().version() == history.lastCommit()
                      && unstaged.isAmong(shard.id(), confirmed, proofs.carried().keySet()));
            });
  }

  private Dossier.Proofs proofs() {
    Dossier.Proofs proofs =
        new Dossier.Proofs(catalog.version(), new ArrayList<>(), new HashMap<>());
    for (Shard shard : catalog.layout().shards()) {
      if (!shard.isDropped()) {
        ShardHistory history = histories.get(shard.id());
        long confirmed = Math.max(history.confirmed(), history.truncatedThrough());
        proofs.links().addAll(history.after(confirmed));
        proofs
            .carried()
            .putAll(unstaged.after(shard.id(), confirmed, UnstagedWrites.MOST_BYTES_PER_SHARD));
      }
    }
    return proofs;
  }

  private boolean isWaived(Shard shard) {
    return !shard.isDropped() && (waived >>> shard.store() & 1) != 0;
  }

  /**
   * Until a rebuild has weighed it, or the shard has gone on, a commit in it can still be brought
   * back.
   */
  private boolean isFinal(ShardCommits.Gap gap, ShardHistory history) {
    return history.lastCommit() > gap.through() || Eras.of(catalog).isBygone(gap.through());
  }

  private Refused waiver(Reason reason, Shard shard) {
    return new Refused(reason, Waivers.explain(catalog.layout().store(shard.store())));
  }

  public ShardCommits commits(int shard, long afterVersion) {
    if (!exists(shard)) {
      throw new HindsightException(ErrorCode.NOT_FOUND, "there is no shard " + shard);
    }
    ShardHistory history = histories.get(shard);
    return new ShardCommits(
        history.after(afterVersion),
        history.lastCommit(),
        history.truncatedThrough(),
        catalog.layout().epoch(),
        isWaived(catalog.layout().shard(shard)) ? 0 : settled.floor(),
        history.confirmed(),
        history.gaps().stream().filter(gap -> isFinal(gap, history)).toList(),
        unstaged.after(shard, afterVersion));
  }

  /**
   * Runs an entry of a log. Refused commands are logged too, so each must be judged as the release
   * that logged it did. This one's entries begin with an era.
   *
   * @param earlierFormat that of the entries before the first era
   */
  public Outcome replay(Command command, int earlierFormat) {
    format = Eras.of(catalog).isEmpty() ? earlierFormat : FORMAT;
    return execute(command);
  }

  public Outcome execute(Command command) {
    return switch (command) {
      case Command.Commit commit ->
          once(commit.record().id(), () -> settle(commit, commit(commit, MAX_CONTENT_BYTES)));
      case Command.EarlierCommit(Command.Commit commit) ->
          once(commit.record().id(), () -> commit(commit, Long.MAX_VALUE));
      case Command.Abort(WriteId id) ->
          once(id, () -> abort(id, new Refused(Reason.ABORTED, "the write was given up")));
      case Command.Amend(WriteId id, Change change) -> once(id, () -> amend(id, change));
      case Command.Recall(String key) -> Objects.requireNonNullElse(recall(key), DONE);
      case Command.Incarnate incarnate -> incarnate(incarnate);
      case Command.Applied(Command.Holder replica, long version) -> applied(replica, version);
      case Command.Restore restore -> restore(restore);
      case Command.RestorePart part -> restore(part);
      case Command.Settled(int shard, long from, long through) -> settled(shard, from, through);
      case Command.Begin(long era) -> begin(era);
      case Command.Objection(String node, Testimony testimony) -> object(node, testimony);
      case Command.Resume resume -> resume(resume);
      case Command.Readmit(int store) -> readmit(store);
      case Command.Remember(byte[] keys) -> remember(keys);
      case Command.Confirmed(Map<Integer, Long> commits) -> {
        commits.forEach(
            (shard, commit) -> {
              if (exists(shard)) {
                histories.get(shard).confirm(commit);
              }
            });
        yield DONE;
      }
      case Command.Tick _ -> {
        settled.tick(catalog.version());
        yield DONE;
      }
      case Command.Open(Layout layout) -> {
        if (catalog.version() == 0 && catalog.layout().epoch() == 0 && Eras.of(catalog).isEmpty()) {
          catalog = Catalog.of(layout);
          followLayout();
        }
        yield DONE;
      }
    };
  }

  private Outcome once(WriteId id, Supplier<Outcome> firstTime) {
    Outcome earlier = settled.outcome(id);
    if (earlier != null) {
      return earlier;
    }
    return id.begin() > catalog.version()
        ? new Refused(Reason.EXPIRED, "the ledger has lost the version that the write began at")
        : firstTime.get();
  }

  private @Nullable Outcome recall(String key) {
    Outcome earlier = settled.outcome(key);
    if (!(earlier instanceof Outcome.Duplicate(long version, _))) {
      return earlier;
    }
    return new Outcome.Duplicate(
        version,
        catalog.layout().shards().stream()
            .filter(shard -> histories.get(shard.id()).isUnconfirmed(shard, version, version))
            .map(Shard::id)
            .toList());
  }

  private Outcome commit(Command.Commit commit, long mostContentBytes) {
    CommitRecord record = commit.record();
    Outcome earlier = recall(commit.idempotencyKey());
    if (earlier != null) {
      return earlier;
    }
    if (commit.homeless().stream().anyMatch(graph -> catalog.home(graph) >= 0)) {
      return new Refused(Reason.GRAPH_HOME, "a graph that the write names has just been made");
    }
    if (catalog.hasWithdrawn(record)) {
      return new Refused(Reason.GRAPH_HOME, "a store of the write has just been emptied");
    }
    if (!isWellFormed(record, catalog.layout()) || commit.epoch() > catalog.layout().epoch()) {
      return invalid("the commit names a shard, store or epoch that does not exist");
    }
    List<List<Long>> holders = new ArrayList<>();
    for (int id : record.shards()) {
      Shard shard = catalog.layout().shard(id);
      if (shard.retired() || shard.epoch() > commit.epoch()) {
        return new Refused(Reason.STALE_EPOCH, describe(shard) + " has moved");
      }
      if (isWaived(shard)) {
        return abort(record.id(), waiver(Reason.NOT_SETTLED, shard));
      }
      holders.add(currentHolders(shard, commit.holders()));
      if (!commit.isUnstaged() && holders.getLast().size() < shard.majority()) {
        return new Refused(
            Reason.STALE_HOLDERS, "no majority of " + describe(shard) + " holds the write");
      }
      if (histories.get(id).size() >= MAX_UNAPPLIED_COMMITS
          || (commit.isUnstaged() && !unstaged.hasRoom(id))) {
        return abort(
            record.id(),
            new Refused(Reason.NOT_SETTLED, describe(shard) + " is far behind in applying writes"));
      }
    }
    ReadSet reads = commit.reads();
    if (reads != null && recent.changed(reads)) {
      return new Refused(Reason.READ_CHANGED, "what the update read has changed");
    }
    Catalog next;
    try {
      next = catalog.apply(record);
    } catch (HindsightException conflict) {
      return new Refused(Reason.GRAPH_HOME, conflict.getMessage());
    }
    if (next.homes().listed().size()
        > Math.max(GraphHomes.MAX_LISTED, catalog.homes().listed().size())) {
      return abort(
          record.id(),
          invalid(
              "a cluster has at most %,d graphs whose names share no prefix"
                  .formatted(GraphHomes.MAX_LISTED)));
    }
    if (next.contentBytes() > Math.max(mostContentBytes, catalog.contentBytes())) {
      return abort(
          record.id(),
          invalid(
              "the names of a cluster's graphs and predicates, with their statistics, take at most "
                  + (mostContentBytes >> 20)
                  + " MiB"));
    }
    if (waived != 0 && (next.homes() != catalog.homes() || !commit.homeless().isEmpty())) {
      // It may be the home of a graph that seems to have none.
      return new Refused(
          Reason.NOT_SETTLED,
          Waivers.explain(catalog.layout().store(Long.numberOfTrailingZeros(waived))));
    }
    facts.weigh(record, catalog, next);
    advanceTo(next);
    long version = catalog.version();
    List<Long> previous = new ArrayList<>();
    for (int i = 0; i < record.shards().length; i++) {
      previous.add(histories.get(record.shards()[i]).append(version, record.id(), holders.get(i)));
      if (commit.isUnstaged()) {
        unstaged.add(catalog.layout().shard(record.shards()[i]), version, record);
      }
    }
    recent.add(version, record);
    if (record.shards().length == 0 && !commit.idempotencyKey().isEmpty()) {
      facts.keyed(version);
    }
    settled.committed(record.id(), commit.idempotencyKey(), version);
    return new Outcome.Committed(version, previous);
  }

  /**
   * A refused write's batches are discarded, so no late copy of it may commit, even if the reason
   * has passed. Stale holders never become current, and the id may come again with others.
   */
  private Outcome settle(Command.Commit commit, Outcome outcome) {
    return format >= 4
            && outcome instanceof Refused refused
            && refused.reason() != Reason.STALE_HOLDERS
        ? abort(commit.record().id(), refused)
        : outcome;
  }

  private List<Long> currentHolders(Shard shard, List<Command.Holder> claimed) {
    List<Long> incarnations = new ArrayList<>(shard.voters().size());
    for (Command.Holder holder : claimed) {
      if (holder.shard() == shard.id()
          && shard.voters().contains(holder.node())
          && histories.get(shard.id()).isCurrent(holder)
          && !incarnations.contains(holder.incarnation())) {
        incarnations.add(holder.incarnation());
      }
    }
    return incarnations;
  }

  private static boolean isWellFormed(CommitRecord record, Layout layout) {
    int before = -1;
    for (int shard : record.shards()) {
      if (shard <= before || shard >= layout.shards().size()) {
        return false;
      }
      before = shard;
    }
    int stores = layout.stores().size();
    return record.graphs().stream().allMatch(home -> home.store() < stores)
        && record.effects().stream().allMatch(effect -> effect.store() < stores);
  }

  /** For refusals that might not hold for a late copy of the command. */
  private Outcome abort(WriteId id, Refused refusal) {
    settled.aborted(id, catalog.version());
    return refusal;
  }

  private Outcome amend(WriteId id, Change change) {
    if (change.equals(Dossier.PROVE) && !provesAll(proofs())) {
      return abort(id, new Refused(Reason.NOT_SETTLED, "too many commits are unconfirmed"));
    }
    if (change instanceof CommitRecord) {
      return invalid("a write needs holders");
    }
    if (change instanceof Change.Setting(String key, String value)
        && key.length() + value.length() > MAX_SETTING_CHARACTERS) {
      return invalid("a setting has at most " + MAX_SETTING_CHARACTERS + " characters");
    }
    Catalog next;
    try {
      next = catalog.apply(change);
    } catch (HindsightException impossible) {
      return abort(id, invalid(impossible.getMessage()));
    }
    int mostSettings = format >= 4 ? MAX_SETTINGS : format > 1 ? 16_384 : 1_024;
    if (next.settings().size() > mostSettings) {
      return abort(id, invalid("a cluster has at most " + mostSettings + " settings"));
    }
    for (Shard old : catalog.layout().shards()) {
      Shard moved = next.layout().shard(old.id());
      if (moved.epoch() != old.epoch() && isWaived(old)) {
        return abort(id, waiver(Reason.INVALID, old));
      }
      if (moved.epoch() != old.epoch()
          && !histories
              .get(old.id())
              .isSafeWith(old, moved.voters(), version -> unstaged.awaitsVoters(old, version))) {
        return abort(
            id,
            new Refused(
                Reason.NOT_SETTLED,
                "too few of " + moved.voters() + " hold all of " + describe(old) + " yet"));
      }
    }
    if (change instanceof LayoutChange.DropStore) {
      recent.changeEverything(next.version());
    }
    facts.weigh(change, catalog, next);
    advanceTo(next);
    followLayout();
    settled.committed(id, "", catalog.version());
    return new Outcome.Committed(catalog.version(), List.of());
  }

  private void advanceTo(Catalog next) {
    if (next.homes().hasGrownFrom(catalog.homes())) {
      recent.addGraph(next.version());
    }
    catalog = next;
  }

  private void followLayout() {
    waived = Waivers.in(catalog);
    for (Shard shard : catalog.layout().shards()) {
      if (shard.id() == histories.size()) {
        histories.add(new ShardHistory(shard.bornVersion()));
      }
      histories.get(shard.id()).keepOnly(shard.nodes());
      if (shard.isDropped()) {
        unstaged.release(shard.id(), Long.MAX_VALUE);
      }
    }
  }

  private Outcome incarnate(Command.Incarnate command) {
    if (!exists(command.shard())
        || !catalog.layout().shard(command.shard()).nodes().contains(command.node())) {
      return invalid(command.node() + " does not hold shard " + command.shard());
    }
    Shard shard = catalog.layout().shard(command.shard());
    if (isWaived(shard)) {
      return new Refused(
          Reason.NOT_SETTLED, "its store was waived, and has yet to confirm the ledger");
    }
    ShardHistory history = histories.get(command.shard());
    long incarnation = history.incarnate(command.node(), command.nonce(), ++lastIncarnation);
    return incarnation == 0
        ? superseded(command.node())
        : new Outcome.Incarnation(incarnation, history.lastCommit(), settled.floor());
  }

  private Outcome applied(Command.Holder replica, long version) {
    if (!exists(replica.shard()) || !histories.get(replica.shard()).isCurrent(replica)) {
      return superseded(replica.node());
    }
    if (version > (format > 1 ? histories.get(replica.shard()).lastCommit() : catalog.version())) {
      histories.get(replica.shard()).ahead().add(replica.node());
      return invalid(
          replica.node() + " has applied version " + version + ", which the ledger lacks");
    }
    Shard shard = catalog.layout().shard(replica.shard());
    ShardHistory history = histories.get(shard.id());
    history.applied(shard, replica.node(), version);
    unstaged.release(shard.id(), history.appliedByMajority(shard));
    return DONE;
  }

  private Outcome settled(int asker, long from, long through) {
    return through > catalog.version()
            || catalog.layout().shards().stream()
                .anyMatch(
                    shard ->
                        shard.id() != asker
                            && !shard.retired()
                            && histories.get(shard.id()).isUnconfirmed(shard, from, through))
        ? new Refused(Reason.NOT_SETTLED, "some shard has yet to apply one of those commits")
        : DONE;
  }

  /** The first era takes no version: nobody follows a ledger that has none. */
  private Outcome begin(long era) {
    Eras eras = Eras.of(catalog);
    if (eras.lists(era)) {
      return DONE;
    }
    Change.Setting begun = eras.then(era, catalog.version()).asSetting();
    Catalog before = catalog;
    catalog =
        eras.isEmpty()
            ? catalog.apply(begun).skippedTo(catalog.version(), Map.of())
            : catalog.apply(begun);
    facts.weigh(begun, before, catalog);
    return DONE;
  }

  private Outcome object(String node, Testimony testimony) {
    if (standing().lacks(testimony)) {
      objector = objector.isEmpty() ? node : objector;
      objectedThrough = Math.max(objectedThrough, testimony.furthest());
    }
    return DONE;
  }

  private Outcome resume(Command.Resume resume) {
    Eras eras = Eras.of(catalog);
    if (!eras.lists(resume.era())) {
      renew(
          eras.then(resume.era(), catalog.version()),
          catalog.version() + Eras.GAP,
          resume.waived());
    }
    return DONE;
  }

  /**
   * Skips to a version in a new era. A waived shard is given that version as its last commit, which
   * no replica, copy or cache can have.
   */
  private void renew(Eras eras, long version, List<String> waivedStores) {
    catalog = catalog.apply(eras.asSetting());
    for (Store store : catalog.layout().liveStores()) {
      if (waivedStores.contains(store.name())) {
        catalog = catalog.apply(Waivers.setting(catalog, store.id(), true));
      }
    }
    waived = Waivers.in(catalog);
    Map<Integer, Long> unknown = new HashMap<>();
    for (Shard shard : catalog.layout().shards()) {
      if (isWaived(shard)) {
        histories.get(shard.id()).keepOnly(List.of());
        unknown.put(shard.id(), version);
      } else if (!shard.retired()) {
        histories.get(shard.id()).skipThrough(version - 1);
      }
    }
    skipTo(version, unknown);
    facts = new Facts(version);
  }

  private void skipTo(long version, Map<Integer, Long> lastCommits) {
    catalog = catalog.skippedTo(version, lastCommits);
    // Incarnations rise far more slowly than versions skip, even if every member was lost.
    lastIncarnation = Math.max(lastIncarnation + Eras.GAP, version);
    settled.raiseFloor(version);
    recent.changeEverything(version);
  }

  private Outcome remember(byte[] keys) {
    long version = catalog.version() + 1;
    catalog = catalog.skippedTo(version, Map.of());
    settled.remember(keys, _ -> version);
    facts.keyed(version);
    return new Outcome.Committed(version, List.of());
  }

  private Outcome readmit(int store) {
    if ((waived >>> store & 1) != 0) {
      Map<Integer, Long> lastCommits =
          catalog.layout().shards().stream()
              .filter(shard -> shard.store() == store && !shard.isDropped())
              .collect(
                  Collectors.toMap(Shard::id, shard -> histories.get(shard.id()).lastCommit()));
      catalog = catalog.apply(Waivers.setting(catalog, store, false));
      catalog = catalog.skippedTo(catalog.version(), lastCommits);
      waived = Waivers.in(catalog);
    }
    return DONE;
  }

  private Outcome restore(Command.RestorePart part) {
    if (part.nonce() == lastRestoreNonce) {
      return DONE;
    }
    if (!restoreParts.add(part)) {
      return invalid("another rebuild is under way");
    }
    return part.last() ? restore(restoreParts.whole()) : DONE;
  }

  private Outcome restore(Command.Restore restore) {
    if (restore.nonce() == lastRestoreNonce) {
      return DONE;
    }
    Layout layout =
        restore.layout().epoch() > catalog.layout().epoch() ? restore.layout() : catalog.layout();
    if (!isWellFormed(restore.contents(), layout)
        || layout.shards().size() < histories.size()
        || restore.contents().shards().length > 0
        || restore.tails().stream().anyMatch(tail -> tail.shard() >= layout.shards().size())) {
      return invalid("the replicas name a shard or store that the ledger lacks");
    }
    Map<Integer, Long> dropsKnown = Dossier.dropsIn(catalog);
    try {
      catalog = catalog.relaid(layout).apply(recounting(restore.contents()));
    } catch (HindsightException conflict) {
      return invalid(conflict.getMessage());
    }
    if (!restore.settings().isEmpty()) {
      catalog = catalog.withOnly(restore.settings());
    }
    followLayout();
    Map<Integer, Long> lastCommits = new HashMap<>();
    for (Command.Tail tail : restore.tails()) {
      ShardHistory history = histories.get(tail.shard());
      history.extend(tail);
      history.keepOnly(List.of());
      lastCommits.put(tail.shard(), history.lastCommit());
    }
    long highest =
        histories.stream().map(ShardHistory::lastCommit).reduce(catalog.version() - 1, Math::max);
    Command.Renewal renewal = restore.renewal();
    if (renewal == null) {
      skipTo(highest + Eras.GAP, lastCommits);
    } else {
      renew(renewal, Math.max(highest, objectedThrough) + Eras.GAP, dropsKnown);
    }
    lastRestoreNonce = restore.nonce();
    restoreParts.clear();
    if (renewal != null) {
      settled.remember(renewal.keys(), version -> version);
    }
    restore.keys().forEach(used -> settled.used(used.key(), used.version()));
    return DONE;
  }

  /** Layout epochs skip too, so that no layout of another history passes for a newer one. */
  private void renew(Command.Renewal renewal, long leastVersion, Map<Integer, Long> dropsKnown) {
    long version = Math.max(leastVersion, renewal.mark().version());
    Map<Integer, Long> lastCommits = new HashMap<>();
    for (Shard shard : catalog.layout().shards()) {
      int id = shard.id();
      lastCommits.put(
          id,
          shard.isDropped()
              ? renewal.drops().getOrDefault(id, dropsKnown.getOrDefault(id, version))
              : histories.get(id).lastCommit());
    }
    catalog =
        catalog.relaid(catalog.layout().inEpoch(version)).skippedTo(catalog.version(), lastCommits);
    for (Store store : catalog.layout().liveStores()) {
      catalog = catalog.apply(Waivers.setting(catalog, store.id(), false));
    }
    objector = "";
    renew(Eras.anew(renewal.mark().era(), version - 1), version, renewal.waived());
  }

  /** The replicas' counts take the place of the catalog's, which keeps what it knows of degrees. */
  private CommitRecord recounting(CommitRecord contents) {
    List<CommitRecord.Effect> effects = new ArrayList<>();
    for (CommitRecord.Effect effect : contents.effects()) {
      long counted = requireNonNullElse(effect.loaded(), Counts.NONE).triples();
      long known = catalog.counts(effect.store(), effect.predicate()).triples();
      effects.add(
          counted == 0
              ? effect
              : new CommitRecord.Effect(
                  effect.store(),
                  effect.predicate(),
                  effect.subjects(),
                  effect.objects(),
                  counted - known,
                  Counts.NONE,
                  null));
    }
    return new CommitRecord(
        contents.id(), contents.shards(), contents.graphs(), effects, contents.wholeStores());
  }

  private boolean exists(int shard) {
    return shard >= 0 && shard < histories.size();
  }

  private String describe(Shard shard) {
    return "shard " + shard.id() + " of store " + catalog.layout().store(shard.store()).name();
  }

  private static Refused invalid(String message) {
    return new Refused(Reason.INVALID, message);
  }

  private static Refused superseded(String node) {
    return new Refused(Reason.STALE_HOLDERS, "this incarnation of " + node + " is over");
  }

  /** The encoding runs to the end of its input, so nothing may follow it. */
  public void encode(Encoder out) {
    catalog.encode(out);
    histories.forEach(history -> history.encode(out));
    settled.encode(out);
    recent.encode(out);
    out.number(lastIncarnation).fixed(lastRestoreNonce);
    for (int shard = 0; shard < histories.size(); shard++) {
      for (String node : histories.get(shard).ahead()) {
        out.number(shard).string(node);
      }
    }
    unstaged.encode(out.number(histories.size()));
    restoreParts.encode(out);
    out.number(facts.last()).string(objector).number(objectedThrough);
    histories.forEach(history -> out.number(history.confirmed()));
    histories.forEach(history -> out.list(history.gaps(), (_, gap) -> gap.encode(out)));
  }

  public static LedgerState decode(Decoder in) {
    LedgerState state = new LedgerState(Layout.EMPTY);
    state.catalog = Catalog.decode(in);
    state.catalog.layout().shards().forEach(_ -> state.histories.add(ShardHistory.decode(in)));
    state.settled = SettledWrites.decode(in);
    state.recent = RecentWrites.decode(in);
    state.lastIncarnation = in.number();
    state.lastRestoreNonce = in.fixed();
    // A number past the last shard ends the replicas that are ahead. Earlier formats end there.
    while (in.hasMore()) {
      int shard = in.below(state.histories.size() + 1);
      if (shard < state.histories.size()) {
        state.histories.get(shard).ahead().add(in.string());
      } else {
        state.unstaged = UnstagedWrites.decode(in);
        state.restoreParts = in.hasMore() ? RestoreParts.decode(in) : state.restoreParts;
        break;
      }
    }
    state.waived = Waivers.in(state.catalog);
    state.facts = new Facts(in.hasMore() ? in.number() : state.catalog.version());
    if (in.hasMore()) {
      state.objector = in.string();
      state.objectedThrough = in.number();
      state.histories.forEach(history -> history.confirm(in.number()));
    }
    if (in.hasMore()) {
      state.histories.forEach(history -> history.gaps().addAll(in.list(ShardCommits.Gap::decode)));
    }
    return state;
  }
}
