package dev.hindsight.upgrade;

import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LegacyGap;
import dev.hindsight.catalog.Outages;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.ledger.ById;
import dev.hindsight.ledger.Outcome;
import dev.hindsight.ledger.state.KeeperRules;
import dev.hindsight.ledger.state.StateTables;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the cold starts, objections and bypasses of formats 4 to 6 did. A bypass is what their
 * {@code ledger-waive} made of a store. Unlike a waiver, it began no new history.
 */
final class LegacyRecovery implements KeeperRules {
  /** How many versions they skipped, past any that were lost unseen. */
  static final long SKIP = 1_000_000_000;

  private static final String BYPASSED = "waived/v1/";
  private static final String HELD = "held/v1/";
  private static final String WEIGHED = "weighed/v1";
  static final List<String> SETTINGS = List.of(LegacyEras.KEY, BYPASSED, HELD, WEIGHED);
  private static final int REMEMBERED_GAPS = 8;

  /** A staged write that a bypassed store may have committed. */
  private record Hold(int shard, WriteId id, long stores) {
    static Hold decode(Decoder in) {
      return new Hold(in.natural(), WriteId.decode(in), in.fixed());
    }

    /** With what it kept from being read, which no rule needs. */
    static Hold decodeWhole(Decoder in) {
      Hold hold = decode(in);
      in.number();
      in.list(Decoder::fixed);
      in.list(Decoder::fixed);
      return hold;
    }

    String key() {
      return HELD + shard + "/" + id;
    }

    String value() {
      Encoder out = new Encoder().number(shard);
      id.encode(out);
      return Base64.getEncoder().encodeToString(out.fixed(stores).toBytes());
    }
  }

  private final StateTables tables;
  private final Map<Integer, List<LegacyGap>> gaps = new HashMap<>();

  /** The node that has shown that commits were lost, or the empty string. */
  String objector = "";

  long objectedThrough;

  LegacyRecovery(StateTables tables) {
    this.tables = tables;
    followBypasses();
  }

  private Layout layout() {
    return tables.catalog.layout();
  }

  private void set(String key, String value) {
    tables.catalog = tables.catalog.apply(new Change.Setting(key, value));
  }

  long bypassed() {
    return tables.catalog.outages().waived();
  }

  private boolean isBypassed(Shard shard) {
    return !shard.isDropped() && tables.catalog.outages().covers(shard.store());
  }

  /** It takes a version. */
  void setBypassed(int store, boolean bypassed) {
    set(BYPASSED + store, bypassed ? firstShard(store) : "");
    followBypasses();
  }

  private String firstShard(int store) {
    return Integer.toString(layout().shardsOf(store).getFirst().id());
  }

  private void followBypasses() {
    List<Integer> bypassed =
        layout().liveStores().stream()
            .map(Store::id)
            .filter(
                store -> firstShard(store).equals(tables.catalog.settings().get(BYPASSED + store)))
            .toList();
    tables.catalog = tables.catalog.with(new Outages(Store.maskOf(bypassed), 0));
  }

  private List<Hold> holds() {
    return tables.catalog.settings().entrySet().stream()
        .filter(setting -> setting.getKey().startsWith(HELD))
        .map(setting -> Hold.decode(new Decoder(Base64.getDecoder().decode(setting.getValue()))))
        .toList();
  }

  private boolean isInForce(Hold hold) {
    return (hold.stores & bypassed()) != 0;
  }

  private void endSpentHolds() {
    holds().stream().filter(hold -> !isInForce(hold)).forEach(hold -> set(hold.key(), ""));
  }

  @Override
  public Outcome.@Nullable Refused objectTo(Layout next) {
    return holds().stream()
            .filter(hold -> isInForce(hold) && tables.shards.has(hold.shard))
            .anyMatch(hold -> losesVoters(layout().shard(hold.shard), next.shard(hold.shard)))
        ? Outcome.Refused.invalid("a write is held")
        : null;
  }

  private static boolean losesVoters(Shard old, Shard moved) {
    return moved.epoch() != old.epoch()
        && (moved.retired() || !moved.voters().containsAll(old.voters()));
  }

  @Override
  public void begin(Layout before) {
    followBypasses();
  }

  /** Oldest first. */
  List<LegacyGap> gapsOf(int shard) {
    return gaps.computeIfAbsent(shard, _ -> new ArrayList<>());
  }

  void leaveGap(int shard, long through) {
    long last = tables.shards.get(shard).lastCommit();
    List<LegacyGap> own = gapsOf(shard);
    own.removeIf(gap -> gap.through() >= last);
    own.add(new LegacyGap(last, through, false));
    if (own.size() > REMEMBERED_GAPS) {
      own.removeFirst();
    }
  }

  void beginEra(long name) {
    LegacyEras eras = LegacyEras.of(tables.catalog);
    long version = tables.catalog.version();
    if (!eras.lists(name)) {
      tables.catalog =
          tables
              .catalog
              .apply(eras.then(name, version))
              .skippedTo(version + (eras.eras().isEmpty() ? 0 : 1), Map.of());
    }
  }

