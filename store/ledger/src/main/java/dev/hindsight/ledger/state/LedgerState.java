package dev.hindsight.ledger.state;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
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
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.Mark;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.Outcome.Reason;
import dev.hindsight.ledger.Outcome.Refused;
import dev.hindsight.ledger.Remains;
import dev.hindsight.ledger.ShardCommits;
import dev.hindsight.ledger.Testimony;
import dev.hindsight.ledger.Waivers;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The ledger's state machine. It has no clock, randomness or I/O: the same commands in the same
 * order give the same outcomes and the same bytes. For one thread at a time.
 */
public final class LedgerState {

  /** Of the log and the snapshots. It rises with any change to what a command does. */
  public static final int FORMAT = 6;

  /** The whole catalog must fit in one message to a starting gateway. */
  public static final long MAX_CONTENT_BYTES = 40 << 20;

  private static final Outcome DONE = new Outcome.Done();

  private final Books books;
  private final WriteRules rules;
  private final Recovery recovery;

  /** Whose rules the present command is judged by. */
  private int format = FORMAT;

  public LedgerState(Layout layout) {
    this(
        new Books(
            Catalog.of(layout), new ShardHistories(), new SettledWrites(), new RecentWrites()));
    books.followLayout();
  }

  private LedgerState(Books books) {
    this.books = books;
    rules = new WriteRules(books);
    recovery = new Recovery(books);
  }

  public Catalog catalog() {
    return books.catalog;
  }

  /** Write ids that began below this version are refused. */
  public long floor() {
    return books.settled.floor();
  }

  /** Whether replicas have shown that it has lost commits, as when all its members were wiped. */
  public boolean hasLostCommits() {
    return books.catalog.layout().shards().stream()
        .anyMatch(shard -> books.shards.get(shard.id()).isBehind(shard));
  }

  /** The node that has shown that this ledger must be rebuilt, or the empty string. */
  public String objector() {
    return recovery.objector;
  }

  public Standing standing() {
    return books.standing();
  }

  /** The version of the last change that replica nodes must note: see {@link Dossier}. */
  public long lastFact() {
    return books.facts.last();
  }

  /** Empty if the version is certainly no fact. */
  public Optional<Concern> concernOf(long version) {
    return Optional.ofNullable(books.facts.concernOf(version));
  }

  /** What it gives does the slow part, on any thread. */
  public Supplier<Dossier> dossier(Dossier.Request request) {
    Eras eras = Eras.of(books.catalog);
    Mark had = request.homesThrough();
    Mark mark = new Mark(eras.current(), books.facts.last());
    List<byte[]> more =
        eras.lists(had.era()) && eras.includes(had, books.catalog.version())
            ? books.facts.homesAfter(had.version())
            : null;
    // An emptying frees names for other stores, so a rebuild that knows of those must finish it.
    Mark keysHad = request.keysThrough();
    Dossier.Proofs proofs =
        request.proofs()
                || books.catalog.wasEmptiedAfter(had.version())
                || books.facts.lastProving() > had.version()
                || (keysHad != null && books.facts.lastKeyed() > keysHad.version())
            ? books.shards.proofs(books.catalog)
            : null;
    KeyTable keys =
        keysHad != null && proofs != null && books.shards.areAllIn(proofs, books.catalog.layout())
            ? keysAfter(keysHad)
            : null;
    Catalog now = books.catalog;
    // Once the ledger works, a majority has vouched for every gap, and may drop what it has staged.
    Gaps gaps = gaps(mark.version(), ShardHistory::gaps);
    return () -> Dossier.of(now, mark, gaps, more, proofs).with(keys);
  }

  /** Its gaps count as of its last rebuild, since an override may have raised its version. */
  public Remains remains() {
    long epoch = books.catalog.layout().epoch();
    return new Remains(
        epoch,
        gaps(epoch, this::finalGaps),
        books.shards.proofs(books.catalog),
        books.holds,
        Arrays.stream(books.shards.lastCommits()).boxed().toList());
  }

  /** Those of a waived shard are not known. */
  private Gaps gaps(long version, Function<ShardHistory, List<ShardCommits.Gap>> chosen) {
    Map<Integer, Gaps.OfShard> gaps = new TreeMap<>();
    for (Shard shard : books.catalog.layout().shards()) {
      if (!shard.isDropped() && !books.isWaived(shard)) {
        gaps.put(
            shard.id(),
            new Gaps.OfShard(version, List.copyOf(chosen.apply(books.shards.get(shard.id())))));
      }
    }
    return new Gaps(gaps);
  }

