package dev.hindsight.ledger;

import static java.util.Objects.requireNonNullElse;

import dev.hindsight.catalog.Catalog;
import dev.hindsight.catalog.Change;
import dev.hindsight.catalog.CommitRecord;
import dev.hindsight.catalog.GraphHomes;
import dev.hindsight.catalog.Layout;
import dev.hindsight.catalog.ReleasedPrefixes;
import dev.hindsight.catalog.Shard;
import dev.hindsight.catalog.Store;
import dev.hindsight.catalog.WriteId;
import dev.hindsight.core.Decoder;
import dev.hindsight.core.Encoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger knows and no shard's data shows. Every replica node keeps one, for a roll call or
 * a rebuild.
 *
 * @param mark of the last <i>fact</i>: a change that leaves no trace in a shard's commits
 * @param drops by shard, the version that dropped it
 * @param lasting the settings that outlive a rebuild, and the {@link Gaps}
 * @param allHomes an encoded record with the home of every graph, or no bytes if those that the
 *     node has are brought up to date by {@code moreHomes}
 * @param moreHomes encoded records, oldest first
 * @param proofs null unless they were asked for
 * @param keys they come only with proofs of all their writes, since a rebuild must not keep a key
 *     and drop its write
 */
public record Dossier(
    Mark mark,
    Layout layout,
    Map<Integer, Long> drops,
    List<Change.Setting> lasting,
    byte[] allHomes,
    List<byte[]> moreHomes,
    @Nullable Proofs proofs,
    @Nullable KeyTable keys) {
  public static final Dossier EMPTY =
      new Dossier(Mark.NONE, Layout.EMPTY, Map.of(), List.of(), new byte[0], List.of(), null, null);

  /**
   * Settings with such keys outlive a rebuild, as do those of waivers, mirrors and released
   * prefixes.
   */
  public static final String LASTING_PREFIX = "revoked-root/";

  /** Of the settings that say which store mirrors which. */
  public static final String MIRROR_PREFIX = "mirror/v1/";

  /**
   * Once this setting has been acknowledged, the dossiers have proofs of all commits before it,
   * which then outlive the ledger even if their own shards are down.
   */
  public static final Change.Setting PROVE = new Change.Setting("prove/v1", "all");

  /**
   * What a node asks a member.
   *
   * @param homesThrough the mark of the homes that the node has, or {@link Mark#NONE} for all
   * @param keysThrough the same for idempotency keys, or null if it keeps none
   * @param leastVersion a member that has not applied it leaves the answer to another
   */
  public record Request(
      String node,
      Testimony testimony,
      Mark homesThrough,
      long leastVersion,
      boolean proofs,
      @Nullable Mark keysThrough) {
    public Encoder encode(Encoder out) {
      homesThrough
          .encode(testimony.encode(out.string(node)))
          .number(leastVersion)
          .bool(proofs)
          .bool(keysThrough != null);
      return keysThrough == null ? out : keysThrough.encode(out);
    }

    public static Request decode(Decoder in) {
      return new Request(
          in.string(),
          Testimony.decode(in),
          Mark.decode(in),
          in.number(),
          in.bool(),
          in.bool() ? Mark.decode(in) : null);
    }
  }

  /**
   * The commits that some shard had yet to confirm at a version. The logs that prove them may go,
   * by a split, a drain or a repair, before that shard is back.
   *
   * @param carried the batches of those that were not staged
   */
  public record Proofs(long version, List<ShardCommits.Link> links, Map<WriteId, byte[]> carried) {
    public static final Proofs NONE = new Proofs(0, List.of(), Map.of());

    /** With those of earlier proofs that lie before a version. */
    public Proofs and(Proofs earlier, long before) {
      return and(earlier, 0, before);
    }

    /** With those of earlier proofs that lie between two versions. */
    public Proofs and(Proofs earlier, long from, long before) {
      List<ShardCommits.Link> kept =
          earlier.links.stream()
              .filter(link -> link.version() >= from && link.version() < before)
              .toList();
      Map<WriteId, byte[]> all = new HashMap<>(earlier.carried);
      all.keySet().retainAll(kept.stream().map(ShardCommits.Link::id).collect(Collectors.toSet()));
      all.putAll(carried);
      return new Proofs(
          version, Stream.concat(kept.stream(), links.stream()).distinct().toList(), all);
    }

    public Encoder encode(Encoder out) {
      return out.number(version)
          .list(
              links,
              (_, link) -> link.id().encode(out.number(link.version()).number(link.previous())))
          .list(
              carried.entrySet(), (_, write) -> write.getKey().encode(out.bytes(write.getValue())));
    }

    public static Proofs decode(Decoder in) {
      Proofs proofs =
          new Proofs(
              in.number(),
              in.list(_ -> new ShardCommits.Link(in.number(), in.number(), WriteId.decode(in))),
              new HashMap<>());
      for (int left = in.count(); left > 0; left--) {
        byte[] batches = in.bytes();
        proofs.carried.put(WriteId.decode(in), batches);
      }
      return proofs;
    }
  }

  public Dossier with(byte[] all, List<byte[]> more, @Nullable Proofs others) {
    return new Dossier(mark, layout, drops, lasting, all, more, others, null);
  }

  public Dossier with(@Nullable KeyTable table) {
    return new Dossier(mark, layout, drops, lasting, allHomes, moreHomes, proofs, table);
  }

  /** With all homes if {@code moreHomes} is null, which takes a while. */
  public static Dossier of(
      Catalog catalog,
      Mark mark,
      Gaps gaps,
      @Nullable List<byte[]> moreHomes,
      @Nullable Proofs proofs) {
    return new Dossier(
        mark,
        catalog.layout(),
        dropsIn(catalog),
        Stream.concat(lastingIn(catalog).stream(), Stream.of(gaps.asSetting())).toList(),
        moreHomes == null ? encode(catalog.homes(), catalog.layout()) : new byte[0],
        requireNonNullElse(moreHomes, List.of()),
        proofs,
        null);
  }

  static List<Change.Setting> lastingIn(Catalog catalog) {
    return catalog.settings().entrySet().stream()
        .map(setting -> new Change.Setting(setting.getKey(), setting.getValue()))
        .map(RootHashes::afterRebuild)
        .filter(
            setting ->
                Stream.of(
                        LASTING_PREFIX,
                        Hold.PREFIX,
                        Waivers.KEY,
                        Weighed.KEY,
                        ReleasedPrefixes.KEY,
                        MIRROR_PREFIX)
                    .anyMatch(setting.key()::startsWith))
        .distinct()
        .toList();
  }

  /** Whether a store has been waived, whose last commits the ledger may then not know. */
  public boolean hasWaivers() {
    return waived() != 0;
  }

  /** The mask of those stores. */
  public long waived() {
    return Waivers.in(layout, lastingByKey());
  }

  private Map<String, String> lastingByKey() {
    return lasting.stream()
        .collect(Collectors.toMap(Change.Setting::key, Change.Setting::value, (first, _) -> first));
  }

  public Gaps gaps() {
    return Gaps.in(lastingByKey());
  }

  /** The version that its homes are as of. In a waiver that lies before its mark. */
  public long homesAt() {
    Weighed weighed = hasWaivers() ? Weighed.in(lastingByKey()) : null;
    return weighed == null ? mark.version() : weighed.through();
  }

  /**
   * This answer of the ledger as a node keeps it in place of an earlier one. The node carries over
   * the gaps that the ledger lacks, and in a waiver that began with no rebuild, the version of its
   * homes.
   */
  public Dossier succeeding(Dossier kept) {
    List<Change.Setting> settings = new ArrayList<>(lasting);
    settings.removeIf(setting -> setting.key().equals(Gaps.KEY));
    settings.add(gaps().and(kept.gaps()).asSetting());
    if (hasWaivers()) {
      Weighed rebuilt = requireNonNullElse(Weighed.in(lastingByKey()), new Weighed(0, 0, false));
      long own = kept.homesAt();
      Weighed weighed =
          own < rebuilt.before() ? rebuilt : new Weighed(own, rebuilt.before(), rebuilt.owing());
      settings.removeIf(setting -> setting.key().equals(Weighed.KEY));
      settings.add(weighed.asSetting());
    }
    return new Dossier(
        mark, layout, drops, List.copyOf(settings), allHomes, moreHomes, proofs, keys);
  }

  /** The settings that a rebuild takes over. */
  public Stream<Change.Setting> carriedOn() {
    return lasting.stream()
        .filter(setting -> !Set.of(Weighed.KEY, Gaps.KEY).contains(setting.key()));
  }

  /** Those of them that change with the homes. */
  public Stream<Change.Setting> released() {
    return lasting.stream().filter(setting -> setting.key().startsWith(ReleasedPrefixes.KEY));
  }

  /** Those of them that never end, so that a rebuild takes them from every dossier. */
  public List<Change.Setting> permanent() {
    return lasting.stream().filter(setting -> setting.key().startsWith(LASTING_PREFIX)).toList();
  }

  public static Map<Integer, Long> dropsIn(Catalog catalog) {
    return catalog.layout().shards().stream()
        .filter(Shard::isDropped)
        .collect(Collectors.toMap(Shard::id, shard -> catalog.lastCommit(shard.id())));
  }

  private static byte[] encode(GraphHomes homes, Layout layout) {
    Encoder out = new Encoder();
    CommitRecord.builder()
        .surveyed(layout.stores().stream().map(Store::id).collect(Collectors.toSet()), homes)
        .build(new WriteId(0, 0, 0))
        .encode(out);
    return out.toBytes();
  }

  /** The homes in the stores that a layout has too. Null unless it has all homes. */
  public @Nullable GraphHomes homesIn(Layout later) {
    if (allHomes.length == 0) {
      return null;
    }
    Catalog catalog = Catalog.of(layout).apply(CommitRecord.decode(new Decoder(allHomes)));
    for (byte[] more : moreHomes) {
      catalog = catalog.apply(CommitRecord.decode(new Decoder(more)));
    }
    Predicate<Store> known =
        store ->
            store.id() < later.stores().size()
                && later.store(store.id()).name().equals(store.name());
    return layout.stores().stream().allMatch(known)
        ? catalog.homes()
        : GraphHomes.of(
            catalog.homes().entries().stream()
                .filter(home -> known.test(layout.store(home.store())))
                .toList());
  }

  /** The encoding runs to the end of its input, so nothing may follow it. */
  public Encoder encode(Encoder out) {
    layout.encode(mark.encode(out));
    ByShard.encode(out, drops)
        .list(lasting, (_, setting) -> out.string(setting.key()).string(setting.value()))
        .bytes(allHomes)
        .list(moreHomes, Encoder::bytes)
        .bool(proofs != null);
    if (proofs != null) {
      proofs.encode(out);
    }
    return keys == null ? out : keys.encode(out);
  }

  public static Dossier decode(Decoder in) {
    return new Dossier(
        Mark.decode(in),
        Layout.decode(in),
        ByShard.decode(in),
        in.list(_ -> new Change.Setting(in.string(), in.string())),
        in.bytes(),
        in.list(Decoder::bytes),
        in.bool() ? Proofs.decode(in) : null,
        in.hasMore() ? KeyTable.decode(in) : null);
  }
}