  void skip(long era) {
    LegacyEras eras = LegacyEras.of(tables.catalog);
    if (eras.hasJustBegun(era, tables.catalog.version())) {
      long version = tables.catalog.version() + SKIP;
      tables.catalog = tables.catalog.apply(eras.then(era, version - 1));
      leaveGaps(version, Map.of());
    }
  }

  void resume(long era, List<String> bypassedStores) {
    LegacyEras eras = LegacyEras.of(tables.catalog);
    long version = tables.catalog.version();
    if (!eras.lists(era)) {
      endSpentHolds();
      renew(eras.then(era, version), version + SKIP, bypassedStores);
    }
  }

  void renew(Change.Setting eras, long version, List<String> bypassedStores) {
    tables.catalog = tables.catalog.apply(eras);
    layout().liveStores().stream()
        .filter(store -> bypassedStores.contains(store.name()))
        .forEach(store -> setBypassed(store.id(), true));
    endSpentHolds();
    Map<Integer, Long> unknown = new HashMap<>();
    for (Shard shard : layout().shards()) {
      if (isBypassed(shard)) {
        tables.shards.get(shard.id()).keepOnly(List.of());
        unknown.put(shard.id(), version);
      }
    }
    leaveGaps(version, unknown);
  }

  private void leaveGaps(long version, Map<Integer, Long> lastCommits) {
    layout().shards().stream()
        .filter(shard -> !shard.retired() && !isBypassed(shard))
        .forEach(shard -> leaveGap(shard.id(), version - 1));
    skipTo(version, lastCommits);
  }

  void skipTo(long version, Map<Integer, Long> lastCommits) {
    tables.catalog = tables.catalog.skippedTo(version, lastCommits);
    tables.shards.lastIncarnation = Math.max(tables.shards.lastIncarnation + SKIP, version);
    tables.settled.raiseFloor(version);
    tables.recent.changeEverything(version);
  }

  /** Reads what a node knew, and stops the ledger if its history lacks any of that. */
  void object(String node, Decoder in) {
    long epoch = in.number();
    long era = in.fixed();
    long noted = in.number();
    Map<Integer, Long> applied = ById.decode(in, Decoder::number);
    in.list(Decoder::natural);
    LegacyEras eras = LegacyEras.of(tables.catalog);
    if (epoch > layout().epoch()
        || noted > eras.endOf(era, tables.catalog.version())
        || (!eras.lists(era) && isUnweighed(node, noted))
        || applied.entrySet().stream()
            .anyMatch(folder -> lacks(folder.getKey(), folder.getValue(), eras))) {
      objector = objector.isEmpty() ? node : objector;
      objectedThrough =
          Stream.concat(Stream.of(epoch, noted), applied.values().stream())
              .reduce(objectedThrough, Math::max);
    }
  }

  private boolean isUnweighed(String node, long noted) {
    String weighed = tables.catalog.settings().get(WEIGHED);
    return weighed != null
        && noted > Long.parseLong(weighed.substring(0, weighed.indexOf(' ')))
        && layout().shardsOn(node).stream().anyMatch(this::isBypassed);
  }

  private boolean lacks(int shard, long applied, LegacyEras eras) {
    return !tables.shards.has(shard)
        || (applied > tables.shards.get(shard).lastCommit()
            && (isBypassed(layout().shard(shard)) || applied > eras.bygone()));
  }

  /** Reads which bypassed stores have returned, and which writes wait for the others. */
  void proceed(Decoder in) {
    long readmitted = in.fixed() & bypassed();
    long bypassedAt =
        Store.idsIn(bypassed())
            .mapToLong(store -> tables.catalog.lastCommit(layout().shardsOf(store).getFirst().id()))
            .findFirst()
            .orElse(0);
    layout().shards().stream()
        .filter(shard -> !shard.retired() && (layout().storesOf(shard.id()) & readmitted) != 0)
        .forEach(shard -> leaveGap(shard.id(), bypassedAt - 1));
    Store.idsIn(readmitted).forEach(this::readmit);
    for (Hold hold : in.list(Hold::decodeWhole)) {
      if (hold.id.begin() < bypassedAt && isInDoubt(hold)) {
        set(hold.key(), hold.value());
        tables.settled.raiseFloor(tables.catalog.version());
      }
    }
    endSpentHolds();
  }

  private boolean isInDoubt(Hold hold) {
    return isInForce(hold)
        && tables.shards.has(hold.shard)
        && !layout().shard(hold.shard).retired()
        && tables.shards.get(hold.shard).links().noneMatch(link -> link.id().equals(hold.id))
        && !tables.catalog.settings().containsKey(hold.key());
  }

  void readmit(int store) {
    if (tables.catalog.outages().covers(store)) {
      setBypassed(store, false);
      tables.catalog =
          tables.catalog.skippedTo(
              tables.catalog.version(),
              layout().shards().stream()
                  .filter(shard -> shard.store() == store && !shard.isDropped())
                  .collect(
                      Collectors.toMap(
                          Shard::id, shard -> tables.shards.get(shard.id()).lastCommit())));
    }
  }
}