  private List<ShardCommits.Gap> finalGaps(ShardHistory history) {
    return history.gaps().stream().filter(gap -> isFinal(gap, history)).toList();
  }

  /**
   * All of them after a mark of another era, which may have lost some, or from before a restore.
   */
  public KeyTable keysAfter(Mark had) {
    Mark now = new Mark(Eras.of(books.catalog).current(), books.catalog.version());
    boolean all = had.era() != now.era() || had.version() < books.keysWidenedAt;
    return new KeyTable(now, all, books.settled.keysAfter(all ? -1 : had.version()));
  }

  /** The idempotency keys for a backup. */
  public KeyTable keysToSave() {
    return new KeyTable(Mark.NONE, true, books.settled.keysToSave());
  }

  public ShardCommits commits(int shard, long afterVersion) {
    if (!books.shards.has(shard)) {
      throw new HindsightException(ErrorCode.NOT_FOUND, "there is no shard " + shard);
    }
    ShardHistory history = books.shards.get(shard);
    return new ShardCommits(
        history.after(afterVersion),
        history.lastCommit(),
        history.truncatedThrough(),
        books.catalog.layout().epoch(),
        floorOf(shard),
        history.confirmed(),
        Eras.of(books.catalog).current(),
        finalGaps(history),
        books.shards.unstaged.after(shard, afterVersion));
  }

  /** A staged write is kept while a rebuild may yet find that it had committed. */
  private long floorOf(int shard) {
    return books.isWaived(catalog().layout().shard(shard))
        ? 0
        : books.holdsOn(shard).mapToLong(hold -> hold.id().begin()).reduce(floor(), Math::min);
  }

  /**
   * Until a rebuild has weighed it, or the shard has gone on, a commit in it can still be brought
   * back.
   */
  private boolean isFinal(ShardCommits.Gap gap, ShardHistory history) {
    return history.lastCommit() > gap.through() || Eras.of(books.catalog).isBygone(gap.through());
  }

  /**
   * Runs an entry of a log. Refused commands are logged too, so each must be judged as the release
   * that logged it did. This one's entries begin with an era.
   *
   * @param earlierFormat that of the entries before the first era
   */
  public Outcome replay(Command command, int earlierFormat) {
    format = Eras.of(books.catalog).isEmpty() ? earlierFormat : FORMAT;
    return execute(command);
  }

  public Outcome execute(Command command) {
    return switch (command) {
      case Command.Commit commit ->
          rules.once(
              commit.record().id(),
              () -> rules.settle(commit, rules.commit(commit, MAX_CONTENT_BYTES), format));
      case Command.EarlierCommit(Command.Commit commit) ->
          rules.once(commit.record().id(), () -> rules.commit(commit, Long.MAX_VALUE));
      case Command.Abort(WriteId id) ->
          rules.once(
              id, () -> rules.abort(id, new Refused(Reason.ABORTED, "the write was given up")));
      case Command.Amend(WriteId id, Change change) ->
          rules.once(id, () -> rules.amend(id, change, format));
      case Command.Recall(String key) -> requireNonNullElse(rules.recall(key), DONE);
      case Command.Remember(byte[] keys) -> rules.remember(keys);
      case Command.Incarnate incarnate -> incarnate(incarnate);
      case Command.Applied(Command.Holder replica, long version) ->
          books.shards.applied(
              catalog().layout(),
              replica,
              version,
              last -> format > 1 ? last : catalog().version());
      case Command.Settled(int shard, long from, long through) -> settled(shard, from, through);
      case Command.Confirmed(Map<Integer, Long> commits) -> {
        books.shards.confirm(commits);
        yield DONE;
      }
      case Command.Restore restore -> recovery.restore(restore);
      case Command.RestorePart part -> recovery.restore(part);
      case Command.Begin(long era) -> recovery.begin(era);
      case Command.Skip(long era) -> recovery.skip(era);
      case Command.Objection(String node, Testimony testimony) -> recovery.object(node, testimony);
      case Command.Resume resume -> recovery.resume(resume);
      case Command.Proceed proceed -> recovery.proceed(proceed);
      case Command.Readmit(int store) -> recovery.readmit(store);
      case Command.Tick _ -> {
        books.settled.tick(books.catalog.version());
        yield DONE;
      }
      case Command.Open(Layout layout) -> {
        if (books.catalog.version() == 0
            && books.catalog.layout().epoch() == 0
            && Eras.of(books.catalog).isEmpty()) {
          books.catalog = Catalog.of(layout);
          books.followLayout();
        }
        yield DONE;
      }
    };
  }

