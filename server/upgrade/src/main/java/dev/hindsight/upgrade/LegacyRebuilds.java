package dev.hindsight.upgrade;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.Counts;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.LegacyCatalog;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import dev.hindsight.core.HindsightException;
import dev.hindsight.ledger.ById;
import dev.hindsight.ledger.KeyTable;
import dev.hindsight.ledger.ShardCommits.Link;
import dev.hindsight.ledger.state.Codec;
import dev.hindsight.ledger.state.ShardHistory;
import dev.hindsight.ledger.state.StateTables;
import dev.hindsight.ledger.state.UnstagedWrites;
import dev.hindsight.ledger.state.WriteRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What {@code ledger-rebuild} did to a ledger of formats 1 to 6. */
final class LegacyRebuilds {
  /** A rebuild's new version for a write differed from its first by a multiple of this. */
  private static final long STRIDE = 1 << 20;

  /** A version that a shard's replicas had applied, and the commits after it. */
  private record Tail(int shard, long base, List<Link> links) {}

  private record UsedKey(String key, long version, long stores) {}

  /** How a rebuilt ledger began, from format 4 on. */
  private record Renewal(
      long epoch,
      long era,
      long leastVersion,
      Map<Integer, Long> drops,
      List<String> bypassed,
      byte[] keys) {}

  private final StateTables tables;
  private final LegacyRecovery recovery;
  private final List<byte[]> parts = new ArrayList<>();
  private long nonceOfParts;
  long lastNonce;

  LegacyRebuilds(StateTables tables, LegacyRecovery recovery) {
    this.tables = tables;
    this.recovery = recovery;
  }

  private Layout layout() {
    return tables.catalog.layout();
  }

  /** Keys as they were logged before they had stores. */
  static byte[] withNoStores(byte[] bare) {
    Encoder out = new Encoder();
    for (int at = 0; at < bare.length; at += KeyTable.BARE_KEY_BYTES) {
      out.raw(bare, at, KeyTable.BARE_KEY_BYTES);
      out.fixed(0);
    }
    return out.toBytes();
  }

  void decodeParts(Decoder in) {
    nonceOfParts = in.fixed();
    parts.addAll(in.list(Decoder::bytes));
  }

  /** Takes a slice of a rebuild that was too long for one command. */
  void addPart(long nonce, int index, boolean last, byte[] bytes) {
    if (nonce == lastNonce) {
      return;
    }
    if (nonce != nonceOfParts) {
      nonceOfParts = nonce;
      parts.clear();
    }
    if (index == parts.size()) {
      parts.add(bytes);
    }
    if (last && index < parts.size()) {
      Encoder whole = new Encoder();
      parts.forEach(part -> whole.raw(part, 0, part.length));
      Decoder in = new Decoder(whole.toBytes());
      rebuild(in.natural(), in);
    }
  }

  /** Each later tag put more in front of the command. */
  void rebuild(int tag, Decoder in) {
    Renewal renewal =
        tag < 40
            ? null
            : new Renewal(
                tag < 60 ? 0 : in.number(),
                in.fixed(),
                in.number(),
                ById.decode(in, Decoder::number),
                in.list(Decoder::string),
                tag < 47 ? withNoStores(in.bytes()) : in.bytes());
    List<UsedKey> keys =
        tag < 11
            ? List.of()
            : in.list(_ -> new UsedKey(in.string(), in.number(), tag < 47 ? 0 : in.fixed()));
    List<Change.Setting> settings = tag < 10 ? List.of() : Codec.settings(in);
    long nonce = in.fixed();
    Layout known = Layout.decode(in);
    List<Tail> tails = in.list(_ -> new Tail(in.natural(), in.number(), in.list(Codec::link)));
    CommitRecord contents = LegacyCatalog.record(in);
    Catalog before = tables.catalog;
    if (nonce == lastNonce || !adopt(renewal, known, tails, contents)) {
      return;
    }
    if (!settings.isEmpty()) {
      tables.catalog = LegacyCatalog.withSettings(tables.catalog, settings);
    }
    tables.followLayout();
    Map<Integer, Long> lastCommits = new HashMap<>();
    tails.forEach(tail -> lastCommits.put(tail.shard, extend(tail)));
    if (renewal == null) {
      recovery.skipTo(highestVersion() + LegacyRecovery.SKIP, lastCommits);
    } else {
      delayHalves(tails);
      renew(renewal, before);
    }
    keys.forEach(used -> tables.settled.keys.used(used.key, used.version, used.stores));
    lastNonce = nonce;
    parts.clear();
  }

  private long highestVersion() {
    return Arrays.stream(tables.shards.lastCommits())
        .reduce(tables.catalog.version() - 1, Math::max);
  }

