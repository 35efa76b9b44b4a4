package dev.hindsight.upgrade;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LegacyCatalog;
import dev.hindsight.catalog.LegacyGap;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.core.Decoder;
import dev.hindsight.ledger.ById;
import dev.hindsight.ledger.Command;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.ledger.state.KeeperMembership;
import dev.hindsight.ledger.state.LedgerState;
import dev.hindsight.ledger.state.RecentWrites;
import dev.hindsight.ledger.state.SettledWrites;
import dev.hindsight.ledger.state.ShardHistories;
import dev.hindsight.ledger.state.ShardHistory;
import dev.hindsight.ledger.state.StateTables;
import dev.hindsight.ledger.state.UnstagedWrites;
import dev.hindsight.ledger.state.WriteRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replays a ledger of formats 1 to 6 into today's state. Refused commands were logged too, so each
 * is judged as the release that logged it did. For one thread.
 */
final class LegacyLedger {
  private static final Change.Setting PROVE = new Change.Setting("prove/v1", "all");
  private static final List<String> OBSOLETE_SETTINGS =
      Stream.concat(LegacyRecovery.SETTINGS.stream(), Stream.of(PROVE.key(), "adding-store/"))
          .toList();
  private static final int MOST_PROVEN_COMMITS = 4_096;

  private final StateTables tables;
  private final LedgerState today;
  private final LegacyRecovery recovery;
  private final LegacyRebuilds rebuilds;
  private final WriteRules rules;
  private final boolean beganInFormatOne;

  /** With no snapshot, the log is replayed from its beginning. */
  LegacyLedger(@Nullable Decoder snapshot, boolean beganInFormatOne) {
    this.beganInFormatOne = beganInFormatOne;
    tables = snapshot == null ? StateTables.of(Layout.EMPTY) : decodeBooks(snapshot);
    tables.settled.useLegacyLimits(true);
    today = new LedgerState(tables);
    recovery = new LegacyRecovery(tables);
    rebuilds = new LegacyRebuilds(tables, recovery);
    rules = new WriteRules(tables, recovery);
    if (snapshot != null) {
      decodeAdditions(snapshot);
    }
  }

  private static StateTables decodeBooks(Decoder in) {
    Catalog catalog = LegacyCatalog.decode(in);
    ShardHistories shards = new ShardHistories();
    catalog.layout().shards().forEach(_ -> shards.all.add(ShardHistory.decode(in)));
    return new StateTables(
        catalog,
        shards,
        SettledWrites.decode(in),
        RecentWrites.decode(in, LegacyCatalog::record),
        KeeperMembership.NONE);
  }

  /** Each format added to the end of a snapshot. */
  private void decodeAdditions(Decoder in) {
    int shards = tables.shards.all.size();
    tables.shards.lastIncarnation = in.number();
    rebuilds.lastNonce = in.fixed();
    // These replicas were ahead of the ledger. A cold start finds that out by itself.
    while (in.hasMore() && in.below(shards + 1) < shards) {
      in.string();
    }
    if (in.hasMore()) {
      tables.shards.unstaged = UnstagedWrites.decode(in);
    }
    if (in.hasMore()) {
      rebuilds.decodeParts(in);
    }
    if (in.hasMore()) {
      // The last version that replica nodes had to note.
      in.number();
    }
    if (in.hasMore()) {
      recovery.objector = in.string();
      recovery.objectedThrough = in.number();
      tables.shards.all.forEach(history -> history.confirm(in.number()));
    }
    for (int shard = 0; shard < shards && in.hasMore(); shard++) {
      recovery.gapsOf(shard).addAll(in.list(_ -> new LegacyGap(in.number(), in.number(), false)));
    }
    if (in.hasMore()) {
      tables.settled.keys.decodeStores(in);
    }
  }

  /** Runs the commands of one entry. */
  void replay(Decoder entry) {
    for (int left = entry.count(); left > 0; left--) {
      run(entry.natural(), entry);
    }
  }

  private void run(int tag, Decoder in) {
    switch (tag) {
      case 0 -> commit(new byte[0], in, Long.MAX_VALUE);
      case 9 -> commit(new byte[0], in, Catalog.MAX_CONTENT_BYTES);
      case 20 -> commit(in.bytes(), in, Catalog.MAX_CONTENT_BYTES);
      case 1, 2, 5, 8, 48 -> today.execute(Codec.command(tag, in), 0);
      case 3 -> applied((Command.Applied) Codec.command(tag, in));
      case 4 -> amend((Command.Amend) Codec.command(tag, in));
      case 6 -> open(Layout.decode(in));
      case 7, 10, 11, 40, 47, 60 -> rebuilds.rebuild(tag, in);
      case 12 -> rebuilds.addPart(in.fixed(), in.natural(), in.bool(), in.bytes());
      case 13 -> {
        // A replica's question about a shard and two versions, which changed nothing.
        in.natural();
        in.number();
        in.number();
      }
      case 41 -> recovery.beginEra(in.fixed());
      case 42 -> recovery.object(in.string(), in);
      case 43 -> recovery.resume(in.fixed(), in.list(Decoder::string));
      case 44 -> recovery.readmit(in.natural());
      case 45 -> ById.decode(in, Decoder::number).forEach(this::confirm);
      case 46 -> rules.remember(LegacyRebuilds.withNoStores(in.bytes()));
      case 49 -> recovery.proceed(in);
      case 50 -> recovery.skip(in.fixed());
      default -> throw Decoder.malformed("unknown ledger command");
    }
  }