  private Outcome incarnate(Command.Incarnate command) {
    if (!books.shards.has(command.shard())
        || !books.catalog.layout().shard(command.shard()).nodes().contains(command.node())) {
      return Refused.invalid(command.node() + " does not hold shard " + command.shard());
    }
    Shard shard = books.catalog.layout().shard(command.shard());
    if (books.isWaived(shard)) {
      return new Refused(
          Reason.NOT_SETTLED, "its store was waived, and has yet to confirm the ledger");
    }
    return books.shards.incarnate(command, floor());
  }

  private Outcome settled(int asker, long from, long through) {
    // The log may be the only proof of a commit that a waived store has yet to apply.
    return through > books.catalog.version()
            || from < Waivers.since(catalog())
            || isAheadOfMajority(asker, through)
            || books.catalog.layout().shards().stream()
                .anyMatch(
                    shard ->
                        shard.id() != asker
                            && !shard.retired()
                            && (books.shards.get(shard.id()).isUnconfirmed(shard, from, through)
                                || books.shards.get(shard.id()).mayLack(from, through)))
        ? new Refused(Reason.NOT_SETTLED, "some shard has yet to apply one of those commits")
        : DONE;
  }

  /** A rebuild would then need that log, to hand its commits to the shard's other replicas. */
  private boolean isAheadOfMajority(int shard, long version) {
    return books.shards.has(shard)
        && !catalog().layout().shard(shard).retired()
        && books.shards.get(shard).confirmed()
            < Math.min(version, books.shards.get(shard).lastCommit());
  }

  /** The encoding runs to the end of its input, so nothing may follow it. */
  public void encode(Encoder out) {
    List<ShardHistory> histories = books.shards.all;
    books.catalog.encode(out);
    histories.forEach(history -> history.encode(out));
    books.settled.encode(out);
    books.recent.encode(out);
    out.number(books.shards.lastIncarnation).fixed(recovery.lastRestoreNonce);
    for (int shard = 0; shard < histories.size(); shard++) {
      for (String node : histories.get(shard).ahead()) {
        out.number(shard).string(node);
      }
    }
    books.shards.unstaged.encode(out.number(histories.size()));
    recovery.restoreParts.encode(out);
    out.number(books.facts.last()).string(recovery.objector).number(recovery.objectedThrough);
    histories.forEach(history -> out.number(history.confirmed()));
    histories.forEach(history -> out.list(history.gaps(), (_, gap) -> gap.encode(out)));
    books.settled.encodeStores(out);
  }

  public static LedgerState decode(Decoder in) {
    Catalog catalog = Catalog.decode(in);
    ShardHistories shards = new ShardHistories();
    catalog.layout().shards().forEach(_ -> shards.all.add(ShardHistory.decode(in)));
    LedgerState state =
        new LedgerState(
            new Books(catalog, shards, SettledWrites.decode(in), RecentWrites.decode(in)));
    Recovery recovery = state.recovery;
    shards.lastIncarnation = in.number();
    recovery.lastRestoreNonce = in.fixed();
    // A number past the last shard ends the replicas that are ahead. Earlier formats end there.
    while (in.hasMore()) {
      int shard = in.below(shards.all.size() + 1);
      if (shard < shards.all.size()) {
        shards.all.get(shard).ahead().add(in.string());
      } else {
        shards.unstaged = UnstagedWrites.decode(in);
        recovery.restoreParts = in.hasMore() ? RestoreParts.decode(in) : recovery.restoreParts;
        break;
      }
    }
    state.books.facts = new Facts(in.hasMore() ? in.number() : catalog.version());
    if (in.hasMore()) {
      recovery.objector = in.string();
      recovery.objectedThrough = in.number();
      shards.all.forEach(history -> history.confirm(in.number()));
    }
    if (in.hasMore()) {
      shards.all.forEach(history -> history.gaps().addAll(in.list(ShardCommits.Gap::decode)));
    }
    if (in.hasMore()) {
      state.books.settled.decodeStores(in);
    }
    return state;
  }
}