  /** Takes the replicas' layout and contents. Gives false if the rebuild was refused. */
  private boolean adopt(
      @Nullable Renewal renewal, Layout known, List<Tail> tails, CommitRecord contents) {
    long epoch = layout().epoch();
    boolean missedOne = renewal != null && renewal.epoch > epoch && !follows(renewal.epoch, epoch);
    Layout layout = known.epoch() > epoch ? known : layout();
    if (!WriteRules.isWellFormed(contents, layout)
        || (!missedOne && layout.shards().size() < tables.shards.all.size())
        || contents.shards().length > 0
        || tails.stream().anyMatch(tail -> tail.shard >= layout.shards().size())) {
      return false;
    }
    if (missedOne) {
      forgetWrites(layout);
    }
    try {
      tables.catalog = tables.catalog.relaid(layout).apply(recounting(contents));
      return true;
    } catch (HindsightException conflict) {
      return false;
    }
  }

  private void forgetWrites(Layout layout) {
    layout().shards().forEach(shard -> recovery.gapsOf(shard.id()).clear());
    tables.catalog =
        LegacyCatalog.withoutContent(tables.catalog, layout)
            .skippedTo(tables.catalog.version(), Map.of());
    tables.shards.all.clear();
    tables.shards.unstaged = new UnstagedWrites();
    tables.settled.keys.clear();
    tables.followLayout();
  }

  /** Whether a version is at or after another, with no skip between them. */
  private static boolean follows(long version, long earlier) {
    return version >= earlier && version - earlier < LegacyRecovery.SKIP / 4;
  }

  /** Gives the shard's last commit. */
  private long extend(Tail tail) {
    ShardHistory history = tables.shards.get(tail.shard);
    if (tail.base > history.lastCommit()) {
      long confirmed = history.confirmed();
      history = new ShardHistory(tail.base);
      history.confirm(confirmed);
      tables.shards.all.set(tail.shard, history);
      recovery.gapsOf(tail.shard).clear();
    }
    Set<WriteId> known = history.links().map(Link::id).collect(Collectors.toSet());
    for (Link link : tail.links) {
      long first = link.id().begin() + Math.floorMod(link.version() - link.id().begin(), STRIDE);
      boolean included =
          known.contains(link.id())
              || (tail.base < history.truncatedThrough()
                  && follows(history.truncatedThrough(), first));
      if (link.version() > history.lastCommit() && !included) {
        recovery.gapsOf(tail.shard).removeIf(gap -> gap.holds(link.version()));
        if (link.version() > first && !follows(link.version(), history.lastCommit())) {
          recovery.leaveGap(tail.shard, link.version() - 1);
        }
        history.append(link.version(), link.id(), List.of());
      }
    }
    history.keepOnly(List.of());
    return history.lastCommit();
  }

  /** A half that had yet to inherit waited for its parent's renumbered commits. */
  private void delayHalves(List<Tail> tails) {
    Map<Integer, Tail> byShard = new HashMap<>();
    tails.forEach(tail -> byShard.put(tail.shard, tail));
    for (Shard half : layout().shards()) {
      Tail own = byShard.get(half.id());
      Tail parent = byShard.get(half.parent());
      boolean unborn =
          (own == null || own.base < Math.max(1, half.bornVersion()))
              && tables.shards.get(half.id()).lastCommit() == half.bornVersion();
      if (parent != null && unborn && !half.retired()) {
        long last = tables.shards.get(half.parent()).lastCommit();
        boolean reachable = last == parent.base || !parent.links.isEmpty();
        long later = last - half.bornVersion();
        if (reachable && (later > 0 || (later < 0 && later % STRIDE == 0))) {
          tables.catalog = tables.catalog.relaid(layout().withBirth(half.id(), last));
          tables.shards.all.set(half.id(), new ShardHistory(last));
        }
      }
    }
  }

  private void renew(Renewal renewal, Catalog before) {
    long version =
        Math.max(
            Math.max(highestVersion(), recovery.objectedThrough) + LegacyRecovery.SKIP,
            renewal.leastVersion);
    Map<Integer, Long> drops = new HashMap<>(renewal.drops);
    before.layout().shards().stream()
        .filter(Shard::isDropped)
        .forEach(shard -> drops.putIfAbsent(shard.id(), before.lastCommit(shard.id())));
    Map<Integer, Long> lastCommits = new HashMap<>();
    for (Shard shard : layout().shards()) {
      int id = shard.id();
      lastCommits.put(
          id,
          shard.isDropped() ? drops.getOrDefault(id, version) : tables.shards.get(id).lastCommit());
    }
    tables.catalog =
        tables
            .catalog
            .relaid(layout().inEpoch(version))
            .skippedTo(tables.catalog.version(), lastCommits);
    layout().liveStores().forEach(store -> recovery.setBypassed(store.id(), false));
    recovery.objector = "";
    recovery.renew(LegacyEras.NONE.then(renewal.era, version - 1), version, renewal.bypassed);
    tables.settled.keys.remember(renewal.keys, same -> same);
  }

  /** The replicas' counts took the place of the catalog's. */
  private CommitRecord recounting(CommitRecord contents) {
    List<CommitRecord.Effect> effects = new ArrayList<>();
    for (CommitRecord.Effect effect : contents.effects()) {
      long counted = requireNonNullElse(effect.loaded(), Counts.NONE).triples();
      long known = tables.catalog.counts(effect.store(), effect.predicate()).triples();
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
        contents.id(),
        contents.shards(),
        contents.graphs(),
        contents.operations(),
        effects,
        contents.wholeStores(),
        contents.carried());
  }
}