  /** From format 4 on, a release's entries follow the beginning of an era. */
  private boolean hasEras() {
    return tables.catalog.settings().containsKey(LegacyEras.KEY);
  }

  private void open(Layout layout) {
    if (tables.catalog.version() == 0 && tables.catalog.layout().epoch() == 0 && !hasEras()) {
      tables.catalog = Catalog.of(layout);
      tables.followLayout();
    }
  }

  private void commit(byte[] carried, Decoder in, long mostContentBytes) {
    Command.Commit commit = Codec.commit(carried, LegacyCatalog.record(in), in);
    rules.once(
        commit.record().id(),
        () -> {
          Outcome outcome = rules.commit(commit, mostContentBytes);
          if (outcome instanceof Outcome.Committed done) {
            // These passed for graphs, and each shares its hash's bucket with real ones.
            commit
                .record()
                .operations()
                .forEach(
                    each -> tables.recent.doubt(done.version(), LegacyCatalog.literalFor(each)));
          }
          return hasEras() ? rules.settle(commit, outcome) : outcome;
        });
  }

  /** Format 1 took any version of the ledger's, and not only the shard's own. */
  private void applied(Command.Applied report) {
    int shard = report.replica().shard();
    boolean lenient =
        beganInFormatOne
            && !hasEras()
            && tables.shards.has(shard)
            && report.version() <= tables.catalog.version();
    tables.shards.applied(
        tables.catalog.layout(),
        report.replica(),
        lenient
            ? Math.min(report.version(), tables.shards.get(shard).lastCommit())
            : report.version());
  }

  private void confirm(int shard, long commit) {
    if (tables.shards.has(shard)) {
      tables.shards.get(shard).confirm(commit);
    }
  }

  private void amend(Command.Amend amend) {
    rules.once(
        amend.id(),
        () ->
            amend.change() instanceof Change.Setting setting && wasRefused(setting)
                ? rules.abort(amend.id(), Outcome.Refused.invalid("past a limit of its release"))
                : rules.amend(amend));
  }

  private boolean wasRefused(Change.Setting setting) {
    int settings = LegacyCatalog.countSettings(tables.catalog.apply(setting));
    if (settings > WriteRules.MAX_SETTINGS) {
      return true;
    }
    if (!hasEras()) {
      return settings > (beganInFormatOne ? 1_024 : 16_384);
    }
    return setting.equals(PROVE)
        && tables.catalog.layout().shards().stream()
            .filter(shard -> !shard.isDropped())
            .map(shard -> tables.shards.get(shard.id()))
            .anyMatch(
                history ->
                    history.links().filter(link -> link.version() > history.confirmed()).count()
                        > MOST_PROVEN_COMMITS);
  }

  /** What only the earlier release can finish, and how. */
  Optional<String> unfinishedStep() {
    if (!recovery.objector.isEmpty()) {
      return Optional.of(
          "run 'cluster ledger-rebuild', since %s knows of commits that the ledger lacks"
              .formatted(recovery.objector));
    }
    return Store.idsIn(recovery.bypassed())
        .mapToObj(
            store ->
                "end the waiver of store %s, by starting its replicas or by 'cluster drop-store'"
                    .formatted(tables.catalog.layout().store(store).name()))
        .findFirst();
  }

  /** The names of its cold starts, oldest first. */
  List<Long> eraNames() {
    return LegacyEras.of(tables.catalog).eras().stream().map(LegacyEras.Era::name).toList();
  }

  private static Stream<Change.Setting> settingsOf(Catalog catalog) {
    return catalog.settings().entrySet().stream()
        .map(setting -> new Change.Setting(setting.getKey(), setting.getValue()));
  }

  /** Nothing may be replayed afterwards. */
  LedgerState finish() {
    tables.settled.useLegacyLimits(false);
    List<Change.Setting> settings =
        settingsOf(tables.catalog)
            .filter(setting -> OBSOLETE_SETTINGS.stream().noneMatch(setting.key()::startsWith))
            .toList();
    List<List<LegacyGap>> gapsByShard = new ArrayList<>();
    long bygone = LegacyEras.of(tables.catalog).bygone();
    for (Shard shard : tables.catalog.layout().shards()) {
      long last = tables.shards.get(shard.id()).lastCommit();
      List<LegacyGap> gaps =
          Stream.concat(
                  recovery.gapsOf(shard.id()).stream(),
                  Stream.of(new LegacyGap(last, bygone, true)))
              .filter(gap -> gap.after() < gap.through())
              .map(
                  gap ->
                      new LegacyGap(
                          gap.after(),
                          gap.through(),
                          gap.through() < last || gap.through() <= bygone))
              .distinct()
              .toList();
      gapsByShard.add(gaps);
    }
    tables.catalog = LegacyCatalog.upgraded(tables.catalog.withOnly(settings), gapsByShard);
    return today;
  }
}
